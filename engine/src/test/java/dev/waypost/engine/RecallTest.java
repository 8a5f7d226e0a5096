package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.join;
import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/// With no `seq` of any use, a replay is told from a clock that was set back by what came before.
class RecallTest {
  private static final int SEEDS = 200;

  /// A replay in which only five positions are new, far apart in time.
  private static final long LONE_LOSSES = 90_799;

  @Test
  void aReplayIsHarmlessWhereverItBegins() {
    assertRight(
        shuttle -> {
          shuttle.send(shuttle.drive(400), 1);
          shuttle.send(shuttle.stretch(), shuttle.anyBatch());
          shuttle.goOn();
          return shuttle.crossings().equals(Shuttle.places(shuttle.end()));
        });
  }

  @Test
  void alsoIfItBringsWhatWasLost() {
    assertRight(
        shuttle -> {
          List<Position> came = new ArrayList<>(shuttle.drive(400));
          for (int from = 350; from > 20; from -= 40) {
            came.subList(from, from + shuttle.random.nextInt(1, shuttle.seconds == 1 ? 12 : 4))
                .clear();
          }
          List<Alert> once = shuttle.trip.live(came).alerts();
          shuttle.send(shuttle.stretch(), 1);
          return shuttle.end().stream()
              .filter(alert -> !alert.has(Alert.LATE))
              .toList()
              .equals(once);
        });
  }

  @Test
  void orHasFewerDecimals() {
    assertRight(
        shuttle -> {
          List<Alert> once = shuttle.trip.live(shuttle.drive(400)).alerts();
          shuttle.send(shuttle.stretch().stream().map(RecallTest::rounded).toList(), 1);
          return shuttle.end().equals(once);
        });
  }

  private static Position rounded(Position p) {
    var place = new Trip.Place(Math.round(p.lonE7() / 10.0) / 1e6, p.latE7() / 1e7);
    return Trip.at(place, p.seq(), p.timeMillis());
  }

  @Test
  void aClockThatIsSetBackIsHeardFromItsFirstPosition() {
    assertRight(
        shuttle -> {
          shuttle.send(shuttle.drive(400), 1);
          shuttle.send(shuttle.setBack(), shuttle.anyBatch());
          return shuttle.crossings().equals(Shuttle.places(shuttle.end()));
        });
  }

  @Test
  void aFileTellsThemApartToo() {
    assertRight(
        shuttle -> {
          var rows = new PositionWriter();
          shuttle.drive(400).forEach(rows::add);
          (shuttle.random.nextBoolean() ? shuttle.setBack() : shuttle.stretch()).forEach(rows::add);
          shuttle.drive(20).forEach(rows::add);
          var replay = new Replay(shuttle.trip.zones.catalog());
          var out = new AlertWriter();
          replay.add(rows.array(), 0, rows.size(), out);
          replay.finish(out);
          return shuttle.crossings().equals(Shuttle.places(out.cursor().drain()));
        });
  }

  @Test
  void aReceiverThatRepeatsItsPlaceExactlyIsHeardOnceItMoves() {
    Trip trip = Trip.nearA().strict();
    trip.live(trip.record(OUT, 200).stream().map(Trip::withoutSeq).toList());
    trip.timeMillis -= 10 * Limits.MINUTE;
    List<Position> again = join(trip.record(OUT, 23), trip.record(IN, 5));
    trip.trickle(again.stream().map(Trip::withoutSeq).toList(), 5).seconds(3);
    assertThat(trip.alerts())
        .extracting(Alert::timeMillis)
        .containsExactly(again.get(23).timeMillis());
  }

  @Test
  void alsoAfterMoreParkedPositionsThanAreLookedUpAtOnce() {
    Trip trip = Trip.nearA().strict();
    trip.stepMillis = 1_000;
    trip.seconds(6_000).send(trip.record(OUT, 6_000).stream().map(Trip::withoutSeq).toList());
    trip.timeMillis -= 5_500 * trip.stepMillis;
    List<Position> again = join(trip.record(OUT.east(3), 5_000), trip.record(IN, 10));
    trip.seconds(5_010).send(again.stream().map(Trip::withoutSeq).toList()).seconds(300);
    assertThat(trip.alerts())
        .extracting(Alert::timeMillis)
        .containsExactly(again.get(5_000).timeMillis());
  }

  private static void assertRight(Predicate<Shuttle> story) {
    assertThat(
            LongStream.concat(Story.seeds(SEEDS), LongStream.of(LONE_LOSSES))
                .mapToObj(Shuttle::new)
                .filter(story.negate())
                .map(Shuttle::toString))
        .isEmpty();
  }

  /// A truck that drives to and fro through a zone, with no counter or one that sticks.
  private static final class Shuttle {
    final Trip trip = Trip.nearA().strict();
    final Random random;
    final int seconds;
    private final long seq;
    private final List<Position> taken = new ArrayList<>();
    private final List<Integer> crossings = new ArrayList<>();
    private final StringBuilder story = new StringBuilder();
    private boolean inside;

    Shuttle(long seed) {
      random = new Random(seed * 0x9e3779b97f4a7c15L);
      seconds = new int[] {1, 5, 30}[random.nextInt(3)];
      seq = random.nextInt(4) == 0 ? 0 : ABSENT;
      trip.stepMillis = seconds * 1000L;
      story.append("%n-Dseed=%d: each %d s%s".formatted(seed, seconds, seq == 0 ? ", stuck" : ""));
    }

    List<Position> drive(int count) {
      for (int i = 0; i < count; i++) {
        double meters = 20 * Math.abs(taken.size() % 60 - 30) + random.nextDouble(5);
        Position position = trip.record(IN.east(meters), 1).getFirst();
        taken.add(Trip.with(position, seq, position.timeMillis()));
        if (inside != (meters < 71)) {
          inside = !inside;
          crossings.add(position.lonE7());
        }
      }
      return List.copyOf(taken.subList(taken.size() - count, taken.size()));
    }

    List<Position> stretch() {
      int from = random.nextInt(taken.size() - 10);
      int to = Math.min(taken.size(), from + random.nextInt(5, 150));
      story.append(", again %d-%d".formatted(from, to));
      return List.copyOf(taken.subList(from, to));
    }

    /// Never by nearly whole rounds, after which it would be where it was at each time.
    List<Position> setBack() {
      int steps = 60 * random.nextInt(5) + random.nextInt(10, 50);
      long millis =
          steps * trip.stepMillis + (random.nextBoolean() ? 0 : random.nextLong(trip.stepMillis));
      int count = random.nextInt(15, 150);
      trip.timeMillis -= millis;
      story.append(", back %d ms for %d".formatted(millis, count));
      return drive(count);
    }

    int anyBatch() {
      int batch = new int[] {1, 1, 4, 10, 1_000}[random.nextInt(5)];
      story.append(", in batches of ").append(batch);
      return batch;
    }

    /// Each batch comes once there has been time to take it.
    void send(List<Position> positions, int batch) {
      for (int from = 0; from < positions.size(); from += batch) {
        List<Position> some = positions.subList(from, Math.min(positions.size(), from + batch));
        trip.seconds((long) seconds * some.size()).send(some);
      }
    }

    void goOn() {
      trip.timeMillis = trip.wallMillis;
      send(drive(40), 1);
    }

    List<Alert> end() {
      return trip.seconds(300).alerts();
    }

    List<Integer> crossings() {
      return crossings;
    }

    static List<Integer> places(List<Alert> alerts) {
      return alerts.stream().map(Alert::lonE7).toList();
    }

    @Override
    public String toString() {
      return story.toString();
    }
  }
}
