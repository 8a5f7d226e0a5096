package dev.waypost.cli;

import static dev.waypost.cli.InProcessNodes.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.cluster.catalog.ErasedZones;
import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.objects.FolderStore;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.Erasure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ErasuresTest {
  @TempDir Path folder;

  @Test
  void anIdThatOnlyLooksLikeADevicesIsRefused() throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      nodes.park("van 1");

      assertThat(nodes.run("erasures", "add", "van\u00a01", "--operator", "acme").err())
          .contains("no device 'van<U+00A0>1', but there is 'van 1'");
      assertThat(nodes.get("erasures").get("erasures")).isEmpty();
    }
  }

  @Test
  void aPositionThatIsErasedByItsReceivedAtLeavesNoAlertAndTheOthersStay() throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      nodes.putZone("clinic", "'tags': []");
      for (int seq = 1; seq <= 4; seq++) {
        nodes.call(
            "POST",
            "positions",
            "{'device': 'van', 'seq': %d, 'received_at': '2026-03-01T0%1$d:00:00Z', 'lat': %s, 'lon': 21}"
                .formatted(seq, seq % 2 == 1 ? "52" : "52.0" + seq));
        int count = seq;
        await().until(() -> nodes.get("alerts").get("alerts").size() == count);
      }

      nodes.call(
          "POST",
          "erasures",
          "{'device': 'van', 'from': '2026-03-01T03:00:00Z', 'to': '2026-03-02'}");

      assertThat(nodes.get("alerts").findValuesAsText("seq")).containsExactly("1", "2");
      assertThat(nodes.get("visits").get("visits")).hasSize(1);
      assertThat(nodes.get("devices").toString()).doesNotContain("52.04");
      await().until(() -> ErasureOrders.open(nodes.first().control().refresh()).isEmpty());
      assertThat(nodes.get("positions?format=json").findValuesAsText("seq"))
          .containsExactly("1", "2");
    }
  }

  @Test
  void thePeriodOfAVisitTakesItsPositionsWhateverTheirReceivedAt() throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      nodes.putZone("clinic", "'tags': []");
      nodes.call(
          "POST",
          "positions",
          """
          [{'device': 'van', 'seq': 1, 'time': '2026-03-01T00:00:00Z', 'lat': 52.01, 'lon': 21},
           {'device': 'van', 'seq': 2, 'received_at': '2026-03-01T01:00:00Z', 'lat': 52.01, 'lon': 21},
           {'device': 'car', 'seq': 1, 'received_at': '2026-03-01T01:00:00Z', 'lat': 52, 'lon': 21},
           {'device': 'car', 'seq': 2, 'received_at': '2026-03-01T02:00:00Z', 'lat': 52, 'lon': 21}]""");
      await().until(() -> nodes.get("visits").get("visits").size() == 1);
      String entered = nodes.get("visits").at("/visits/0/entered_at").asText();
      String from = Instant.parse(entered).minusSeconds(600).toString();

      for (String device : List.of("car", "van")) {
        nodes.call("POST", "erasures", "{'device': '%s', 'from': '%s'}".formatted(device, from));
      }

      await().until(() -> ErasureOrders.open(nodes.first().control().refresh()).isEmpty());
      assertThat(nodes.get("visits").get("visits")).isEmpty();
      assertThat(nodes.get("positions?format=json").get("positions"))
          .extracting(row -> row.path("time").asText())
          .containsExactly("2026-03-01T00:00:00Z");
    }
  }

  /// That is how a shard stands that an override has started empty.
  @Test
  void aShardThatLacksAnErasureWhichIsDoneKeepsNoneOfItsPositions() throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      var done = new Erasure("1", "acme", "van", 0, 1_760_000_000_000L, System.currentTimeMillis());
      nodes.first().control().put(ErasureOrders.ALL, "1", done);

      for (long seconds : List.of(1_759_999_000L, 1_760_001_000L)) {
        nodes.call(
            "POST",
            "positions",
            "{'device': 'van', 'time': %d, 'lat': 52, 'lon': 21}".formatted(seconds));
      }

      await()
          .untilAsserted(
              () ->
                  assertThat(nodes.get("positions?format=json").findValuesAsText("time"))
                      .containsExactly("2025-10-09T09:10:00Z"));
    }
  }

  /// An owner gets no later checkpoint that would overwrite it.
  @Test
  void aCheckpointThatNeverArrivedWholeGoesToo() throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      nodes.park("van");
      Path replica =
          nodes.first().stateFolder().resolve("raft/groups/" + nodes.ownerOf("van").group());
      Path incoming = Files.writeString(replica.resolve("checkpoint.incoming"), "van");

      assertThat(nodes.run("erasures", "add", "van", "--operator", "acme", "--wait").exitCode())
          .isZero();

      assertThat(incoming).doesNotExist();
    }
  }

  /// The tables tell of an erasure that the backup's catalog has missed.
  @Test
  void aRestoreEndsAnErasedOperatorsZonesAsOfTheErasure() throws Exception {
    Path saved = folder.resolve("saved");
    long millis;
    try (var nodes = new InProcessNodes(folder.resolve("old"), 1)) {
      nodes.putZone("clinic", "'tags': []");
      millis = System.currentTimeMillis();
      nodes
          .first()
          .control()
          .commit(
              new Change()
                  .put(
                      ErasureOrders.ALL,
                      "1",
                      new Erasure("1", "acme", null, Long.MIN_VALUE, Long.MAX_VALUE, millis))
                  .put(ErasedZones.TABLE, "acme", new ErasedZones(1_000, "1")));
      assertThat(nodes.run("backup", saved.toString()).exitCode()).isZero();
    }

    try (var nodes = new InProcessNodes(folder.resolve("new"), 1, new FolderStore(saved))) {
      ZoneCatalog zones = nodes.first().catalog().zones();
      var backlog = new ZoneView().set(zones.version(), zones.versionAt(millis), millis + 1);
      assertThat(zones.revisions().deleted(zones.revisions().governing(0, backlog))).isTrue();
    }
  }

  @Test
  void alsoIfAnotherOperatorsRemovalHasUsedItsVersion() throws Exception {
    Path saved = folder.resolve("saved");
    try (var nodes = new InProcessNodes(folder.resolve("old"), 1)) {
      nodes.putZone("clinic", "'tags': []");
      nodes
          .client()
          .http()
          .send(
              "POST",
              "/v1/zones?operator=abbey",
              "text/csv",
              "id,lat,lon,radius_m\nyard,52,21,50\n".getBytes(ISO_8859_1));
      long version = nodes.first().catalog().zones().version();
      var orders = new Change();
      for (String operator : List.of("abbey", "acme")) {
        String id = operator.substring(0, 2);
        orders
            .put(
                ErasureOrders.ALL,
                id,
                new Erasure(
                    id, operator, null, Long.MIN_VALUE, Long.MAX_VALUE, System.currentTimeMillis()))
            .put(ErasedZones.TABLE, operator, new ErasedZones(version + 1, id));
      }
      nodes.first().control().commit(orders);
      assertThat(nodes.run("backup", saved.toString()).exitCode()).isZero();
    }

    try (var nodes = new InProcessNodes(folder.resolve("new"), 1, new FolderStore(saved))) {
      assertThat(
              Stream.of("abbey", "acme").flatMap(nodes.first().catalog().current().saved()::export))
          .isEmpty();
    }
  }

  @Test
  @Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aRestoreWithThousandsOfErasuresServes() throws Exception {
    Path saved = folder.resolve("saved");
    try (var nodes = new InProcessNodes(folder.resolve("old"), 1)) {
      nodes.park("van-7");
      nodes.park("other");
      var orders = new Change();
      long nowMillis = System.currentTimeMillis() + 1;
      for (int i = 0; i < 3_000; i++) {
        String id = "%024x".formatted(i);
        orders.put(
            ErasureOrders.ALL,
            id,
            new Erasure(id, "acme", "van-" + i, Long.MIN_VALUE, Long.MAX_VALUE, nowMillis));
      }
      nodes.first().control().commit(orders);
      assertThat(nodes.run("backup", saved.toString()).exitCode()).isZero();
    }

    try (var nodes = new InProcessNodes(folder.resolve("new"), 1, new FolderStore(saved))) {
      assertThat(nodes.get("positions?format=json").findValuesAsText("device"))
          .containsExactly("other");
    }
  }

  @Test
  void anErasedOperatorsZonesLeaveTheFiles() throws Exception {
    Path saved = folder.resolve("saved");
    try (var nodes = new InProcessNodes(folder.resolve("old"), 3)) {
      nodes.putZone("home", "'customer': 'Patient Kowalska'");
      nodes.putZone("depot", "'only_devices': ['Kowalska']");
      nodes.putZone("Kowalska", "'tags': []");
      nodes.park("van");
      nodes.client().http().delete("/v1/operators/acme");
      nodes.putZone("home", "'customer': 'Another'");
      await().until(() -> ErasureOrders.open(nodes.first().control().refresh()).isEmpty());
      assertThat(nodes.run("backup", saved.toString()).exitCode()).isZero();
    }

    try (Stream<Path> files = Files.walk(folder)) {
      assertThat(files.filter(Files::isRegularFile))
          .allSatisfy(
              file ->
                  assertThat(Files.readString(file, ISO_8859_1).contains("Kowalska")).isFalse());
    }
    try (var nodes = new InProcessNodes(folder.resolve("new"), 3, new FolderStore(saved))) {
      nodes.putZone("depot", "'name': 'First'");
      nodes.putZone("depot", "'name': 'Second'");
      nodes.park("van");
      JsonNode alerts =
          await().until(() -> nodes.get("alerts").get("alerts"), all -> all.size() == 2);
      assertThat(alerts.findValuesAsText("revision"))
          .as("depot and home")
          .containsExactly("4", "3");
    }
  }
}
