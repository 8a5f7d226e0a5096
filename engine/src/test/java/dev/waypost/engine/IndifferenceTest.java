package dev.waypost.engine;

import static dev.waypost.engine.Trip.FAR;
import static dev.waypost.engine.Trip.OPERATOR;
import static dev.waypost.engine.Trip.TRUCK;
import static dev.waypost.engine.Trip.at;
import static dev.waypost.engine.Trip.with;
import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/// What must not matter to the visits of a seeded [Round]. For a long run, add `-Dseeds=2000`.
class IndifferenceTest {
  private static final long[] WRONG_BY_MILLIS = {
    0,
    2_000,
    30_000,
    2 * Limits.MINUTE,
    Limits.HOUR,
    8 * Limits.HOUR,
    30 * Limits.DAY,
    47 * 365 * Limits.DAY
  };

  static void forEachRound(Consumer<Round> check) {
    List<String> faults = new ArrayList<>();
    Story.seeds(60)
        .forEach(
            seed -> {
              try {
                check.accept(new Round(seed));
              } catch (AssertionError e) {
                faults.add("%n-Dseed=%d -Dseeds=1: %s".formatted(seed, e.getMessage()));
              }
            });
    assertThat(faults).isEmpty();
  }

  private static long error(Random random, int kinds) {
    return WRONG_BY_MILLIS[random.nextInt(kinds)] * (random.nextBoolean() ? 1 : -1);
  }

  @Test
  void unusablePositionsChangeNoVisitWhateverTheirTimes() {
    forEachRound(
        round -> {
          Random random = round.random;
          UnaryOperator<Position> sender =
              random.nextBoolean() ? Trip::withoutSeq : UnaryOperator.identity();
          Trip trip = round.trip();
          long seq = 1;
          for (int i = 0; i < round.samples.size(); i++) {
            Round.Sample sample = round.samples.get(i);
            List<Position> sent = new ArrayList<>();
            long wrongMillis = sample.timeMillis() + error(random, WRONG_BY_MILLIS.length);
            for (int left = random.nextInt(i % 50 == 0 ? 2 : 40) == 0 ? random.nextInt(1, 9) : 0;
                left > 0;
                left--) {
              boolean zeros = random.nextBoolean();
              sent.add(
                  at(zeros ? new Trip.Place(0, 0) : FAR, seq++, wrongMillis - left + 1)
                      .withAccuracy(zeros ? 5 : 2_000));
            }
            sent.add(at(sample.place(), seq++, sample.timeMillis()));
            sent.replaceAll(sender);
            round.reach(trip, i).send(sent).send(random.nextInt(3) == 0 ? sent : List.of());
          }
          Trip plain = round.play(round.positions().stream().map(sender).toList());
          assertThat(Round.stays(trip.pass(Duration.ofHours(1)).alerts()))
              .isNotEmpty()
              .isEqualTo(Round.stays(plain.alerts()));
        });
  }

  @Test
  void aClockThatIsCorrectedAfterAnOutageChangesNeitherOrderNorNumberOfAlerts() {
    forEachRound(IndifferenceTest::correctClock);
  }

  @Test
  void norIfItsFirstRightTimeComesWithAGlitch() {
    correctClock(new Round(30_863));
  }

  @Test
  void norIfTheOutageSeemsFasterAndAGlitchFollowsIt() {
    correctClock(new Round(129_579));
  }

  private static void correctClock(Round round) {
    Random random = round.random;
    List<Position> right = round.positions();
    int from = random.nextInt(20, right.size() - 220);
    int to = from + random.nextInt(10, 180);
    long errorMillis = error(random, 6);
    List<Position> wrong =
        right.stream()
            .map(p -> p.seq() <= to ? with(p, p.seq(), p.timeMillis() + errorMillis) : p)
            .toList();
    int lateBy = random.nextBoolean() ? 4 : 20;
    boolean newestFirst = random.nextBoolean();
    assertThat(outline(round.play(wrong, from, to, lateBy, newestFirst)))
        .as(
            "%d to %d, %d ms out, %d late, newest first %b",
            from, to, errorMillis, lateBy, newestFirst)
        .isEqualTo(outline(round.play(right, from, to, lateBy, newestFirst)));
  }

  /// Only docks, as the stay that a bay needs and the step that a corridor allows are times.
  private static List<String> outline(Trip trip) {
    return trip.alerts().stream()
        .filter(alert -> alert.zone().startsWith("dock"))
        .map(alert -> alert.type() + " " + alert.zone() + " " + alert.epoch())
        .toList();
  }

  @Test
  void aLateBacklogGivesTheVisitsThatItWouldHaveGivenInTime() {
    forEachRound(
        round -> {
          Random random = round.random;
          int from = random.nextInt(20, round.samples.size() - 220);
          int to = from + random.nextInt(30, 180);
          int sender = random.nextInt(5);
          int reboot = sender == 3 ? to : random.nextInt(from, to);
          List<Position> sent =
              round.positions().stream()
                  .map(
                      p ->
                          with(
                              p,
                              switch (sender) {
                                case 0 -> p.seq();
                                case 1 -> 10 * p.seq();
                                case 2 -> ABSENT;
                                default ->
                                    p.seq() > reboot
                                        ? p.seq() - reboot
                                        : p.seq() + (sender == 3 ? 0 : 5_000);
                              },
                              p.timeMillis()))
                  .toList();
          List<Alert> alerts = round.play(sent, from, to, 20, random.nextBoolean()).alerts();
          SimulationTest.checkPromises(alerts);
          List<Round.Stay> inTime = Round.stays(round.play(sent).alerts());
          // What was presumed in the silence stands, and may have split a stay.
          List<String> presumed =
              alerts.stream().filter(alert -> alert.has(Alert.PRESUMED)).map(Alert::zone).toList();
          List<Round.Stay> late =
              Round.stays(
                  alerts.stream()
                      .filter(alert -> alert.has(Alert.LATE) && !presumed.contains(alert.zone()))
                      .toList());
          long fromMillis = round.samples.get(from).timeMillis();
          long toMillis = round.samples.get(to - 3).timeMillis();
          assertThat(late)
              .as("sender %d, %d to %d, reboot at %d", sender, from, to, reboot)
              .isSubsetOf(inTime);
          assertThat(inTime)
              .filteredOn(stay -> stay.fromMillis() > fromMillis && stay.toMillis() < toMillis)
              .as("sender %d, %d to %d, reboot at %d", sender, from, to, reboot)
              .isSubsetOf(late);
        });
  }

  @Test
  void sendingAnythingAgainChangesNothingAlsoAfterARetirement() {
    forEachRound(
        round -> {
          Random random = round.random;
          int change = random.nextInt(50, round.samples.size() - 50);
          int sender = random.nextInt(5);
          List<Position> sent =
              round.positions().stream()
                  .map(
                      p ->
                          with(
                              p,
                              switch (sender) {
                                case 0 -> ABSENT;
                                case 1 -> (p.seq() + 65_536 - change) % 65_536;
                                case 2 -> p.seq() > change ? p.seq() - change : p.seq();
                                default -> p.seq();
                              },
                              p.timeMillis()
                                  + (p.seq() <= change && (sender == 0 || sender == 3)
                                      ? Limits.HOUR
                                      : 0)))
                  .toList();
          Trip trip = round.play(sent);
          boolean retired = random.nextBoolean();
          if (retired) {
            trip.engine.retire(OPERATOR, TRUCK);
          }
          List<Alert> before = trip.seconds(1).alerts();
          // With no `seq`, a replay from midway can pass for new once the clock has been set back.
          int from = sender == 0 ? 0 : random.nextInt(sent.size());
          trip.send(sent)
              .seconds(100)
              .send(sent.subList(from, sent.size()))
              .pass(Duration.ofHours(1));
          assertThat(trip.alerts().stream().map(Trip::line).toList())
              .as("sender %d, change at %d", sender, change)
              .isEqualTo(before.stream().map(Trip::line).toList());
          assertThat(trip.count(Counter.DEVICES))
              .as("devices, sender %d", sender)
              .isEqualTo(retired ? 0 : 1);
        });
  }
}
