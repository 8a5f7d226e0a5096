package dev.waypost.fleet.drive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/// The cluster has one device, which waits until it has been asked about.
class SettlingTest {
  private boolean asked;
  private boolean settles = true;
  private int earlierPages;
  private int learnedSeconds = -1;

  @Test
  void aSlowDeviceGetsMoreTime() throws Exception {
    withADeviceThatReportsEvery(80).await(Duration.ZERO);
    assertThat(asked).isTrue();
  }

  @Test
  void soDoesOneWhoseIntervalTheClusterHasNotLearned() throws Exception {
    learnedSeconds = 0;
    withADeviceThatReportsEvery(80).await(Duration.ZERO);
    assertThat(asked).isTrue();
  }

  @Test
  void aFastOneThatTheClusterTakesForSlowDoesNot() {
    learnedSeconds = 80;
    assertThatIOException()
        .isThrownBy(() -> withADeviceThatReportsEvery(5).await(Duration.ZERO))
        .withMessageContaining("glitch");
  }

  @Test
  void aFastOneDoesNot() {
    assertThatIOException()
        .isThrownBy(() -> withADeviceThatReportsEvery(5).await(Duration.ZERO))
        .withMessageContaining("glitch");
  }

  @Test
  void norDoesOneOnALaterPageOfDevices() {
    earlierPages = 3;
    assertThatIOException()
        .isThrownBy(() -> withADeviceThatReportsEvery(5).await(Duration.ZERO))
        .withMessageContaining("glitch");
  }

  @Test
  void aClusterThatNeverSettlesIsAskedWhatItsDevicesWaitFor() {
    settles = false;
    assertThatIOException()
        .isThrownBy(() -> withADeviceThatReportsEvery(5, Duration.ZERO).await(Duration.ZERO))
        .withMessageContaining("{glitch=1}. /v1/devices/van?operator=acme had");
  }

  @Test
  void onceTheClusterHasSettledTheRestOfItsOperatorsAreNotAsked() throws Exception {
    String all = String.join(",", Collections.nCopies(30_000, "{\"name\": \"acme\"}"));
    var questions = new AtomicInteger();
    UnaryOperator<String> cluster =
        path ->
            path.equals("/v1/operators")
                ? "{\"operators\": [%s]}".formatted(all)
                : "{\"settled\": %b}".formatted(questions.incrementAndGet() > 1);

    new Settling(cluster, Duration.ofSeconds(80), (_, _) -> false).await(Duration.ZERO);

    assertThat(questions).hasValueLessThan(200);
  }

  private Settling withADeviceThatReportsEvery(int seconds) {
    return withADeviceThatReportsEvery(seconds, Duration.ofSeconds(80));
  }

  private Settling withADeviceThatReportsEvery(int seconds, Duration slowInterval) {
    return new Settling(
        path ->
            switch (path.replaceAll("\\?.*", "")) {
              case "/v1/settled" -> "{\"settled\": %b}".formatted(asked && settles);
              case "/v1/operators" -> "{\"operators\": [{\"name\": \"acme\"}]}";
              case "/v1/devices" -> pageAt(path);
              default -> {
                asked = true;
                yield """
                {"operator": "acme", "device": "van", "usual_interval_s": %d,
                 "waits": [{"reason": "glitch"}]}"""
                    .formatted(learnedSeconds < 0 ? seconds : learnedSeconds);
              }
            },
        slowInterval,
        (operator, device) -> (operator + "/" + device).equals("acme/van") && seconds == 80);
  }

  private String pageAt(String path) {
    int page =
        path.contains("cursor=") ? Integer.parseInt(path.substring(path.lastIndexOf('=') + 1)) : 0;
    return page < earlierPages
        ? "{\"devices\": [], \"next\": \"%d\"}".formatted(page + 1)
        : "{\"devices\": [{\"device\": \"van\"}]}";
  }
}
