package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Allowance;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.shape.Shape;
import dev.waypost.model.Alert;
import dev.waypost.model.Guess;
import dev.waypost.model.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A van drives round a ring, through one zone, and sends it all in one request.
class GarbledTest {
  @ParameterizedTest
  @CsvSource({"3, true, 1500", "1, true, 1500", "2, true, 600", "4, false, 1500"})
  void aGarbledStretchIsNamedAndTheAllowanceChangesNoAlert(int seed, boolean counts, int garbled) {
    List<Position> rows = garbled(new Random(seed), counts, garbled);
    Trip unmetered = play(Allowance.UNMETERED, rows);

    assertThat(unmetered.alerts()).isNotEmpty();
    assertThat(unmetered.engine.outcome().guesses())
        .extracting(Guess::cause)
        .contains(Guess.Cause.LEFT_OUT);
    for (int work : new int[] {100, 1_000, 3_000, 30_000}) {
      Trip metered = play(new Allowance(work, Map.of(), Set.of(), 50), rows);
      assertThat(metered.alerts()).as("with %d", work).isEqualTo(unmetered.alerts());
    }
  }

  @Test
  void aShuffledBacklogWithHundredsOfGapsIsNotGarbled() {
    List<Position> rows = new ArrayList<>();
    for (int i = 1; i < 3_000; i++) {
      if (i < 20 || i % 5 < 3) {
        rows.add(at(i, 0, i));
      }
    }
    List<Long> inOrder = times(play(Allowance.UNMETERED, rows));
    Collections.shuffle(rows.subList(20, rows.size()), new Random(1));
    Trip shuffled = play(Allowance.UNMETERED, rows);

    assertThat(times(shuffled)).hasSize(60).isEqualTo(inOrder);
    assertThat(shuffled.engine.outcome().guesses()).isEmpty();
  }

  private static List<Long> times(Trip trip) {
    return trip.alerts().stream().map(Alert::timeMillis).toList();
  }

  /// A sound start with four outages, then random numbers and times, and a sound end.
  private static List<Position> garbled(Random random, boolean counts, int garbled) {
    List<Position> rows = new ArrayList<>();
    for (int i = 1; i < 500 + garbled; i++) {
      boolean wrong = i > 400 && i <= 400 + garbled;
      if (i > 400 || (i + 20) % 100 < 40) {
        long seq = wrong ? random.nextInt(1, 400) : i;
        rows.add(at(i, counts ? seq : ABSENT, wrong ? random.nextInt(1, 5 * garbled) : i));
      }
    }
    return rows;
  }

  private static Position at(int step, long seq, int shownStep) {
    var place =
        new Trip.Place(21 + 0.015 * Math.cos(step / 16.0), 52 + 0.009 * Math.sin(step / 16.0));
    return Trip.at(place, seq, Trip.timeOf(shownStep) - Limits.DAY);
  }

  private static Trip play(Allowance allowance, List<Position> rows) {
    Trip trip = new Trip().strict();
    trip.edit(Trip.zone("A", Shape.circle(21, 52.009, 400)));
    trip.allowance = allowance;
    int first = rows.getFirst().seq() == ABSENT ? 10 : 0; // They show the usual interval.
    trip.trickle(rows.subList(0, first), 5).send(rows.subList(first, rows.size()));
    for (int tick = 0; tick < 20_000; tick++) {
      trip.pass(Duration.ofMillis(250));
    }
    return trip;
  }
}
