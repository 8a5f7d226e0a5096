package dev.waypost.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.client.WaypostClient;
import dev.waypost.server.problem.Problem;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class AlertFeedTest {
  /// The test nodes answer with the operator and the cursor that they were asked for.
  @Test
  void aReaderWaitsAtAPlaceAndNeverAtTheWordNow() {
    try (var nodes = new TestNodes(1, 1);
        var client = WaypostClient.connect(nodes.options(nodes.secret.adminKey()));
        var feed = client.alerts("acme", "now")) {
      assertThat(feed.next(Duration.ofSeconds(20)).cursor()).isEqualTo("acme>acme>now");
    }
  }

  /// A long wait on the next node would count against the patience, if that node failed too.
  @Test
  void afterAFailureAReaderHasAnAnswerBeforeItWaitsAgain() {
    List<Duration> waits = new CopyOnWriteArrayList<>();
    try (var nodes = new TestNodes(1, 1);
        var client = WaypostClient.connect(nodes.options(nodes.secret.adminKey()));
        var feed = client.alerts("acme", "start")) {
      nodes.onAlertWait =
          wait -> {
            waits.add(wait);
            if (waits.size() == 1) {
              throw Problem.unavailable("the node is stopping");
            }
          };
      assertThat(feed.next(Duration.ofHours(1)).cursor()).isEqualTo("acme>acme>start");
      assertThat(waits).extracting(Duration::isZero).containsExactly(false, true, false);
    }
  }
}
