package dev.waypost.cli;

import static dev.waypost.cli.InProcessNodes.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.client.WaypostException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// What visits and sinks pick.
class FiltersTest {
  @TempDir Path folder;
  private InProcessNodes nodes;

  @BeforeEach
  void start() throws Exception {
    nodes = new InProcessNodes(folder, 1);
    nodes.putZone("yard", "'tags': ['old']");
    nodes.park("van");
    await().until(() -> visits("tag=old") == 1);
  }

  @AfterEach
  void stop() throws Exception {
    nodes.close();
  }

  @Test
  void theExitOfADeletionHasNoTagThatWasOnlyPending() throws IOException {
    Instant later = Instant.now().plus(30, ChronoUnit.DAYS).truncatedTo(ChronoUnit.SECONDS);
    nodes.putZone("yard", "'tags': ['new'], 'effective_at': '%s'".formatted(later));
    assertThat(visits("tag=new")).isZero();
    nodes.call("DELETE", "zones/yard", "");
    await().until(() -> visits("exited_from=2001-01-01") == 1);

    assertThat(visits("tag=old")).isOne();
    assertThat(visits("tag=new")).isZero();
  }

  @Test
  void aSilentDevicesVisitHasTheTagsThatItsZoneHasNow() throws IOException {
    nodes.putZone("yard", "'tags': ['new']");

    assertThat(visits("tag=old")).isZero();
    assertThat(visits("tag=new")).isOne();

    nodes.call("DELETE", "devices/van", "");
    await().until(() -> visits("exited_from=2001-01-01") == 1);
    assertThat(visits("tag=old")).isZero();
    assertThat(visits("tag=new")).isOne();
  }

  @Test
  void anEmptyIdDoesNotStandForAll() {
    for (String query : new String[] {"visits?zone=", "visits?device=", "positions?device="}) {
      assertThatThrownBy(() -> nodes.get(query))
          .isInstanceOfSatisfying(
              WaypostException.class, e -> assertThat(e.status()).isEqualTo(400));
    }
  }

  @Test
  void aSinkKeepsItsPlacePastAlertsThatItDoesNotWant() throws IOException {
    String sink = nodes.unusedWebhook(", 'zones': ['elsewhere'], 'from': 'start'");
    String id = nodes.call("POST", "sinks", sink).path("id").asText();
    await().until(() -> nodes.ownerOf("van").notes().containsKey("sink/" + id));
    nodes.call("POST", "sinks/" + id + "/pause", "{}");

    assertThat(nodes.get("sinks/" + id).at("/status/lag_s").asDouble(-1)).isZero();
  }

  @Test
  void aWebhookNeedsAUrlThatCanBeSent() {
    String sink = nodes.unusedWebhook("").replace("never", "\\ud800");
    assertThatThrownBy(() -> nodes.call("POST", "sinks", sink)).hasMessageContaining("url must");
  }

  private int visits(String query) throws IOException {
    return nodes.get("visits?" + query).path("visits").size();
  }
}
