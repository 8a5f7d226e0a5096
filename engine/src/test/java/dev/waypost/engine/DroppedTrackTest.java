package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.waypost.engine.recall.KeptTracks;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Counter;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Guess;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A van drives past a dock, mostly in rounds of 30 s with no `seq`. Retention then drops its
/// track.
class DroppedTrackTest {
  private final Road road = new Road().zone("dock", 250, 350, ZoneRules.DEFAULT);
  private final List<Position> taken = new ArrayList<>();

  private void drive(int seconds) {
    for (int i = 0; i < seconds; i++) {
      taken.add(road.at(ABSENT, i, meters(i)));
      road.arrives(i, taken.getLast());
    }
    road.play().engine.recalls().answerFrom(new KeptTracks(Spill.HEAP));
  }

  private static double meters(int second) {
    return 150 * (1 - Math.cos(Math.PI * second / 15));
  }

  @ParameterizedTest
  @CsvSource({"30, 3, 30", "30, 3, 25", "600, 100, 500"})
  void aPartThatIsSentAgainAtItsOwnPaceIsHarmless(int seconds, int from, int to) {
    drive(seconds);
    for (int i = from; i < to; i++) {
      road.arrives(seconds + 30.0 + i, taken.get(i));
    }
    assertThat(road.visited()).hasSize(seconds / 30);
    assertThat(road.trip.count(Counter.RESTARTS)).isZero();
    assertThat(road.trip.engine.outcome().guesses()).isEmpty();
  }

  @Test
  void soIsACountedPartThatIsSentAgainAtOnceAfterAReboot() {
    for (int i = 0; i < 70; i++) {
      taken.add(road.at(i < 10 ? i + 1 : i - 9, i, 10 * i));
      road.arrives(i, taken.getLast());
    }
    road.play().seconds(30).engine.recalls().answerFrom(new KeptTracks(Spill.HEAP));
    taken.subList(20, 42).forEach(position -> road.arrives(120, position));
    assertThat(road.visited()).containsExactly("dock");
    assertThat(road.trip.count(Counter.RESTARTS)).isOne();
  }

  /// A replay of over a quarter of an hour, and a van that drives the same rounds again after its
  /// clock was set back in a pause, may send the very same: nothing is kept that says where it was
  /// at the time. No visit may be lost, so both are judged.
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLongerOneCannotBeToldFromAClockThatIsSetBackAndIsNamed(boolean isReplay) {
    drive(1_200);
    for (int i = 30; i < 1_020; i++) {
      road.arrives(1_230.0 + i, isReplay ? taken.get(i) : road.at(ABSENT, i, meters(i)));
    }

    assertThat(road.visited()).hasSize(40 + 33);
    assertThat(road.trip.engine.outcome().guesses())
        .extracting(Guess::fromMillis, Guess::toMillis, Guess::cause)
        .containsExactly(
            tuple(
                taken.get(30).timeMillis(),
                taken.getLast().timeMillis(),
                Guess.Cause.MAY_BE_A_REPLAY));
  }

  @Test
  void oneThatIsSetBackWithNoPauseIsFollowedAtOnce() {
    drive(120);
    for (int i = 30; i < 40; i++) {
      road.arrives(90.0 + i, road.at(ABSENT, i, meters(i)));
    }
    assertThat(road.play().count(Counter.RESTARTS)).isOne();
  }
}
