package dev.waypost.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.waypost.client.ClientOptions;
import dev.waypost.client.WaypostClient;
import dev.waypost.formats.zone.ZoneOptions;
import dev.waypost.formats.zone.ZoneReader;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.testing.Seeds;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZoneUploadTest {
  @Test
  void eachZonesRevisionsArriveInOrderThoughRequestsOverlap() throws IOException {
    long seed = Seeds.ofThisRun();
    var random = new Random(seed);
    List<Zone> file = new ArrayList<>();
    for (int i = 1; i <= 200; i++) {
      file.add(Zone.of("acme", "z" + random.nextInt(12), Shape.circle(1, 2, i)));
    }
    List<Zone> saved = upload(file, 500, 404).stream().flatMap(List::stream).toList();
    assertThat(saved.stream().collect(Collectors.groupingBy(Zone::id)))
        .as("seed %d", seed)
        .isEqualTo(file.stream().collect(Collectors.groupingBy(Zone::id)));
  }

  @Test
  void aFileIsSpreadOverNodesOnlyIfItFitsItsQuota(@TempDir Path folder) throws Exception {
    try (var nodes = new InProcessNodes(folder, 3);
        var client = nodes.clientOfAll();
        var upload = new ZoneUpload(client.http(), 12_000)) {
      nodes.client().http().post("/v1/operators", "{\"name\": \"acme\"}");
      nodes.call("PATCH", "operators/acme/limits", "{'zones': 100}");
      var room = new ZoneRoom();
      List<ZoneReader.Entry> file = new ArrayList<>();
      for (int i = 0; i < 600; i++) {
        Zone zone = Zone.of("acme", "z" + i, Shape.circle(1, 2, 50));
        file.add(new ZoneReader.Entry(zone, 0, null, false, null));
        room.add(zone, 150);
        if (i == 99 || i == 100) {
          assertThat(room.surelyFits(nodes.client().http())).isEqualTo(i < 100);
        }
      }
      upload.add(file);

      assertThatThrownBy(upload::finish).hasMessageContaining("100");

      assertThat(upload.changed()).isLessThanOrEqualTo(100);
      assertThat(nodes.get("zones?format=geojson").path("features").size()).isBetween(1, 100);
    }
  }

  @Test
  void allStatesOfAZoneTravelTogetherHoweverFarApartTheyLie() throws IOException {
    List<Zone> file =
        IntStream.range(0, 60)
            .mapToObj(i -> Zone.of("acme", "z" + i % 20, Shape.circle(1, 2, i + 1)))
            .toList();
    List<List<Zone>> requests = upload(file, 1_000, 200);
    assertThat(requests).hasSizeGreaterThan(5);
    assertThat(requests.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(file);
    for (List<Zone> request : requests) {
      assertThat(request.stream().collect(Collectors.groupingBy(Zone::id)).values())
          .allMatch(states -> states.size() == 3);
    }
  }

  @Test
  void aHistoryThatFitsNoRequestPutsNoOldShapeOfAStoredZoneInForce() throws IOException {
    List<Zone> file =
        IntStream.range(1, 30).mapToObj(i -> Zone.of("acme", "z", Shape.circle(1, 2, i))).toList();
    assertThat(upload(file, 500, 200)).containsExactly(List.of(file.getLast()));
  }

  @Test
  void aRequestLeavesRoomForWhatANodeNeedsToMatchSharedNames() throws IOException {
    List<ZoneReader.Entry> file = new ArrayList<>();
    for (int i = 0; i < 1_000; i++) {
      var naming = new ZoneReader.Naming("n" + i / 2, "n%d-%010d".formatted(i / 2, i));
      String id = i % 2 == 0 ? naming.name() : naming.byShape();
      Zone zone = Zone.of("acme", id, Shape.circle(1, 2, i + 1));
      file.add(new ZoneReader.Entry(zone, 0, null, false, naming));
    }

    assertThat(uploadEntries(file, 60_000, 200, Map.of()))
        .allMatch(request -> request.size() <= 100);
  }

  @Test
  void aRefusalSaysHowMuchOfTheFileWasSaved() {
    assertThatThrownBy(() -> uploadFiveRequests(Map.of("z4", 403)))
        .hasMessage("refused\n4 of 5 zones were saved. Importing the file again adds the rest.");
    assertThatThrownBy(() -> uploadFiveRequests(Map.of("z0", 403, "z1", 403)))
        .hasMessage("refused\nNothing was saved.");
  }

  @Test
  void aRequestThatWasOnItsWayAtARefusalIsCounted() {
    assertThatThrownBy(() -> uploadFiveRequests(Map.of("z0", 403)))
        .hasMessageContaining("1 of 5 zones were saved.");
  }

  @Test
  void aRequestThatFailedInTheClusterIsInDoubt() {
    assertThatThrownBy(() -> uploadFiveRequests(Map.of("z2", 500, "z3", 403)))
        .hasMessageContaining("2 of 5 zones were saved, and perhaps 1 more.");
  }

  /// Each request holds one zone, and is refused if that has a status here.
  private static void uploadFiveRequests(Map<String, Integer> statusById) throws IOException {
    uploadEntries(
        IntStream.range(0, 5)
            .mapToObj(i -> Zone.of("acme", "z" + i, Shape.circle(1, 2, 3)))
            .map(zone -> new ZoneReader.Entry(zone, 0, null, false, null))
            .toList(),
        200,
        200,
        statusById);
  }

  private static List<List<Zone>> upload(List<Zone> file, int requestBytes, int lookUpStatus)
      throws IOException {
    return uploadEntries(
        file.stream().map(zone -> new ZoneReader.Entry(zone, 0, null, false, null)).toList(),
        requestBytes,
        lookUpStatus,
        Map.of());
  }

  /// Returns the requests as they were saved. Asking for a zone gets `lookUpStatus`, but retention
  /// has dropped every first revision.
  private static List<List<Zone>> uploadEntries(
      List<ZoneReader.Entry> file,
      int requestBytes,
      int lookUpStatus,
      Map<String, Integer> statusById)
      throws IOException {
    var random = new Random(Seeds.ofThisRun());
    Queue<List<Zone>> saved = new ConcurrentLinkedQueue<>();
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.setExecutor(Thread::startVirtualThread);
    node.createContext(
        "/",
        exchange -> {
          if (exchange.getRequestMethod().equals("GET")) {
            boolean dropped = exchange.getRequestURI().getQuery().contains("revision=1");
            exchange.sendResponseHeaders(dropped ? 404 : lookUpStatus, -1);
            exchange.close();
            return;
          }
          List<Zone> zones =
              ZoneReader.readAll(exchange.getRequestBody(), ZoneOptions.DEFAULT, _ -> {});
          LockSupport.parkNanos(random.nextInt(8_000_000));
          int status = statusById.getOrDefault(zones.getFirst().id(), 200);
          if (status == 200) {
            saved.add(zones);
          }
          String text = status == 200 ? "{\"changed\":" + zones.size() + "}" : "refused";
          byte[] answer = text.getBytes(StandardCharsets.UTF_8);
          exchange.sendResponseHeaders(status, answer.length);
          exchange.getResponseBody().write(answer);
          exchange.close();
        });
    node.start();
    try (var client =
            WaypostClient.connect(
                ClientOptions.of("http://127.0.0.1:" + node.getAddress().getPort(), "key"));
        var upload = new ZoneUpload(client.http(), requestBytes)) {
      upload.add(file);
      upload.finish();
      assertThat(upload.changed()).isEqualTo(saved.stream().mapToInt(List::size).sum());
    } finally {
      node.stop(0);
    }
    return List.copyOf(saved);
  }
}
