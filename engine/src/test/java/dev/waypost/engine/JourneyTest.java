package dev.waypost.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Journey.Sent;
import dev.waypost.engine.Scored.Mistake;
import dev.waypost.engine.tick.Delay;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Alert;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/// Scores seeded [Journey] runs against the truth. Each position lies in a zone of its own, so the
/// enters show which were judged, and in what order. For a long run, add `-Dseeds=20000`.
class JourneyTest {
  private static final int SEEDS = 1_000;
  private static final int MOST_WRONG_PERCENT = 1;

  /// From best to worst.
  enum Outcome {
    RIGHT,
    /// A position that came has no alert.
    LOST,
    /// The present went back to an earlier position.
    REVERSED,
    TWICE
  }

  enum Variant {
    STRAIGHT(Journey.Route.STRAIGHT, 0),
    STREETS(Journey.Route.STREETS, 0),
    /// Now and then we hold up the operator's senders, so that the clock of its waits falls behind.
    HELD_UP(Journey.Route.STREETS, 3_000);

    final Journey.Route route;
    final int mostLeadMillis;

    Variant(Journey.Route route, int mostLeadMillis) {
      this.route = route;
      this.mostLeadMillis = mostLeadMillis;
    }
  }

  @ParameterizedTest
  @EnumSource
  void oneFaultLosesNoPositionAndTakesNoneOutOfOrder(Variant variant) {
    assertThat(wrong(variant, seeds(journey -> journey.faults() <= 1))).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void fewJourneysWithSeveralGoWrongAndEachMistakeIsNamed(Variant variant) {
    long[] seeds = seeds(journey -> journey.faults() > 1);
    assertThat(wrong(variant, seeds))
        .hasSizeLessThanOrEqualTo(seeds.length * MOST_WRONG_PERCENT / 100)
        .noneMatch(line -> line.contains(Outcome.TWICE.name()));
    assertThat(LongStream.of(seeds).mapToObj(seed -> score(seed, variant)))
        .filteredOn(Scored::hasUnnamedMistake)
        .isEmpty();
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource({
    "13004191, the lag of the live positions after it",
    "15002771, the likeliest way through a short backlog",
    "15017789, the position that its wild time was found to follow",
  })
  void aLonePositionIsBorneOutBy(long seed, String evidence) {
    assertThat(wrong(Variant.STREETS, seed)).as(evidence).isEmpty();
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource({
    "7016310, the very same place in a late backlog that is sent again",
    "7007557, a young count that goes on past a wild time",
    "7019324, our clock against a new count that has the next number",
    "1010461, its positions alone",
    "1010047, the stride of a counter that goes by tens",
    "1007859, our clock against a step at the edge of a late backlog",
    "1010290, the beat of an earlier count",
    "1014474, the next number at the next place",
    "1016210, two stretches of road with the same times",
    "1010830, a live position that has the next time of a backlog",
    "1010007, our clock against a step that hides an outage",
    "13002294, our clock against a new count that has nearly the next number and time",
    "13007741, a young count that goes on through a time just before it",
    "15014721, a look-up of the next number when its wild time fits an earlier count",
    "1003221, the memory of a wild time",
    "9016300, the place of a late run's last position when it comes again",
    "7019851, the distance to a live position that a backlog reaches early",
    "7010447, the judged run that a copy lies in",
    "7038516, the times of the positions after a wild one",
    "1006084, the neighbours of a wild time that no run lies beside",
    "1018439, the rest of a late batch",
    "7039517, our clock and the distance against a position that has the next time",
    "7004080, our clock and the distance against a step that hides a whole outage",
    "7010574, our clock against a step that hides the outage before a restart",
    "7018174, the places on either side of a wild time",
    "7006107, the rest of a batch that a look-up is answered in",
    "7017770, the distance between two positions with nearly the same time",
    "7010126, the place of a position that has the one number missing",
    "7011013, the time and place that a held count had at that number",
    "7019276, the length of the whole way",
    "7006595, the first position after a hole",
    "7005066, the likeliest way through two clocks",
    "1002819, a look-up of live positions that fit a judged count",
    "7013684, a look-up of a late backlog that fits one",
    "1002079, a look-up of a late backlog with the times of the front",
    "1010068, a look-up that finds nothing where a count lost none",
    "11018853, a look-up within a count whose first time is wild",
    "1012868, the arrival of a retry of a batch that raised a question",
    "13019293, the hole that one wild time lies in",
    "13011165, the held run that one wild time was found to follow",
    "13004850, a look-up of a retry that keeps the rhythm of a later count",
    "15017541, a look-up of a retry of a late backlog whose clock steps",
    "15005459, a look-up of a retry among unheard positions",
    "15013423, a look-up of a whole retried batch before unheard positions",
    "13015814, the rest of a run that fills the gap before a wild time",
    "7005908, the likeliest way through two counts",
    "7004808, the likeliest way through a late backlog",
    "1008879, our clock against a restart and a step that hide an outage",
    "7011478, the rest of a batch that has a new epoch",
    "1016245, the beat against a live position that has the next number of a backlog",
    "11013589, the distance against a late backlog that seems whole",
    "11015280, the hole that a position lies beside",
  })
  void twoFaultsAreToldApartBy(long seed, String evidence) {
    assertThat(wrong(Variant.STRAIGHT, seed)).as(evidence).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"11017395", "13003787", "15013380"})
  void oneOrTwoPositionsByANewClockOutlastAnOutage(long seed) {
    assertThat(wrong(Variant.STREETS, seed)).isEmpty();
  }

  @ParameterizedTest(name = "{2}")
  @CsvSource({
    "13001762, STRAIGHT, live positions are not put before the very first",
    "13001360, STRAIGHT, a wild time hides no outage before a restart",
    "13008080, STRAIGHT, the next number waits for its batch if there was time for a restart",
    "15013757, STRAIGHT, our clock shows the outage that a restart and a step hide",
    "15001856, STREETS, a backlog dates no wild time that is out of its reach",
    "1007779, STREETS, a run that took too long for its numbers waits for its batch",
    "13017694, STREETS, a slow vehicle's missing number is not taken from far away",
    "11013306, STREETS, the grid of the streets tells two clocks apart at a corner",
  })
  void whatOnlySeemsToFitMisleadsNoJourney(long seed, Variant variant, String rule) {
    assertThat(wrong(variant, seed)).as(rule).isEmpty();
  }

  /// With no `seq`, a clock is set back by four intervals within a shuffled backlog. The vehicle
  /// drove through place 53 and later 57, or the other way round, and would send the same either
  /// way.
  @Test
  void twoWaysRoundABlockCanGiveTheVerySamePositions() {
    assertThat(againstTruthIfSwapped(11_018_770, 53, 57)).isNotNegative();
    assertThat(againstTruthIfSwapped(11_013_306, 46, 50)).isFinite().isLessThan(-10);
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource({
    "1007779, two counts that meet at the next number",
    "19000828, times that lie before its device was first heard",
    "19007716, two live positions that look mistimed beside it",
    "19001727, a part of it that just fills a gap",
    "7022843, a wild time beside a corner",
    "11015689, a live position that has the time of a lost one",
    "13000098, the first of a late batch after four live positions by a new clock",
  })
  void aBacklogOnTheStreetsKeepsItsOrderDespite(long seed, String trap) {
    assertThat(wrong(Variant.STREETS, seed)).as(trap).isEmpty();
  }

  private static double againstTruthIfSwapped(long seed, int one, int other) {
    Journey journey = new Journey(seed, Journey.Route.STREETS);
    return new Likelihood(journey)
        .againstTruth(
            journey.sent.stream()
                .map(Sent::number)
                .distinct()
                .sorted()
                .map(number -> number == one ? other : number == other ? one : number.intValue())
                .toList());
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource({
    "17004315, a reboot and a step at once that look like a wrap",
    "17011947, a step that hides the whole outage before a reboot",
    "17017353, a first position by the new clock that stands alone",
    "61001596, one that comes after those which go on from it",
    "61000578, a step amid a count that is still held",
    "61005349, a wild time just at a wrap",
  })
  void twoFaultsSideBySideAreFollowedDespite(long seed, String trap) {
    assertThat(wrong(Variant.STREETS, seed)).as(trap).isEmpty();
  }

  /// A wild time takes another position's place where no counter helps, or a position has the very
  /// number and time of an earlier one. The given position is the first that is misjudged, or the
  /// last before one that is lost.
  @ParameterizedTest
  @CsvSource({"1003728, 36", "7017731, 39", "61000499, 25"})
  void whatIsLeftToAGuessIsNamed(long seed, int number) {
    Journey journey = new Journey(seed, Journey.Route.STREETS);
    Trip trip = new Trip();
    play(journey, Variant.STREETS, new Random(seed), trip);

    long millis =
        journey.sent.stream()
            .filter(each -> each.number() == number)
            .findFirst()
            .orElseThrow()
            .position()
            .timeMillis();
    assertThat(trip.engine.outcome().guesses())
        .anyMatch(guess -> guess.fromMillis() <= millis && millis <= guess.toMillis());
  }

  static Scored score(long seed, Variant variant) {
    Journey journey = new Journey(seed, variant.route);
    Trip trip = new Trip();
    List<Alert> enters = play(journey, variant, new Random(seed), trip);
    return Scored.of("seed " + seed + ": " + journey, mistakes(journey, enters), trip);
  }

  private static long[] seeds(Predicate<Journey> wanted) {
    return Story.seeds(SEEDS)
        .filter(seed -> wanted.test(new Journey(seed, Journey.Route.STRAIGHT)))
        .toArray();
  }

  private static List<String> wrong(Variant variant, long... seeds) {
    List<String> lines = new ArrayList<>();
    for (long seed : seeds) {
      Journey journey = new Journey(seed, variant.route);
      List<Alert> enters = play(journey, variant, new Random(seed), new Trip());
      Outcome outcome = outcome(journey, enters);
      if (outcome != Outcome.RIGHT) {
        lines.add("%n-Dseed=%d -Dseeds=1: %s: %s".formatted(seed, outcome, journey));
      }
    }
    return lines;
  }

  private static List<Alert> play(Journey journey, Variant variant, Random random, Trip trip) {
    trip.strict()
        .edit(
            IntStream.range(0, Journey.MOST_POSITIONS)
                .mapToObj(number -> zone(number, journey.places.get(number)))
                .toArray(Zone[]::new));
    long leadMillis = 0;
    for (Sent each : journey.sent) {
      long millis = each.arrivalMillis() - trip.wallMillis;
      long wantedMillis =
          millis > 0 && random.nextInt(8) == 0
              ? random.nextInt(2) * random.nextLong(variant.mostLeadMillis + 1)
              : leadMillis;
      long stoodMillis = Math.clamp(wantedMillis - leadMillis, 0, millis);
      leadMillis = Math.min(wantedMillis, leadMillis + stoodMillis);
      trip.delays = Map.of(Trip.OPERATOR, new Delay(stoodMillis, leadMillis, leadMillis));
      trip.pass(Duration.ofMillis(millis));
      trip.delays = Map.of(Trip.OPERATOR, new Delay(0, leadMillis, leadMillis));
      trip.send(each.position());
    }
    trip.delays = Map.of();
    List<Alert> alerts = trip.pass(Duration.ofHours(1)).alerts();
    SimulationTest.checkPromises(alerts);
    return alerts.stream().filter(alert -> alert.type() == Alert.Type.ENTER).toList();
  }

  private static Outcome outcome(Journey journey, List<Alert> enters) {
    return mistakes(journey, enters).stream()
        .map(mistake -> Outcome.valueOf(mistake.what()))
        .max(Comparator.naturalOrder())
        .orElse(Outcome.RIGHT);
  }

  private static List<Mistake> mistakes(Journey journey, List<Alert> enters) {
    NavigableMap<Integer, Long> times = new TreeMap<>();
    journey.sent.stream()
        .filter(each -> journey.hasPlace(each.number()))
        .forEach(each -> times.put(each.number(), each.position().timeMillis()));
    List<Mistake> mistakes = new ArrayList<>();
    Set<Integer> judged = new HashSet<>();
    int last = -1;
    for (Alert enter : enters) {
      int number = Integer.parseInt(enter.zone());
      if (!journey.hasPlace(number)) {
        continue;
      }
      if (!judged.add(number)) {
        mistakes.add(new Mistake(Outcome.TWICE.name(), List.of()));
      }
      if (!enter.has(Alert.LATE)) {
        if (number < last) {
          mistakes.add(
              new Mistake(Outcome.REVERSED.name(), List.of(times.get(number), times.get(last))));
        }
        last = number;
      }
    }
    times.keySet().removeAll(judged);
    times
        .values()
        .forEach(millis -> mistakes.add(new Mistake(Outcome.LOST.name(), List.of(millis))));
    return mistakes;
  }

  private static Zone zone(int number, Trip.Place place) {
    return Trip.zone(Integer.toString(number), Shape.circle(place.lon(), place.lat(), 0.4));
  }
}
