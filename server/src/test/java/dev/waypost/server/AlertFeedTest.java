package dev.waypost.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.client.WaypostClient;
import dev.waypost.server.problem.Problem;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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

  @Test
  void aReaderKeepsToItsRackExceptWhileThatIsDown() throws InterruptedException {
    try (var nodes = new TestNodes(3, 1);
        var client = WaypostClient.connect(nodes.options(nodes.secret.adminKey()).withRack("c"));
        var feed = client.alerts("acme", "start")) {
      nodes.shards.racks = Map.of("c", List.of(nodes.shards.owners.get(2)));
      for (int reader = 0; reader < 10; reader++) {
        try (var other = client.alerts("acme", "start")) {
          other.next(Duration.ZERO);
          assertThat(nodes.lastFeedNode).isEqualTo(2);
        }
      }
      try (var ofOneShard = client.alerts("acme", "start", nodes.shards.ranges().getFirst())) {
        ofOneShard.next(Duration.ZERO);
        assertThat(nodes.lastFeedNode).as("its owner").isZero();
      }

      feed.next(Duration.ZERO);
      nodes.stop(2);
      feed.next(Duration.ZERO);
      assertThat(nodes.lastFeedNode).isNotEqualTo(2);

      nodes.start(2);
      for (int tries = 0; tries < 300 && nodes.lastFeedNode != 2; tries++) {
        Thread.sleep(100);
        feed.next(Duration.ZERO);
      }
      assertThat(nodes.lastFeedNode).isEqualTo(2);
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
