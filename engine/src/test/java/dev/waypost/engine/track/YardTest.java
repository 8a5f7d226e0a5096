package dev.waypost.engine.track;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Alert;
import dev.waypost.testing.KnownBug;
import java.util.List;
import java.util.Locale;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/// What a billing team asks of a [Yard]. `-Dyard.runs=1000` prints the table of the docs.
class YardTest {
  private static final int RUNS = Integer.getInteger("yard.runs", 300);
  private static final int FEW_RUNS = Integer.getInteger("yard.runs", 40);
  private static final long SEED = Long.getLong("yard.seed", 8_000_000);

  /// What so few runs may miss a share by: three standard errors.
  private static double slack(double share) {
    return 3 * Math.sqrt(share * (1 - share) / RUNS);
  }

  private record Bill(int visits, boolean right, double billedS, int stoodS) {}

  static Stream<Arguments> receivers() {
    return Stream.of(1, 5, 15, 60)
        .flatMap(
            interval ->
                Stream.of(
                    Arguments.of(new Reception(interval, 3, 1, 0), false),
                    Arguments.of(new Reception(interval, 3, 1, 4.5), true),
                    Arguments.of(new Reception(interval, 5, 1, 0), false),
                    Arguments.of(new Reception(interval, 5, 1, 7.5), true),
                    Arguments.of(new Reception(interval, 0, 2, 0), false)));
  }

  @ParameterizedTest
  @MethodSource("receivers")
  void baysLingersAndArrivalsAreBilledRight(Reception reception, boolean withSpeed) {
    List<Bill> bills = runs(seed -> bayStop(new Yard(seed, 4), reception, withSpeed));
    double once = share(bills.stream().map(bill -> bill.visits == 1));
    double right = share(bills.stream().map(Bill::right));
    double hours =
        bills.stream().mapToDouble(Bill::billedS).sum()
            / bills.stream().mapToInt(Bill::stoodS).sum();
    double lingers = share(runs(seed -> lingersOutside(seed, reception, withSpeed)).stream());
    double arrivals = share(runs(seed -> arrivesPassing(seed, reception, withSpeed)).stream());
    if (RUNS > 300) {
      System.out.printf(
          Locale.ROOT,
          "%s once %.3f right %.3f hours %.3f lingers %.3f arrivals %.3f%n",
          reception,
          once,
          right,
          hours,
          lingers,
          arrivals);
    }
    boolean good = reception.driftMeters() <= 3;
    assertThat(once).isGreaterThanOrEqualTo(0.97 - slack(0.97));
    assertThat(right).isGreaterThanOrEqualTo((good ? 0.65 : 0.45) - slack(0.5));
    assertThat(hours).isBetween(0.97 - slack(0.99), 1.03 + slack(0.99));
    assertThat(lingers).isLessThanOrEqualTo(good ? 0.005 + slack(0.005) : 0.02 + slack(0.02));
    assertThat(arrivals).isLessThanOrEqualTo(good ? 0.01 : 0.02);
  }

  /// A plain mean of five minutes' positions is right in 74% and 50%.
  @ParameterizedTest
  @CsvSource({"3, 0.7", "5, 0.5"})
  void aStopAmongNarrowBaysGoesToTheRightOneAsOftenAsItsDriftAllows(
      double driftMeters, double least) {
    Reception reception = new Reception(15, driftMeters, 1, 0);
    assertThat(runs(2_000, seed -> bayStop(new Yard(seed, 4), reception, false)))
        .filteredOn(Bill::right)
        .hasSizeGreaterThanOrEqualTo((int) (least * 2_000));
  }

  @Test
  void driftSeldomSplitsSuchAStopAtOnePositionAMinute() {
    assertThat(runs(2_000, seed -> bayStop(new Yard(seed, 4), new Reception(60, 5, 1, 0), false)))
        .filteredOn(bill -> bill.visits != 1)
        .hasSizeLessThanOrEqualTo(30);
  }

  /// It leaves a road, turns round at a dead end 40 m inside the yard, and drives on.
  @ParameterizedTest
  @CsvSource({"15, 10", "30, 70", "40, 70", "60, 10"})
  void fewShortCallsAreTakenForGlitches(int intervalS, int mostIn1000) {
    List<Boolean> found =
        runs(
            1_000,
            seed -> {
              Yard yard =
                  new Yard(seed, 4).from(-6_000 - (int) (seed % 997), -160).drive(0, -160, 14);
              yard.drive(0, 40, yard.random.nextDouble(6, 10)).stand(intervalS);
              yard.drive(0, -160, yard.random.nextDouble(6, 10)).drive(6_000, -160, 14);
              return !yard.alerts(new Reception(intervalS, 3, 1, 0), false).isEmpty();
            });

    assertThat(found).filteredOn(each -> !each).hasSizeLessThanOrEqualTo(mostIn1000);
  }

  @ParameterizedTest
  @ValueSource(doubles = {2.5, 4, 7, 11})
  void withGoodGpsABayOfAnyWidthIsBilledAloneAndInFull(double widthMeters) {
    for (int interval : new int[] {1, 5, 30}) {
      checkWithGoodGps(FEW_RUNS, widthMeters, interval);
    }
  }

  @Test
  void soIsEveryOneThatATruckCrawlsInto() {
    checkWithGoodGps(300, 2.5, 5);
  }

  private static void checkWithGoodGps(int count, double widthMeters, int interval) {
    Reception reception = new Reception(interval, 0, 0, 0);
    // Reversing in, and driving out beyond the margin.
    int slackS = Math.min(40 + 20 + interval, 69);
    assertThat(runs(count, seed -> bayStop(new Yard(seed, widthMeters), reception, seed % 2 == 0)))
        .as("every %d s", interval)
        .allMatch(bill -> bill.right && Math.abs(bill.billedS - bill.stoodS) <= slackS);
  }

  @Test
  @KnownBug("k7-noise-near-an-edge")
  void aTruckThatCreepsJustIntoAZoneInAQueueEntersIt() {
    assertThat(runs(300, YardTest::entersInAQueue)).doesNotContain(false);
  }

  @Test
  @KnownBug("k7-noise-near-an-edge")
  void aTruckThatParksJustOutsideHasNoLingerAlsoWithFiveMetresOfDrift() {
    Reception reception = new Reception(15, 5, 1, 0);
    assertThat(runs(300, seed -> lingersOutside(seed, reception, false))).doesNotContain(true);
  }

  @Test
  void ofTrucksThatCreepJustIntoAZoneInAQueueUnderOneInAHundredIsMissed() {
    assertThat(runs(3_000, YardTest::entersInAQueue))
        .filteredOn(enters -> !enters)
        .hasSizeLessThanOrEqualTo(30);
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "1, 3", "2, 3", "5, 3", "15, 3"})
  void whiteNoiseHidesNoTruckThatCreepsFarIn(int intervalS, double whiteMeters) {
    List<Boolean> entered =
        runs(
            200,
            seed -> {
              Yard yard = new Yard(seed, 4).drive(-30, -100, 12).drive(0, -100, 4).stand(20);
              double stepMeters = yard.random.nextDouble(3, 12);
              int waitS = yard.random.nextInt(5, 60);
              for (double in = -100; in < 50; in += stepMeters) {
                yard.drive(0, in, 2).stand(waitS);
              }
              yard.drive(0, 50, 2).stand(30).drive(0, -500, 8);
              return !yard.alerts(new Reception(intervalS, 0, whiteMeters, 0), false).isEmpty();
            });
    assertThat(entered).containsOnly(true);
  }

  /// Drift must not pass for white noise, or the truck would be at each position that strays in.
  @ParameterizedTest
  @ValueSource(ints = {5, 15})
  void aTruckThatParksTwoSigmasOutsideSeldomEnters(int intervalS) {
    Reception reception = new Reception(intervalS, 5, 1, 0);
    assertThat(
            runs(
                1_000,
                seed ->
                    new Yard(seed, 4)
                        .drive(-30, -10, 12)
                        .drive(0, -10, 4)
                        .stand(1_800)
                        .alerts(reception, false)))
        .filteredOn(alerts -> !alerts.isEmpty())
        .hasSizeLessThanOrEqualTo(30);
  }

  @Test
  void aTruckThatOnlyMovesUpNeverLeavesOnTheWay() {
    List<Integer> alerts =
        runs(
            500,
            seed -> {
              Yard yard = new Yard(seed, 4).drive(-30, -50, 12).drive(0, -50, 4);
              for (double in = yard.random.nextDouble(-50, -42); in < 50; in += 8) {
                yard.drive(0, in, 4).stand(88);
              }
              return yard.drive(0, -500, 8).alerts(new Reception(15, 0, 2, 0), false).size();
            });
    assertThat(alerts).containsOnly(2);
  }

  /// At the slower rates its move fits in one or two steps, which are slow enough for standing.
  @ParameterizedTest
  @CsvSource({
    "15, 3, 0.005",
    "60, 3, 0.005",
    "1, 5, 0.02",
    "5, 5, 0.02",
    "15, 5, 0.02",
    "60, 5, 0.02"
  })
  void aTruckThatParksJustOutsideSeldomHasALinger(int intervalS, double driftMeters, double most) {
    Reception reception = new Reception(intervalS, driftMeters, 1, 0);
    assertThat(runs(2_000, seed -> lingersOutside(seed, reception, false)))
        .filteredOn(lingers -> lingers)
        .hasSizeLessThanOrEqualTo((int) (most * 2_000));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 4})
  void aNewTruckThatRollsJustInsideAndSwitchesOffHasItsVisit(double accuracyMeters) {
    Reception reception = new Reception(15, 0.3, 0, accuracyMeters);
    assertThat(runs(100, seed -> keepsItsVisit(seed, reception, 10, 90))).containsOnly(true);
  }

  @ParameterizedTest
  @CsvSource({"5, 0.3", "15, 0.3", "30, 0.3", "60, 0.3", "15, 1", "30, 1"})
  void soHasOneThatSendsOnlyOnePositionFromThere(int intervalS, double driftMeters) {
    Reception reception = new Reception(intervalS, driftMeters, 0, 0);
    assertThat(runs(100, seed -> keepsItsVisit(seed, reception, 8, intervalS))).containsOnly(true);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 15, 30})
  void soHasOneThatHadLongStoodJustOutside(int intervalS) {
    List<Boolean> billed =
        runs(
            100,
            seed -> {
              Yard yard = new Yard(seed, 4).drive(-30, -40, 12).drive(0, -40, 4);
              yard.drive(0, -yard.random.nextDouble(4, 15), 2).stand(900);
              yard.drive(0, 8, 1).stand(intervalS).sleep(1_900).drive(0, -3_000, 12);
              return isBilled(
                  yard.alerts(new Reception(intervalS, 0.3, 0, 0), false), "yard", 1_800);
            });
    assertThat(billed).containsOnly(true);
  }

  private static boolean keepsItsVisit(long seed, Reception reception, int inMeters, int awakeS) {
    Yard yard = new Yard(seed, 4).from(-3_800, -40).drive(-125, -40, 12).drive(0, -40, 4);
    yard.drive(0, inMeters, 1).stand(awakeS).sleep(1_900).drive(0, -40, 2.5).drive(0, -3_000, 12);
    return isBilled(yard.alerts(reception, false), "yard", 1_800);
  }

  @Test
  void soHasOneThatBacksIntoABay() {
    List<Boolean> billed =
        runs(
            100,
            seed -> {
              Yard yard = new Yard(seed, 4);
              double apron = yard.depth - yard.bayDepth - 25;
              double along = yard.bayAlong(5);
              yard.from(-3_000, apron).drive(-80, apron, 12).drive(along, apron, 4);
              yard.drive(along, apron + 34, 1).stand(30).sleep(1_970).drive(along, apron, 2.5);
              yard.drive(3_000, apron, 12);
              return isBilled(yard.alerts(new Reception(15, 0.3, 0, 0), false), "bay-5", 1_800);
            });
    assertThat(billed).filteredOn(right -> !right).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void aNewTruckThatChangesBaysWithinAPositionOrTwoIsBilledToItsOwn() {
    List<Boolean> billed =
        runs(
            100,
            seed -> {
              Yard yard = new Yard(seed, 8);
              double apron = yard.depth - yard.bayDepth - 25;
              yard.from(-3_000, apron).drive(-80, apron, 12);
              for (int bay : new int[] {2, 7}) {
                double along = yard.bayAlong(bay);
                yard.drive(along, apron, 4).drive(along, apron + 34, 2);
                yard.stand(bay == 2 ? 240 : 900).drive(along, apron, 2.5);
              }
              yard.drive(3_000, apron, 12);
              return isBilled(yard.alerts(new Reception(60, 0.3, 0, 0), false), "bay-7", 700);
            });
    assertThat(billed).filteredOn(right -> !right).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void aSmallGlitchEarlyInANewTrackersStopEndsNoVisit() {
    List<Integer> alerts =
        runs(
            100,
            seed -> {
              Yard yard = new Yard(seed, 4).from(0, 5).stand(240);
              yard.drive(0, -16, 30).stand(59).drive(0, 5, 30).stand(1_200);
              return yard.alerts(new Reception(60, 0.3, 0, 0), false).size();
            });
    assertThat(alerts).containsOnly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 15, 30, 60})
  void norDoesOneBeginAVisit(int intervalS) {
    List<Integer> alerts =
        runs(
            100,
            seed -> {
              Yard yard = new Yard(seed, 4).from(0, -10).stand((int) (3 + seed % 9) * intervalS);
              yard.drive(0, 8, 30).stand(intervalS - 1).drive(0, -10, 30).stand(600);
              return yard.alerts(new Reception(intervalS, 0.3, 0, 0), false).size();
            });
    assertThat(alerts).containsOnly(0);
  }

  private static boolean isBilled(List<Alert> alerts, String zone, int leastS) {
    return alerts.stream()
        .filter(alert -> alert.type() == Alert.Type.EXIT && alert.zone().equals(zone))
        .anyMatch(alert -> alert.dwellMillis() > leastS * 1000L);
  }

  /// It moves up a few metres at a time, waits 8 m inside for a minute, and backs out.
  private static boolean entersInAQueue(long seed) {
    Yard yard = new Yard(seed, 4).drive(-30, -100, 12).drive(0, -100, 4).stand(60);
    for (double in = -100; in < 0; in += yard.random.nextDouble(4, 10)) {
      yard.drive(0, in, 2).stand(yard.random.nextInt(20, 90));
    }
    yard.drive(0, 8, 2).stand(60).drive(0, -500, 8);
    return !yard.alerts(new Reception(5, 3, 1, 0), false).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 10, 15, 30})
  void stoppingAndGoingIsNotLearnedAsNoise(int intervalS) {
    List<Integer> margins =
        runs(
            seed -> {
              Yard yard = new Yard(seed, 4);
              for (double along = -6_000; along < 0; along += yard.random.nextDouble(5, 150)) {
                yard.drive(along, 40 * Math.sin(along / 70), yard.random.nextDouble(2, 10));
                yard.stand(yard.random.nextInt(5, 50));
              }
              yard.drive(0, 40, 4).stand(60).goOut().drive(0, -500, 8);
              return yard.alerts(new Reception(intervalS, 3, 1, 0), false).getLast().noiseMeters();
            });
    assertThat(margins.stream().sorted().toList().get(RUNS * 9 / 10)).isLessThanOrEqualTo(25);
  }

  private static <T> List<T> runs(LongFunction<T> run) {
    return runs(RUNS, run);
  }

  private static <T> List<T> runs(int count, LongFunction<T> run) {
    return LongStream.range(SEED, SEED + count).parallel().mapToObj(run).toList();
  }

  private static double share(Stream<Boolean> outcomes) {
    return (double) outcomes.filter(outcome -> outcome).count() / RUNS;
  }

  /// Half of the trucks pause in front of the bay and reverse into it at a walk.
  private static Bill bayStop(Yard yard, Reception reception, boolean withSpeed) {
    int bay = yard.anyBay();
    double along = yard.bayAlong(bay);
    double apron = yard.depth - yard.bayDepth - yard.random.nextDouble(10, 30);
    double parked = yard.depth - yard.bayDepth * yard.random.nextDouble(0.35, 0.65);
    boolean reverses = yard.random.nextBoolean();
    int stoodS = yard.random.nextInt(900, 3_600);
    yard.comeIn().drive(along, apron, 3).stand(reverses ? 10 : 0);
    yard.drive(along, parked, reverses ? yard.random.nextDouble(0.5, 1.2) : 3).stand(stoodS);
    yard.drive(along, apron, 2).goOut().driveAway();
    List<Alert> exits =
        yard.alerts(reception, withSpeed).stream()
            .filter(alert -> alert.type() == Alert.Type.EXIT && !alert.zone().equals("yard"))
            .toList();
    return new Bill(
        exits.size(),
        exits.size() == 1 && exits.getFirst().zone().equals("bay-" + bay),
        exits.stream().mapToLong(Alert::dwellMillis).sum() / 1000.0,
        stoodS);
  }

  private static boolean lingersOutside(long seed, Reception reception, boolean withSpeed) {
    Yard yard = new Yard(seed, 4).comeIn();
    yard.stand(yard.random.nextInt(300, Yard.LINGER_S - 200)).goOut();
    yard.drive(yard.random.nextDouble(0.9) * yard.halfLength, -10, 4).stand(Yard.LINGER_S);
    return yard.driveAway().alerts(reception, withSpeed).stream()
        .anyMatch(alert -> alert.type() == Alert.Type.LINGER);
  }

  private static boolean arrivesPassing(long seed, Reception reception, boolean withSpeed) {
    Yard yard = new Yard(seed, 4);
    return !yard.drive(2_000, -6, yard.random.nextDouble(8, 16))
        .alerts(reception, withSpeed)
        .isEmpty();
  }
}
