package dev.waypost.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RetriesTest {
  private static final Duration PATIENCE = Duration.ofMillis(50);

  private final ClientOptions options =
      ClientOptions.of("http://127.0.0.1:1", "key").withPatience(PATIENCE);
  private final AtomicInteger attempts = new AtomicInteger();

  @Test
  void aLongRequestIsRetriedWhenItFails() {
    assertThat(Retries.run(options, () -> failSlowly(1))).isEqualTo("ok");
  }

  @Test
  void butNotOnceItsRetriesHaveUsedUpThePatience() {
    assertThatThrownBy(() -> Retries.run(options, () -> failSlowly(2)))
        .isInstanceOf(WaypostException.class);
    assertThat(attempts).hasValue(2);
  }

  private String failSlowly(int times) throws IOException, InterruptedException {
    if (attempts.incrementAndGet() > times) {
      return "ok";
    }
    Thread.sleep(PATIENCE.multipliedBy(2));
    throw new IOException("it closed the connection");
  }
}
