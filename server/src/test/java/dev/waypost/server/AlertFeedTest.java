package dev.waypost.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.client.WaypostClient;
import java.time.Duration;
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
}
