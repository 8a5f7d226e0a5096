package dev.waypost.record;

import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Town.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A van with no `seq` reports every 30 s, and also at each turn. Its position on the beat
/// overtakes three from such turns, so nothing shows that they are missing. Its twin sends them in
/// time.
class OvertakenTest {
  private static final int BEAT_MILLIS = 30_000;
  private static final double IN = 0;
  private static final double OUT = 150;

  @TempDir Path folder;

  /// The van has been to the depot before, which stands in the way of no later visit.
  @ParameterizedTest
  @ValueSource(ints = {0, 1_000})
  void theirVisitHasItsAlertsLate(int delayMillis) throws IOException {
    double[] beats = {OUT, IN, IN, OUT, OUT, OUT, OUT, OUT, OUT, OUT, OUT, OUT};
    double[] turns = {IN, IN, OUT};
    LoneShard twin = drive(beats, turns, -BEAT_MILLIS);
    LoneShard van = drive(beats, turns, delayMillis);
    assertThat(ids(van)).hasSize(4).isEqualTo(ids(twin));
    assertThat(van.alerts().stream().map(alert -> alert.has(Alert.LATE)))
        .containsExactly(false, false, true, true);
    assertThat(van.alerts()).noneMatch(alert -> alert.has(Alert.FIRST_SEEN));
    assertThat(stays(van)).isEqualTo(stays(twin));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_000})
  void theEndOfAStayThatHasHadItsExitIsNoSecondVisit(int delayMillis) throws IOException {
    double[] beats = {OUT, OUT, IN, IN, IN, IN, IN, IN, OUT, OUT, OUT, OUT};
    double[] turns = {IN, IN, OUT};
    LoneShard van = drive(beats, turns, delayMillis);
    assertThat(van.alerts()).hasSize(2).noneMatch(alert -> alert.has(Alert.LATE));
    assertThat(stays(van)).isEqualTo(stays(drive(beats, turns, -BEAT_MILLIS)));
  }

  /// The turns are just before the ninth beat, and come so long after it, but not before their
  /// time.
  private LoneShard drive(double[] beats, double[] turns, int delayMillis) throws IOException {
    CatalogWriter zones = CatalogWriter.inMemory();
    zones.configure(new OperatorSettings(OPERATOR, true));
    Zone depot = Zone.of(OPERATOR, "depot", Town.box(-100, -100, 100, 100));
    zones.edit(START_MILLIS - 1_000, List.of(depot));
    List<Delivery> deliveries = new ArrayList<>();
    for (int i = 0; i < beats.length; i++) {
      deliveries.add(delivery(beats[i], i * BEAT_MILLIS, 0));
    }
    for (int i = 0; i < turns.length; i++) {
      int millis = 7 * BEAT_MILLIS + 8_000 * (i + 1);
      deliveries.add(delivery(turns[i], millis, 8 * BEAT_MILLIS + delayMillis));
    }
    deliveries.sort(Comparator.comparingLong(Delivery::millis));
    return new LoneShard(zones, Files.createTempDirectory(folder, "shard"))
        .deliver(deliveries)
        .settle();
  }

  private static Delivery delivery(double east, int takenMillis, int sentMillis) {
    double lat = Town.lat(takenMillis / 100_000.0);
    return new Delivery(
        Position.of(
            OPERATOR, "van", Position.ABSENT, START_MILLIS + takenMillis, lat, Town.lon(east)),
        START_MILLIS + Math.max(takenMillis, sentMillis));
  }

  private static List<String> ids(LoneShard shard) throws IOException {
    return shard.alerts().stream().map(Alert::id).toList();
  }

  private static List<String> stays(LoneShard shard) throws IOException {
    return shard.visits().stream()
        .map(visit -> visit.enteredAtMillis() + "-" + visit.exitedAtMillis())
        .toList();
  }
}
