package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OPERATOR;
import static dev.waypost.engine.Trip.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.query.DeviceStatus.Wait;
import dev.waypost.engine.tick.Counter;
import dev.waypost.model.Position;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/// A sound device's small gap leaves only notes, which must serve a straggler as its outage would.
class GapNotesTest {
  private final Trip trip = Trip.nearA().strict().stay(OUT, 8);
  private final long usualBytes = bytes();

  private long bytes() {
    return trip.engine.queries().usage(OPERATOR).get(OPERATOR).heapBytes();
  }

  @Test
  void aLostPositionTakesLittleMemoryAndOnlyForAMinute() throws IOException {
    trip.record(OUT, 1);
    trip.stay(OUT, 10);
    assertThat(bytes() - usualBytes).isBetween(1L, 700L);
    trip.restart().stay(OUT, 1);
    assertThat(bytes() - usualBytes).isBetween(1L, 700L);
    trip.stay(OUT, 3);
    assertThat(bytes()).isEqualTo(usualBytes);
  }

  @Test
  void aPositionThatWaitsAloneTakesAFewBytesAndOutlastsARestart() throws IOException {
    List<Position> delayed = trip.record(OUT, 1);
    trip.stay(IN, 1).restart().seconds(1);
    assertThat(bytes() - usualBytes).isBetween(1L, 100L);
    assertThat(trip.status().held()).isEqualTo(1);
    assertThat(trip.status().waits())
        .containsExactly(
            new Wait("small_gap", "the positions between seq 8 and 10 (gaps open: 1)", 2_000L));
    trip.send(delayed).expect("enter A 10");
    assertThat(bytes()).isEqualTo(usualBytes);
    assertThat(trip.count(Counter.HELD)).isZero();
  }

  @Test
  void aStragglerThatChangesNoVisitLeavesNothingBehind() {
    List<Position> straggler = trip.record(OUT, 1);
    trip.stay(OUT, 3).send(straggler).send(straggler);
    assertThat(trip.engine.outcome().mended()).hasSize(1);
    assertThat(trip.engine.outcome().late()).isEmpty();
    assertThat(trip.count(Counter.LATE)).isEqualTo(1);
    assertThat(trip.count(Counter.DUPLICATES)).isEqualTo(1);
    assertThat(bytes()).isEqualTo(usualBytes);
  }

  @Test
  void aRepeatOpensNoNotesOfADeviceThatHasLeftAnOutage() {
    trip.record(OUT, 10);
    trip.stay(OUT, 20).record(OUT, 1);
    List<Position> last = trip.stay(OUT, 2).record(OUT, 1);
    long noted = trip.live(last).engine.queries().usage(OPERATOR).get(OPERATOR).heapBytes();
    trip.send(last);
    assertThat(trip.count(Counter.DUPLICATES)).isEqualTo(1);
    assertThat(bytes()).isEqualTo(noted);
  }

  @Test
  void aHoleThatIsForgottenBesideNotesStillHasItsLatePositionsReviewed() throws IOException {
    Trip own = Trip.nearA().strict();
    own.stepMillis = 1_000;
    List<Position> older = own.stay(OUT, 8).record(OUT, 1);
    own.stay(OUT, 5).compact(own.wallMillis - 3_600_000); // That opens the first notes.
    List<Position> newer = own.stay(OUT, 45).record(OUT, 2);
    own.stay(OUT, 20).send(newer.getFirst()).engine.takeOutcome();
    assertThat(own.send(older.getLast()).engine.outcome().late()).hasSize(1);
  }

  @Test
  void theNotesOfALinkThatKeepsLosingPositionsStayShort() {
    for (int i = 0; i < 300; i++) {
      trip.record(OUT, 1);
      trip.stay(OUT, 7);
      assertThat(bytes() - usualBytes).isLessThan(2_800);
    }
  }

  @Test
  void soDoThoseOfABacklogWithManyVisits() {
    trip.record(OUT, 1);
    trip.stay(OUT, 1).seconds(3);
    trip.wallMillis += 3_000 * 2 * trip.stepMillis;
    for (int i = 0; i < 3_000; i++) {
      trip.send(Trip.join(trip.record(IN, 1), trip.record(OUT, 1)), true);
    }
    assertThat(trip.alerts()).hasSize(6_000);
    assertThat(bytes() - usualBytes).isLessThan(4_000);
  }

  @Test
  void aStragglerOfEitherOfTwoGapsGivesItsLateVisitAfterARestartOrACompaction() throws IOException {
    for (int upkeep = 0; upkeep < 3; upkeep++) {
      for (int which = 0; which < 2; which++) {
        Trip own = Trip.nearA().strict().stay(OUT, 8);
        List<Position> first = own.record(IN, 1);
        List<Position> second = own.stay(OUT, 3).record(IN, 1);
        own.stay(OUT, 3);
        switch (upkeep) {
          case 1 -> own.restart();
          case 2 -> own.compact(own.wallMillis - 3_600_000);
          default -> {}
        }
        long seq = which == 0 ? 9 : 13;
        own.send(which == 0 ? first : second)
            .expect("enter A " + seq + " late", "exit A " + (seq + 1) + " late");
        assertThat(own.count(Counter.LATE)).isEqualTo(1);
      }
    }
  }

  @Test
  void aZoneThatWasVisitedSinceTheGapGetsNoLateVisit() {
    List<Position> straggler = trip.record(IN, 1);
    trip.stay(OUT, 2).stay(IN, 1).stay(OUT, 1).send(straggler).stay(OUT, 14);
    trip.expect("enter A 12", "exit A 13");
  }
}
