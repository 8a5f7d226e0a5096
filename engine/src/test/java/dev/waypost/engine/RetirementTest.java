package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OPERATOR;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.TRUCK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Allowance;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.SlotRange;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RetirementTest {
  private final Trip trip = Trip.nearA().strict();

  private Trip retire(String device) {
    trip.engine.retire(OPERATOR, device);
    return trip.seconds(1);
  }

  @Test
  void openEpisodesCloseAtTheLastPositionAndAReplayBringsNothingBack() {
    List<Position> sent = Trip.join(trip.record(OUT, 2), trip.record(IN, 3));
    trip.live(sent);
    retire(TRUCK).expect("enter A 3", "exit A 5");
    Alert exit = trip.alerts().getLast();
    assertThat(exit.cause()).isEqualTo("retired");
    assertThat(exit.dwellMillis()).isEqualTo(10_000);

    trip.send(sent).seconds(100).expect("enter A 3", "exit A 5");
    assertThat(trip.engine.queries().device(OPERATOR, TRUCK)).isEmpty();
    assertThat(trip.count(Counter.DEVICES)).isZero();
  }

  private List<Position> drive(boolean counted, long fromMillis) {
    return IntStream.rangeClosed(1, 60)
        .mapToObj(i -> Trip.at(IN.east(i), counted ? i : Position.ABSENT, fromMillis + 5_000L * i))
        .toList();
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true"})
  void aReplayThatIsLookedUpBringsNothingBackMeanwhileOrAfter(boolean counted, boolean answered)
      throws IOException {
    List<Position> sent = drive(counted, trip.wallMillis);
    trip.live(sent);
    List<Alert> before = List.copyOf(retire(TRUCK).seconds(100).alerts());
    trip.answerNone().send(sent.subList(2, 9)).seconds(1).send(sent.subList(9, 16));
    assertThat(trip.engine.recalls().areAwaited() || !counted).isTrue();
    assertThat(trip.engine.queries().device(OPERATOR, TRUCK)).isEmpty();

    (answered ? trip.restart() : trip.answerNone()).seconds(1_000).engine.audit();
    assertThat(trip.engine.queries().has(OPERATOR, TRUCK)).isFalse();
    assertThat(trip.alerts()).isEqualTo(before);
  }

  @Test
  void aNewPositionBehindAReplayThatIsLookedUpIsHeard() throws IOException {
    List<Position> sent = trip.record(IN, 60);
    trip.live(sent);
    retire(TRUCK).seconds(100).answerNone().send(sent.subList(2, 16)).stay(IN, 1);
    assertThat(trip.engine.queries().has(OPERATOR, TRUCK)).as("it can be retired").isTrue();
    trip.restart().seconds(100);
    trip.expect("enter A 1 first_seen", "exit A 60", "enter A 61 first_seen");
    assertThat(trip.engine.queries().device(OPERATOR, TRUCK)).isPresent();
  }

  @Test
  void aSilentDeviceExitsUnderTheRevisionInForceAndNeverGoesBack() {
    trip.stay(IN, 3);
    List<Position> backlog = trip.record(IN, 2);
    trip.seconds(60).edit(Trip.zone("A", Shape.box(9.999, 49.999, 10.004, 50.004)));
    trip.sleep(Duration.ofSeconds(30));
    retire(TRUCK).send(backlog).seconds(100);
    trip.expect("enter A 1 first_seen", "exit A 3 r2", "enter A 4 r2 first_seen");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void oneThatWaitsForItsTurnMeetsNoLaterRevision(boolean isPutOff, boolean isDated) {
    trip.stay(IN, 2);
    trip.allowance = new Allowance(100, Map.of(OPERATOR, isPutOff ? 100_000 : 1), Set.of());
    trip.stay(IN, 1);
    retire(TRUCK).stay(IN, 1).stay(OUT, 2).seconds(30);
    assertThat(trip.engine.isBehind(OPERATOR)).isEqualTo(isPutOff);
    Zone wider = Trip.zone("A", Shape.box(9.9999, 49.9999, 10.002, 50.002));
    trip.edit(isDated ? wider.withEffectiveAt(trip.wallMillis) : wider);
    trip.seconds(5).allowance = Allowance.UNMETERED;
    trip.seconds(100);
    assertThat(trip.alerts()).extracting(Alert::seq).containsExactly(1L, 3L, 4L, 5L);
    assertThat(trip.alerts()).extracting(Alert::revision).startsWith(1, 1).isSorted();
  }

  @Test
  void heldPositionsAreJudgedFirst() {
    trip.stay(OUT, 2).record(OUT, 10);
    trip.stay(IN, 2).expect();
    retire(TRUCK).expect("enter A 13", "exit A 14");
  }

  @Test
  void aRetiredDeviceThatReportsAgainGoesOnInItsSequence() {
    List<Position> sent = trip.record(IN, 5);
    trip.live(sent);
    retire(TRUCK).stay(IN, 1).send(sent).seconds(100);
    trip.expect("enter A 1 first_seen", "exit A 5", "enter A 6 first_seen");
  }

  @Test
  void onANewCounterItRepeatsNoId() {
    trip.stay(IN, 5);
    retire(TRUCK).seq = 1;
    trip.stay(IN, 5).seconds(100);
    trip.expect("enter A 1 first_seen", "exit A 5", "enter A 1:1 first_seen");
    SimulationTest.checkPromises(trip.alerts());
  }

  @Test
  void theOtherDevicesAreStillFoundAndNewOnesTakeTheRows() {
    trip.send(fleet(0, 2_000, 1));
    IntStream.range(0, 1_000).forEach(i -> trip.engine.retire(OPERATOR, "d" + 2 * i));
    trip.seconds(1).send(fleet(2_000, 3_000, 1));
    assertThat(IntStream.range(0, 3_000))
        .allMatch(
            i ->
                trip.engine.queries().device(OPERATOR, "d" + i).isPresent()
                    == (i >= 2_000 || i % 2 == 1));
    assertThat(trip.engine.queries().usage(OPERATOR).get(OPERATOR).devices()).isEqualTo(2_000);
  }

  @Test
  void aShardKeepsItsVacantRowsWhenItIsRestored() throws IOException {
    for (SlotRange shard : SlotRange.ALL.split(2)) {
      Trip own = Trip.nearA().strict();
      List<Position> sent =
          fleet(0, 100, 1).stream()
              .filter(each -> shard.contains(DeviceKey.slot(OPERATOR, each.device())))
              .toList();
      own.send(sent);
      own.engine.retire(OPERATOR, sent.getFirst().device());
      own.seconds(1);
      byte[] state = Replica.bytes(own.engine.capture());
      Engine restored =
          Engine.restore(own.zones.catalog(), Spill.HEAP, new ByteArrayInputStream(state), shard);
      own.engine.audit();
      restored.audit();
      assertThat(restored.digest()).isEqualTo(own.engine.digest());
    }
  }

  private List<Position> fleet(int from, int to, long seq) {
    return IntStream.range(from, to)
        .mapToObj(i -> Position.of(OPERATOR, "d" + i, seq, trip.wallMillis, OUT.lat(), OUT.lon()))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplayFromBeforeItsClockWasSetBackBringsNothingBack(boolean counted) {
    List<Position> sent = new ArrayList<>();
    for (Position p : Trip.join(trip.record(OUT, 10), trip.record(IN, 10), trip.record(OUT, 280))) {
      long aheadMillis = p.seq() <= 200 ? Limits.HOUR : 0;
      sent.add(Trip.with(p, counted ? p.seq() : Position.ABSENT, p.timeMillis() + aheadMillis));
    }
    trip.trickle(sent, 5);
    List<Alert> before = retire(TRUCK).alerts();
    assertThat(trip.send(sent).seconds(100).alerts()).hasSize(2).isEqualTo(before);
    assertThat(trip.engine.queries().device(OPERATOR, TRUCK)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onceResetItIsHeardWithinFivePositions(boolean counted) {
    for (Position p : trip.record(OUT, 100)) {
      trip.seconds(5)
          .send(
              counted
                  ? Trip.with(p, p.seq(), Position.ABSENT)
                  : Trip.with(p, Position.ABSENT, p.timeMillis() + Limits.HOUR));
    }
    retire(TRUCK);
    for (int i = 1; i <= 5; i++) {
      trip.seconds(5)
          .send(
              Trip.at(
                  IN.east(i),
                  counted ? i : Position.ABSENT,
                  counted ? Position.ABSENT : trip.wallMillis));
    }
    assertThat(trip.seconds(5).alerts()).extracting(Alert::type).containsExactly(Alert.Type.ENTER);
    assertThat(trip.count(Counter.DEVICES)).isOne();
  }

  @Test
  void theFirstPositionsOfANewCountAreJudgedFirst() {
    trip.stay(OUT, 20).seq = 1;
    trip.stay(IN, 2).expect();
    retire(TRUCK).expect("enter A 1:1", "exit A 1:2");
  }

  @Test
  void aLateBacklogTakesNoPairBackToBeforeAnEditThatHadReachedIt() {
    trip.stay(OUT, 6);
    List<Position> backlog =
        Trip.join(trip.record(Trip.FAR, 2), trip.record(IN, 3), trip.record(Trip.FAR, 5));
    trip.seconds(60).edit(Trip.zone("A", Shape.box(10.000, 50.000, 10.004, 50.002)));
    trip.sleep(Duration.ofSeconds(30));
    retire(TRUCK).sleep(Duration.ofSeconds(30)).stay(Trip.FAR, 20).send(backlog).seconds(100);
    trip.expect("enter A 6 r2 zone_edit presumed", "exit A 6 r2");
  }

  @Test
  void whatIsKeptOfARetiredDeviceCountsAsMemoryAndOutlastsARestore() throws IOException {
    trip.stay(OUT, 20).seq = 1;
    retire(TRUCK).stay(IN, 2);
    assertThat(trip.engine.queries().usage(OPERATOR).get(OPERATOR).heapBytes())
        .isBetween(2_000L, 3_000L);
    byte[] state = Replica.bytes(trip.engine.capture());
    Engine restored =
        Engine.restore(
            trip.zones.catalog(), Spill.HEAP, new ByteArrayInputStream(state), SlotRange.ALL);
    assertThat(Replica.bytes(restored.capture())).isEqualTo(state);
    assertThat(restored.queries().usage(OPERATOR)).isEqualTo(trip.engine.queries().usage(OPERATOR));
  }

  @Test
  void aBacklogOpensNoVisitBeforeAnExitThatFollowedAPresumedLinger() {
    Trip own = Trip.nearA(Trip.LINGER_300.withLingerWhenSilent(true)).strict().stay(IN, 6);
    List<Position> backlog = own.record(IN, 10);
    own.seconds(400).engine.retire(OPERATOR, TRUCK);
    own.seconds(1).send(backlog).seconds(1);
    own.expect("enter A 1 first_seen", "linger A 6 presumed", "exit A 6", "enter A 7 first_seen");
    assertThat(own.alerts().stream().map(Alert::timeMillis).toList()).isSorted();
  }

  @Test
  void norBeforeOneThatFollowedAPresumedEnter() throws IOException {
    trip.stay(OUT, 6);
    List<Position> backlog = trip.record(OUT, 5);
    trip.seconds(60).edit(Trip.zone("A", Shape.box(10.000, 50.000, 10.004, 50.002)));
    trip.sleep(Duration.ofSeconds(30));
    byte[] state = Replica.bytes(retire(TRUCK).engine.capture());
    Engine restored =
        Engine.restore(
            trip.zones.catalog(), Spill.HEAP, new ByteArrayInputStream(state), SlotRange.ALL);
    assertThat(restored.digest()).isEqualTo(trip.engine.digest());

    trip.send(backlog).seconds(100).stay(Trip.FAR, 1).engine.audit();
    trip.expect(
        "enter A 6 r2 zone_edit presumed",
        "exit A 6 r2",
        "enter A 7 r2 first_seen",
        "exit A 12 r2");
    assertThat(trip.alerts().stream().map(Alert::timeMillis).toList()).isSorted();
  }

  @Test
  void norWhereItHasLingeredInManyZones() {
    Trip own = new Trip().strict();
    for (int i = 0; i < 40; i++) {
      own.edit(Trip.zone("A" + i, Trip.A).withRules(Trip.LINGER_300.withLingerWhenSilent(true)));
    }
    List<Position> backlog = own.stay(IN, 6).record(IN, 10);
    own.seconds(400).engine.retire(OPERATOR, TRUCK);
    own.seconds(1).send(backlog).seconds(1);
    assertThat(own.alerts().stream().map(Alert::timeMillis).toList()).isSorted();
  }

  @Test
  void norDoesOneOfADeviceThatIsNotRetiredAndComesBack() throws IOException {
    Trip own = new Trip().strict();
    for (int i = 0; i < 40; i++) {
      own.edit(Trip.zone("A" + i, Trip.A).withRules(Trip.LINGER_300.withLingerWhenSilent(true)));
    }
    List<Position> backlog = Trip.join(own.stay(IN, 6).record(OUT, 5), own.record(IN, 5));
    own.seconds(400).restart().send(backlog).seconds(1);
    assertThat(own.alerts().stream().map(Alert::timeMillis).toList()).hasSize(160).isSorted();
  }
}
