package dev.waypost.store;

import static dev.waypost.model.Position.ABSENT;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.Amendment;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.model.UnknownFormatException;
import dev.waypost.testing.Seeds;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardHistoryTest {
  private static final Selection ACME = Selection.of("acme");

  @TempDir Path root;
  private final long seed = Seeds.ofThisRun();
  private final Traffic traffic = new Traffic(seed, SlotRange.ALL);

  @BeforeEach
  void printSeed() {
    System.out.println("seed " + seed);
  }

  @Test
  void givesBackEveryFieldOfEveryRowAndEveryAlert() throws IOException {
    ShardHistory history = filled("a", 300);
    assertThat(history.segments()).hasSizeGreaterThan(6);
    assertHoldsTraffic(history);
  }

  @Test
  void keepsApartTwoDevicesOfOneRank() throws IOException {
    Map<Long, String> byRank = new HashMap<>();
    String one = null;
    String other = "";
    for (int i = 0; one == null; i++) {
      other = "truck-" + i;
      one = byRank.put(CodedTrack.rankOf(DeviceKey.of("acme", other), 0), other);
    }
    List<Position> sent = new ArrayList<>();
    var rows = new PositionWriter();
    for (int seq = 0; seq < 100; seq++) {
      sent.add(
          Position.of("acme", seq % 3 == 0 ? one : other, seq, 5_000L * seq, 52, 21)
              .withReceivedAt(7));
      rows.add(sent.getLast());
    }
    ShardHistory history = open("a", Manifest.empty(SlotRange.ALL));
    new Traffic.Entry(1, rows.toByteArray(), new byte[0]).appendTo(history);

    for (ShardHistory each : List.of(history, open("a", history.checkpoint().join()))) {
      assertThat(Traffic.readPositions(each, Selection.of("acme"), 7))
          .isEqualTo(sent.stream().sorted(Comparator.comparing(p -> p.seq() % 3 != 0)).toList());
    }
  }

  @Test
  void picksPositionsByDeviceAndTime() throws IOException {
    ShardHistory history = filled("a", 300);
    Selection selection =
        ACME.withDevice("truck-7").between(1_800_000_050_000L, 1_800_000_200_000L);
    assertThat(Traffic.readPositions(history, selection, 3))
        .isNotEmpty()
        .isEqualTo(
            traffic.positions.stream()
                .filter(p -> p.operator().equals("acme") && p.device().equals("truck-7"))
                .filter(p -> selection.overlaps(timeOf(p), timeOf(p)))
                .toList());
    assertThat(Traffic.readPositions(history, Selection.of("nobody"), 3)).isEmpty();
    assertThat(
            Traffic.readPositions(history, Selection.of(Selection.ALL_OPERATORS), 97).stream()
                .collect(groupingBy(p -> List.of(p.operator(), p.device()))))
        .isEqualTo(
            traffic.positions.stream().collect(groupingBy(p -> List.of(p.operator(), p.device()))));
  }

  @Test
  void aReplicaThatRestartsAtAnyCheckpointEndsWithTheSameFiles() throws IOException {
    List<Traffic.Entry> entries = traffic.entries(250);
    ShardHistory calm = open("calm", Manifest.empty(SlotRange.ALL));
    entries.forEach(entry -> entry.appendTo(calm));
    ShardHistory crashing = open("crashing", Manifest.empty(SlotRange.ALL));
    for (int done = 0; done < entries.size(); done += 50) {
      for (Traffic.Entry entry : entries.subList(done, done + 50)) {
        entry.appendTo(crashing);
      }
      Manifest manifest = crashing.checkpoint().join();
      for (Traffic.Entry lost : entries.subList(done + 50, Math.min(done + 120, entries.size()))) {
        lost.appendTo(crashing);
      }
      crashing.checkpoint().join();
      crashing.keepOnly(manifest);
      crashing = open("crashing", Manifest.fromBytes(manifest.toBytes()));
    }
    Manifest manifest = crashing.checkpoint().join();
    crashing.keepOnly(manifest);

    assertThat(manifest).isEqualTo(calm.checkpoint().join());
    for (SegmentId segment : manifest.segments()) {
      assertThat(crashing.folder().file(segment))
          .hasSameBinaryContentAs(calm.folder().file(segment));
    }
    try (Stream<Path> files = Files.list(root.resolve("crashing"))) {
      assertThat(files).hasSameSizeAs(manifest.segments());
    }
    assertHoldsTraffic(crashing);
  }

  @Test
  void mergedFilesStayFewHoldEverythingAndAreMadeAlikeByAStandby() throws IOException {
    Packing packing = new Packing(200_000, Long.MAX_VALUE);
    ShardHistory owner = open("owner", Manifest.empty(SlotRange.ALL));
    var disk = Executors.newCachedThreadPool();
    ShardHistory standby =
        ShardHistory.open(
            folder("standby"), SlotRange.ALL, Manifest.empty(SlotRange.ALL), disk, Traffic.SMALL);
    owner.setPacking(packing);
    standby.setCodesPositions(false);
    for (int round = 0; round < 60; round++) {
      for (Traffic.Entry entry : traffic.entries(6)) {
        entry.appendTo(owner);
        entry.appendTo(standby);
      }
      owner.cut();
      standby.cut();
      Manifest manifest = saveRepacked(owner);
      standby.mergeLike(manifest);
      for (SegmentId segment : standby.folder().missing(manifest)) {
        assertThat(segment.isRepacked()).isFalse();
        standby.folder().fetch(segment, owner.folder()::chunk);
      }
      assertThat(standby.adopt(manifest)).isTrue();
      standby.keepOnly(manifest);
    }
    disk.close(); // It may still be writing its own copy of a segment that it has fetched.

    long bytes = owner.segments().stream().mapToLong(owner::sizeBytes).sum();
    assertThat(DurableFiles.list(root.resolve("standby")))
        .hasSameSizeAs(owner.segments())
        .hasSizeLessThanOrEqualTo((int) (bytes / packing.bytes()) + 2 * 9);
    for (SegmentId segment : owner.segments()) {
      standby.folder().verify(segment, standby.folder().file(segment));
      assertThat(standby.folder().file(segment))
          .hasSameBinaryContentAs(owner.folder().file(segment));
    }
    assertHoldsTraffic(standby);
    assertHoldsTraffic(open("owner", owner.checkpoint().join()));
  }

  @Test
  void aReaderGoesOnWhenTheFilesThatItSawAreMergedAway() throws IOException {
    ShardHistory history = filled("a", 300);
    history.cut();
    saveRepacked(history);
    List<Long> before = new ArrayList<>();
    history.alerts().forEachPart(0, records -> before.add(records.afterStamp()));
    history.setPacking(new Packing(100_000, Long.MAX_VALUE));
    history.append(history.lastStamp() + 1, new PositionBatch(), new byte[0], 0);

    List<Long> meanwhile = new ArrayList<>();
    history
        .alerts()
        .forEachPart(
            0,
            records -> {
              saveRepacked(history);
              return meanwhile.add(records.afterStamp());
            });

    assertThat(history.segments())
        .anyMatch(id -> id.isRepacked() && id.kind() == SegmentId.Kind.ALERTS);
    assertThat(meanwhile).isEqualTo(before);
    assertThat(history.damaged()).isEmpty();
  }

  @Test
  void aPackIsTakenApartForARetentionThatComesLater() throws IOException {
    ShardHistory history = filled("a", 300);
    saveRepacked(history);
    List<Long> ends = history.segments().stream().map(SegmentId::lastStamp).toList();
    history.setPacking(new Packing(60_000, Long.MAX_VALUE));
    history.append(history.lastStamp() + 1, new PositionBatch(), new byte[0], 0);
    saveRepacked(history);
    assertThat(history.segments()).hasSizeLessThan(ends.size() - 2);
    assertThat(history.needsRepacking()).isFalse();

    history.setPacking(new Packing(60_000, 1));
    assertThat(history.needsRepacking()).isTrue();
    history.append(history.lastStamp() + 1, new PositionBatch(), new byte[0], 0);
    saveRepacked(history);

    assertThat(history.needsRepacking()).isFalse();
    assertThat(history.segments()).extracting(SegmentId::lastStamp).isEqualTo(ends);
    assertHoldsTraffic(history);
  }

  private static Manifest saveRepacked(ShardHistory history) throws IOException {
    Manifest manifest = history.repack(history.checkpoint().join());
    assertThat(history.adopt(manifest)).isTrue();
    history.keepOnly(manifest);
    return manifest;
  }

  @Test
  void aCheckpointHoldsNothingThatCameWhileItWasWritten() throws IOException {
    Queue<Runnable> later = new ArrayDeque<>();
    ShardHistory history =
        ShardHistory.open(folder("a"), SlotRange.ALL, Manifest.empty(SlotRange.ALL), later::add);
    traffic.entries(100).forEach(entry -> entry.appendTo(history));
    CompletableFuture<Manifest> checkpoint = history.checkpoint();
    Traffic more = new Traffic(seed, SlotRange.ALL);
    more.entries(100);
    more.entries(100).forEach(entry -> entry.appendTo(history));
    later.forEach(Runnable::run);
    assertHoldsTraffic(open("a", checkpoint.join()));
  }

  @Test
  void aNewReplicaFetchesWhatItLacks() throws IOException {
    ShardHistory source = filled("a", 150);
    Manifest manifest = source.checkpoint().join();
    SegmentFolder folder = folder("b");
    for (SegmentId segment : folder.missing(manifest)) {
      folder.fetch(segment, source.folder()::chunk);
    }
    assertHoldsTraffic(open("b", manifest));
  }

  @Test
  void bothHalvesOfASplitKeepTheirOwnHistoryAndEveryReadersPlace() throws IOException {
    ShardHistory lower = filled("lower", 200);
    AlertLog.Page before =
        lower.alerts().read(null, SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 777);
    Manifest manifest = lower.checkpoint().join();
    List<SlotRange> halves = SlotRange.ALL.split(2);
    folder("upper").linkFrom(lower.folder(), manifest);
    ShardHistory upper =
        ShardHistory.open(folder("upper"), halves.get(1), manifest, Runnable::run, Traffic.SMALL);
    assertThat(upper.skipTo(halves.get(1), manifest).slots()).isEqualTo(halves.get(1));
    lower.narrow(halves.get(0));

    for (ShardHistory half : List.of(lower, upper)) {
      Manifest own = half.checkpoint().join();
      half.keepOnly(own);
      ShardHistory reopened = ShardHistory.open(half.folder(), half.slots(), own, Runnable::run);
      assertHoldsTraffic(reopened);
      assertThat(readAlerts(reopened, null, before.next(), 100))
          .isEqualTo(
              traffic.alerts.stream()
                  .skip(777)
                  .filter(alert -> holds(half, alert.operator(), alert.device()))
                  .toList());
    }
  }

  @Test
  void thePartsOfASplitCanEachKeepOnlyTheirOwnShareOfItsFiles() throws IOException {
    ShardHistory whole = filled("whole", 300);
    whole.cut();
    saveRepacked(whole);
    whole.setPacking(new Packing(100_000, Long.MAX_VALUE));
    whole.append(whole.lastStamp() + 1, new PositionBatch(), new byte[0], 0);
    Manifest manifest = saveRepacked(whole);
    AlertPlace place =
        whole.alerts().read(null, SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 777).next();

    // The first part has no device, so its files are empty.
    for (SlotRange slots :
        List.of(new SlotRange(0, 1), new SlotRange(1, 30_000), new SlotRange(30_000, 65_536))) {
      folder("part " + slots).linkFrom(whole.folder(), manifest);
      ShardHistory part =
          ShardHistory.open(folder("part " + slots), slots, manifest, Runnable::run);
      List<Alert> rest = readAlerts(part, null, place, 100);
      List<Visit> visits = readVisits(part, ACME);
      part.setPacking(new Packing(100_000, Long.MAX_VALUE, true));
      assertThat(part.needsRepacking()).isTrue();

      for (int round = 0; round < 2; round++) {
        part.append(part.lastStamp() + 1, new PositionBatch(), new byte[0], 0);
        part = ShardHistory.open(part.folder(), slots, saveRepacked(part), Runnable::run);
        part.setPacking(new Packing(100_000, Long.MAX_VALUE, true));

        assertThat(part.needsRepacking()).isFalse();
        assertThat(sizeOf(part)).isLessThan(sizeOf(whole));
        assertHoldsTraffic(part);
        assertThat(readAlerts(part, null, place, 100)).isEqualTo(rest);
        assertThat(readVisits(part, ACME)).isEqualTo(visits);
      }
    }
  }

  private static long sizeOf(ShardHistory history) {
    return history.segments().stream().mapToLong(history::sizeBytes).sum();
  }

  @Test
  void damageIsNeverServedAndIsRepairedFromAnotherReplica() throws IOException {
    List<Traffic.Entry> entries = traffic.entries(150);
    ShardHistory good = open("good", Manifest.empty(SlotRange.ALL));
    ShardHistory bad = open("bad", Manifest.empty(SlotRange.ALL));
    for (ShardHistory history : List.of(good, bad)) {
      entries.forEach(entry -> entry.appendTo(history));
      history.checkpoint().join();
    }
    var random = new Random(seed);
    for (SegmentId segment : bad.segments()) {
      Path file = bad.folder().file(segment);
      byte[] bytes = Files.readAllBytes(file);
      bytes[random.nextInt(bytes.length)] ^= 1;
      Files.write(file, random.nextBoolean() ? bytes : Arrays.copyOf(bytes, bytes.length - 4096));
      bad.scrub(segment);
      assertThatThrownBy(() -> good.folder().fetch(segment, bad.folder()::chunk))
          .isInstanceOf(DamagedSegmentException.class);
    }
    assertThat(bad.damaged()).containsExactlyInAnyOrderElementsOf(bad.segments());
    assertThatThrownBy(() -> assertHoldsTraffic(bad)).isInstanceOf(DamagedSegmentException.class);

    for (SegmentId segment : bad.damaged()) {
      bad.repair(segment, good.folder()::chunk);
    }
    assertThat(bad.damaged()).isEmpty();
    assertHoldsTraffic(bad);
  }

  /// A folder can be opened like a file, and every read of it fails.
  @Test
  void aSegmentThatTheDiskCannotReadIsDamaged() throws IOException {
    ShardHistory history = filled("a", 150);
    history.checkpoint().join();
    SegmentId segment = history.segments().getFirst();
    Path file = history.folder().file(segment);
    Files.delete(file);
    Files.createDirectory(file);
    for (int i = 0; Files.size(file) < PageReader.PAGE_BYTES; i++) {
      Files.createFile(file.resolve("x".repeat(200) + i));
    }

    history.scrub(segment);

    assertThat(history.damaged()).containsExactly(segment);
  }

  @Test
  void aSegmentOfANewerFormatIsRefusedAndNotTakenForDamage() throws IOException {
    ShardHistory history = filled("a", 150);
    history.checkpoint().join();
    SegmentId segment = history.segments().getFirst();
    Path file = history.folder().file(segment);
    byte[] bytes = Files.readAllBytes(file);
    int lastPage = bytes.length - PageReader.PAGE_BYTES;
    int end = lastPage + PageReader.CONTENT_BYTES;
    ByteBuffer.wrap(bytes)
        .putInt(end - Long.BYTES - Integer.BYTES, PageReader.INDEXED_FORMAT + 1)
        .putInt(end, PageReader.checksum(lastPage / PageReader.PAGE_BYTES, bytes, lastPage));
    Files.write(file, bytes);

    assertThatThrownBy(() -> history.scrub(segment)).isInstanceOf(UnknownFormatException.class);
    assertThat(history.damaged()).isEmpty();
  }

  @Test
  void retentionKeepsOnlyWhatASinkAwaitsAndTellsOtherReaders() throws IOException {
    ShardHistory history = filled("a", 300);
    AlertLog.Page delivered =
        history.alerts().read("acme", SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 500);
    long all = history.lastStamp() + 1;
    assertThat(
            history.retain(
                all, new Retention(all, all, all, Map.of("acme", delivered.next().stamp()))))
        .isTrue();
    List<Alert> awaited = alertsOf("acme").stream().skip(500).toList();
    assertThat(readAlerts(history, "acme", delivered.next(), 64)).isEqualTo(awaited);

    Manifest manifest = history.checkpoint().join();
    history.keepOnly(manifest);
    history = open("a", Manifest.fromBytes(manifest.toBytes()));
    assertThat(readAlerts(history, "acme", delivered.next(), 64)).isEqualTo(awaited);
    assertThat(history.alerts().spooledBytes()).containsOnlyKeys("acme");
    assertThat(Traffic.readPositions(history, ACME, 100)).isEmpty();
    for (String other : Arrays.asList("acme2", null)) {
      assertThat(
              history
                  .alerts()
                  .read(other, SlotRange.ALL, delivered.next(), Long.MAX_VALUE, 1)
                  .expired())
          .isTrue();
      assertThat(readAlerts(history, other, AlertPlace.START, 10)).isEmpty();
    }

    assertThat(history.retain(all + 1, new Retention(all, all, 0, Map.of("acme", all + 1))))
        .isTrue();
    history.keepOnly(history.checkpoint().join());
    assertThat(root.resolve("a")).isEmptyDirectory();
  }

  @Test
  void visitsAreTheExitsThatASelectionPicks() throws IOException {
    ShardHistory history = filled("a", 400);
    Selection period = ACME.between(1_800_000_100_000L, 1_800_000_300_000L);
    for (Selection selection :
        List.of(
            ACME,
            period,
            period.withZone("zone-9"),
            ACME.withDevice("truck-3"),
            ACME.withZone("none"))) {
      assertThat(readVisits(history, selection).stream().map(Visit::episode))
          .containsExactlyInAnyOrderElementsOf(
              alertsOf("acme").stream()
                  .filter(
                      alert ->
                          alert.type() == Alert.Type.EXIT
                              && selection.picks(alert.device(), alert.zone(), ""))
                  .filter(exit -> selection.overlaps(exit.enteredAtMillis(), exit.timeMillis()))
                  .map(Alert::episode)
                  .toList());
    }
  }

  @Test
  void anAmendmentMovesAVisitIntoItsTruePeriodAndStaysOutOfTheFeed() throws IOException {
    ShardHistory history = filled("a", 100);
    Alert exit =
        alertsOf("acme").stream()
            .filter(alert -> alert.type() == Alert.Type.EXIT)
            .findFirst()
            .orElseThrow();
    long trueStart = exit.enteredAtMillis() - 3_600_000;
    history.amend(
        history.lastStamp() + 1,
        new Amendment(
            "acme",
            exit.device(),
            exit.zone(),
            exit.episode(),
            exit.enteredAtMillis(),
            trueStart,
            ABSENT,
            ABSENT,
            0));
    history.append(history.lastStamp() + 1, new PositionBatch(), new byte[0], 0);
    ShardHistory reopened = open("a", history.checkpoint().join());

    assertThat(readVisits(reopened, ACME.withZone(exit.zone()).between(trueStart, trueStart + 1)))
        .singleElement()
        .satisfies(
            visit -> {
              assertThat(visit.amended()).isTrue();
              assertThat(visit.dwellMillis()).isEqualTo(exit.timeMillis() - trueStart);
            });
    assertThat(readAlerts(reopened, null, AlertPlace.START, 1000)).isEqualTo(traffic.alerts);
  }

  @Test
  void aReaderThatFollowsAnAppendingShardSeesEachAlertOnce() throws Exception {
    ShardHistory history = open("a", Manifest.empty(SlotRange.ALL));
    List<Traffic.Entry> entries = traffic.entries(400);
    var appending =
        CompletableFuture.runAsync(
            () -> entries.forEach(entry -> entry.appendTo(history)),
            task -> new Thread(task).start());
    List<Alert> seen = new ArrayList<>();
    AlertPlace at = AlertPlace.START;
    for (boolean ended = false, complete = false; !(ended && complete); ) {
      ended = appending.isDone();
      AlertLog.Page page = history.alerts().read("acme", SlotRange.ALL, at, Long.MAX_VALUE, 50);
      seen.addAll(AlertCursor.over(page.groups()).drain());
      at = page.next();
      complete = page.complete();
    }
    history.checkpoint().join();
    assertThat(seen).isEqualTo(alertsOf("acme"));
  }

  private void assertHoldsTraffic(ShardHistory history) throws IOException {
    for (String operator : Traffic.OPERATORS) {
      assertThat(
              Traffic.readPositions(history, Selection.of(operator), 211).stream()
                  .collect(groupingBy(Position::device)))
          .isEqualTo(
              traffic.positions.stream()
                  .filter(
                      p -> p.operator().equals(operator) && holds(history, operator, p.device()))
                  .collect(groupingBy(Position::device)));
      assertThat(readAlerts(history, operator, AlertPlace.START, 37))
          .isEqualTo(
              alertsOf(operator).stream()
                  .filter(alert -> holds(history, operator, alert.device()))
                  .toList());
    }
    assertThat(readAlerts(history, null, AlertPlace.START, 101))
        .isEqualTo(
            traffic.alerts.stream()
                .filter(alert -> holds(history, alert.operator(), alert.device()))
                .toList());
  }

  private static boolean holds(ShardHistory history, String operator, String device) {
    return history.slots().contains(DeviceKey.slot(operator, device));
  }

  private List<Alert> alertsOf(String operator) {
    return traffic.alerts.stream().filter(alert -> alert.operator().equals(operator)).toList();
  }

  private static long timeOf(Position position) {
    return position.timeMillis() == ABSENT ? position.receivedAtMillis() : position.timeMillis();
  }

  private static List<Alert> readAlerts(
      ShardHistory history, String operator, AlertPlace from, int limit) throws IOException {
    List<Alert> all = new ArrayList<>();
    for (AlertPlace at = from; ; ) {
      AlertLog.Page page =
          history.alerts().read(operator, history.slots(), at, Long.MAX_VALUE, limit);
      List<Alert> alerts = AlertCursor.over(page.groups()).drain();
      assertThat(page.expired()).isFalse();
      assertThat(alerts).hasSize(page.alerts()).hasSizeLessThanOrEqualTo(limit);
      all.addAll(alerts);
      if (page.complete()) {
        return all;
      }
      at = page.next();
    }
  }

  private static List<Visit> readVisits(ShardHistory history, Selection selection)
      throws IOException {
    List<Visit> all = new ArrayList<>();
    for (AlertPlace at = AlertPlace.START; at != null; ) {
      VisitLog.Page page = history.visits().read(selection, history.slots(), at, Long.MAX_VALUE, 7);
      all.addAll(page.visits());
      at = page.next();
    }
    return all;
  }

  private ShardHistory filled(String name, int entries) throws IOException {
    ShardHistory history =
        ShardHistory.open(
            folder(name),
            SlotRange.ALL,
            Manifest.empty(SlotRange.ALL),
            Runnable::run,
            Traffic.SMALL);
    traffic.entries(entries).forEach(entry -> entry.appendTo(history));
    return history;
  }

  private ShardHistory open(String name, Manifest manifest) throws IOException {
    Executor background = ForkJoinPool.commonPool();
    return ShardHistory.open(folder(name), manifest.slots(), manifest, background, Traffic.SMALL);
  }

  private SegmentFolder folder(String name) throws IOException {
    return new SegmentFolder(root.resolve(name));
  }
}
