package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.testing.KnownBug;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;

/// A replay of what a shard saved waits for gaps as that shard did.
class ReplayedWaitsTest {
  private final Trip trip = Trip.nearA().strict();
  private final PositionWriter saved = new PositionWriter();

  @Test
  void aGapThatIsFilledAtOnceIsFilledInTheReplay() {
    assertReplayedAlike(Duration.ofMillis(500), Set.of());
  }

  @Test
  @KnownBug("replay-gives-up-filled-gaps")
  void soIsOneThatIsFilledJustInTime() {
    assertReplayedAlike(Duration.ofMillis(2_500), Set.of());
  }

  @Test
  @KnownBug("replay-gives-up-filled-gaps")
  void soIsOneWhoseWaitStoodInAFailover() {
    assertReplayedAlike(Duration.ofSeconds(10), Set.of(Trip.OPERATOR));
  }

  @Test
  @KnownBug("replay-dates-timeless-rows-to-the-second")
  void aPositionWithNoTimeIsDatedAlike() {
    trip.pass(Duration.ofMillis(900));
    Position inside = trip.record(IN, 1).getFirst();
    arrive(Trip.with(inside, inside.seq(), Position.ABSENT));
    trip.expect("enter A 1 first_seen");
    assertReplayedAlike();
  }

  @Test
  @KnownBug("replay-ends-at-the-last-row")
  void whatIsPresumedAfterTheLastRowIsInTheReplay() {
    trip.edit(Trip.zone("A", Trip.A).withRules(Trip.LINGER_300.withLingerWhenSilent(true)));
    trip.record(IN, 1).forEach(this::arrive);
    trip.seconds(400).expect("enter A 1 r2 first_seen", "linger A 1 r2 presumed");
    assertReplayedAlike();
  }

  /// The only position inside the zone comes this long after the next one.
  private void assertReplayedAlike(Duration late, Set<String> heldUp) {
    trip.pass(Duration.ofMillis(900));
    for (Position outside : trip.record(OUT, 8)) {
      arrive(outside);
      trip.seconds(5);
    }
    Position inside = trip.record(IN, 1).getFirst();
    trip.seconds(5);
    arrive(trip.record(OUT, 1).getFirst());
    trip.pass(late, heldUp, Set.of());
    arrive(inside);

    trip.expect("enter A 9", "exit A 10");
    assertReplayedAlike();
  }

  private void assertReplayedAlike() {
    Replay replay = new Replay(trip.zones.catalog());
    AlertWriter out = new AlertWriter();
    replay.add(saved.array(), 0, saved.size(), out);
    replay.finish(out);
    assertThat(out.cursor().drain()).isNotEmpty().isEqualTo(trip.alerts());
  }

  /// History keeps the second of an arrival.
  private void arrive(Position position) {
    trip.send(position);
    saved.add(position.withReceivedAt(trip.wallMillis / 1000 * 1000));
  }
}
