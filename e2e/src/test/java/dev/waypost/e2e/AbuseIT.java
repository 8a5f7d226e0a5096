package dev.waypost.e2e;

import static dev.waypost.e2e.AbuseStage.ABUSER;
import static dev.waypost.e2e.AbuseStage.LAT_INSIDE;
import static dev.waypost.e2e.AbuseStage.LAT_OUTSIDE;
import static dev.waypost.e2e.AbuseStage.LON;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.waypost.client.PositionSender;
import dev.waypost.client.WaypostClient;
import dev.waypost.client.WaypostException;
import dev.waypost.fleet.local.LocalNode;
import dev.waypost.model.Position;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// One operator tries to stop everyone, on an [AbuseStage]. Each test takes a few minutes.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class AbuseIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private AbuseStage stage;

  @AfterEach
  void stop() {
    try (AbuseStage ending = stage) {
      ending.assertUnharmed();
    }
  }

  @ParameterizedTest(name = "zones first: {0}")
  @ValueSource(booleans = {true, false})
  void fiftyThousandIdenticalZonesRoundThreeThousandDevices(boolean zonesFirst) throws Exception {
    stage = new AbuseStage(folder, false);
    String name = zonesFirst ? "stacked zones" : "stacked zones after their devices";
    stage.during(
        name,
        () -> {
          if (zonesFirst) {
            saveZones(50_000);
          }
          String rows = "device,seq,lat,lon\n" + lines(3_000, i -> "d" + i + ",1,52,21\n");
          stage.abuser().http().send("POST", "/v1/positions", "text/csv", rows.getBytes(UTF_8));
          if (!zonesFirst) {
            saveZones(50_000);
          }
          Thread.sleep(Duration.ofSeconds(40));
        });
    assertThat(stage.used("open_pairs")).isPositive();
    stage.restart();
    stage.during(
        name + ", after a restart",
        () ->
            await()
                .atMost(AbuseStage.PATIENCE)
                .pollInterval(Duration.ofSeconds(1))
                .until(() -> stage.used("open_pairs") == 150_000_000));
    stage.awaitJudged();
    stage.restart();
    assertThat(stage.used("open_pairs")).isEqualTo(150_000_000);
    stage.during(
        name + ", while they are queried",
        () -> {
          for (int i = 0; i < 3; i++) {
            assertThat(stage.get("/v1/devices/d" + 1_499 * i).required("zones")).hasSize(50_000);
          }
          assertThat(stage.get("/v1/visits").required("visits")).hasSize(50_000);
          assertThat(stage.get("/v1/zones/z49999/devices?limit=5000").required("devices"))
              .hasSize(3_000);
          assertThat(stage.get("/v1/devices?limit=5000").required("devices")).hasSize(3_000);
          assertThat(stage.get("/v1/alerts").required("alerts")).isNotEmpty();
        });
  }

  @Test
  void everNewDeviceIds() throws Exception {
    stage = new AbuseStage(folder, false);
    saveZones(1);
    var acknowledged = new AtomicInteger();
    stage.during(
        "new device ids",
        () -> {
          try (WaypostClient hasty = stage.abuser(Duration.ofSeconds(30))) {
            assertThatThrownBy(
                    () -> {
                      while (acknowledged.get() < 20_000_000) {
                        int first = acknowledged.get();
                        send(hasty, 50_000, i -> position(first + i, 1, LAT_INSIDE));
                        acknowledged.addAndGet(50_000);
                      }
                    })
                .isInstanceOf(WaypostException.class)
                .hasMessageContaining("limit 'memory'")
                .hasMessageContaining("new devices");
          }
          send(stage.abuser(), 50_000, i -> position(i, 2, LAT_INSIDE));
        });
    System.out.println("Refused after " + acknowledged + " devices");
    stage.during(
        "new device ids, while two nodes hold them all",
        () -> {
          stage.cluster().node(0).kill();
          Thread.sleep(Duration.ofSeconds(40));
          assertThat(stage.cluster().nodes().subList(1, 3)).allMatch(LocalNode::isRunning);
          stage.cluster().start().awaitHealthy();
        });
    stage.restart();
    stage.during("new device ids, after a restart", () -> Thread.sleep(Duration.ofSeconds(20)));
    stage.awaitJudged();
    assertThat(stage.used("open_pairs"))
        .isEqualTo(stage.used("devices"))
        .isGreaterThanOrEqualTo(acknowledged.get());
  }

  /// Every 30 s by their clocks, and 30 times faster than life. Counters that skip by chance cannot
  /// be learned, and a position that fills a gap now and then keeps the waits long.
  @ParameterizedTest(name = "by chance: {0}")
  @ValueSource(booleans = {false, true})
  void fiftyThousandCountersThatSkip(boolean byChance) throws Exception {
    int devices = 50_000;
    int rounds = 90;
    stage = new AbuseStage(folder, true);
    saveZones(1);
    long startMillis = System.currentTimeMillis() - 3_600_000;
    var random = new Random(1);
    long[] seqs = new long[devices];
    String name = byChance ? "counters that skip by chance" : "counters that skip by 10";
    stage.during(
        name,
        () -> {
          long began = System.nanoTime();
          for (int round = 0; round < rounds; round++) {
            LockSupport.parkNanos(began + round * 1_000_000_000L - System.nanoTime());
            long millis = startMillis + round * 30_000L;
            boolean fills = byChance && round % 10 == 5;
            double lat = round == rounds - 1 ? LAT_INSIDE : LAT_OUTSIDE;
            send(
                stage.abuser(),
                devices,
                i -> {
                  seqs[i] += fills ? 0 : byChance ? 5 + random.nextInt(50) : 10;
                  return fills
                      ? Position.of(ABUSER, "d" + i, seqs[i] - 1, millis - 31_000, lat, LON)
                      : Position.of(ABUSER, "d" + i, seqs[i], millis, lat, LON);
                });
          }
          System.out.println("Sent in " + (System.nanoTime() - began) / 1_000_000_000 + " s");
        });
    stage.restart();
    stage.during(name + ", after a restart", stage::awaitJudged);
    assertThat(stage.used("open_pairs")).isEqualTo(devices);
    assertThat(stage.used("held_positions")).isZero();
  }

  @Test
  void sixtyExportsOfVisitsAtOnce() throws Exception {
    stage = new AbuseStage(folder, true);
    int visits = makeVisits();
    Callable<Long> export =
        () -> {
          try (var csv = stage.abuser().http().stream("/v1/visits?format=csv")) {
            return new BufferedReader(new InputStreamReader(csv, UTF_8)).lines().count() - 1;
          }
        };
    stage.during(
        "60 exports",
        () -> {
          try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Long> rows :
                threads.invokeAll(IntStream.range(0, 60).mapToObj(_ -> export).toList())) {
              assertThat(rows.get()).isEqualTo(visits);
            }
          }
        });
    stage.restart();
  }

  @Test
  void threeThousandSlowFeedReaders() throws Exception {
    stage = new AbuseStage(folder, true);
    makeVisits();
    LocalNode node = stage.cluster().node(0);
    List<Socket> readers = new ArrayList<>();
    stage.during(
        "3,000 slow feed readers",
        () -> {
          try {
            for (int i = 0; i < 3_000; i++) {
              readers.add(openFeed(node, i % 2 == 0 ? "limit=30000" : "cursor=now"));
            }
            for (int seq = 100; seq < 140; seq++) {
              int step = seq;
              send(
                  stage.abuser(),
                  100,
                  i -> position(-1 - i, step - 99, step % 2 == 0 ? LAT_INSIDE : LAT_OUTSIDE));
              Thread.sleep(1_000);
            }
            List<String> refusals = new ArrayList<>();
            for (Socket reader : readers) {
              var in = reader.getInputStream();
              String start = new String(in.readNBytes(Math.min(in.available(), 1_000)), UTF_8);
              if (start.startsWith("HTTP/1.1 429")) {
                refusals.add(start);
              }
            }
            assertThat(refusals)
                .hasSizeGreaterThan(1_000)
                .allMatch(text -> text.matches("(?s).*limit '(readers|memory)'.*"));
          } finally {
            for (Socket reader : readers) {
              reader.close();
            }
          }
        });
    stage.restart();
  }

  private Socket openFeed(LocalNode node, String query) throws IOException {
    var socket = new Socket();
    socket.setReceiveBufferSize(4_096);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), node.port()));
    String request =
        "GET /v1/alerts?format=sse&%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n\r\n"
            .formatted(query, stage.abusersKey());
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  /// Returns how many. A fifth are still open.
  private int makeVisits() {
    saveZones(1);
    for (int seq = 1; seq <= 9; seq++) {
      int step = seq;
      send(
          stage.abuser(), 20_000, i -> position(i, step, step % 2 == 1 ? LAT_INSIDE : LAT_OUTSIDE));
    }
    stage.awaitJudged();
    return 5 * 20_000;
  }

  private void saveZones(int count) {
    byte[] zones = lines(count, i -> AbuseStage.circle("z" + i)).getBytes(UTF_8);
    stage.abuser().http().send("POST", "/v1/zones", "application/geo+json", zones);
  }

  private static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(joining());
  }

  private static Position position(int device, long seq, double lat) {
    return Position.of(ABUSER, "d" + device, seq, System.currentTimeMillis(), lat, LON);
  }

  /// Returns once all are acknowledged.
  private static void send(WaypostClient client, int count, IntFunction<Position> position) {
    try (PositionSender sender = client.newSender()) {
      for (int i = 0; i < count; i++) {
        var _ = sender.send(position.apply(i));
      }
      sender.flush();
    }
  }
}
