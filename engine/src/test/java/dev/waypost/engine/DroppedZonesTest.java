package dev.waypost.engine;

import static dev.waypost.engine.Trip.A;
import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OPERATOR;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneCodec;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Notice;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/// Alerts that name a revision after a compaction has dropped it.
class DroppedZonesTest {
  private static final String DEPOT = "{\"tags\":[\"depot\"]}";

  private final Trip trip = new Trip();

  @Test
  void anExitThatACompactionRaisesCarriesItsZonesProperties() throws IOException {
    trip.edit(depot("A", ZoneRules.DEFAULT), depot("B", ZoneRules.DEFAULT));
    trip.drive(IN.east(-500), 100, 6);
    trip.edit(Zone.deletion(OPERATOR, "A"), Zone.deletion(OPERATOR, "B"));
    trip.seconds(30).expect("enter A 6", "enter B 6");

    trip.compact(trip.wallMillis);

    assertThat(last().type()).isEqualTo(Alert.Type.EXIT);
    assertThat(carried("B", 2)).isEqualTo(DEPOT);
  }

  @Test
  void soDoesAResumedWhoseZoneIsLongForgotten() throws IOException {
    trip.edit(depot("A", ZoneRules.DEFAULT.withSilentAfterMillis(8_000L)));
    trip.stay(IN, 5).sleep(Duration.ofSeconds(30));
    trip.edit(Zone.deletion(OPERATOR, "A"));
    trip.sleep(Duration.ofSeconds(30)).compact(trip.wallMillis);
    trip.edit(Trip.zone("A", Trip.ELSEWHERE));
    trip.edit(
        Trip.zone("A", Trip.ELSEWHERE).withRules(ZoneRules.DEFAULT.withSilentAfterMillis(8_000L)));
    trip.sleep(Duration.ofSeconds(30)).compact(trip.wallMillis).restart();

    trip.stay(IN, 1);

    assertThat(last().type()).isEqualTo(Alert.Type.RESUMED);
    assertThat(carried("A", 1)).isEqualTo(DEPOT);
  }

  @Test
  void soDoesTheExitOfAStayThatBeganUnderADroppedRevision() throws IOException {
    trip.edit(depot("A", ZoneRules.DEFAULT));
    trip.stay(IN, 5).edit(Trip.zone("A", A));
    trip.stay(IN, 5).compact(trip.wallMillis);

    trip.stay(Trip.OUT, 6).expect("enter A 1 first_seen", "exit A 11 r2");

    assertThat(carried("A", 1)).isEqualTo(DEPOT);
  }

  @Test
  void aStayKeepsThemThroughFurtherCompactionsAndARestart() throws IOException {
    trip.edit(depot("A", ZoneRules.DEFAULT));
    trip.stay(IN, 5).edit(depot("A", ZoneRules.DEFAULT.withOnlyDevices(List.of(Trip.TRUCK))));
    trip.stay(IN, 5).compact(trip.wallMillis);
    trip.stay(IN, 5).edit(Trip.zone("A", A));
    trip.stay(IN, 5).compact(trip.wallMillis);
    trip.stay(IN, 5).edit(new Zone(OPERATOR, "A", A, ZoneRules.DEFAULT, null, "{\"a\":1}"));
    trip.stay(IN, 5).compact(trip.wallMillis);
    trip.restart();

    trip.stay(Trip.OUT, 6).expect("enter A 1 first_seen", "exit A 31 r4");

    assertThat(carried("A", 1)).isEqualTo(DEPOT);
  }

  private static Zone depot(String id, ZoneRules rules) {
    return new Zone(OPERATOR, id, A, rules, null, DEPOT);
  }

  /// As a page that holds only that alert would give it.
  private Alert last() {
    var page = new ByteWriter();
    for (AlertCursor group = trip.groups(); group.next(); ) {
      page.clear();
      group.slice(group.count() - 1, group.count(), page);
    }
    AlertCursor only = AlertCursor.over(page.toByteArray());
    assertThat(only.next()).isTrue();
    return only.tracedAlerts().getFirst();
  }

  private String carried(String zone, int revision) {
    byte[] state =
        requireNonNull(last().trace()).dropped().get(new Notice.OpenZone(zone, revision));
    return state == null
        ? "nothing"
        : ZoneCodec.decode(MemorySegment.ofArray(state), 0).propertiesJson();
  }
}
