package dev.waypost.fleet.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import dev.waypost.client.AlertFeed;
import dev.waypost.client.AlertPage;
import dev.waypost.client.ClientOptions;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.check.Promise;
import dev.waypost.fleet.check.PromiseFindings;
import dev.waypost.fleet.drive.Zones;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertTypes;
import dev.waypost.model.DeviceKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/// An operator that watches for silence and speeding. Its trucks never stop reporting. Each trailer
/// stops after two positions, and goes on once its `silent` has been read. All drive too fast.
///
/// They share one gateway that waits for each answer, so any fault holds up all of them.
final class Convoy implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration LAST_ALERTS = Duration.ofMinutes(2);
  private static final int SILENT_AFTER_SECONDS = 10;
  private static final int TRUCKS = 24;
  private static final int MOST_TRAILERS = 1_000;
  private static final int STEPS_A_TRAILER = 2;
  private static final int STOPS_AT_SEQ = 2;

  private final String operator = "convoy-" + System.currentTimeMillis();
  private final WaypostClient gateway;
  private final WaypostClient reader;
  private final Set<Long> hashes = ConcurrentHashMap.newKeySet();
  private final Map<String, Integer> lastSeqs = new HashMap<>();
  private final Set<String> stopping = ConcurrentHashMap.newKeySet();
  private final List<Alert> read = new ArrayList<>();
  private String cursor = "start";

  Convoy(ClientOptions options) {
    gateway = WaypostClient.connect(options.withOnRetry(_ -> {}));
    reader = WaypostClient.connect(options.withOnRetry(_ -> {}));
  }

  /// Whether the device with this hash is one of its own, which the calm run does not have.
  boolean owns(long deviceHash) {
    return hashes.contains(deviceHash);
  }

  void prepare() {
    String rules = "{\"silent_after_s\":" + SILENT_AFTER_SECONDS + "}";
    gateway
        .http()
        .send("PATCH", "/v1/operators/" + operator, "application/json", rules.getBytes(UTF_8));
    String yard =
        """
        {"type":"Feature","id":"yard","geometry":{"type":"Point","coordinates":[21,52]},\
        "properties":{"operator":"%s","radius_m":20000,"speeding_above_mps":2}}
        """
            .formatted(operator);
    Zones.save(gateway.http(), yard.getBytes(UTF_8));
  }

  void driveUntil(BooleanSupplier done) throws InterruptedException {
    for (int i = 0; i < TRUCKS; i++) {
      add("truck-" + i);
    }
    for (int step = 0; step % STEPS_A_TRAILER != 0 || !done.getAsBoolean(); step++) {
      if (step % STEPS_A_TRAILER == 0 && lastSeqs.size() < TRUCKS + MOST_TRAILERS) {
        add("trailer-" + step);
        stopping.add("trailer-" + step);
      }
      report();
      Thread.sleep(PAUSE);
    }
  }

  private void add(String device) {
    hashes.add(DeviceKey.hash(DeviceKey.of(operator, device), 0));
    lastSeqs.put(device, 0);
  }

  private void report() {
    var rows = new StringBuilder("operator,device,seq,time,lat,lon,speed_mps\n");
    for (var device : lastSeqs.entrySet()) {
      if (device.getValue() < STOPS_AT_SEQ || !stopping.contains(device.getKey())) {
        device.setValue(device.getValue() + 1);
        rows.append(
            String.join(
                ",",
                operator,
                device.getKey(),
                device.getValue().toString(),
                Long.toString(System.currentTimeMillis()),
                "52,21,2.5\n"));
      }
    }
    gateway.http().send("POST", "/v1/positions", "text/csv", rows.toString().getBytes(UTF_8));
  }

  void readUntil(BooleanSupplier done) {
    try (AlertFeed feed = reader.alerts(operator, cursor).only(AlertTypes.ALL)) {
      AlertPage page;
      do {
        page = feed.next(PAUSE);
        cursor = page.cursor();
        for (Alert alert : page.alerts()) {
          read.add(alert);
          if (alert.type() == Alert.Type.SILENT) {
            stopping.remove(alert.device());
          }
        }
      } while (!page.caughtUp() || !done.getAsBoolean());
    }
  }

  int devices() {
    return lastSeqs.size();
  }

  /// For when driving and reading have ended. Each device may then fall silent for good.
  void check(PromiseFindings findings) {
    long endNanos = System.nanoTime() + LAST_ALERTS.toNanos();
    readUntil(() -> stopping.isEmpty() || System.nanoTime() - endNanos > 0);
    if (read.stream().map(Alert::id).distinct().count() != read.size()) {
      findings.broken(Promise.ONCE, operator + " has two alerts with one id");
    }
    Map<String, List<Alert>> byDevice = read.stream().collect(groupingBy(Alert::device));
    lastSeqs.forEach(
        (device, lastSeq) -> {
          List<String> expected = new ArrayList<>(List.of("enter 1", "speeding 2"));
          if (device.startsWith("trailer")) {
            expected.add("silent " + STOPS_AT_SEQ);
            if (lastSeq > STOPS_AT_SEQ) {
              expected.add("resumed " + (STOPS_AT_SEQ + 1));
            }
          }
          List<String> found =
              byDevice.getOrDefault(device, List.of()).stream()
                  .map(alert -> alert.type().label() + " " + alert.seq())
                  .toList();
          if (found.size() > expected.size() && !expected.contains("silent " + lastSeq)) {
            expected.add("silent " + lastSeq);
          }
          if (!found.equals(expected)) {
            findings.broken(
                Promise.SAME,
                "%s/%s has the alerts %s, not %s".formatted(operator, device, found, expected));
          }
        });
  }

  @Override
  public void close() {
    gateway.close();
    reader.close();
  }
}
