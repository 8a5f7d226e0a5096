package dev.waypost.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.delay.Holdup;
import dev.waypost.engine.tick.Tick;
import dev.waypost.server.auth.Authenticator;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.ingest.SignInWatch;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SignInWatchTest {
  private final CompletableFuture<Caller> news = new CompletableFuture<>();
  private long nowNanos;
  private final SignInWatch watch = new SignInWatch(new NewKey(), () -> nowNanos);

  @Test
  void aSenderThatWaitsForItsKeyIsOurDelayUntilItIsLetIn() {
    CompletableFuture<Caller> signedIn = watch.signIn("new");
    nowNanos = Holdup.PROMPT.toNanos();
    assertThat(watch.tick()).isEmpty();
    nowNanos = Duration.ofSeconds(4).toNanos();
    assertThat(watch.tick())
        .singleElement()
        .returns(Tick.EVERYONE, Holdup::operator)
        .returns(nowNanos, Holdup::delayNanos);
    news.complete(new Caller("id", "acme", Set.of(Scope.SEND)));
    assertThat(signedIn.join().operator()).isEqualTo("acme");
    assertThat(watch.tick()).isEmpty();
  }

  /// A node that has yet to hear of any key.
  private final class NewKey implements Authenticator {
    @Override
    public Caller recognise(String key) {
      return news.getNow(null);
    }

    @Override
    public Caller authenticate(String key) {
      return news.join();
    }

    @Override
    public void checkLive(Caller caller) {}

    @Override
    public void checkAfresh(Caller caller) {}
  }
}
