package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Allowance;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Delay;
import dev.waypost.model.Position;
import dev.waypost.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PortionTest {
  private final Trip trip = Trip.nearA().strict().stay(OUT, 5);

  @Test
  void aLongBacklogWaitsOnUntilATickHasRoomForIt() {
    trip.releasable = 0;
    trip.record(OUT, 1);
    trip.send(trip.record(IN, 100)).seconds(10).send(trip.record(IN, 1)).expect();
    assertThat(trip.count(Counter.HELD)).isEqualTo(101);
    assertThat(trip.seconds(1).engine.lacksRoom()).isTrue();

    trip.releasable = 1;
    trip.seconds(1).expect("enter A 7");
    assertThat(trip.engine.lacksRoom()).isFalse();
    assertThat(trip.count(Counter.HELD)).isZero();
  }

  @Test
  void rowsOfBacklogThatAreHeldLeaveTheirRoomToThoseThatHaveWaited() {
    trip.releasable = 0;
    trip.record(OUT, 1);
    List<Position> backlog = trip.record(IN, 100);
    trip.seconds(600).send(backlog.subList(0, 50), true).seconds(10).expect();
    trip.send(backlog.subList(50, 100), true).expect("enter A 7");
    assertThat(trip.count(Counter.HELD)).isZero();
  }

  /// Has a backlog of 500 positions released in a tick that allows 100 units of work.
  private boolean isBehindAfterBacklog(long room) {
    trip.record(OUT, 1);
    trip.send(trip.record(IN, 500));
    trip.allowance = new Allowance(100, Map.of(), Set.of());
    trip.releasable = room;
    return trip.seconds(10).engine.isBehind(Trip.OPERATOR);
  }

  @Test
  void heldPositionsThatTheTickHasRoomForCostTheirOperatorNoWork() {
    assertThat(isBehindAfterBacklog(500)).isFalse();
    assertThat(trip.count(Counter.HELD)).isZero();
  }

  @Test
  void thoseBeyondTheRoomDo() {
    assertThat(isBehindAfterBacklog(200)).isTrue();
    assertThat(trip.count(Counter.HELD)).isBetween(240L, 260L);
  }

  @Test
  void aLiveDevicesWaitDoesNotQueueBehindBacklogsThatHaveRoom() {
    List<Position> backlogs = new ArrayList<>();
    for (int van = 0; van < 150; van++) {
      for (int seq = 1; seq <= 200; seq += seq == 8 ? 2 : 1) {
        long millis = trip.wallMillis - 5_000L * (200 - seq);
        backlogs.add(Position.of(Trip.OPERATOR, "van-" + van, seq, millis, OUT.lat(), OUT.lon()));
      }
    }
    trip.releasable = 30_000;
    trip.send(backlogs).pass(Duration.ofMillis(1));
    trip.record(OUT, 1);
    trip.send(trip.record(IN, 1)).pass(Duration.ofMillis(2_995)).expect();
    assertThat(trip.count(Counter.HELD)).isGreaterThan(28_000);

    trip.pass(Duration.ofMillis(10)).expect("enter A 7");
    assertThat(trip.count(Counter.HELD)).isZero();
  }

  @Test
  void aLiveDevicesGapIsGivenUpOnTimeAllTheSame() {
    trip.releasable = 0;
    trip.record(OUT, 1);
    trip.stay(IN, 1).seconds(3).expect("enter A 7");
  }

  @Test
  @KnownBug("late-operators-timers-wake-in-vain")
  void aDeviceIsNotWokenOverAndOverWhileItsOperatorsClockRunsSlowly() {
    trip.record(OUT, 1);
    trip.send(trip.record(IN, 1));
    trip.delays = Map.of(Trip.OPERATOR, new Delay(90, 0, 0));
    int wakes = 0;
    for (int tick = 0; tick < 400 && trip.count(Counter.HELD) > 0; tick++) {
      wakes += trip.engine.millisUntilDue() <= 100 ? 1 : 0;
      trip.pass(Duration.ofMillis(100));
    }
    trip.expect("enter A 7");
    assertThat(wakes).isLessThan(10);
  }

  @Test
  void aLivePositionThatQueuedBehindBacklogWaitsAsBacklogDoes() {
    List<Position> missing = trip.record(IN, 1);
    trip.send(trip.record(OUT, 1), true);
    for (int second = 0; second < 10; second++) {
      trip.pass(Duration.ofSeconds(1), Set.of(), Set.of(Trip.OPERATOR));
    }
    trip.send(missing, true).expect("enter A 6", "exit A 7");
  }
}
