package dev.waypost.record;

import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Town.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.memory.Memory;
import dev.waypost.geo.memory.Region;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertIds;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.SlotRange;
import dev.waypost.record.Reviewer.Thrift;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.Correction;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import dev.waypost.store.VisitLog;
import dev.waypost.testing.KnownBug;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// One van that reports every 10 s, and a depot 200 m wide. Times are seconds from the start.
class CorrectionTest {
  private static final double IN = 0;
  private static final double MARGIN = 105;
  private static final double OUT = 400;
  private static final int STEP_S = 10;

  @TempDir Path folder;

  private final CatalogWriter zones = CatalogWriter.inMemory();
  private final List<Position> track = new ArrayList<>();
  private LoneShard shard;
  private long firstSeq = 1;
  private long clockMillis = START_MILLIS;

  @BeforeEach
  void drawTheDepot() throws IOException {
    zones.edit(
        START_MILLIS - 1000, List.of(Zone.of(OPERATOR, "depot", Town.box(-100, -100, 100, 100))));
    shard = new LoneShard(zones, folder);
  }

  @AfterEach
  void theFeedAddsUp() throws IOException {
    shard.checkFeed();
  }

  @Test
  void aRoundTripSplitsAClosedStayWhoseFirstPartKeepsItsEpisode() throws IOException {
    at(OUT, 100).at(IN, 300).at(OUT, 500).at(IN, 800).at(OUT, 1000).sendWithout(250, 600);
    assertThat(visits()).containsExactly("100-800");
    String episode = shard.visits().getFirst().episode();

    send(250, 600);
    assertThat(visits()).containsExactly("100-300", "500-800");
    assertThat(shard.visits().getFirst().episode()).isEqualTo(episode);
    assertThat(shard.visits()).allMatch(visit -> visit.unobservedMillis() == 0);
    assertThat(changes()).containsExactly("v1 100-800", "v2 100-300", "v1 500-800");
    assertThat(shard.alerts()).hasSize(2);
  }

  @Test
  void aReplayWithNoCounterAddsOnlyTheCallThatWasLost() throws IOException {
    at(OUT, 200).at(IN, 300).at(OUT, 400).at(IN, 450).at(OUT, 700);
    List<Delivery> deliveries = new ArrayList<>();
    for (Position each : track) {
      Position bare =
          Position.of(
              OPERATOR,
              "van",
              Position.ABSENT,
              each.timeMillis(),
              each.latE7() / 1e7,
              each.lonE7() / 1e7);
      if (!isWithin(each, 400, 450)) {
        deliveries.add(new Delivery(bare, each.timeMillis()));
      }
      if (isWithin(each, 100, 600)) {
        deliveries.add(new Delivery(bare, each.timeMillis() + 600_000));
      }
    }
    shard.deliver(deliveries).settle();
    assertThat(visits()).containsExactly("200-300", "400-450");
  }

  @Test
  void aJobIsCorrectedForItsVanAloneAndUpToItsEnd() throws IOException {
    Zone depot = Zone.of(OPERATOR, "depot", Town.box(-100, -100, 100, 100));
    zones.edit(
        START_MILLIS - 500,
        List.of(
            Zone.deletion(OPERATOR, "depot"),
            job("own", depot, "van").withEffectiveUntil(START_MILLIS + 700_000),
            job("other", depot, "bus")));
    at(OUT, 100).at(IN, 300).at(OUT, 500).at(IN, 800).at(OUT, 1000).sendWithout(250, 600);
    assertThat(visits()).containsExactly("100-700");

    send(250, 600);
    assertThat(visits()).containsExactly("100-300", "500-700");
  }

  @Test
  void aBacklogFromBeforeTheCatalogsHorizonCorrectsNothing() throws IOException {
    var horizon = new Horizon(1, 1, START_MILLIS + 700_000, Long.MIN_VALUE);
    var kept = new CatalogWriter(Region.inMemory(), Memory.PLAIN, IndexOptions.DEFAULT, horizon);
    Zone depot = Zone.of(OPERATOR, "depot", Town.box(-100, -100, 100, 100));
    kept.carry(1, START_MILLIS - 1000, kept.store(List.of(depot)), IntList.of(2), List.of());
    shard = new LoneShard(kept, folder);
    at(OUT, 100).at(IN, 300).at(OUT, 500).at(IN, 800).at(OUT, 1000).sendWithout(250, 600);

    send(250, 600);

    assertThat(visits()).containsExactly("100-800");
    assertThat(shard.reviews).containsKey(Reviewer.Outcome.GIVEN_UP);
  }

  private static Zone job(String id, Zone at, String device) {
    return Zone.of(OPERATOR, id, at.shape())
        .withRules(ZoneRules.DEFAULT.withOnlyDevices(List.of(device)));
  }

  @Test
  void aStayThatGoesOnKeepsItsEpisodeAndClosesOnceWithItsTrueStart() throws IOException {
    at(OUT, 100).at(IN, 300).at(OUT, 500).at(IN, 800).sendWithout(250, 600);
    String episode = shard.visits().getFirst().episode();
    send(250, 600);
    assertThat(visits()).containsExactly("100-300", "500-");
    assertThat(shard.visits().getLast().episode()).isEqualTo(episode);

    at(OUT, 900).send(800, 900);
    assertThat(changes()).containsExactly("v1 100-300", "v1 500-800");
    assertThat(shard.visits().getLast().episode()).isEqualTo(episode);
  }

  @Test
  void aRecordingWithNoCounterIsCorrectedByZonesThatAreNewerThanIt() throws IOException {
    zones.edit(
        START_MILLIS + 3_000_000, List.of(Zone.of(OPERATOR, "yard", Town.box(-50, -50, 50, 50))));
    shard.passUntil(START_MILLIS + 3_000_500);
    List<Delivery> deliveries = new ArrayList<>();
    for (int s = 0; s <= 3_000; s += 30) {
      double east = 10 * Math.clamp(Math.min(s - 600, 2_400 - s), 0, 500);
      var position =
          Position.of(
              OPERATOR,
              "van",
              Position.ABSENT,
              START_MILLIS + 1000L * s,
              Town.lat(0),
              Town.lon(east));
      deliveries.add(
          new Delivery(
              position, START_MILLIS + (s < 540 ? 3_001_000 : s == 3_000 ? 3_005_000 : 3_013_000)));
    }
    // The buffer ends with the live position again, as the receiver has refined it.
    var copy =
        Position.of(
            OPERATOR, "van", Position.ABSENT, START_MILLIS + 3_000_000, Town.lat(2), Town.lon(0));
    deliveries.add(new Delivery(copy, START_MILLIS + 3_013_000));
    shard.deliver(deliveries).settle();
    assertThat(visits()).containsExactly("0-630", "0-630", "2400-", "2400-");
  }

  @Test
  void aSecondVisitIsAddedThoughItCanHaveNoAlerts() throws IOException {
    at(OUT, 200).at(IN, 300).at(OUT, 600).at(IN, 700).at(OUT, 900).sendWithout(150, 400);
    send(150, 400);
    assertThat(visits()).containsExactly("200-300", "600-700");
    assertThat(shard.visits().getFirst().flags() & Alert.LATE).isNotZero();
  }

  @Test
  void aPassWithinASmallGapIsAdded() throws IOException {
    at(-900, 10).at(-700, 20).at(-500, 30).at(-300, 40).at(-150, 50).at(IN, 60);
    at(150, 70).at(300, 80).at(500, 90).at(700, 200).sendWithout(50, 60);
    assertThat(visits()).isEmpty();
    send(50, 60);
    assertThat(visits()).containsExactly("50-60");
  }

  @Test
  void visitsFromBeforeADeviceWasFirstHeardAreAdded() throws IOException {
    firstSeq = 5_000;
    at(OUT, 100).at(IN, 200).at(OUT, 400).at(IN, 900).sendWithout(0, 600);
    send(0, 600);
    assertThat(visits()).containsExactly("100-200", "400-");
  }

  @Test
  void aHistoryThatIsTooLongForOneReviewIsJudgedInPartsAlsoWhenItComesAgain() throws IOException {
    int rows = 300_000;
    firstSeq = rows + 1L;
    at(OUT, 100).send(0, 100);
    List<Delivery> history = new ArrayList<>();
    for (int i = 0; i < rows; i++) {
      double lon = Town.lon(i % 1000 < 500 ? IN : OUT);
      long millis = START_MILLIS - 1000L * STEP_S * (rows - i);
      history.add(new Delivery(Position.of(OPERATOR, "van", i + 1, millis, Town.lat(0), lon), 0));
    }
    for (int times = 0; times < 2; times++) {
      shard.deliver(history).settle();
      assertThat(shard.visits())
          .hasSize(300)
          .allMatch(visit -> visit.endMillis() - visit.enteredAtMillis() == 5_000_000);
      assertThat(shard.reviews).doesNotContainKey(Reviewer.Outcome.GIVEN_UP);
    }
  }

  @Test
  void aStayThatOnlyTheMarginKeepsOpenIsOneVisit() throws IOException {
    at(OUT, 100).at(IN, 300).at(103, 340).at(IN, 600).at(OUT, 700).sendWithout(50, 320);
    send(50, 320);
    assertThat(visits()).containsExactly("100-600");
  }

  @Test
  void aStayThatTheEngineNeverSawIsOpenUntilTheVanLeaves() throws IOException {
    at(OUT, 100).at(90, 300).at(MARGIN, 500).sendWithout(50, 320);
    send(50, 320);
    assertThat(visits()).contains("100-");
    at(OUT, 700).send(500, 700);
    assertThat(visits()).containsExactly("100-500");
  }

  @Test
  void aStayThatEndedInTheGapIsClosedOnceThoughItsExitComesLater() throws IOException {
    at(OUT, 50).at(90, 200).at(OUT, 400).at(MARGIN, 600).sendWithout(150, 450);
    assertThat(visits()).containsExactly("50-");
    send(150, 450);
    assertThat(visits()).containsExactly("50-200");
    at(OUT, 800).send(600, 800);
    assertThat(shard.alerts()).hasSize(2);
    assertThat(changes()).containsExactly("v1 50-200");
  }

  @Test
  void aVisitThatWasPresumedFromAnOutageIsRemoved() throws IOException {
    at(OUT, 200).at(IN, 210).at(OUT, 600).send(0, 210);
    assertThat(visits()).containsExactly("200-");
    send(210, 600);
    assertThat(visits()).isEmpty();
    assertThat(changes()).containsExactly("v1 200-210", "v2 removed");
  }

  @Test
  void aVisitThatMovesToAnotherPeriodIsAnnouncedAndListedOnlyThere() throws IOException {
    at(OUT, 100).at(IN, 300).at(OUT, 5_000).sendWithout(250, 4_000);
    assertThat(during(3_000, 5_000)).containsExactly("100-4000");
    send(250, 4_000);
    shard.history().cut();
    assertThat(changes()).containsExactly("v1 100-4000", "v2 100-300");
    assertThat(during(3_000, 5_000)).isEmpty();
    assertThat(during(0, 200)).containsExactly("100-300");
  }

  @Test
  void aVisitThatIsCorrectedBetweenTwoPagesIsListedOnce() throws IOException {
    at(OUT, 100).at(IN, 300).at(OUT, 600).at(IN, 700).at(OUT, 800).sendWithout(250, 400);
    VisitLog log = shard.history().visits();
    Selection all = Selection.of(OPERATOR);
    VisitLog.Page first = log.read(all, SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 1);
    send(250, 400);
    assertThat(log.read(all, SlotRange.ALL, first.next(), Long.MAX_VALUE, 9).visits())
        .map(CorrectionTest::times)
        .containsExactly("600-700");
  }

  @Test
  void aLongStayKeepsWhatWasUnobservedLongBeforeTheStretch() throws IOException {
    at(OUT, 100).at(IN, 90_000).at(OUT, 90_500);
    track.subList(50, 60).clear();
    sendWithout(89_800, 90_200);
    assertThat(shard.visits().getFirst().unobservedMillis()).isEqualTo(520_000);
    send(89_800, 90_200);
    assertThat(visits()).containsExactly("100-90000");
    assertThat(shard.visits().getFirst().unobservedMillis()).isEqualTo(110_000);
  }

  @Test
  void aRetiredDevicesBacklogStillCorrectsItsVisits() throws IOException {
    at(OUT, 100).at(IN, 200).at(OUT, 400).at(IN, 600).sendWithout(50, 450);
    shard.retire("van");
    send(50, 450);
    assertThat(visits()).containsExactly("100-200", "400-590");
    assertThat(Alert.cause(shard.visits().getLast().flags())).isEqualTo("retired");
  }

  @Test
  void aClockThatLeaptAheadAddsNothingToAStay() throws IOException {
    at(OUT, 300).at(IN, 500);
    clockMillis += 3_600_000;
    at(IN, 700).at(OUT, 900).sendWithout(100, 200);
    List<String> before = visits();
    send(100, 200);
    assertThat(visits()).isEqualTo(before);
  }

  @Test
  void aClockThatWasSetBackLeavesTheVisitsAlone() throws IOException {
    at(OUT, 100).at(IN, 300).at(OUT, 1000);
    clockMillis -= 903_000;
    at(OUT, 1200).at(IN, 1400).at(OUT, 2400).sendWithout(1500, 1600);
    List<String> before = visits();
    send(1500, 1600);
    assertThat(visits()).hasSize(2).isEqualTo(before);
  }

  @Test
  void aStayThatIsAddedAgainAfterItsRemovalHasANewEpisode() throws IOException {
    at(OUT, 100).at(IN, 200).at(OUT, 400).at(IN, 500).sendWithout(50, 350);
    shard.reviewing = false;
    send(50, 350);
    var van = new Reviewer.Case(OPERATOR, "van");
    long millis = START_MILLIS + 100_000;
    String first = AlertIds.episode(OPERATOR, "van", "depot", 0, -1, millis);
    var gone = new Visit("van", "depot", 1, first, millis, millis, 0, 0, 0, true, 1, 0);
    shard.record.log(
        ReviewVerdict.of(
            shard.record.dossiers().get(OPERATOR, "van"),
            List.of(Correction.first(Correction.Kind.REMOVED, OPERATOR, gone))));
    shard.record.log(shard.reviewer.review(van, 0, Thrift.NONE).orElseThrow().verdict());
    assertThat(shard.visits()).map(Visit::episode).hasSize(2).doesNotContain(first);
  }

  @Test
  void aVerdictCountsOnceAndNotAtAllIfTheDeviceHasMovedOn() throws IOException {
    at(OUT, 100).at(IN, 300).at(OUT, 500).at(IN, 800).sendWithout(250, 600);
    shard.reviewing = false;
    send(250, 600);
    var van = new Reviewer.Case(OPERATOR, "van");
    ReviewVerdict stale = shard.reviewer.review(van, 0, Thrift.NONE).orElseThrow().verdict();
    at(OUT, 900).send(800, 900);
    shard.record.log(stale);
    assertThat(changes()).containsExactly("v1 100-800");

    ReviewVerdict fresh =
        new Reviewer(shard.record).review(van, 0, Thrift.NONE).orElseThrow().verdict();
    shard.record.log(fresh);
    shard.record.log(fresh);
    assertThat(changes()).containsExactly("v1 100-800", "v2 100-300", "v1 500-800");
  }

  @Test
  void onlyTheHalfOfASplitThatHasTheDeviceKeepsItsDossier() throws IOException {
    at(OUT, 100).at(IN, 300).at(OUT, 500).at(IN, 800).sendWithout(250, 600);
    shard.reviewing = false;
    send(250, 600);
    Map<String, byte[]> notes = shard.record.dossiers().of(null);
    int slot = DeviceKey.slot(OPERATOR, "van");
    for (SlotRange half : SlotRange.ALL.split(2)) {
      assertThat(new Dossiers(new TreeMap<>(notes), half).get(OPERATOR, "van").isEmpty())
          .isEqualTo(!half.contains(slot));
    }
  }

  @Test
  void aBusyNodeDoesNotWaitForEverForMoreOfATrackWhileItsShardIsIdle() throws IOException {
    at(OUT, 100).at(IN, 300).at(OUT, 500).at(IN, 620).sendWithout(250, 600);
    shard.reviewing = false;
    send(250, 600);
    // An idle shard logs nothing, so only its owner's clock moves.
    Dossier now = shard.record.dossiers().get(OPERATOR, "van");
    shard.record.log(ReviewVerdict.of(now, List.of()));
    var owner = new Reviewer(shard.record);
    for (long millis = 0; millis <= 70_000; millis += 1_000) {
      for (Reviewer.Case device : owner.due(millis)) {
        owner
            .review(device, millis, Thrift.MOST)
            .ifPresent(result -> shard.record.log(result.verdict()));
      }
    }
    assertThat(visits()).containsExactly("100-300", "500-");
  }

  @Test
  @KnownBug("busy-node-corrects-late")
  void aBusyNodeFillsAGapWithinMinutes() throws IOException {
    straggleOnABusyNode();
    assertThat(shard.visits().getFirst().unobservedMillis()).isZero();
  }

  private void straggleOnABusyNode() throws IOException {
    at(OUT, 100).at(IN, 600).at(OUT, 700);
    List<Delivery> deliveries = new ArrayList<>(Delivery.timely(track));
    deliveries.set(30, new Delivery(track.get(30), START_MILLIS + 365_000));
    shard.thrift = Thrift.MOST;
    shard.deliver(deliveries);
  }

  @Test
  void aBusyNodeTakesAStragglersGapOffAStayWithinAnHourThoughNobodyAsks() throws IOException {
    straggleOnABusyNode();
    assertThat(shard.visits().getFirst().unobservedMillis()).isEqualTo(20_000);
    shard.passUntil(shard.nowMillis() + 3_600_000);
    assertThat(shard.visits().getFirst().unobservedMillis()).isZero();
  }

  /// The van's first position is late, so it is watched. It then has an alert every minute.
  @ParameterizedTest
  @CsvSource({"NONE, 5, 28, 32", "SOME, 4, 2, 3"})
  void aWatchedDeviceIsReviewedAtEachAlertOnlyWhileThatIsCheap(
      Thrift thrift, int first, int least, int most) throws IOException {
    at(OUT, 200);
    for (int second = 260; second < 2_000; second += 120) {
      at(IN, second).at(OUT, second + 60);
    }
    List<Delivery> deliveries = new ArrayList<>(Delivery.timely(track));
    deliveries.set(0, new Delivery(track.getFirst(), START_MILLIS + 25_000));
    shard.thrift = thrift;
    shard.deliver(deliveries);

    long watchedStamp = 1000 * (START_MILLIS + 200_000);
    assertThat(shard.verdicts)
        .filteredOn(verdict -> verdict.dossier.stamp() <= watchedStamp)
        .hasSize(first);
    assertThat(shard.verdicts)
        .filteredOn(verdict -> verdict.dossier.stamp() > watchedStamp)
        .hasSizeBetween(least, most);
    shard.reviewer.unsettled(OPERATOR);
    shard.passUntil(shard.nowMillis() + 3_000);
    assertThat(shard.reviewer.unsettled(OPERATOR)).as("once someone has asked").isEmpty();
  }

  @Test
  void aStragglerThatMovesNoVisitLeavesNoDossierAndNoSecondVersion() throws IOException {
    at(OUT, 100).at(IN, 600).at(OUT, 700).straggle(30);
    assertThat(changes()).containsExactly("v1 100-600");
    assertThat(shard.visits().getFirst().unobservedMillis()).isZero();
    assertThat(shard.verdicts).isEmpty();
    assertThat(shard.record.dossiers().of(null)).isEmpty();
  }

  @Test
  void stragglersThatMoveAVisitLeaveNothingToWatch() throws IOException {
    at(OUT, 100).at(IN, 600).at(OUT, 700).straggle(10, 60);
    assertThat(changes()).containsExactly("v1 100-610", "v2 100-600");
    assertThat(shard.visits().getFirst().unobservedMillis()).isZero();
    assertThat(shard.record.dossiers().of(null)).isEmpty();
  }

  @Test
  void aReviewOfAVeryLongStayDoesNotCountAMendedStragglerAgain() throws IOException {
    at(OUT, 100).at(IN, 18_300);
    List<Delivery> deliveries = new ArrayList<>(Delivery.timely(track));
    Map.of(1_788, 65_000, 1_796, 25_000, 1_804, 65_000)
        .forEach(
            (i, delay) ->
                deliveries.set(i, new Delivery(track.get(i), track.get(i).timeMillis() + delay)));
    deliveries.remove(30);
    shard.thrift = Thrift.MOST;
    shard.deliver(deliveries).settle();
    assertThat(shard.visits().getFirst().unobservedMillis()).isEqualTo(20_000);
  }

  /// With the straggler and without it, the van is judged alike only some positions later.
  @ParameterizedTest
  @CsvSource({"NONE, WATCH", "SOME, NOTHING"})
  void aNodeWithManyReviewsLetsTheEngineMendAStragglerFirst(Thrift thrift, Dossier.Need left)
      throws IOException {
    at(IN, 600).at(OUT, 700).at(MARGIN, 760).at(IN, 830).at(OUT, 1000);
    List<Delivery> deliveries = new ArrayList<>(Delivery.timely(track));
    deliveries.set(75, new Delivery(track.get(75), START_MILLIS + 775_000));
    shard.thrift = thrift;
    shard.deliver(deliveries);

    assertThat(visits()).containsExactly("0-600", "760-830");
    assertThat(shard.record.dossiers().get(OPERATOR, "van").need()).isEqualTo(left);
  }

  @Test
  void norDoesItMissOneThatWasMendedOnlyAtALaterPosition() throws IOException {
    zones.edit(
        START_MILLIS - 500, List.of(Zone.of(OPERATOR, "town", Town.box(-900, -900, 900, 900))));
    shard.reviewing = false;
    at(IN, 18_000).at(OUT, 18_300).at(IN, 18_600);
    List<Delivery> deliveries = new ArrayList<>(Delivery.timely(track));
    deliveries.set(1_800, new Delivery(track.get(1_800), START_MILLIS + 18_035_000));
    deliveries.set(1_820, new Delivery(track.get(1_820), START_MILLIS + 18_265_000));
    shard.deliver(deliveries).reviewing = true;
    assertThat(shard.settle().visits()).hasSize(3).allMatch(visit -> visit.unobservedMillis() == 0);
  }

  /// Sends the track in time, but for some positions that come 49 s late.
  private void straggle(int... numbers) throws IOException {
    List<Delivery> deliveries = new ArrayList<>(Delivery.timely(track));
    for (int i : numbers) {
      deliveries.set(i, new Delivery(track.get(i), track.get(i).timeMillis() + 49_000));
    }
    shard.deliver(deliveries);
  }

  @Test
  void anExitTellsThatItsZoneWasDeleted() throws IOException {
    at(OUT, 100).at(IN, 300).send(0, 300);
    zones.edit(shard.nowMillis(), List.of(Zone.deletion(OPERATOR, "depot")));
    shard.passUntil(shard.nowMillis() + 7_200_000);
    assertThat(Alert.cause(shard.visits().getFirst().flags())).isEqualTo("zone_edit");
  }

  /// The van is so many metres east of the depot's centre until a second.
  private CorrectionTest at(double east, int untilS) {
    while (track.size() * STEP_S < untilS) {
      long millis = clockMillis + 1000L * STEP_S * track.size();
      track.add(
          Position.of(
              OPERATOR, "van", firstSeq + track.size(), millis, Town.lat(0), Town.lon(east)));
    }
    return this;
  }

  private void sendWithout(int fromS, int toS) throws IOException {
    deliver(track.stream().filter(each -> !isWithin(each, fromS, toS)).toList());
  }

  private void send(int fromS, int toS) throws IOException {
    deliver(track.stream().filter(each -> isWithin(each, fromS, toS)).toList());
  }

  private boolean isWithin(Position position, int fromS, int toS) {
    return secondOf(position) >= fromS && secondOf(position) < toS;
  }

  private long secondOf(Position position) {
    return (position.seq() - firstSeq) * STEP_S;
  }

  /// Each comes when it is taken, or at once if that has passed.
  private void deliver(List<Position> positions) throws IOException {
    shard
        .deliver(
            positions.stream()
                .map(each -> new Delivery(each, START_MILLIS + 1000 * secondOf(each)))
                .toList())
        .settle();
  }

  private List<String> visits() throws IOException {
    return shard.visits().stream().map(CorrectionTest::times).toList();
  }

  private List<String> during(int fromS, int toS) throws IOException {
    Selection period =
        Selection.of(OPERATOR).between(START_MILLIS + 1000L * fromS, START_MILLIS + 1000L * toS);
    return shard
        .history()
        .visits()
        .read(period, SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 9)
        .visits()
        .stream()
        .map(CorrectionTest::times)
        .toList();
  }

  private List<String> changes() throws IOException {
    return shard.changes().stream()
        .map(
            change ->
                "v%d %s"
                    .formatted(
                        change.visit().version(),
                        change.kind() == Correction.Kind.REMOVED
                            ? "removed"
                            : times(change.visit())))
        .toList();
  }

  private static String times(Visit visit) {
    return (visit.enteredAtMillis() - START_MILLIS) / 1000
        + "-"
        + (visit.exitedAtMillis() == null ? "" : (visit.endMillis() - START_MILLIS) / 1000);
  }
}
