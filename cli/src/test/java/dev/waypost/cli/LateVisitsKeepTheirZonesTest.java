package dev.waypost.cli;

import static dev.waypost.cli.InProcessNodes.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.cluster.shard.Command;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A job zone has ended, and only then does a truck's backlog show a visit to it.
class LateVisitsKeepTheirZonesTest {
  private InProcessNodes nodes;
  private Instant ended;
  private int seq;

  @BeforeEach
  void endAJob(@TempDir Path folder) throws Exception {
    nodes = new InProcessNodes(folder, 1);
    nodes.client().http().post("/v1/operators", "{\"name\": \"acme\", \"strict\": true}");
    ended = Instant.now().plusSeconds(1);
    nodes.putZone(
        "job",
        "'customer': 'Nowak', 'opening_hours': 'UTC; daily 00:00-24:00', 'effective_until': '%s'"
            .formatted(ended));
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void noCompactionTakesTheZoneOfAVisitThatIsKept() throws IOException {
    visitAt(ended.minusSeconds(20));
    await().until(() -> Instant.now().isAfter(ended.plusSeconds(2)));
    nodes.ownerOf("truck").owner().log(new Command.Cut()).join();
    await().until(() -> Instant.now().isAfter(ended.plusSeconds(7)));
    visitAt(ended.minusSeconds(20));
    await().until(() -> visits().size() == 2);
    assumeThat(Instant.now()).as("what the retention covers").isBefore(ended.plusSeconds(10));
    keepFor(10);

    await()
        .until(
            () -> {
              JsonNode visits = visits();
              assertThat(visits)
                  .allSatisfy(
                      visit -> {
                        assertThat(visit.path("in_hours_s").asInt()).isEqualTo(1);
                        assertThat(visit.at("/zone_properties/customer").asText())
                            .isEqualTo("Nowak");
                      });
              return visits.isEmpty() && isCompacted();
            });
  }

  @Test
  void aClockThatIsYearsBehindStopsNoCompaction() throws IOException {
    Instant wrong = ended.minus(Duration.ofDays(7_168));
    visitAt(wrong);
    await().until(() -> !visits().isEmpty());
    keepFor(2);

    await()
        .pollInterval(Duration.ofMillis(300))
        .until(
            () -> {
              visitAt(wrong);
              return isCompacted();
            });
  }

  private void keepFor(int seconds) throws IOException {
    nodes.call(
        "PUT",
        "retention",
        "{'positions_s': %d, 'alerts_s': %<d, 'backlog_s': 1}".formatted(seconds));
  }

  private void visitAt(Instant start) throws IOException {
    for (double lat : new double[] {52, 52.01}) {
      nodes.call(
          "POST",
          "positions",
          "{'device': 'truck', 'seq': %d, 'time': '%s', 'lat': %s, 'lon': 21}"
              .formatted(++seq, start.plusSeconds(seq), lat));
    }
  }

  private JsonNode visits() throws IOException {
    return nodes.get("visits?include=zone&partial=true").required("visits");
  }

  private boolean isCompacted() {
    return nodes.first().catalog().zones().horizon().generation() > 0;
  }
}
