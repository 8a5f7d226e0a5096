package dev.waypost.engine;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Story.Arrival;
import dev.waypost.engine.Story.Edit;
import dev.waypost.engine.Story.Trouble;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.model.Alert;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.LateStretch;
import dev.waypost.model.Mending;
import dev.waypost.model.Outcome;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// Seeded [Story] runs. For a long run, add `-Dseeds=5000`; to repeat one, `-Dseed=N -Dseeds=1`.
class SimulationTest {
  private static final IndexOptions TINY_CACHE = new IndexOptions(() -> 4_096, 1, 1);

  /// Every second while things happen, then on past the hour that silent devices are awaited.
  private static final int[] SECONDS = IntStream.range(0, Story.SECONDS + 4_200).toArray();

  interface Trial {
    void run(long seed) throws IOException;
  }

  static void forEach(LongStream seeds, Trial trial) {
    seeds
        .parallel()
        .forEach(
            seed -> {
              try {
                trial.run(seed);
              } catch (AssertionError | IOException | RuntimeException e) {
                throw new AssertionError("-Dseed=" + seed + " -Dseeds=1: " + e.getMessage(), e);
              }
            });
  }

  /// A long run gives a tenth of its seeds to the slower trials with jobs or limits.
  private static LongStream jobSeeds(int usual) {
    return Story.seeds(usual).limit(Math.max(usual, Story.seeds(usual).count() / 10));
  }

  @Test
  void theEngineAgreesWithTheReferenceModel() {
    forEach(Story.seeds(15), SimulationTest::compareWithModel);
  }

  @Test
  void aLossInABacklogIsTheModels() {
    forEach(LongStream.of(1209, 1246, 1272), SimulationTest::compareWithModel);
  }

  @Test
  void aLossInABacklogDoesNotDependOnHowItsRowsAreCut() {
    forEach(LongStream.of(1175, 1383), SimulationTest::compareReplicas);
  }

  @Test
  void aLateVisitThatWaitsForItsEndIsNotEnteredTwice() {
    forEach(LongStream.of(1141), SimulationTest::compareWithModel);
    forEach(LongStream.of(1190), SimulationTest::compareUnderStrain);
  }

  @Test
  void aLateVisitToOneZoneLeavesTheEditOfAnotherAlone() {
    forEach(LongStream.of(1387), SimulationTest::compareWithModel);
  }

  @Test
  void anEditThatHasReachedADeviceTakesNoGraceFromTheNext() {
    forEach(LongStream.of(914_994), SimulationTest::compareWithModel);
  }

  @Test
  void aStragglerIsLateAtOnceThoughLaterPositionsWait() {
    forEach(LongStream.of(1_418), SimulationTest::compareWithModel);
  }

  @Test
  void aBacklogThatBeginsBesideAWildTimeLengthensItsWait() {
    forEach(LongStream.of(782_495), SimulationTest::compareWithModel);
  }

  @Test
  void aLateBacklogLengthensNoOtherWait() {
    forEach(LongStream.of(5_001_921, 5_001_114), SimulationTest::compareWithModel);
  }

  @Test
  void repeatsInAnOutageAreNotThePresentThoughOneHasAWildTime() {
    forEach(LongStream.of(8_101_095), SimulationTest::compareWithModel);
  }

  @Test
  void theStragglersThatTheModelFindsPlainAreMended() {
    assertThat(compareWithModel(new Story(1_022, Trouble.LATENESS))).isPositive();
  }

  @Test
  void aLateBacklogIsWholeThoughItsDeviceSetsOffAtAWrap() {
    forEach(LongStream.of(8_201_806, 8_202_756), SimulationTest::compareWithModel);
  }

  @Test
  void aSilencePresumesNothingForAnEnterThatALateVisitHasGiven() {
    forEach(LongStream.of(8_202_100), SimulationTest::compareWithModel);
  }

  @Test
  void aStragglerAfterOneThatChangedAVisitIsLeftToAReview() {
    forEach(LongStream.of(8_204_165), SimulationTest::compareWithModel);
  }

  /// The engine is nearer than the model to a track that came in time. In the first it judges a
  /// position that came in the instant of its wait's end. In the second it mends from before a
  /// presumption. So one exit's estimate of noise differs by a metre.
  @Test
  void onlyTheNoiseDiffersWhereTheEngineKnowsMoreOfATrack() {
    forEach(
        LongStream.of(8_200_647, 8_203_747),
        seed -> compareWithModel(new Story(seed, Trouble.LATENESS), 1));
  }

  @Test
  void aStragglerAmidAShuffledBacklogMakesNoHeldPositionSeemLost() {
    compareWithModel(1_074);
  }

  @Test
  void aRepeatFromBeforeAPositionWithNoFixIsNoNeighbourOfItsGap() {
    compareWithModel(590);
  }

  @Test
  void aStragglerInAHoleDoesNotReorderTheHeldPositions() {
    compareWithModel(3_179);
  }

  @Test
  void retriesFromBothSidesOfAWrapAreNotThePresent() {
    compareWithModel(2_791);
  }

  @Test
  void aSmallGapAfterAWildTimeAndPositionsWithNoFixIsNoOutage() {
    forEach(LongStream.of(415, 5_647), SimulationTest::compareWithModel);
  }

  @Test
  void aMendedStragglerShowsNoVisitThatTheWholeTrackLacks() {
    forEach(LongStream.of(3_027, 4_922), SimulationTest::compareWithModel);
    forEach(LongStream.of(3_027, 4_922), SimulationTest::compareLateVisitsWithTheWholeTrack);
  }

  @Test
  void norDoesAStopThatIsUndecidedAtTheEndOfAGap() {
    forEach(LongStream.of(610, 729, 809), SimulationTest::compareWithModel);
    forEach(LongStream.of(610, 729, 809), SimulationTest::compareLateVisitsWithTheWholeTrack);
  }

  @Test
  void aStayThatGoesOnInTheMarginAfterAGapIsOneVisit() {
    forEach(LongStream.of(757, 929, 1_120), SimulationTest::compareWithModel);
    forEach(LongStream.of(757, 929, 1_120), SimulationTest::compareLateVisitsWithTheWholeTrack);
  }

  @Test
  void alsoIfItsReceiverIsVeryNoisy() {
    compareLateVisitsWithTheWholeTrack(1_243);
    forEach(LongStream.of(21_937, 22_693), SimulationTest::compareWithModel);
  }

  @Test
  void aStragglerIsMendedThoughAnAlertWasPresumedSinceAnEarlierGap() {
    compareWithModel(5_862);
  }

  @Test
  void aStragglerBeginsNoEpoch() {
    forEach(
        LongStream.of(781_947, 782_413, 5_002_117, 5_004_841), SimulationTest::compareWithModel);
  }

  @Test
  void aRepeatOfAWildTimeHidesNoWrap() {
    forEach(LongStream.of(1_006, 1_392), SimulationTest::compareWithModel);
  }

  @Test
  void aLateBacklogAtNearlyItsOwnPaceIsNoNewClock() {
    forEach(LongStream.of(1_127, 1_309), SimulationTest::compareWithModel);
  }

  @Test
  void aWildTimeWithNoFixIsNotWaitedOn() {
    forEach(LongStream.of(1_674, 3_468), SimulationTest::compareWithModel);
  }

  @Test
  void anOutageOverAWrapIsNoSleep() {
    forEach(LongStream.of(711), SimulationTest::compareWithModel);
  }

  @Test
  void anEditIsPresumedOnlyWhenTheModelPresumesIt() {
    forEach(LongStream.of(5_276), SimulationTest::compareWithModel);
  }

  @Test
  void aBacklogIsReadAgainOnceTheEndOfItsOutageIsDecided() {
    forEach(LongStream.of(200_494), SimulationTest::compareWithModel);
  }

  @Test
  void aLateVisitThatWaitsForAnEarlierVerdictIsLoggedAfterIt() {
    forEach(LongStream.of(2_431), SimulationTest::compareWithModel);
  }

  @Test
  void aLateVisitThatEndsInTheMarginIsTheModels() {
    forEach(LongStream.of(1_630, 3_284), SimulationTest::compareWithModel);
  }

  @Test
  void soIsOneThatFollowsAnExitWhichIsDatedToBeforeTheOutage() {
    forEach(LongStream.of(300_191), SimulationTest::compareWithModel);
  }

  @Test
  void aLateVisitThatWaitsForAStopIsLoggedOnceAnEditHasEndedThat() {
    forEach(LongStream.of(300_753), SimulationTest::compareWithModel);
  }

  @Test
  void aBayThatIsDrawnAgainAfterAPresumedExitIsARivalAtOnce() {
    forEach(LongStream.of(303_450, 305_850), SimulationTest::compareWithModel);
  }

  @Test
  void aLateBacklogThatSeemsLiveIsReadAsSoonAsItIsWhole() {
    forEach(LongStream.of(401_969, 402_950, 432_418), SimulationTest::compareWithModel);
  }

  @Test
  void positionsThatAreLateAtAWrapJoinNoOtherBacklog() {
    forEach(LongStream.of(402_172), SimulationTest::compareWithModel);
  }

  @Test
  void aNewestPositionEndsASilenceThoughItIsHeld() {
    forEach(LongStream.of(403_856), SimulationTest::compareWithModel);
  }

  @Test
  void aPositionWithNoFixAmidABacklogEndsNoWait() {
    forEach(
        LongStream.of(83, 1_040, 1_081, 1_439, 400_887, 403_954, 404_916, 423_289),
        SimulationTest::compareWithModel);
  }

  @Test
  void oneThatCameLateIsPutInNoLaterGap() {
    forEach(LongStream.of(1_361, 402_625), SimulationTest::compareWithModel);
  }

  @Test
  void whatComesLateFromBeforeOneIsNoRestart() {
    forEach(LongStream.of(450_670, 450_851), SimulationTest::compareWithModel);
  }

  @Test
  void oneThatIsHeldTeachesNoHabitOfSkipping() {
    forEach(LongStream.of(411_277, 411_861), SimulationTest::compareWithModel);
  }

  @Test
  void oneBesideAWildTimeDoesNotBearItOut() {
    forEach(LongStream.of(1_060, 403_505), SimulationTest::compareWithModel);
  }

  @Test
  void oneAtAWrapKeepsItsPlaceHoweverLongItIsHeld() {
    forEach(LongStream.of(1_425), SimulationTest::compareDelays);
  }

  @Test
  void aBacklogThatComesDownToItsFloorEndsTheWaitHoweverItIsBatched() {
    forEach(LongStream.of(1_211), SimulationTest::compareReplicas);
  }

  @Test
  void aWildTimeHidesNoWrapThatHasASmallGap() {
    forEach(LongStream.of(440_429), SimulationTest::compareWithModel);
  }

  @Test
  void aSmallGapJustAfterAWrapIsNoOutage() {
    forEach(LongStream.of(1_158), SimulationTest::compareWithModel);
  }

  @Test
  void aHeldPositionFromAfterAnEditGivesNoCauseToPresumeTheNext() {
    forEach(LongStream.of(5_626), SimulationTest::compareWithModel);
  }

  @Test
  void lossesAmongTheFirstPositionsLeaveNoLastingHabit() {
    forEach(LongStream.of(1_876, 5_106), SimulationTest::compareWithModel);
  }

  @Test
  void soundPositionsAreNotPutBehindAWildTimeThatIsHeld() {
    forEach(LongStream.of(600_522, 610_943, 611_037), SimulationTest::compareWithModel);
  }

  @Test
  void aWildTimeAtTheFrontHidesNoOutageAndMakesNoBacklogSeemAhead() {
    forEach(LongStream.of(601_658, 607_312), SimulationTest::compareWithModel);
  }

  @Test
  void aSlowBacklogThatOutlastsItsDeviceIsNotThePresent() {
    forEach(
        LongStream.of(603_936, 630_892, 642_667, 720_184, 720_564, 741_905, 760_944),
        SimulationTest::compareWithModel);
  }

  @Test
  void anEditAmongSuspectsHidesNoneOfThemFromAnotherZone() {
    forEach(LongStream.of(601_931), SimulationTest::compareWithModel);
  }

  @Test
  void twoLateBacklogsBesideOneSuspectDoNotBothCrossAZone() {
    forEach(LongStream.of(664_741, 665_831), SimulationTest::compareWithModel);
  }

  @Test
  void aPositionIsNoCopyOfOneThatSharesHalfOfItsHash() {
    forEach(LongStream.of(687_112), SimulationTest::compareWithModel);
  }

  @Test
  void aGapBeforeAPositionWithNoFixIsSmallIfTheNextShowsAShortSpan() {
    forEach(LongStream.of(760_112), SimulationTest::compareWithModel);
  }

  @Test
  void aRetryThatComesAtTheBeatLengthensNoWait() {
    forEach(LongStream.of(761_602), SimulationTest::compareWithModel);
  }

  @Test
  void aWildTimeAtTheEndOfAWaitLeavesASlowBacklogInOrder() {
    forEach(LongStream.of(760_516, 761_165), SimulationTest::compareWithModel);
  }

  @Test
  void aBacklogIsWholeDespiteNoFixAndAJumpAtItsEdge() {
    forEach(LongStream.of(780_165), SimulationTest::compareWithModel);
  }

  @Test
  void aPositionThatTheSearchSkippedGoesBackBetweenItsNeighbours() {
    forEach(LongStream.of(780_826), SimulationTest::compareWithModel);
  }

  @Test
  void aLateBacklogIsWholeDespiteAJumpAtItsEdge() {
    forEach(LongStream.of(760_841), SimulationTest::compareWithModel);
  }

  @Test
  void anAlertThatIsPresumedAfterItsBacklogLeavesReplicasAlike() {
    forEach(LongStream.of(1_030), SimulationTest::compareUnderStrain);
  }

  @Test
  void soDoStraysThatAreTakenUpAfterARestore() {
    forEach(LongStream.of(30_192), SimulationTest::compareUnderStrain);
  }

  @Test
  void theOrderOfArrivalChangesNoAlert() {
    forEach(Story.seeds(40), SimulationTest::compareOrders);
  }

  @Test
  void ourOwnDelaysChangeNoAlertOfADeviceOfWhichNothingIsPresumed() {
    forEach(Story.seeds(15), SimulationTest::compareDelays);
  }

  @Test
  void replicasAgreeAndKeepThePromisesWhateverIsSent() {
    forEach(Story.seeds(8), SimulationTest::compareReplicas);
  }

  @Test
  void replicasAgreeOnExtremeValuesAndUnevenTicks() {
    forEach(Story.seeds(10), SimulationTest::compareUnderStrain);
  }

  @Test
  void aLateVisitTakesNoPairBackToAnOlderRevision() {
    forEach(LongStream.of(1_166), SimulationTest::compareUnderStrain);
  }

  @Test
  void theEngineAgreesWithTheModelOnJobZones() {
    forEach(
        Story.seeds(15), seed -> compareWithModel(new Story(seed, Trouble.LATENESS).withJobs()));
  }

  @Test
  void aJobReachesAQuietDeviceWhoseLateBacklogCameAfterItsDate() {
    compareWithModel(new Story(1_140, Trouble.LATENESS).withJobs());
  }

  @Test
  void theOrderOfArrivalChangesNoAlertOfAJobZone() {
    forEach(Story.seeds(20), seed -> compareOrders(new Story(seed, Trouble.RESTARTS).withJobs()));
  }

  @Test
  void replicasAgreeOnJobZonesThroughRestoresAndSplits() {
    forEach(
        jobSeeds(4), seed -> compareReplicas(new Story(seed, Trouble.NONSENSE).withJobs(), seed));
  }

  @Test
  void replicasAgreeOnJobZonesUnderStrain() {
    forEach(
        jobSeeds(5),
        seed -> compareUnderStrain(new Story(seed, Trouble.EXTREMES).withJobs(), seed));
  }

  @Test
  void silencesAreTheModels() {
    forEach(jobSeeds(15), SimulationTest::compareSilences);
  }

  @Test
  void limitsOnSilenceAndSpeedChangeNoOtherAlert() {
    forEach(jobSeeds(5), seed -> compareWithModel(new Story(seed, Trouble.LATENESS).withLimits()));
  }

  @Test
  void replicasAgreeOnSilenceAndSpeedThroughRestoresAndSplits() {
    forEach(
        jobSeeds(4),
        seed -> compareReplicas(new Story(seed, Trouble.NONSENSE).withZoneLimits(), seed));
  }

  @Test
  void aForcedSweepThatWaitsForOneDeviceChangesNoSilenceOfAnother() throws IOException {
    compareReplicas(new Story(1_021, Trouble.NONSENSE).withZoneLimits(), 1_021);
  }

  @Test
  void replicasAgreeOnSilenceAndSpeedUnderStrain() {
    forEach(
        jobSeeds(5),
        seed -> compareUnderStrain(new Story(seed, Trouble.EXTREMES).withZoneLimits(), seed));
  }

  /// The model of silences knows no wrong clock, so times are sent as they are. Nor does it know
  /// that a position is too late to count once a later one with no fix has been judged, so those
  /// overtake none.
  private static void compareSilences(long seed) {
    Story story = new Story(seed, Trouble.LATENESS).withLimits();
    story.arrivals.removeIf(each -> !each.position().operator().equals("strict"));
    story.arrivals.removeAll(ReferenceNotices.overtakingWithNoFix(story.arrivals));
    story.arrivals.replaceAll(
        each -> new Arrival(each.position(), each.index(), each.epoch(), each.second()));
    Replica replica = new Replica(story, IndexOptions.DEFAULT);
    var bySecond = story.arrivals.stream().collect(groupingBy(Arrival::second));
    Map<String, List<String>> found = new HashMap<>();
    int end = Story.SECONDS + 1_000;
    for (int second = 0; second < end; second++) {
      replica.apply(
          Tick.of(Story.millis(second), 1_000, replica.versionAt(second)),
          bySecond.getOrDefault(second, List.of()));
      for (Alert alert : replica.log.cursor().drain()) {
        if (!alert.hasZone()) {
          found
              .computeIfAbsent(alert.device(), _ -> new ArrayList<>())
              .add(second + " " + alert.type().label());
        }
      }
      replica.log.clear();
    }
    story.arrivals.stream()
        .collect(groupingBy(each -> each.position().device()))
        .forEach(
            (device, own) ->
                assertThat(found.getOrDefault(device, List.of()))
                    .as(device)
                    .isEqualTo(ReferenceNotices.silences(own, story.silentAfterSeconds, end)));
  }

  private static void compareWithModel(long seed) {
    compareWithModel(new Story(seed, Trouble.LATENESS));
  }

  /// Returns how many stragglers had to be mended.
  private static int compareWithModel(Story story) {
    return compareWithModel(story, 0);
  }

  private static int compareWithModel(Story story, int noiseSlackMeters) {
    Replica replica = new Replica(story, IndexOptions.DEFAULT);
    Map<Integer, List<Arrival>> bySecond =
        story.arrivals.stream().collect(groupingBy(Arrival::second));
    Map<List<String>, Set<Integer>> editSeconds = new HashMap<>();
    List<LateStretch> reported = new ArrayList<>();
    Map<List<String>, ReferenceModel> models = new HashMap<>();
    // Time passes before a tick's catalog version and positions are taken in.
    int[] known = {0};
    for (int second : SECONDS) {
      models.forEach(
          (key, model) -> {
            model.settle(second);
            if (editSeconds
                .computeIfAbsent(key, _ -> editSeconds(story, key.getFirst(), key.getLast()))
                .contains(second - 10)) {
              model.sweepAfter(second - 10);
            }
            model.sweepIfSilent(second);
          });
      known[0] = second;
      List<Arrival> arrivals = bySecond.getOrDefault(second, List.of());
      replica.apply(Tick.of(Story.millis(second), 1_000, replica.versionAt(second)), arrivals);
      Outcome outcome = replica.engine.takeOutcome();
      reported.addAll(outcome.late());
      for (Mending each : outcome.mended()) {
        models.get(deviceOf(each.key())).mendings.add(each);
      }
      Arrival previous = null;
      for (Arrival arrival : arrivals) {
        String operator = arrival.position().operator();
        boolean together =
            previous != null
                && previous.position().operator().equals(operator)
                && previous.position().device().equals(arrival.position().device());
        models
            .computeIfAbsent(
                List.of(operator, arrival.position().device()),
                _ ->
                    new ReferenceModel(
                        operator.equals("strict"),
                        () ->
                            pairs(
                                story,
                                operator,
                                arrival.position().device(),
                                replica.zones.catalog(),
                                () -> known[0])))
            .arrive(arrival, together ? previous : null, second);
        previous = arrival;
      }
    }
    models.forEach(
        (key, model) ->
            assertThat(model.plainStragglers).as("mended of %s", key).doesNotContainValue(false));
    models.forEach((key, model) -> assertReviewsAreAskedFor(key, model.leftToReviews, reported));
    models.values().forEach(ReferenceModel::finish);
    List<Alert> alerts = replica.finish();
    checkPromises(alerts);
    assertSamePairs(
        ofVisits(alerts).stream().filter(alert -> !alert.has(Alert.LATE)).toList(),
        models.values().stream().flatMap(model -> model.alerts().stream()).toList(),
        noiseSlackMeters);
    assertThat(Replica.byPair(alerts.stream().filter(alert -> alert.has(Alert.LATE)).toList()))
        .as("late visits")
        .isEqualTo(
            Replica.byPair(
                models.values().stream().flatMap(model -> model.late.alerts.stream()).toList()));
    return models.values().stream().mapToInt(model -> model.plainStragglers.size()).sum();
  }

  /// A pair that has a late visit has no more visits than if every position had come in time.
  private static void compareLateVisitsWithTheWholeTrack(long seed) {
    Story story = new Story(seed, Trouble.LATENESS);
    var inTime = entersOf(story, each -> Story.secondOf(each.position().timeMillis()));
    entersOf(story, Arrival::second)
        .forEach(
            (pair, enters) -> {
              if (enters.stream().anyMatch(enter -> enter.has(Alert.LATE))) {
                assertThat(enters)
                    .as(pair)
                    .hasSizeLessThanOrEqualTo(inTime.getOrDefault(pair, List.of()).size());
              }
            });
  }

  private static Map<String, List<Alert>> entersOf(Story story, Function<Arrival, Integer> when) {
    Replica replica = new Replica(story, IndexOptions.DEFAULT);
    var bySecond = story.arrivals.stream().collect(groupingBy(when));
    for (int second : SECONDS) {
      replica.apply(
          Tick.of(Story.millis(second), 1_000, replica.versionAt(second)),
          bySecond.getOrDefault(second, List.of()));
    }
    return Replica.byPair(
        replica.finish().stream().filter(alert -> alert.type() == Alert.Type.ENTER).toList());
  }

  private static List<String> deviceOf(byte[] key) {
    return List.of(DeviceKey.operator(key, 0), DeviceKey.device(key, 0));
  }

  private static void assertReviewsAreAskedFor(
      List<String> device, List<Long> times, List<LateStretch> reported) {
    for (long millis : times) {
      assertThat(reported)
          .as("what is reported as late, for the straggler of %s at %d", device, millis)
          .anyMatch(
              late ->
                  deviceOf(late.key()).equals(device)
                      && late.fromMillis() <= millis
                      && millis <= late.toMillis());
    }
  }

  private static Stream<List<Edit>> histories(Story story, String operator) {
    return story.edits.stream()
        .filter(edit -> edit.zone().operator().equals(operator))
        .collect(groupingBy(edit -> edit.zone().id()))
        .values()
        .stream();
  }

  private static Set<Integer> editSeconds(Story story, String operator, String device) {
    return histories(story, operator)
        .flatMap(history -> ReferenceJobs.editSeconds(device, history).stream())
        .collect(toSet());
  }

  private static ReferencePairs pairs(
      Story story, String operator, String device, ZoneCatalog catalog, IntSupplier now) {
    List<List<Edit>> met =
        histories(story, operator).map(history -> ReferenceJobs.asMetBy(device, history)).toList();
    return new ReferencePairs(met, operator.equals("strict"), catalog, now);
  }

  /// Our clock hardly runs here, so that every position is within its wait.
  private static void compareOrders(long seed) {
    compareOrders(new Story(seed, Trouble.RESTARTS));
  }

  private static void compareOrders(Story story) {
    List<Arrival> inOrder = new ArrayList<>(story.arrivals);
    inOrder.sort(Comparator.comparingLong(arrival -> arrival.position().timeMillis()));
    List<List<Alert>> logs = new ArrayList<>();
    for (List<Arrival> order : List.of(inOrder, story.arrivals)) {
      Replica replica = new Replica(story, IndexOptions.DEFAULT);
      for (int i = 0; i < order.size(); i += 20) {
        Tick tick = Tick.of(Story.millis(-1_000), 1, replica.versionAt(0));
        replica.apply(tick, order.subList(i, Math.min(order.size(), i + 20)));
      }
      logs.add(replica.finish());
    }
    checkPromises(logs.getLast());
    assertSamePairs(logs.getLast(), logs.getFirst());
  }

  /// The positions come in order, with their losses and silences. In one run no wait ever ends.
  private static void compareDelays(long seed) {
    Story story = new Story(seed, Trouble.RESTARTS);
    Random random = new Random(seed);
    Map<Long, List<Arrival>> byTime =
        story.arrivals.stream()
            .filter(_ -> random.nextInt(10) > 0)
            .collect(groupingBy(arrival -> arrival.position().timeMillis()));
    List<List<Alert>> logs = new ArrayList<>();
    for (int elapsed : new int[] {1_000, 0}) {
      Replica replica = new Replica(story, IndexOptions.DEFAULT);
      for (int second = 0; second <= Story.SECONDS; second++) {
        long millis = Story.millis(second);
        replica.apply(
            Tick.of(millis, elapsed, replica.versionAt(0)), byTime.getOrDefault(millis, List.of()));
      }
      logs.add(replica.finish());
    }
    Set<String> presumed =
        logs.stream()
            .flatMap(List::stream)
            .filter(alert -> alert.has(Alert.PRESUMED))
            .map(alert -> alert.operator() + alert.device())
            .collect(toSet());
    logs.replaceAll(
        log ->
            log.stream()
                .filter(alert -> !presumed.contains(alert.operator() + alert.device()))
                .toList());
    assertThat(Replica.byPair(logs.getFirst())).isEqualTo(Replica.byPair(logs.getLast()));
  }

  /// One replica runs plainly. One has every zone in advance, a tiny cache, and restarts from
  /// snapshots written on another thread. One takes its rows in other batches. Two share the
  /// devices after a split.
  private static void compareReplicas(long seed) throws IOException {
    compareReplicas(new Story(seed, Trouble.NONSENSE), seed);
  }

  private static void compareReplicas(Story story, long seed) throws IOException {
    Random random = new Random(seed);
    Replica plain = new Replica(story, IndexOptions.DEFAULT);
    Replica restarted = new Replica(story, TINY_CACHE);
    Replica recut = new Replica(story, IndexOptions.DEFAULT);
    List<Replica> halves = List.of(new Replica(story, TINY_CACHE), new Replica(story, TINY_CACHE));
    Replica cramped = new Replica(story, IndexOptions.DEFAULT);
    cramped.spill = LongPastTest.NO_ROOM;
    List<Replica> all = List.of(plain, restarted, cramped, recut, halves.get(0), halves.get(1));
    restarted.versionAt(Story.SECONDS);
    Map<Integer, List<Arrival>> bySecond =
        story.arrivals.stream().collect(groupingBy(Arrival::second));
    int splitAt = random.nextInt(Story.SECONDS);
    int alertsBeforeSplit = 0;
    for (int second = 0; second < Story.SECONDS + 300; second++) {
      long wall = Story.millis(second) + (second > Story.SECONDS ? second * 400_000L : 0);
      long elapsed = second > Story.SECONDS ? 400_000 : 1_000;
      Set<String> paused = second % 200 > 190 ? Set.of("filtered") : Set.of();
      Set<String> backlogPaused = second % 300 > 280 ? Set.of(Tick.EVERYONE) : Set.of();
      List<Arrival> arrivals = bySecond.getOrDefault(second, List.of());
      byte[] before = random.nextInt(40) == 0 ? Replica.bytes(plain.engine.capture()) : null;
      Snapshot shared = before == null ? null : plain.engine.capture();
      boolean forced = random.nextInt(300) == 0;
      if (shared != null) {
        restarted.restore(before, SlotRange.ALL);
        cramped.restore(Replica.bytes(cramped.engine.capture()), SlotRange.ALL);
      }
      for (Replica replica : all) {
        long version = replica.versionAt(second);
        if (forced) {
          replica.engine.reclassify(null, version);
        }
        int cut = replica == recut ? random.nextInt(arrivals.size() + 1) : arrivals.size();
        replica.apply(
            new Tick(
                wall,
                elapsed,
                version,
                Trip.standstill(paused, elapsed),
                backlogPaused,
                Tick.Portion.UNMETERED),
            arrivals.subList(0, cut));
        if (replica == recut) {
          replica.apply(Tick.of(wall, 0, version), arrivals.subList(cut, arrivals.size()));
        }
      }
      if (shared != null) {
        assertThat(
                CompletableFuture.supplyAsync(
                        () -> Replica.bytes(shared), Thread::startVirtualThread)
                    .join())
            .as("a snapshot that is written after the engine has gone on")
            .isEqualTo(before);
      }
      Replica.assertAgree(second, plain, restarted, cramped);
      if (second == splitAt) {
        alertsBeforeSplit = plain.log.alerts();
        for (int i = 0; i < 2; i++) {
          halves
              .get(i)
              .restore(Replica.bytes(plain.engine.capture()), SlotRange.ALL.split(2).get(i));
        }
      }
    }
    List<Alert> alerts = plain.finish();
    checkPromises(alerts);
    assertThat(restarted.finish()).isEqualTo(alerts);
    assertThat(cramped.finish()).isEqualTo(alerts);
    assertThat(restarted.log.toByteArray()).isEqualTo(plain.log.toByteArray());
    assertThat(Trip.status(restarted.engine, null, 5))
        .isEqualTo(Trip.status(plain.engine, null, 5));
    assertSamePairs(recut.finish(), alerts);
    List<Alert> split = new ArrayList<>(halves.get(0).finish());
    split.addAll(halves.get(1).finish().stream().skip(alertsBeforeSplit).toList());
    assertSamePairs(split, alerts);
  }

  /// Ticks are uneven and metered, senders lag and the wall clock jumps. One replica is questioned
  /// between ticks, and goes on from its own snapshots or the other's.
  private static void compareUnderStrain(long seed) throws IOException {
    compareUnderStrain(new Story(seed, Trouble.EXTREMES), seed);
  }

  private static void compareUnderStrain(Story story, long seed) throws IOException {
    Random random = new Random(seed);
    Replica plain = new Replica(story, IndexOptions.DEFAULT);
    Replica restless = new Replica(story, TINY_CACHE);
    Replica cramped = new Replica(story, IndexOptions.DEFAULT);
    cramped.spill = LongPastTest.NO_ROOM;
    int stride = 1 + random.nextInt(4) * random.nextInt(6);
    Map<Integer, List<Arrival>> byTick =
        story.arrivals.stream().collect(groupingBy(arrival -> arrival.second() / stride));
    long lagMillis = 0;
    long skewMillis = 0;
    for (int second = 0; second < Story.SECONDS + 300; second += stride) {
      lagMillis = random.nextInt(30) == 0 ? random.nextLong(2) * random.nextInt(40_000) : lagMillis;
      skewMillis = random.nextInt(300) == 0 ? random.nextInt(-100_000, 100_000) : skewMillis;
      long elapsed = second > Story.SECONDS ? 400_000 : random.nextInt(2_000 * stride);
      Delay delay = new Delay(random.nextLong(elapsed + 1), lagMillis, lagMillis / 2);
      Tick tick =
          new Tick(
              Story.millis(second) + skewMillis + (second > Story.SECONDS ? second * 400_000L : 0),
              elapsed,
              plain.versionAt(second),
              lagMillis == 0 ? Map.of() : Map.of("filtered", delay),
              second % 300 > 280 ? Set.of(Tick.EVERYONE) : Set.of(),
              new Tick.Portion(random.nextInt(3) * random.nextInt(200), random.nextInt(3) * 20L));
      restless.versionAt(second + random.nextInt(3) * random.nextInt(20));
      cramped.versionAt(second);
      for (Replica replica : List.of(plain, restless, cramped)) {
        replica.apply(tick, byTick.getOrDefault(second / stride, List.of()));
      }
      Replica.assertAgree(second / stride, plain, restless, cramped);
      if (second / stride % 50 == 0) {
        cramped.restore(Replica.bytes(cramped.engine.capture()), SlotRange.ALL);
      }
      switch (random.nextInt(20)) {
        case 0 -> restless.restore(Replica.bytes(restless.engine.capture()), SlotRange.ALL);
        case 1 -> restless.restore(Replica.bytes(plain.engine.capture()), SlotRange.ALL);
        case 2, 3 -> Replica.bytes(restless.engine.capture());
        case 4 -> Trip.status(restless.engine, null, tick.catalogVersion());
        default -> restless.engine.millisUntilDue();
      }
    }
    List<Alert> alerts = plain.finish();
    checkPromises(alerts);
    assertThat(restless.finish()).isNotEmpty().isEqualTo(alerts);
    assertThat(cramped.finish()).isEqualTo(alerts);
  }

  static void assertSamePairs(List<Alert> actual, List<Alert> expected) {
    assertSamePairs(actual, expected, 0);
  }

  private static void assertSamePairs(
      List<Alert> actual, List<Alert> expected, int noiseSlackMeters) {
    assertThat(expected).hasSizeGreaterThan(20);
    Map<String, List<Alert>> byPair = Replica.byPair(actual);
    Replica.byPair(expected)
        .forEach(
            (pair, wanted) -> {
              List<Alert> found = byPair.getOrDefault(pair, List.of());
              for (int i = 0; i < Math.max(found.size(), wanted.size()); i++) {
                assertThat(i < found.size() ? found.get(i) : null)
                    .as("alert %d of %s", i, pair)
                    .usingEquals((one, other) -> areAlike(one, other, noiseSlackMeters))
                    .isEqualTo(i < wanted.size() ? wanted.get(i) : null);
              }
            });
    assertThat(actual).as("alerts of other pairs").hasSameSizeAs(expected);
  }

  private static boolean areAlike(Alert one, Alert other, int noiseSlackMeters) {
    return Objects.equals(one, other)
        || (one != null
            && other != null
            && Math.abs(one.noiseMeters() - other.noiseMeters()) <= noiseSlackMeters
            && withoutNoise(one).equals(withoutNoise(other)));
  }

  private static String withoutNoise(Alert alert) {
    return alert.toString().replaceFirst("noiseMeters=\\d+", "");
  }

  private static List<Alert> ofVisits(List<Alert> alerts) {
    return alerts.stream().filter(alert -> !alert.type().isNotice()).toList();
  }

  /// Each id once; enter, at most one linger, exit; no step back in sequence or in revision.
  static void checkPromises(List<Alert> alerts) {
    checkPromises(alerts, List.of());
  }

  static void checkPromises(List<Alert> alerts, List<String> retirements) {
    assertThat(alerts.stream().map(Alert::id)).doesNotHaveDuplicates();
    ReferenceNotices.checkPromises(alerts, retirements);
    for (List<Alert> pair : Replica.byPair(ofVisits(alerts)).values()) {
      assertThat(pair.getFirst().type()).isEqualTo(Alert.Type.ENTER);
      for (int i = 1; i < pair.size(); i++) {
        Alert last = pair.get(i - 1);
        Alert next = pair.get(i);
        boolean opens = next.type() == Alert.Type.ENTER;
        boolean follows =
            opens == (last.type() == Alert.Type.EXIT)
                && opens != next.episode().equals(last.episode())
                && next.type() != last.type()
                && Mark.compare(last.epoch(), last.seq(), next.epoch(), next.seq()) <= 0
                && last.revision() <= next.revision();
        assertThat(follows).as("%s%nfollows%n%s", next, last).isTrue();
      }
    }
  }
}
