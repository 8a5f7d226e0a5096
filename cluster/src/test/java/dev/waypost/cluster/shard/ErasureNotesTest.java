package dev.waypost.cluster.shard;

import static dev.waypost.cluster.shard.VanShard.OPERATOR;
import static dev.waypost.cluster.shard.VanShard.timeOf;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertIds;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Degrees;
import dev.waypost.model.Erasure;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.Correction;
import dev.waypost.store.ErasedVisits;
import dev.waypost.store.Manifest;
import dev.waypost.store.Retention;
import dev.waypost.store.Selection;
import dev.waypost.store.ShardHistory;
import dev.waypost.store.Visit;
import dev.waypost.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErasureNotesTest {
  @TempDir Path folder;

  private VanShard shard;

  @BeforeEach
  void found() throws IOException {
    shard = new VanShard(folder, 1);
  }

  @Test
  void repeatedStepsAnnounceEachVisitOnce() throws IOException {
    shard.log(List.of(), IntStream.rangeClosed(1, 42));
    Erasure order = order(17, 27);
    shard.log(List.of(new Command.Erase(order)), IntStream.of(20));
    List<ErasedVisits.Removal> visits =
        shard.nextRemovals(order, 9).page().visits().stream()
            .sorted(Comparator.comparing(ErasedVisits.Removal::episode))
            .toList();
    shard.log(List.of(new Command.EraseVisits("1", visits.subList(0, 1), false)), IntStream.of(21));
    shard.reopen();
    erase(order);
    erase(order);

    assertThat(changes()).containsExactly("STANDS", "STANDS", "ERASED", "ERASED");
    assertThat(alertSeqs()).containsExactly(5L, 10L, 35L, 40L);
    assertThat(shard.history().openPositions()).as("saved between the steps").isZero();
  }

  @Test
  void theEnterOfAnOpenStayGoesThoughItIsBeforeThePeriod() throws IOException {
    shard.log(List.of(), IntStream.rangeClosed(1, 19));
    erase(order(17, 18));
    shard.log(List.of(), IntStream.of(20));
    assertThat(alertSeqs()).containsExactly(5L, 10L);
  }

  @Test
  void soDoesThatOfAVisitWhoseExitWasInALostObject() throws IOException {
    shard.log(List.of(), IntStream.rangeClosed(1, 16));
    shard.history().cut();
    shard.log(List.of(), IntStream.rangeClosed(17, 22));
    shard.loseNewestAlerts();
    Erasure order = order(17, 18);
    shard.log(List.of(new Command.Erase(order)), IntStream.empty());
    assertThat(shard.nextRemovals(order, 9).page().visits())
        .singleElement()
        .matches(removal -> removal.version() > 1, "announced as removed");

    erase(order);
    assertThat(alertSeqs()).containsExactly(5L, 10L);
  }

  /// It left at 20, and came back at 25.
  @ParameterizedTest
  @ValueSource(ints = {22, 27})
  void butNotIfKeptPositionsShowThatItHadLeft(int erasedSeq) throws IOException {
    shard.log(List.of(), IntStream.rangeClosed(1, 16));
    shard.history().cut();
    shard.log(List.of(), IntStream.rangeClosed(17, 32));
    shard.loseNewestAlerts();

    erase(order(erasedSeq, erasedSeq + 1));

    assertThat(alertSeqs()).containsExactly(5L, 10L, 15L);
  }

  @Test
  void alsoIfThoseOfTheStayItselfAreGone() throws IOException {
    shard.log(List.of(), IntStream.rangeClosed(1, 19));
    shard.history().cut();
    long stayStamp = shard.history().lastStamp();
    shard.log(List.of(), IntStream.rangeClosed(20, 24));
    shard
        .history()
        .retain(shard.history().lastStamp() + 1, new Retention(stayStamp + 1, 0, 0, Map.of()));
    shard.loseNewestAlerts();
    assertThat(shard.history().positions().oldestStamp()).isGreaterThanOrEqualTo(stayStamp);

    erase(order(23, 24));

    assertThat(alertSeqs()).containsExactly(5L, 10L, 15L);
  }

  @ParameterizedTest
  @ValueSource(ints = {17, 22})
  void aLostObjectTakesNoStayThatIsKnownToGoOnOrToHaveEnded(int lastSeq) throws IOException {
    shard.log(List.of(), IntStream.rangeClosed(1, 16));
    shard.history().cut();
    shard.send(
        IntStream.of(1, 2)
            .mapToObj(seq -> Position.of(OPERATOR, "bus", seq, timeOf(seq), 52, 21))
            .toList());
    shard.loseNewestAlerts();
    shard.log(List.of(), IntStream.rangeClosed(17, lastSeq));
    erase(order(23, 24));
    assertThat(alertSeqs()).startsWith(5L, 10L, 15L);
  }

  @Test
  void aReviewBringsNoErasedVisitBackAndStillCorrectsOthers() throws IOException {
    shard.log(List.of(), IntStream.rangeClosed(1, 62).filter(seq -> seq < 43 || seq > 51));
    erase(order(17, 27));
    shard.log(List.of(), IntStream.rangeClosed(43, 51));
    shard.nowMillis += 600_000;
    shard.log(List.of(), IntStream.empty());
    shard.log(List.of(new Command.Correct(List.of(shard.review()))), IntStream.empty());

    assertThat(
            shard
                .history()
                .visits()
                .read(Selection.of(OPERATOR), SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 99)
                .visits())
        .map(Visit::enteredAtMillis)
        .containsExactlyInAnyOrder(timeOf(5), timeOf(35), timeOf(45), timeOf(55));
  }

  @Test
  void aVisitThatACorrectionHadTakenOutOfThePeriodComesBack() throws IOException {
    shard.log(List.of(), IntStream.rangeClosed(1, 24).filter(seq -> seq < 10 || seq > 12));
    sendLate(10, 11, 12);
    assertThat(visitsFrom(5)).map(Visit::version).containsExactly(2);

    erase(order(13, 14));
    shard.settle();

    assertThat(visitsFrom(5)).map(Visit::exitedAtMillis).containsExactly(timeOf(10));
  }

  @Test
  void underANewEpisodeAlsoIfAReviewHadFoundIt() throws IOException {
    shard.log(List.of(), IntStream.rangeClosed(1, 34).filter(seq -> seq < 14 || seq > 22));
    sendLate(14, 15, 16, 17, 18, 19);
    sendLate(20, 21, 22);
    Visit erased = visitsFrom(15).getFirst();
    assertThat(erased.version()).isEqualTo(2);

    erase(order(23, 24));
    shard.settle();

    assertThat(visitsFrom(15)).map(Visit::exitedAtMillis).containsExactly(timeOf(20));
    assertThat(visitsFrom(15)).map(Visit::episode).doesNotContain(erased.episode());
  }

  private void sendLate(int... seqs) throws IOException {
    shard.settle();
    shard.log(List.of(), IntStream.of(seqs));
    shard.settle();
  }

  private List<Visit> visitsFrom(int seq) throws IOException {
    return shard.closedVisits().stream()
        .filter(visit -> visit.enteredAtMillis() == timeOf(seq))
        .toList();
  }

  @Test
  void importedRowsOfThePeriodNeverReachTheLog() throws IOException {
    erase(order(17, 27));
    var rows = new PositionWriter();
    IntStream.of(16, 17, 27)
        .forEach(seq -> rows.add(Position.of(OPERATOR, "van", seq, timeOf(seq), 52, 21)));
    shard.logAsOwner(new Command.Import(rows.toByteArray()));
    assertThat(shard.history().openPositions()).isEqualTo(2);
  }

  @Test
  void positionsThatWaitBehindAGapAreStillJudged() throws IOException {
    send(1, 7);
    send(21, 32);

    erase(order(1, 7));
    send(8, 20);

    assertThat(alertSeqs()).containsExactly(8L, 10L, 15L, 20L, 25L, 30L);
  }

  @Test
  void anOrderThatIsLoggedLateSparesAStayThatBeganAfterIt() throws IOException {
    shard.nowMillis = timeOf(12);
    send(1, 12);
    var order = new Erasure("1", OPERATOR, "van", Long.MIN_VALUE, Long.MAX_VALUE, timeOf(13));
    shard.nowMillis = timeOf(17);
    send(13, 17);

    erase(order);
    send(18, 20);

    assertThat(alertSeqs()).containsExactly(15L, 20L);
  }

  @Test
  void anOrderThatIsLoggedLateTakesWhatAFastClockHadDatedAfterIt() throws IOException {
    shard.nowMillis = timeOf(-360);
    send(1, 17);
    shard.send(List.of(Position.of(OPERATOR, "van", 9_000, timeOf(9_000_000), 52, 21)));
    var order = new Erasure("1", OPERATOR, "van", Long.MIN_VALUE, Long.MAX_VALUE, timeOf(-359));
    shard.nowMillis = timeOf(-300);
    shard.log(List.of(), IntStream.empty());

    erase(order);

    assertThat(alertSeqs()).isEmpty();
    assertThat(shard.engine().queries().has(OPERATOR, "van")).isFalse();
  }

  @Test
  void manyVisitsAreAnnouncedAPageAtATimeAndFewAreKept() throws IOException {
    send(1, 402);
    Erasure order = order(17, 387);

    shard.log(List.of(new Command.Erase(order)), IntStream.empty());
    while (!shard.logged(order).isHidden()) {
      Command.RemoveVisits some = shard.nextRemovals(order, 3);
      assertThat(some.page().visits()).hasSizeBetween(1, 3);
      shard.log(List.of(some, some), IntStream.empty());
      shard.reopen();
    }

    assertThat(changes()).filteredOn("ERASED"::equals).hasSize(38);
    assertThat(alertSeqs()).containsExactly(5L, 10L, 395L, 400L);
    assertThat(shard.logged(order).episodes()).hasSize(4);
  }

  @Test
  void anErasedOperatorLeavesNeitherRemovalsNorDeviceIds() throws IOException {
    send(1, 22);
    shard.send(
        List.of(
            Position.of(OPERATOR, "phone-of-anna", 1, timeOf(1), 1, 1),
            Position.of(OPERATOR, "phone-of-ben", 1, timeOf(1), 1, 1)));
    shard.log(List.of(new Command.Retire(OPERATOR, "phone-of-ben")), IntStream.empty());
    erase(order(1, 30));

    erase(new Erasure("2", OPERATOR, null, Long.MIN_VALUE, Long.MAX_VALUE, shard.nowMillis));

    assertThat(changes()).isEmpty();
    assertThat(new String(shard.checkpoint(), UTF_8)).doesNotContain("phone-of");
  }

  @Test
  void norTheIdsOfDevicesWithJobs(@TempDir Path own) throws IOException {
    var rules = new ZoneRules(null, null, null, false, List.of("phone-of-anna"), null, null);
    Zone job = Zone.of(OPERATOR, "job", Shape.circle(21, 52, 200)).withRules(rules);
    var jobs = new VanShard(own, true, List.of(job.withEffectiveUntil(timeOf(100_000))));
    jobs.send(List.of(Position.of(OPERATOR, "phone-of-anna", 1, timeOf(1), 1, 1)));

    jobs.erase(new Erasure("1", OPERATOR, null, Long.MIN_VALUE, Long.MAX_VALUE, jobs.nowMillis));

    assertThat(new String(jobs.checkpoint(), UTF_8)).doesNotContain("phone-of");
  }

  @Test
  void historyThatIsSentAgainRaisesNoAlertTwice() throws IOException {
    send(1, 22);

    erase(order(12, 30));
    send(1, 22);
    shard.settle();

    assertThat(alertSeqs()).containsExactly(5L, 10L);
  }

  @Test
  void aRetiredDeviceAlsoRemembersWhatItHasHad() throws IOException {
    send(1, 22);
    shard.log(List.of(new Command.Retire(OPERATOR, "van")), IntStream.empty());
    shard.settle();

    erase(order(12, 30));
    send(1, 22);
    shard.settle();

    assertThat(alertSeqs()).containsExactly(5L, 10L);
    assertThat(shard.engine().queries().has(OPERATOR, "van")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBacklogCorrectsItsVisitThoughTheLastPositionIsErased(boolean comesFirst)
      throws IOException {
    shard.log(List.of(), IntStream.rangeClosed(1, 34).filter(seq -> seq < 8 || seq > 13));

    if (comesFirst) {
      send(8, 12);
    }
    erase(order(33, 35));
    send(8, 12);
    shard.settle();

    assertThat(shard.closedVisits())
        .map(Visit::exitedAtMillis)
        .containsExactly(timeOf(10), timeOf(20), timeOf(30));
  }

  @ParameterizedTest
  @ValueSource(ints = {14, 16, 18})
  void aStayThatABacklogCarriesOverThePeriodIsNotShown(int endOfFirstRequest) throws IOException {
    send(1, 12);
    erase(order(17, 18));

    send(13, endOfFirstRequest);
    shard.settle();
    shard.reopen();
    send(endOfFirstRequest + 1, 22);
    shard.settle();

    assertThat(alertSeqs()).containsExactly(5L, 10L, 18L, 20L);
  }

  @Test
  void anEnterThatWasUndecidedIsDatedAfterThePeriod(@TempDir Path other) throws IOException {
    double width = 0.00006;
    shard =
        new VanShard(
            other,
            false,
            IntStream.range(0, 5)
                .mapToObj(
                    i ->
                        Zone.of(
                            OPERATOR,
                            "bay-" + i,
                            Shape.box(21 + i * width, 52, 21 + (i + 1) * width, 52.0002)))
                .toList());
    var noise = new Random(2);
    List<Position> stop =
        IntStream.rangeClosed(1, 90)
            .mapToObj(
                seq ->
                    Position.of(
                        OPERATOR,
                        "van",
                        seq,
                        timeOf(seq),
                        52.0001 + Math.min(0, seq - 20) * 0.0002 + noise.nextGaussian(0, 1e-5),
                        21 + 2.5 * width + noise.nextGaussian(0, 1e-5)))
            .toList();
    shard.send(stop.subList(0, 25));
    assertThat(alertSeqs()).isEmpty();

    erase(order(1, 24));
    shard.send(stop.subList(25, 90));

    assertThat(alertSeqs()).containsExactly(25L);
  }

  @Test
  void anErasedSilenceDoesNotResume(@TempDir Path other) throws IOException {
    shard = new VanShard(other, new OperatorSettings(OPERATOR, true, 0, 5_000, 60_000), List.of());
    shard.nowMillis = timeOf(1);
    send(1, 1);
    shard.nowMillis = timeOf(3);
    shard.log(List.of(), IntStream.empty());
    assertThat(shard.alerts()).map(Alert::type).containsExactly(Alert.Type.SILENT);

    erase(order(2, 3));
    shard.nowMillis = timeOf(4);
    send(4, 4);

    assertThat(shard.alerts()).map(Alert::type).containsExactly(Alert.Type.SILENT);
  }

  @Test
  void aSilenceWhoseEndIsErasedIsNotRaisedAgain(@TempDir Path other) throws IOException {
    shard = new VanShard(other, new OperatorSettings(OPERATOR, true, 0, 5_000, 60_000), List.of());
    shard.nowMillis = timeOf(1);
    send(1, 1);
    shard.nowMillis = timeOf(9);
    shard.log(List.of(), IntStream.empty());
    send(9, 9);

    erase(order(9, 10));
    shard.settle();

    assertThat(shard.alerts()).map(Alert::type).containsExactly(Alert.Type.SILENT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void aDeviceThatIsErasedWholeUsesNoIdAgain(int firstSeq) throws IOException {
    List<String> ids = new ArrayList<>();
    for (int driver = 0; driver < 3; driver++) {
      shard.send(List.of(Position.of(OPERATOR, "van", firstSeq, shard.nowMillis, 52, 21)));
      shard.settle();
      shard.alerts().forEach(alert -> ids.add(alert.id()));
      erase(
          new Erasure(
              "e" + driver, OPERATOR, "van", Long.MIN_VALUE, Long.MAX_VALUE, shard.nowMillis));
      shard.reopen();
    }

    assertThat(ids).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void aStayThatItsZonesEndClosedBeforeThePeriodIsKept(@TempDir Path other) throws IOException {
    Zone job = Zone.of(OPERATOR, "job", Shape.circle(21, 52, 200)).withEffectiveUntil(timeOf(8));
    shard = new VanShard(other, true, List.of(job));
    send(1, 6);

    erase(order(20, 30));
    shard.send(List.of(Position.of(OPERATOR, "van", 7, timeOf(40), 52, 21)));
    shard.settle();

    assertThat(shard.alerts()).map(Alert::timeMillis).containsExactly(timeOf(5), timeOf(8));
  }

  /// So one who guesses asks the same as one who must delete a copy, and learns the same.
  @Test
  void aRemovalMustNameAnEpisodeThatAGuessedTrackGivesToo(@TempDir Path own) throws IOException {
    send(1, 12);
    String published = shard.closedVisits().getFirst().episode();
    var guess = new VanShard(own, 1);

    guess.log(List.of(), IntStream.of(5));

    assertThat(guess.alerts().getFirst().episode()).isEqualTo(published);
  }

  @Test
  @KnownBug("removal-tells-erased-zone")
  void aRemovalDoesNotTellItsZone() throws IOException {
    send(1, 12);
    Erasure order = order(1, 13);
    shard.log(List.of(new Command.Erase(order)), IntStream.empty());

    String announced = shard.nextRemovals(order, 9).page().visits().getFirst().episode();

    assertThat(
            IntStream.range(0, 100)
                .mapToObj(seq -> AlertIds.episode(OPERATOR, "van", "depot-0", 1, 0, seq)))
        .doesNotContain(announced);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStayLastSeenBeforeThePeriodGoesOnlyIfItProvesToReachIt(boolean hasBacklog)
      throws IOException {
    send(1, 16);

    erase(order(22, 27));
    assertThat(alertSeqs()).containsExactly(5L, 10L, 15L);
    shard.reopen();
    send(hasBacklog ? 17 : 30, 32);
    shard.settle();

    assertThat(alertSeqs())
        .isEqualTo(hasBacklog ? List.of(5L, 10L, 15L, 20L, 27L, 30L) : List.of(5L, 10L));
  }

  @Test
  void thePlacesThatASpeedIsMeasuredFromGoToo(@TempDir Path other) throws IOException {
    var limit = new ZoneRules(null, null, null, false, null, null, 50.0);
    shard =
        new VanShard(
            other,
            true,
            List.of(Zone.of(OPERATOR, "town", Shape.circle(21, 52, 9_000)).withRules(limit)));
    double lon = 21.0123456;
    shard.send(
        IntStream.rangeClosed(1, 30)
            .mapToObj(
                seq ->
                    Position.of(
                        OPERATOR,
                        "van",
                        seq,
                        timeOf(0) + 1_000L * seq,
                        52 + seq * 1e-4,
                        seq < 10 ? 21.0123 : lon))
            .toList());
    byte[] place = new ByteWriter().i32(Degrees.toE7(lon)).toByteArray();
    assertThat(shard.checkpoint()).containsSequence(place);

    erase(order(1, 4));

    assertThat(HexFormat.ofDelimiter(" ").formatHex(shard.checkpoint()))
        .doesNotContain(HexFormat.ofDelimiter(" ").formatHex(place));
  }

  @Test
  void theEnterOfAStayThatReachesThePeriodLaterLeavesTheFiles() throws IOException {
    send(1, 12);
    Erasure order = order(17, 18);
    erase(order);
    send(13, 16);
    assertThat(purgedAlertSeqs()).containsExactly(5L, 10L, 15L);

    send(18, 19);
    shard.settle();

    assertThat(purgedAlertSeqs()).containsExactly(5L, 10L, 18L);
    assertThat(shard.history().hasPurged(shard.logged(order))).isTrue();
  }

  /// What the files hold after a checkpoint, whether or not it is hidden.
  private List<Long> purgedAlertSeqs() throws IOException {
    ShardHistory history = shard.history();
    history.cut();
    Manifest saved = history.repack(history.checkpoint().join());
    history.adopt(saved);
    history.keepOnly(saved);
    var page =
        ShardHistory.open(history.folder(), SlotRange.ALL, saved, Runnable::run)
            .alerts()
            .read(OPERATOR, SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 99);
    return AlertCursor.over(page.groups()).drain().stream().map(Alert::seq).toList();
  }

  private Erasure order(int fromSeq, int toSeq) {
    return new Erasure("1", OPERATOR, "van", timeOf(fromSeq), timeOf(toSeq), shard.nowMillis);
  }

  private void erase(Erasure order) throws IOException {
    shard.erase(order);
  }

  private List<String> changes() throws IOException {
    List<String> kinds = new ArrayList<>();
    byte[] changes =
        shard
            .history()
            .visits()
            .changes(OPERATOR, SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 99)
            .groups();
    for (var group = AlertCursor.over(changes); group.next(); ) {
      kinds.add(Correction.at(group).kind().name());
    }
    return kinds;
  }

  /// With no `floor`, so that gaps are waited for.
  private void send(int first, int last) throws IOException {
    shard.send(
        IntStream.rangeClosed(first, last)
            .mapToObj(
                seq ->
                    Position.of(OPERATOR, "van", seq, timeOf(seq), seq % 10 >= 5 ? 52 : 52.01, 21))
            .toList());
  }

  private List<Long> alertSeqs() throws IOException {
    return shard.alerts().stream().map(Alert::seq).toList();
  }
}
