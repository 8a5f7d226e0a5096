package dev.waypost.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Scored.Mistake;
import dev.waypost.engine.Workday.Fault;
import dev.waypost.engine.Workday.Request;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.Notice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Scores seeded [Workday] runs against the truth. Each place lies in a zone of its own, so the
/// enters show what was judged, and in what order. For a long run, add `-Dseeds=20000`.
class WorkdayTest {
  enum Outcome {
    RIGHT,
    /// A place has its alerts, but they are marked `late`.
    LATE,
    /// A place has no alert.
    LOST,
    /// A place has alerts twice or out of turn, or has them though the van was never there.
    DISORDER,
    /// An epoch began for no reason.
    EPOCH,
    DWELL,
    SILENT
  }

  @Test
  void aSoundTrackerIsTakenAtItsWord() {
    assertThat(wrong(Fault.NONE, Story.seeds(300))).isEmpty();
  }

  /// In turn: a gap that is too short to notice, a counter that skips beside whole minutes, and a
  /// shuffled batch that comes before its counter's stride is known.
  @Test
  void soIsOneWhoseGapsAreHidden() {
    assertThat(wrong(Fault.NONE, LongStream.of(111_545, 1_118, 107_185))).isEmpty();
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource({
    "118271, a position that overtakes others nearly on the beat",
    "119709, another",
    "230709, a third after intervals that were nearly even",
    "232106, more held runs than are looked at",
    "238513, a turn at the live position after an outage",
    "247438, retries amid a fast stream with no times",
    "260726, a hairpin in a shuffled batch",
    "201016, an outage just after it has set off",
    "200232, a skipped number on the beat",
    "205350, a gap that was chained over before the stride was known",
    "208831, a backlog that leads up to the second of two held positions",
    "216723, a shuffled batch that was chained wrongly",
  })
  void soIsOneWith(long seed, String trap) {
    assertThat(wrong(Fault.NONE, LongStream.of(seed))).as(trap).isEmpty();
  }

  /// It falls on an even beat by chance, so nothing waits. Every place has its alerts, once.
  @ParameterizedTest
  @CsvSource({"317489", "317575"})
  void whatAPositionOvertakesUnseenHasLateAlerts(long seed) {
    assertThat(outcome(new Workday(seed, Fault.NONE))).isIn(Outcome.RIGHT, Outcome.LATE);
    assertThat(play(new Workday(seed, Fault.NONE)))
        .allMatch(alert -> alert.epoch() == 0)
        .filteredOn(alert -> alert.type() == Alert.Type.ENTER && alert.has(Alert.LATE))
        .map(Alert::timeMillis)
        .isSorted();
  }

  @ParameterizedTest
  @CsvSource({"REBOOT, 2", "CLOCK, 2", "REBOOT_AND_CLOCK, 2", "DIFFERING_COPY, 2"})
  void fewWithAFaultAreMisjudgedAndEachMistakeIsNamed(Fault fault, int mostPercent) {
    assertThat(wrong(fault, Story.seeds(200)))
        .hasSizeLessThanOrEqualTo((int) Story.seeds(200).count() * mostPercent / 100);
    assertThat(Story.seeds(200).mapToObj(seed -> score(seed, fault)))
        .filteredOn(Scored::hasUnnamedMistake)
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"REBOOT, 976", "CLOCK, 215", "REBOOT_AND_CLOCK, 370", "DIFFERING_COPY, 814"})
  void aFaultMovesNoSoundPositionBesideIt(Fault fault, long seed) {
    assertThat(wrong(fault, LongStream.of(seed))).isEmpty();
  }

  @ParameterizedTest(name = "{2}")
  @CsvSource({
    "REBOOT, 100292, no times",
    "REBOOT, 200276, no times and batches that are newest first",
    "REBOOT, 200186, no times and shuffled batches",
    "REBOOT, 201072, no times and a counter that goes by tens",
    "REBOOT, 201697, no times and a slow rate",
    "REBOOT, 201705, no times and a first place with the hash of the old",
    "REBOOT, 201332, no times and a retry of the first numbers",
    "REBOOT, 201501, no times and the old count still held",
    "REBOOT, 200204, whole minutes",
    "CLOCK, 100164, a run that was chained across a mistimed position",
    "CLOCK, 200666, mistimed positions whose time then comes",
    "REBOOT_AND_CLOCK, 100049, both in one batch",
    "REBOOT_AND_CLOCK, 200719, a clock that is right again in a slow batch",
    "REBOOT_AND_CLOCK, 200326, a clock that is right again after a change of rate",
  })
  void aFaultIsFollowedDespite(Fault fault, long seed, String trap) {
    assertThat(wrong(fault, LongStream.of(seed))).as(trap).isEmpty();
  }

  @ParameterizedTest(name = "{2}")
  @CsvSource({
    "REBOOT, 200706, a count that begins in the minute of the old one",
    "REBOOT, 61000197, one that has the old count's last number in that minute",
    "REBOOT, 61000225, one that has the first number of an old run there",
    "REBOOT, 61000214, a first number with no time that the old count had too",
    "REBOOT, 61001282, the old count's end after the new one's start in a request",
    "CLOCK, 201907, a clock that is set back and runs into judged times",
    "CLOCK, 61000024, a skipping counter and eight wrong times in a batch",
    "CLOCK, 61000108, a rest on the new clock",
    "CLOCK, 61000137, wrong times in the middle of a shuffled batch",
    "CLOCK, 61000462, a batch that ends with a wrong time after a rest",
    "CLOCK, 61000544, two wrong times that are all its signs of life",
    "CLOCK, 61001156, a day's leap before its pace is known",
    "CLOCK, 61001308, a retry while a wrong time waits",
    "REBOOT_AND_CLOCK, 200638, both amid many held positions",
    "REBOOT_AND_CLOCK, 61000186, both where they look like a random counter",
    "REBOOT_AND_CLOCK, 61000308, a new count with the old one's numbers and times",
    "REBOOT_AND_CLOCK, 61000504, a held count that passes the old one's end",
    "REBOOT_AND_CLOCK, 61001123, a day's step back in a batch that is newest first",
  })
  void liveRequestsKeepTheirOrderDespite(Fault fault, long seed, String trap) {
    assertThat(wrong(fault, LongStream.of(seed))).as(trap).isEmpty();
  }

  @ParameterizedTest(name = "{2}")
  @CsvSource({
    "DIFFERING_COPY, 100722, the number and time of a held position",
    "DIFFERING_COPY, 61000149, a judged number and no time",
    "DIFFERING_COPY, 61000162, a judged time and no number",
    "DIFFERING_COPY, 61001117, a judged number of a counter that skips",
    "REBOOT, 61000370, no time and a number that a new count could go on to",
    "REBOOT, 61000990, no time and a number that the next could go on from",
    "REBOOT_AND_CLOCK, 61000613, its turn just before a reboot",
  })
  void aCopyIsNeverJudgedThoughItHas(Fault fault, long seed, String trap) {
    assertThat(wrong(fault, LongStream.of(seed))).as(trap).isEmpty();
  }

  private static List<String> wrong(Fault fault, LongStream seeds) {
    return seeds
        .parallel()
        .mapToObj(
            seed -> {
              Workday day = new Workday(seed, fault);
              return "%s: -Dseed=%d -Dseeds=1: %s%n".formatted(outcome(day), seed, day);
            })
        .filter(line -> !line.startsWith(Outcome.RIGHT.name()))
        .toList();
  }

  static Outcome outcome(Workday day) {
    return outcome(day, play(day));
  }

  static Scored score(long seed, Fault fault) {
    Workday day = new Workday(seed, fault);
    Trip trip = new Trip();
    return Scored.of("seed " + seed + ": " + day, mistakes(day, play(day, trip)), trip);
  }

  static List<Alert> play(Workday day) {
    return play(day, new Trip());
  }

  private static List<Alert> play(Workday day, Trip trip) {
    trip.zones.configure(
        new OperatorSettings(Trip.OPERATOR, true, 0, longestPauseMillis(day) + 5_000, 60_000));
    List<Zone> zones = new ArrayList<>();
    day.places.forEach(place -> zones.add(zone(zones.size(), place)));
    day.falsePlaces.forEach(place -> zones.add(zone(-zones.size(), place)));
    zones.add(everywhere("too long", day.lengthMillis() + slackMillis(day)));
    zones.add(everywhere("too short", Math.max(1, day.lengthMillis() - slackMillis(day))));
    trip.edit(zones.toArray(Zone[]::new));
    for (Request request : day.requests) {
      trip.pass(Duration.ofMillis(request.arrivalMillis() - trip.wallMillis));
      trip.send(request.positions());
    }
    trip.strict();
    return trip.seconds(4).seconds(100).pass(Duration.ofHours(1)).alerts();
  }

  /// Where a clock is wrong or coarse, the length of a step or two has to be guessed.
  private static long slackMillis(Workday day) {
    return Limits.MINUTE + 2 * longestPauseMillis(day);
  }

  /// A copy is no sign of life, even if it has another place, so it ends no pause.
  private static long longestPauseMillis(Workday day) {
    long longest = 0;
    long last = day.requests.getFirst().arrivalMillis();
    Set<List<Long>> known = new HashSet<>();
    for (Request request : day.requests) {
      if (known.addAll(
          request.positions().stream()
              .map(each -> List.of(each.seq(), each.timeMillis()))
              .toList())) {
        longest = Math.max(longest, request.arrivalMillis() - last);
        last = request.arrivalMillis();
      }
    }
    return Math.ceilDiv(Math.max(longest, day.requests.getLast().arrivalMillis() - last), 1_000)
        * 1_000;
  }

  private static Outcome outcome(Workday day, List<Alert> alerts) {
    List<Mistake> mistakes = mistakes(day, alerts);
    return mistakes.isEmpty() ? Outcome.RIGHT : Outcome.valueOf(mistakes.getFirst().what());
  }

  /// Those that are only [Outcome#LATE] come last.
  private static List<Mistake> mistakes(Workday day, List<Alert> alerts) {
    SimulationTest.checkPromises(alerts);
    List<Alert> enters =
        alerts.stream()
            .filter(alert -> alert.type() == Alert.Type.ENTER && !alert.zone().startsWith("too"))
            .filter(enter -> !day.unplaced.contains(Integer.valueOf(enter.zone())))
            .toList();
    List<Mistake> mistakes = new ArrayList<>();
    List<Mistake> late = new ArrayList<>();
    Set<Integer> judged = new HashSet<>();
    int last = -1;
    for (Alert enter : enters) {
      int number = Integer.parseInt(enter.zone());
      if (number < 0 || !judged.add(number)) {
        mistakes.add(mistake(Outcome.DISORDER, day));
      } else if (enter.has(Alert.LATE)) {
        late.add(mistake(Outcome.LATE, day, number));
      } else {
        if (number < last) {
          mistakes.add(mistake(Outcome.DISORDER, day, number, last));
        }
        last = number;
      }
    }
    IntStream.range(0, day.places.size())
        .filter(number -> !judged.contains(number) && !day.unplaced.contains(number))
        .forEach(number -> mistakes.add(mistake(Outcome.LOST, day, number)));
    List<String> lingers =
        alerts.stream()
            .filter(alert -> alert.type() == Alert.Type.LINGER)
            .map(Alert::zone)
            .toList();
    if (lingers.contains("too long")
        || (lingers.isEmpty() && day.lengthMillis() > slackMillis(day))) {
      mistakes.add(mistake(Outcome.DWELL, day));
    }
    if (day.fault == Fault.NONE && enters.stream().anyMatch(enter -> enter.epoch() > 0)) {
      mistakes.add(mistake(Outcome.EPOCH, day));
    }
    alerts.stream()
        .filter(alert -> alert.type() == Alert.Type.SILENT)
        .map(alert -> ((Notice.Silence) alert.notice()).sinceMillis())
        .forEach(millis -> mistakes.add(new Mistake(Outcome.SILENT.name(), List.of(millis))));
    mistakes.addAll(late);
    return mistakes;
  }

  private static Mistake mistake(Outcome outcome, Workday day, int... places) {
    return new Mistake(
        outcome.name(), IntStream.of(places).mapToObj(day::timesAt).flatMap(List::stream).toList());
  }

  private static Zone everywhere(String id, long lingerMillis) {
    return Trip.zone(id, Shape.box(0, 40, 20, 60))
        .withRules(ZoneRules.DEFAULT.withLingerMillis(lingerMillis));
  }

  private static Zone zone(int number, Trip.Place place) {
    return Trip.zone(Integer.toString(number), Shape.circle(place.lon(), place.lat(), 0.4));
  }
}
