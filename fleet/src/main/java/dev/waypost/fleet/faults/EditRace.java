package dev.waypost.fleet.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.client.AlertFeed;
import dev.waypost.client.AlertPage;
import dev.waypost.client.ClientOptions;
import dev.waypost.client.WaypostClient;
import dev.waypost.fleet.check.Promise;
import dev.waypost.fleet.check.PromiseFindings;
import dev.waypost.fleet.drive.Zones;
import dev.waypost.model.Alert;
import dev.waypost.model.DeviceKey;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/// An operator that moves a zone, and the moment that this is acknowledged sends positions that are
/// inside only its new place, through another node. Each must enter by its own movement.
///
/// The main load cannot cut it so fine: it would have to wait whenever an edit does, and its
/// devices would really be late.
final class EditRace implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(300);
  private static final int DEVICES_A_STEP = 4;
  private static final int PLACES_A_ROW = 1_000;
  private static final double DEGREES_APART = 0.01;

  private final String operator = "race-" + System.currentTimeMillis();
  private final List<WaypostClient> clients = new ArrayList<>();
  private final Set<Long> hashes = ConcurrentHashMap.newKeySet();
  private final Map<String, String> zoneOfDevice = new ConcurrentHashMap<>();

  EditRace(ClientOptions options) {
    List<URI> urls = new ArrayList<>(options.urls());
    for (int i = 0; i < Math.min(urls.size(), 3); i++) {
      clients.add(WaypostClient.connect(options.withUrls(List.copyOf(urls)).withOnRetry(_ -> {})));
      Collections.rotate(urls, 1);
    }
  }

  /// Whether the device with this hash is one of its own, which the calm run does not have.
  boolean owns(long deviceHash) {
    return hashes.contains(deviceHash);
  }

  void runUntil(BooleanSupplier done) throws InterruptedException {
    for (int step = 0; !done.getAsBoolean(); step++) {
      race(step);
      Thread.sleep(PAUSE);
    }
  }

  /// Every position must have been judged.
  void check(String cursor, PromiseFindings findings) {
    Map<String, Alert> firsts = new HashMap<>();
    try (AlertFeed feed = clients.getFirst().alerts(operator, cursor)) {
      AlertPage page;
      do {
        page = feed.next(Duration.ZERO);
        page.alerts().forEach(alert -> firsts.putIfAbsent(alert.device(), alert));
      } while (!page.caughtUp());
    }
    zoneOfDevice.forEach(
        (device, zone) -> {
          Alert first = firsts.get(device);
          if (first == null
              || first.type() != Alert.Type.ENTER
              || !first.zone().equals(zone)
              || (first.flags() & (Alert.ZONE_EDIT | Alert.PRESUMED)) != 0) {
            findings.broken(
                Promise.SAME,
                "%s/%s was sent inside %s just after its edit, but its first alert is %s"
                    .formatted(operator, device, zone, first));
          }
        });
  }

  int positions() {
    return zoneOfDevice.size();
  }

  @Override
  public void close() {
    clients.forEach(WaypostClient::close);
  }

  private void race(int step) {
    boolean dated = step % 2 == 0;
    String zone = dated ? "dated" : "undated";
    double lon = step % PLACES_A_ROW * DEGREES_APART;
    double lat = 1 + Math.floorDiv(step, PLACES_A_ROW) * DEGREES_APART;
    Instant time = Instant.ofEpochMilli(System.currentTimeMillis());
    String feature =
        String.format(
            Locale.ROOT,
            """
            {"type":"Feature","id":"%s","geometry":{"type":"Point","coordinates":[%.2f,%.2f]},\
            "properties":{"operator":"%s","radius_m":200%s}}
            """,
            zone,
            lon,
            lat,
            operator,
            dated ? ",\"effective_at\":\"" + time + "\"" : "");
    StringBuilder rows = new StringBuilder("operator,device,seq,time,lat,lon\n");
    for (int i = 0; i < DEVICES_A_STEP; i++) {
      String device = step + "-" + i;
      hashes.add(DeviceKey.hash(DeviceKey.of(operator, device), 0));
      zoneOfDevice.put(device, zone);
      rows.append(
          String.format(Locale.ROOT, "%s,%s,1,%s,%.2f,%.2f\n", operator, device, time, lat, lon));
    }
    Zones.save(clients.get(step % clients.size()).http(), feature.getBytes(UTF_8));
    clients
        .get((step + 1) % clients.size())
        .http()
        .send("POST", "/v1/positions", "text/csv", rows.toString().getBytes(UTF_8));
  }
}
