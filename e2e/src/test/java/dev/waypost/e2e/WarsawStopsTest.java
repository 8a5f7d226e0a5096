package dev.waypost.e2e;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.waypost.engine.Replay;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.position.PositionReader;
import dev.waypost.formats.zone.ZoneOptions;
import dev.waypost.formats.zone.ZoneReader;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Degrees;
import dev.waypost.model.Ids;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import net.sf.geographiclib.Geodesic;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;

/// Default rules against strict ones, on real buses and 40 m circles round their stops.
class WarsawStopsTest {
  private static final Path DATA = Path.of("../../shared/data/warsaw-buses");
  private static final long FLAP_MILLIS = 60_000;
  private static final double FLAP_METERS = 30;
  private static final double DEEP_METERS_FROM_CENTER = 40 - 15;

  private record Pair(String device, String zone) {}

  private final PositionWriter rows = new PositionWriter();
  private final Map<String, NavigableMap<Long, Position>> tracks = new HashMap<>();
  private final Map<String, Coordinate> centers = new HashMap<>();
  private List<Zone> stops = List.of();

  @Test
  void defaultRulesRemoveFlapsAndKeepVisits() throws IOException {
    assumeTrue(Files.isDirectory(DATA), "the Warsaw data is not beside the repository");
    load();
    Map<Pair, List<Alert>> ruled = judge(false);
    int flaps = 0;
    int flapsLeft = 0;
    int deepVisits = 0;
    int deepKept = 0;
    for (var pair : judge(true).entrySet()) {
      List<Alert> strict = pair.getValue();
      List<Alert> others = ruled.getOrDefault(pair.getKey(), List.of());
      for (int i = 0; i < strict.size(); i++) {
        Alert alert = strict.get(i);
        long endSeq = i + 1 < strict.size() ? strict.get(i + 1).seq() : Long.MAX_VALUE;
        if (alert.type() == Alert.Type.EXIT
            && i + 1 < strict.size()
            && isFlap(alert, strict.get(i + 1))) {
          flaps++;
          flapsLeft += leavesAndReturnsNear(others, alert.timeMillis()) ? 1 : 0;
        } else if (alert.type() == Alert.Type.ENTER && goesDeep(alert, endSeq)) {
          deepVisits++;
          deepKept += overlaps(others, alert.seq(), endSeq) ? 1 : 0;
        }
      }
    }
    System.out.printf(
        "%d of %d flaps left; %d of %d deep visits kept%n", flapsLeft, flaps, deepKept, deepVisits);
    // The data's own count, 1,439, is on a sphere. On the ellipsoid a few more or fewer cross.
    assertThat(flaps).isBetween(1_425, 1_455);
    assertThat(flapsLeft).isLessThanOrEqualTo(9);
    assertThat(deepKept).isGreaterThanOrEqualTo((int) Math.ceil(deepVisits * 0.99));
  }

  private boolean isFlap(Alert exit, Alert enter) {
    return enter.timeMillis() - exit.timeMillis() <= FLAP_MILLIS
        && positions(exit.device(), exit.seq() - 1, enter.seq() + 1)
            .allMatch(
                p ->
                    meters(p, Degrees.fromE7(exit.latE7()), Degrees.fromE7(exit.lonE7()))
                        <= FLAP_METERS);
  }

  /// Whether a log has an exit within a flap's time of this one, and an enter as soon after.
  private static boolean leavesAndReturnsNear(List<Alert> log, long millis) {
    for (int i = 1; i + 1 < log.size(); i += 2) {
      long left = log.get(i).timeMillis();
      if (Math.abs(left - millis) <= FLAP_MILLIS
          && log.get(i + 1).timeMillis() - left <= FLAP_MILLIS) {
        return true;
      }
    }
    return false;
  }

  private boolean goesDeep(Alert enter, long endSeq) {
    Coordinate center = centers.get(enter.zone());
    return positions(enter.device(), enter.seq(), endSeq)
        .anyMatch(p -> meters(p, center.y, center.x) <= DEEP_METERS_FROM_CENTER);
  }

  private static boolean overlaps(List<Alert> log, long fromSeq, long endSeq) {
    for (int i = 0; i < log.size(); i += 2) {
      if (log.get(i).seq() < endSeq && (i + 1 == log.size() || log.get(i + 1).seq() > fromSeq)) {
        return true;
      }
    }
    return false;
  }

  private Stream<Position> positions(String device, long fromSeq, long endSeq) {
    return tracks.get(device).subMap(fromSeq, endSeq).values().stream();
  }

  private static double meters(Position p, double lat, double lon) {
    return Geodesic.WGS84.Inverse(Degrees.fromE7(p.latE7()), Degrees.fromE7(p.lonE7()), lat, lon)
        .s12;
  }

  private void load() throws IOException {
    try (InputStream zones = Files.newInputStream(DATA.resolve("stops.geojson"));
        InputStream file = Files.newInputStream(DATA.resolve("positions.csv.gz"));
        PositionReader positions = PositionReader.open(file, PositionOptions.DEFAULT, _ -> {})) {
      stops = ZoneReader.readAll(zones, ZoneOptions.DEFAULT, _ -> {});
      positions.fill(rows, Integer.MAX_VALUE);
    }
    stops.forEach(stop -> centers.put(stop.id(), stop.shape().toGeometry().getCoordinate()));
    for (PositionCursor row = rows.cursor(); row.next(); ) {
      tracks.computeIfAbsent(row.device(), _ -> new TreeMap<>()).put(row.seq(), row.toPosition());
    }
  }

  private Map<Pair, List<Alert>> judge(boolean strict) {
    CatalogWriter zones = CatalogWriter.inMemory();
    zones.configure(new OperatorSettings(Ids.DEFAULT_OPERATOR, strict));
    zones.edit(0, new ArrayList<>(stops));
    Replay replay = new Replay(zones.catalog());
    AlertWriter alerts = new AlertWriter();
    replay.add(rows.array(), 0, rows.size(), alerts);
    replay.finish(alerts);
    return alerts.cursor().drain().stream()
        .collect(groupingBy(alert -> new Pair(alert.device(), alert.zone())));
  }
}
