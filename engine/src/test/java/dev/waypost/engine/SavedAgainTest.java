package dev.waypost.engine;

import static dev.waypost.engine.Trip.A;
import static dev.waypost.engine.Trip.EDGE;
import static dev.waypost.engine.Trip.FAR;
import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.LINGER_300;
import static dev.waypost.engine.Trip.OPERATOR;
import static dev.waypost.engine.Trip.timeOf;
import static dev.waypost.engine.Trip.zone;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.EditRules;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Edits that change nothing where a device is: its waits and its lingers carry over.
class SavedAgainTest {
  private static final ZoneRules SILENT = LINGER_300.withLingerWhenSilent(true);

  static Zone renamed(Zone zone, int number) {
    return new Zone(
        OPERATOR, zone.id(), zone.shape(), zone.rules(), null, "{\"name\":\"" + number + "\"}");
  }

  static void cancelPending(Trip trip, Zone inForce) {
    save(trip, inForce, EditRules.VERBATIM);
  }

  private static void save(Trip trip, Zone zone, EditRules rules) {
    trip.zones.edit(trip.wallMillis, trip.zones.store(List.of(zone)), rules);
    trip.send(List.of());
  }

  /// Three bays of 4 m, the second of which has [Trip#IN] in its middle.
  static Zone[] bays(ZoneRules rules) {
    return IntStream.rangeClosed(1, 3)
        .mapToObj(bay -> Round.box("bay-" + bay, 4 * bay - 10, 4 * bay - 6).withRules(rules))
        .toArray(Zone[]::new);
  }

  /// A truck whose tenth position is its first in the second bay, and that has stood for a minute.
  static Trip inBay(ZoneRules rules) {
    Trip trip = new Trip();
    trip.edit(bays(rules));
    return trip.drive(IN.east(-180), 20, 9).stay(IN, 12);
  }

  @Test
  void aBayThatIsRenamedKeepsTheStopThatHasBegunInIt() {
    Trip trip = inBay(ZoneRules.DEFAULT).expect();
    trip.edit(renamed(bays(ZoneRules.DEFAULT)[1], 1));
    trip.stay(IN, 100).expect("enter bay-2 10 r2");
  }

  @Test
  void soDoesOneThatIsRedrawnRoundIt() {
    Trip trip = inBay(ZoneRules.DEFAULT);
    trip.edit(Round.box("bay-2", -1.8, 1.9));
    trip.stay(IN, 100).expect("enter bay-2 10 r2");
  }

  @Test
  void aBayThatAnEditHasReachedAheadOfTheBacklogIsStillARival() {
    Trip trip = inBay(SILENT).stay(IN, 50).expect("enter bay-2 10", "linger bay-2 70");
    var backlog = trip.record(IN.east(3), 70);
    trip.seconds(100).pass(ofMinutes(5)).edit(Round.box("bay-2", -2, 1.9).withRules(longer()));
    trip.engine.reclassify(OPERATOR, trip.zones.catalog().version());
    trip.seconds(1).send(backlog).expect("enter bay-2 10", "linger bay-2 70");
  }

  private static ZoneRules longer() {
    return SILENT.withLingerMillis(400_000);
  }

  @Test
  void aShallowEnterIsDatedBackAcrossARename() {
    Trip trip = Trip.nearA().drive(EDGE.east(179), -20, 9).stay(EDGE.east(-1), 2).expect();
    trip.edit(renamed(zone("A", A), 1));
    trip.stay(EDGE.east(-1), 20).expect("enter A 10 r2");
  }

  @Test
  void aTruckThatLeavesAsItsZoneIsSavedAndParksOutsideExits() {
    Trip trip = Trip.nearA(LINGER_300).drive(EDGE.east(-130), 20, 7);
    trip.edit(renamed(zone("A", A).withRules(LINGER_300), 1));
    trip.stay(EDGE.east(10), 100).expect("enter A 1 first_seen", "exit A 8 r2");
  }

  @Test
  void aPassIsReportedIfBothRevisionsAreCrossed() {
    ZoneRules crossings = ZoneRules.DEFAULT.withCrossings(true);
    for (double east : new double[] {0, 5, 5_000}) {
      Trip trip = new Trip();
      trip.edit(Round.box("road", east + 30, east + 40).withRules(crossings));
      trip.drive(IN.east(-500), 100, 6);
      trip.edit(renamed(Round.box("road", 30, 40).withRules(crossings), 1));
      trip.drive(IN.east(100), 100, 3)
          .expect(
              east < 100
                  ? new String[] {"enter road 7 r2 crossed", "exit road 7 r2 crossed"}
                  : new String[0]);
    }
  }

  @Test
  void aSilentLingerFiresOnTimeUnderARenameOrARedrawThatKeepsTheDevice() {
    for (Shape shape : new Shape[] {A, Shape.box(10.0005, 50, 10.002, 50.002)}) {
      Trip trip = Trip.nearA(SILENT).drive(IN.east(-500), 100, 6);
      trip.seconds(3).edit(renamed(zone("A", shape).withRules(SILENT), 1));
      trip.seconds(296).expect("enter A 6");
      trip.seconds(1).expect("enter A 6", "linger A 6 r2 presumed");
    }
  }

  @Test
  void aDeleteThatWasCancelledOrPutOffClosesNothing() {
    Zone deletion = Zone.deletion(OPERATOR, "A");
    for (boolean putOff : new boolean[] {false, true}) {
      Trip trip = Trip.nearA().stay(IN, 6);
      trip.edit(deletion.withEffectiveAt(timeOf(10)));
      if (putOff) {
        save(trip, deletion.withEffectiveAt(timeOf(100_000)), EditRules.SCHEDULE);
      } else {
        cancelPending(trip, zone("A", A));
      }
      trip.sleep(ofMinutes(90)).stay(IN, 6).expect("enter A 1 first_seen");
      assertThat(trip.drive(FAR, 100, 9).alerts()).hasSize(2);
    }
  }

  @Test
  void aDeleteThatCameBeforeTheZoneWasMadeAgainStillCloses() {
    Trip trip = Trip.nearA().drive(IN.east(-500), 100, 6);
    trip.edit(Zone.deletion(OPERATOR, "A").withEffectiveAt(timeOf(10)));
    trip.sleep(ofMinutes(1)).edit(zone("A", A));
    trip.stay(IN, 6).expect("enter A 6", "exit A 6 r2 zone_edit", "enter A 6 r3 zone_edit");
  }
}
