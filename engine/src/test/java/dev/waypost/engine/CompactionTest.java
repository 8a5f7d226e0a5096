package dev.waypost.engine;

import static dev.waypost.engine.Trip.A;
import static dev.waypost.engine.Trip.ELSEWHERE;
import static dev.waypost.engine.Trip.FAR;
import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.LINGER_300;
import static dev.waypost.engine.Trip.OPERATOR;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.zone;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Handles;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Allowance;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.memory.Memory;
import dev.waypost.geo.memory.Region;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A device goes on while the catalog drops old revisions and gives the rest other handles.
class CompactionTest {
  private static final String ENTERED = "enter A 1 first_seen";
  private static final Zone DELETED = Zone.deletion(OPERATOR, "A");

  private static final ZoneRules LINGER_A_YEAR =
      ZoneRules.DEFAULT.withLingerMillis(ofDays(365).toMillis());

  private final Trip trip = new Trip().strict();

  /// Zones that the next compaction drops, so that later ones change their handles.
  private void addExpiredJobs() {
    trip.edit(zone("job1", ELSEWHERE), zone("job2", ELSEWHERE));
    trip.edit(Zone.deletion(OPERATOR, "job1"), Zone.deletion(OPERATOR, "job2"));
  }

  @Test
  void aStayOutlivesTheRevisionThatOpenedItAndKeepsItsName() throws IOException {
    addExpiredJobs();
    trip.edit(zone("A", ELSEWHERE));
    trip.edit(zone("A", A));
    trip.compact(trip.wallMillis).stay(IN, 6).sleep(ofDays(1));
    trip.edit(zone("A", A).withRules(LINGER_A_YEAR));

    trip.sleep(ofDays(9)).compact(trip.wallMillis).restart().stay(FAR, 6);

    trip.expect("enter A 1 r2 first_seen", "exit A 7 r3");
    assertThat(trip.alerts())
        .extracting(Alert::episode)
        .containsOnly(trip.alerts().getFirst().episode());
  }

  @Test
  void aHeldPositionNeedsTheZonesOfItsArrivalThoughWaitsHaveStoodStill() throws IOException {
    trip.stay(FAR, 6);
    assertThat(trip.engine.undecidedSinceMillis()).isEqualTo(Long.MAX_VALUE);
    trip.record(FAR, 40);
    trip.seconds(200).send(trip.record(IN, 2));
    long arrivedMillis = trip.wallMillis;

    trip.pass(ofMinutes(2), Set.of(OPERATOR), Set.of()).restart();

    assertThat(trip.engine.undecidedSinceMillis()).isEqualTo(arrivedMillis);
  }

  @Test
  void aSilentDeviceIsStillReachedByLaterEdits() throws IOException {
    addExpiredJobs();
    trip.edit(zone("A", A));
    trip.stay(IN, 6).sleep(ofDays(1)).edit(zone("A", A).withRules(LINGER_300));
    trip.sleep(ofDays(9)).compact(trip.wallMillis).expect(ENTERED);

    trip.edit(DELETED);

    trip.sleep(ofMinutes(2)).expect(ENTERED, "exit A 6 r3 zone_edit presumed");
  }

  @Test
  void anEditThatHasYetToReachADeviceDoesSoFirst() throws IOException {
    trip.edit(zone("A", A));
    trip.stay(IN, 6).sleep(ofMinutes(5)).edit(DELETED, zone("B", A));
    trip.sleep(ofMinutes(1)).expect(ENTERED);

    trip.compact(trip.wallMillis).stay(FAR, 6);

    trip.expect(
        ENTERED, "exit A 6 r2 zone_edit presumed", "enter B 6 zone_edit presumed", "exit B 7");
  }

  @Test
  void aBacklogMeetsTheShapesOfItsTimeBackToTheHorizonAndThenTheHorizons() throws IOException {
    trip.edit(zone("A", ELSEWHERE));
    trip.stay(FAR, 6);
    List<Position> before = Trip.join(trip.record(IN, 6), trip.record(FAR, 6));
    trip.pass(ofMinutes(2)).edit(zone("A", A));
    long horizonMillis = trip.wallMillis;
    trip.timeMillis = horizonMillis + 1_000;
    List<Position> after = Trip.join(trip.record(IN, 6), trip.record(FAR, 6));
    trip.pass(ofDays(1)).edit(DELETED);

    trip.compact(horizonMillis).send(before).send(after).seconds(60);

    trip.expect("enter A 7 r2", "exit A 13 r2", "enter A 19 r2", "exit A 25 r2");
  }

  @Test
  void aBacklogFromBeforeADeviceWasFirstHeardAlertsOnlyWhereItHasNotBeenSince() throws IOException {
    addExpiredJobs();
    Trip.Place inB = OUT.east(150);
    trip.edit(zone("A", A), zone("B", Shape.circle(inB.lon(), inB.lat(), 70)));
    long horizonMillis = trip.wallMillis;
    List<Position> toA = Trip.join(trip.record(OUT, 10), trip.record(IN, 10), trip.record(OUT, 10));
    List<Position> toB = Trip.join(trip.record(inB, 10), trip.record(OUT, 10));
    trip.stay(OUT, 5).stay(inB, 5).stay(OUT, 5).expect("enter B 56", "exit B 61");

    trip.compact(horizonMillis).send(Trip.join(toA, toB)).seconds(100);

    trip.expect("enter B 56", "exit B 61", "enter A 11 late", "exit A 21 late");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeviceThatWasRetiredMeanwhileStillGetsItsLateVisits(boolean compacted) throws IOException {
    addExpiredJobs();
    Trip.Place inB = OUT.east(150);
    trip.edit(zone("A", A), zone("B", Shape.circle(inB.lon(), inB.lat(), 70)));
    trip.edit(IntStream.range(0, 9).mapToObj(i -> zone("z" + i, ELSEWHERE)).toArray(Zone[]::new));
    long horizonMillis = trip.wallMillis;
    trip.stay(IN, 6);
    List<Position> late =
        Trip.join(trip.record(OUT, 10), trip.record(inB, 10), trip.record(OUT, 10));
    trip.stay(OUT, 6).seconds(100).engine.retire(OPERATOR, trip.alerts().getFirst().device());
    trip.seconds(1);
    if (compacted) {
      trip.compact(horizonMillis);
    }

    trip.stay(OUT, 1).send(late).seconds(100);

    trip.expect(ENTERED, "exit A 37", "enter B 17 late", "exit B 27 late");
  }

  @Test
  void aDeletedZoneIsHeldUntilTheDeviceThatSleptInItReports() throws IOException {
    trip.stay(IN, 6).sleep(ofDays(1)).edit(zone("A", A));
    trip.sleep(ofDays(1)).edit(DELETED);
    trip.sleep(ofDays(9)).compact(trip.wallMillis - ofDays(10).toMillis()).sleep(ofDays(90));
    assertThat(trip.engine.zonesOfSilentDevices()).containsExactly(0);

    trip.timeMillis = trip.wallMillis;
    trip.stay(IN, 6).seconds(100);
    assertThat(trip.engine.zonesOfSilentDevices()).isEmpty();
  }

  @Test
  void aDeviceThatEditsHavePinnedInManyZonesGoesOn() throws IOException {
    addExpiredJobs();
    trip.stay(IN, 6).sleep(ofDays(1));
    long horizonMillis = trip.wallMillis;
    trip.seconds(1)
        .edit(IntStream.range(0, 50).mapToObj(i -> zone("z" + i, A)).toArray(Zone[]::new));
    trip.sleep(ofDays(1));
    assertThat(trip.alerts()).hasSize(50);

    trip.compact(horizonMillis).send(Trip.at(FAR, 7, Trip.timeOf(7))).seconds(60);
    trip.seq++;
    trip.timeMillis = trip.wallMillis;
    trip.stay(FAR, 6);

    assertThat(trip.alerts()).hasSize(100);
    SimulationTest.checkPromises(trip.alerts());
    for (List<Alert> pair : Replica.byPair(trip.alerts()).values()) {
      assertThat(pair).extracting(Alert::timeMillis).isSorted();
    }
  }

  /// The catalog is compacted before the backlog comes, or at some point while it is read.
  @ParameterizedTest
  @ValueSource(ints = {0, 20, 28, 32, 36, 40, 44, 48, 60, 90})
  void aLateBacklogGivesItsVisitsOnce(int seconds) throws IOException {
    addExpiredJobs();
    trip.edit(zone("A", A));
    long horizonMillis = trip.wallMillis;
    trip.stay(FAR, 6);
    List<Position> late =
        Trip.join(trip.record(IN, 6), trip.record(FAR, 6), trip.record(IN, 6), trip.record(FAR, 6));
    trip.stay(FAR, 40);
    trip.allowance = new Allowance(1, Map.of(OPERATOR, 1), Set.of());
    trip.send(late);
    for (int tick = 0; tick < seconds; tick++) {
      trip.seconds(1);
    }

    trip.compact(horizonMillis).allowance = Allowance.UNMETERED;

    trip.seconds(100)
        .seconds(100)
        .expect("enter A 7 late", "exit A 13 late", "enter A 19 late", "exit A 25 late");
  }

  @Test
  void aLateBacklogIsStillHandedToTheRecord() throws IOException {
    addExpiredJobs();
    trip.edit(zone("A", A));
    long horizonMillis = trip.wallMillis;
    trip.stay(FAR, 6);
    List<Position> late = Trip.join(trip.record(FAR, 12), trip.record(IN, 12));
    trip.stay(IN, 40).expect("enter A 31");

    trip.compact(horizonMillis).send(late).seconds(100);

    assertThat(trip.engine.outcome().late()).hasSize(1);
  }

  @Test
  void aBacklogFromBeforeTheFirstPositionAddsNoVisitBeforeALoggedOne() throws IOException {
    addExpiredJobs();
    trip.edit(zone("A", A));
    long horizonMillis = trip.wallMillis;
    List<Position> early = Trip.join(trip.record(FAR, 6), trip.record(IN, 6), trip.record(FAR, 6));
    trip.stay(FAR, 6).stay(IN, 6).stay(FAR, 40);

    trip.compact(horizonMillis).send(early).seconds(100);

    trip.expect("enter A 25", "exit A 31");
  }

  @Test
  void aDeviceThatHasLostItsPlaceLeavesTheZonesThatAreGone() throws IOException {
    var pipeline = new Pipeline(trip.zones.catalog(), Spill.HEAP);
    trip.engine = new Engine(pipeline);
    trip.edit(zone("A", A), zone("B", A));
    trip.stay(IN, 6);
    new Device(pipeline.world).moveTo(0).unplace();
    trip.seconds(1).edit(DELETED, zone("B", A).withRules(LINGER_A_YEAR));

    trip.sleep(ofDays(9)).compact(trip.wallMillis).stay(FAR, 6);

    trip.expect(ENTERED, "enter B 1 first_seen", "exit A 6 r2 zone_edit presumed", "exit B 7 r2");
  }

  @Test
  void aRevisionThatADeviceMetEarlyIsStillKnown() {
    var pipeline = new Pipeline(trip.zones.catalog(), Spill.HEAP);
    trip.engine = new Engine(pipeline);
    addExpiredJobs();
    trip.edit(zone("A", A).withEffectiveAt(trip.wallMillis + ofDays(1).toMillis()));
    trip.stay(FAR, 6);
    Device device = new Device(pipeline.world).moveTo(0);
    device.noteAlertUnder(4);

    Handles.renumber(
        device, Compaction.of(trip.zones, trip.wallMillis, trip.wallMillis).survivors());

    assertThat(device.extras(Device.FORMER_TIMES).earlyRevisions.get(0)).containsExactly(0);
    assertThat(device.extras(Device.FORMER_TIMES).earlyRevisions.get(4)).isNull();
  }

  @Test
  void versionsGoOnPast32Bits() throws IOException {
    var horizon = new Horizon(1, (1L << 32) - 2, trip.wallMillis, trip.wallMillis);
    trip.zones = new CatalogWriter(Region.inMemory(), Memory.PLAIN, IndexOptions.DEFAULT, horizon);
    trip.zones.carry(horizon.version(), trip.wallMillis, LongList.of(), IntList.of(), List.of());
    var pipeline = new Pipeline(trip.zones.catalog(), Spill.HEAP);
    trip.engine = new Engine(pipeline);
    trip.edit(zone("A", A));
    trip.stay(IN, 6).seconds(2).edit(zone("A", ELSEWHERE));
    trip.stay(IN, 6).seconds(2).edit(zone("B", A));
    trip.stay(IN, 6);
    assertThat(new Device(pipeline.world).moveTo(0).viewVersion()).isEqualTo((1L << 32) + 1);
    trip.compact(trip.wallMillis).seconds(2).edit(Zone.deletion(OPERATOR, "B"));

    trip.stay(IN, 1)
        .expect(ENTERED, "exit A 6 r2 zone_edit", "enter B 12 zone_edit", "exit B 18 r2 zone_edit");
  }
}
