package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Counter;
import dev.waypost.model.Position;
import java.time.Duration;
import java.util.List;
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

    trip.releasable = 1;
    trip.seconds(1).expect("enter A 7");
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

  @Test
  void aLiveDevicesGapIsGivenUpOnTimeAllTheSame() {
    trip.releasable = 0;
    trip.record(OUT, 1);
    trip.stay(IN, 1).seconds(3).expect("enter A 7");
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
