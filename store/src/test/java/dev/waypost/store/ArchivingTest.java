package dev.waypost.store;

import static dev.waypost.store.Traffic.readPositions;
import static dev.waypost.store.Traffic.save;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.Position;
import dev.waypost.model.SlotRange;
import dev.waypost.testing.KnownBug;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchivingTest {
  private static final String PLACE = "s3://history/cluster";
  private static final Selection ACME = Selection.of("acme");
  private static final Selection TRUCK = ACME.withDevice("truck-7");
  private static final long HOUR = 3_600_000;

  private static final class Memory implements Buckets {
    final Map<String, byte[]> objects = new HashMap<>();
    final Set<String> touched = new HashSet<>();
    boolean down;
    long readBytes;

    @Override
    public byte[] read(String place, String name, long offset, int length) throws IOException {
      requireUp();
      byte[] object = objects.get(name);
      if (object == null) {
        throw new NoSuchFileException(name);
      }
      touched.add(name);
      readBytes += length;
      return Arrays.copyOfRange(
          object,
          (int) Math.min(offset, object.length),
          (int) Math.min(offset + length, object.length));
    }

    @Override
    public void write(String place, String name, DurableFiles.Content content) throws IOException {
      requireUp();
      var out = new ByteArrayOutputStream();
      content.writeTo(out);
      objects.put(name, out.toByteArray());
    }

    private void requireUp() throws IOException {
      if (down) {
        throw new IOException("the store is down");
      }
    }
  }

  @TempDir Path root;

  private final Memory bucket = new Memory();
  private final Traffic traffic = new Traffic(5, SlotRange.ALL);
  private ShardHistory owner;
  private long uploads;

  @BeforeEach
  void fill() throws IOException {
    owner = open("owner", Manifest.empty(SlotRange.ALL));
    traffic.entries(600).forEach(entry -> entry.appendTo(owner));
    owner.cut();
    owner.setPacking(new Packing(200_000, Long.MAX_VALUE));
    save(owner);
    assertThat(save(owner).segments()).anyMatch(SegmentId::isRepacked);
  }

  @Test
  void aReplicaWithNoFilesReadsEverything() throws IOException {
    List<Position> positions = readPositions(owner, ACME, 1000);
    List<Alert> alerts = alertsOf(owner);
    List<Visit> visits = visitsOf(owner, ACME);
    byte[] pack = Files.readAllBytes(owner.folder().file(owner.segments().getFirst()));

    Manifest saved = archive();

    assertThat(root.resolve("owner")).isEmptyDirectory();
    assertThat(bucket.objects)
        .hasSameSizeAs(saved.segments())
        .containsEntry(saved.segments().getFirst().objectName(), pack);
    ShardHistory fresh = open("fresh", saved);
    assertThat(fresh.folder().missing(saved)).isEmpty();
    assertThat(readPositions(fresh, ACME, 77)).isEqualTo(positions);
    assertThat(alertsOf(fresh)).isNotEmpty().isEqualTo(alerts);
    assertThat(visitsOf(fresh, ACME)).isNotEmpty().isEqualTo(visits);
  }

  @Test
  void aQueryReadsOnlyWhatItNeeds() throws IOException {
    Selection wild = ACME.between(-1, 1);
    List<Position> of1970 = readPositions(owner, wild, 1000);
    archive();

    Selection yesterday = TRUCK.between(1_800_000_000_000L - 25 * HOUR, 1_800_000_000_000L - HOUR);
    assertThat(readPositions(owner, yesterday, 1000)).isEmpty();
    assertThat(visitsOf(owner, yesterday)).isEmpty();
    assertThat(bucket.readBytes).isZero();
    assertThat(readPositions(owner, TRUCK, 1000)).isNotEmpty();
    assertThat(bucket.readBytes)
        .isLessThan(bucket.objects.values().stream().mapToLong(each -> each.length).sum() / 2);
    assertThat(readPositions(owner, wild, 1000)).isNotEmpty().isEqualTo(of1970);
  }

  @Test
  void hoursCoverEveryTimeHoweverManyClocksAreWrong() {
    long now = 1_800_000_000_000L;
    long[] times = new Random(1).longs(500, -now, 2 * now).toArray();
    var builder = new Hours.Builder();
    Arrays.stream(times).forEach(time -> builder.add(time, time));
    Hours hours = builder.build(now);
    assertThat(hours.runs()).hasSize(8);
    assertThat(Arrays.stream(times)).allMatch(time -> hours.overlap(ACME.between(time, time + 1)));
  }

  @Test
  void aDamagedObjectOfAlertsIsFoundByACheckAndExpiresUnread() throws IOException {
    SegmentId object =
        archive().segments().stream()
            .filter(id -> id.kind() == SegmentId.Kind.ALERTS)
            .findFirst()
            .orElseThrow();
    owner.folder().archive().verify(object);
    byte[] bytes = requireNonNull(bucket.objects.get(object.objectName()));
    bytes[bytes.length - 100] ^= 1;
    var order = new Retention(0, object.lastStamp(), 0, Map.of());

    assertThatThrownBy(() -> owner.folder().archive().verify(object))
        .isInstanceOf(DamagedSegmentException.class);
    assertThat(owner.visits().startsDroppedBy(order)).isEmpty();
    assertThat(owner.alerts().newestDroppedBy(order))
        .containsEntry(ExpiringTimes.EVERY_OPERATOR, object.lastStamp());
  }

  @Test
  void aShardThatBeganEmptyKnowsEarlierObjectsUntilRetentionPassesThem() throws IOException {
    var none = new Retention(0, 0, 0, Map.of());

    List<String> objects = archive().segments().stream().map(SegmentId::objectName).toList();
    assertThat(new UnknownObjects(owner, none).among(objects)).isEmpty();

    ShardHistory next = open("next", Manifest.empty(SlotRange.ALL));
    assertThat(new UnknownObjects(next, none).among(objects)).isEqualTo(objects);
    traffic.entries(50).forEach(entry -> entry.appendTo(next));
    next.cut();

    assertThat(new UnknownObjects(next, none).among(objects)).isEqualTo(objects);

    long last = next.lastStamp();
    var all = new Retention(last, last, 0, Map.of());
    assertThat(new UnknownObjects(next, all).among(objects)).isEmpty();
    assertThat(next.retain(last + 1, all)).isTrue();
    assertThat(new UnknownObjects(next, none).among(objects)).isEmpty();
  }

  @Test
  void aStaleSurvivorKnowsTheLaterObjectsOfThoseThatItOverrode() throws IOException {

    ShardHistory survivor = open("survivor", archive());
    traffic.entries(50).forEach(entry -> entry.appendTo(owner));
    owner.cut();
    save(owner);
    List<String> later =
        archive().segments().stream()
            .filter(id -> !survivor.segments().contains(id))
            .map(SegmentId::objectName)
            .toList();

    var none = new Retention(0, 0, 0, Map.of());
    assertThat(new UnknownObjects(survivor, none).among(later)).isNotEmpty().isEqualTo(later);

    growAPack(survivor);
    assertThat(new UnknownObjects(survivor, none).among(later)).isEqualTo(later);
  }

  @Test
  void anUploadThatWasNeverListedIsKnownInsideALaterPack() throws IOException {
    archive();
    traffic.entries(5).forEach(entry -> entry.appendTo(owner));
    owner.cut();
    Manifest saved = save(owner);
    bucket.objects.clear();
    owner.archiving().sendThrough(Long.MAX_VALUE, PLACE, () -> ++uploads);
    List<String> unlisted = List.copyOf(bucket.objects.keySet());

    owner = open("owner", saved);
    growAPack(owner);

    assertThat(unlisted).isNotEmpty();
    assertThat(archive().segments()).anyMatch(id -> id.straddles(saved.stamp()));
    assertThat(new UnknownObjects(owner, new Retention(0, 0, 0, Map.of())).among(unlisted))
        .isEmpty();
  }

  private void growAPack(ShardHistory history) throws IOException {
    history.setPacking(new Packing(200_000, Long.MAX_VALUE));
    traffic.entries(600).forEach(entry -> entry.appendTo(history));
    history.cut();
    save(history);
    save(history);
  }

  @Test
  void filesOfAnEarlierBackupStandInForALostPack() throws IOException {
    List<Position> positions = readPositions(owner, ACME, 1000);
    List<Alert> alerts = alertsOf(owner);
    var restored = new SegmentFolder(root.resolve("restored"));
    Manifest earlier = save(owner);
    restored.linkFrom(owner.folder(), earlier);
    owner.setPacking(new Packing(Long.MAX_VALUE / 4, Long.MAX_VALUE));
    traffic.entries(2000).forEach(entry -> entry.appendTo(owner));
    owner.cut();
    save(owner);
    save(owner);
    List<String> saved = earlier.segments().stream().map(SegmentId::fileName).toList();
    assertThat(owner.segments()).anyMatch(id -> id.straddles(earlier.stamp()));

    var lost = new LostSegments(archive(), saved, restored);
    ShardHistory rest = open("restored", lost.replace().withArchiveAt(null));

    assertThat(readPositions(rest, ACME, 1000)).isEqualTo(positions);
    assertThat(alertsOf(rest)).isEqualTo(alerts);
    var atHole =
        rest.alerts()
            .read("acme", SlotRange.ALL, AlertPlace.after(earlier.stamp()), Long.MAX_VALUE, 9);
    assertThat(atHole.expired()).isTrue();
    assertThat(rest.positions().oldestStamp()).isEqualTo(rest.segments().getLast().lastStamp());
    assertThat(lost.latestMillis()).containsOnlyKeys(SegmentId.Kind.values());
  }

  @Test
  void noFileOfAlertsFromBeforeAnErasureStandsIn() throws IOException {
    var restored = new SegmentFolder(root.resolve("restored"));
    restored.linkFrom(owner.folder(), save(owner));
    List<String> saved = owner.segments().stream().map(SegmentId::fileName).toList();
    var _ = Traffic.erase(owner, null, Long.MIN_VALUE, Long.MAX_VALUE);
    save(owner);

    Manifest rest = new LostSegments(archive(), saved, restored).replace();

    assertThat(rest.alerts().segments()).allMatch(SegmentId::isHole);
    assertThat(rest.positions().segments()).noneMatch(SegmentId::isHole);
  }

  @Test
  void norOneThatWasMadeWhileAnErasureAwaitedItsPurge() throws IOException {
    var _ = Traffic.erase(owner, "truck-7", Long.MIN_VALUE, Long.MAX_VALUE);
    save(owner);
    Manifest manifest = archive();
    long dueStamp = manifest.purged().throughStamp();
    List<String> saved =
        manifest.alerts().segments().stream()
            .filter(id -> id.afterStamp() < dueStamp)
            .map(id -> id.rewritten(id.slots(), manifest.stamp() + 1).fileName())
            .toList();

    Manifest rest =
        new LostSegments(manifest, saved, new SegmentFolder(root.resolve("restored"))).replace();

    assertThat(saved).isNotEmpty();
    assertThat(rest.alerts().segments()).allMatch(SegmentId::isHole);
  }

  @Test
  void aLostObjectOfPositionsKeepsNoErasureOutOfForce() throws IOException {
    archive();
    bucket.objects.clear();

    Erased.Logged erasure = Traffic.erase(owner, "truck-7", 0, 1_900_000_000_000L);

    assertThat(Echoes.of(erasure, owner.positions())).isEmpty();
  }

  @Test
  void aDamagedOrMissingObjectIsNamedUntilItIsPutBack() throws IOException {
    Selection all = Selection.of(Selection.ALL_OPERATORS);
    List<Position> positions = readPositions(owner, all, 1000);
    String name = archive().segments().getFirst().objectName();
    byte[] sound = requireNonNull(bucket.objects.remove(name));
    assertThatThrownBy(() -> readPositions(owner, all, 1000))
        .hasMessageContainingAll(PLACE + "/" + name, "missing");
    for (int length = 0; length < sound.length; length += PageReader.PAGE_BYTES) {
      bucket.objects.put(name, Arrays.copyOf(sound, length));
      assertThatThrownBy(() -> readPositions(owner, all, 1000))
          .hasMessageContainingAll(name, "cut short");
    }
    byte[] changed = sound.clone();
    changed[9] ^= 1;
    bucket.objects.put(name, changed);
    assertThatThrownBy(() -> readPositions(owner, all, 1000))
        .hasMessageContainingAll(name, "checksum");

    bucket.objects.put(name, sound);
    assertThat(readPositions(owner, all, 1000)).isEqualTo(positions);
  }

  @Test
  void aDamagedFileIsNotSentButLeftToBeRepaired() throws IOException {
    SegmentId first = owner.segments().getFirst();
    byte[] bytes = Files.readAllBytes(owner.folder().file(first));
    bytes[9] ^= 1;
    Files.write(owner.folder().file(first), bytes);
    assertThat(archive().local()).containsExactly(first);
    assertThat(owner.damaged()).containsExactly(first);
  }

  @Test
  void whileTheStoreIsDownFilesStayAndCheckpointsGoOn() throws IOException {
    archive();
    traffic.entries(100).forEach(entry -> entry.appendTo(owner));
    Erased.Logged erasure = Traffic.erase(owner, "truck-7", Long.MIN_VALUE, Long.MAX_VALUE);
    bucket.down = true;

    assertThatThrownBy(this::archive).hasMessage("the store is down");
    Manifest saved = save(owner);

    assertThat(saved.local()).isNotEmpty();
    assertThat(open("owner", saved).lastStamp()).isEqualTo(owner.lastStamp());
    assertThat(owner.hasPurged(erasure)).isFalse();
  }

  @Test
  void anErasureReplacesObjectsAlsoOneThatWasOnItsWay() throws IOException {
    archive();
    traffic.entries(100).forEach(entry -> entry.appendTo(owner));
    owner.cut();
    List<Position> rest = readPositions(owner, ACME, 1000);
    assertThat(rest.removeIf(position -> position.device().equals("truck-7"))).isTrue();
    owner.archiving().sendThrough(Long.MAX_VALUE, PLACE, () -> ++uploads);
    Erased.Logged erasure = Traffic.erase(owner, "truck-7", Long.MIN_VALUE, Long.MAX_VALUE);

    for (int round = 0; round < 2; round++) {
      assertThat(owner.hasPurged(erasure)).isFalse();
      assertThat(owner.archiving().purge(owner, () -> ++uploads)).isTrue();
      save(owner);
    }

    assertThat(owner.isRidOf(erasure)).isTrue();
    bucket
        .objects
        .keySet()
        .retainAll(owner.neededObjects().stream().map(SegmentId::objectName).toList());
    ShardHistory unfiltered = open("fresh", save(owner));
    assertThat(bucket.objects).hasSameSizeAs(unfiltered.segments());
    assertThat(readPositions(unfiltered, ACME, 1000)).isEqualTo(rest);
    assertThat(alertsOf(unfiltered))
        .isNotEmpty()
        .noneMatch(alert -> alert.device().equals("truck-7"));
  }

  @Test
  void anErasureEndsThoughAnObjectIsLostForGood() throws IOException {
    SegmentId lost = archive().segments().getFirst();
    byte[] sound = requireNonNull(bucket.objects.remove(lost.objectName()));
    var _ = Traffic.erase(owner, "truck-7", Long.MIN_VALUE, Long.MAX_VALUE);
    assertThatThrownBy(() -> owner.archiving().purge(owner, () -> ++uploads));
    assertThat(owner.archiving().givenUp()).as("with nobody's word").isEmpty();
    bucket.objects.put(lost.objectName() + ".lost", new byte[0]);
    assertThat(owner.archiving().givenUp()).containsExactly(lost);
    bucket.objects.put(lost.objectName(), sound);
    assertThat(owner.archiving().givenUp()).as("once it is back").isEmpty();
    bucket.objects.remove(lost.objectName());

    owner.archiving().sendHoleFor(lost, owner.slots(), ++uploads);

    assertThatCode(() -> owner.archiving().purge(owner, () -> ++uploads))
        .doesNotThrowAnyException();
  }

  @Test
  void aLostObjectCanBeGivenUpAlsoOnceItIsASpool() throws IOException {
    spoolInAnOutage();
    bucket.down = false;
    SegmentId lost = owner.segments().getFirst();
    bucket.objects.remove(lost.objectName());
    assertThatThrownBy(owner.spools()::thin).isInstanceOf(DamagedSegmentException.class);
    assertThat(owner.archiving().awaitedRepair()).isPresent();
    bucket.objects.put(lost.objectName() + ".lost", new byte[0]);
    assertThat(owner.archiving().givenUp()).containsExactly(lost);

    owner.archiving().sendHoleFor(lost, owner.slots(), ++uploads);
    save(owner);
    owner.spools().thin();
    owner = open("owner", save(owner));

    var within = AlertPlace.after(lost.afterStamp() + 1);
    var page = owner.alerts().read("acme", SlotRange.ALL, within, Long.MAX_VALUE, 1);
    assertThat(page.expired()).isTrue();
    assertThat(page.next()).isEqualTo(AlertPlace.after(lost.lastStamp()));
    assertThat(owner.segments()).allMatch(id -> id.spooled().equals(List.of("acme")));
  }

  @Test
  void anExpiredObjectIsNeededUntilItsSpoolIsSaved() throws IOException {
    List<Alert> alerts = alertsOf(owner);
    Manifest saved = archive();
    long stamp = owner.lastStamp();
    owner.retain(stamp + 1, new Retention(stamp, stamp, 0, Map.of("acme", 0L)));
    owner.spools().thin();
    assertThat(owner.neededObjects()).containsAll(saved.segments());

    save(owner);
    assertThat(owner.neededObjects()).isEmpty();
    bucket.down = true;
    assertThat(alertsOf(owner)).isEqualTo(alerts);
  }

  @Test
  void aCheckpointNeedsNoStoreAfterObjectsHaveBecomeSpools() throws IOException {
    List<Alert> alerts = alertsOf(owner);
    Manifest saved = spoolInAnOutage();
    owner = open("next owner", saved);
    assertThatThrownBy(owner.spools()::thin).hasMessage("the store is down");

    bucket.down = false;
    assertThat(alertsOf(owner)).isEqualTo(alerts);
    assertThinningLeaves(alerts);
  }

  @Test
  void aSpoolThatIsStillWholeCanBeRestoredToADisk() throws IOException {
    List<Alert> alerts = alertsOf(owner);
    Manifest saved = spoolInAnOutage();
    Path folder = Files.createDirectory(root.resolve("restored"));
    for (SegmentId id : saved.segments()) {
      Files.write(
          folder.resolve(id.fileName()), requireNonNull(bucket.objects.get(id.objectName())));
    }
    owner = open("restored", saved.withArchiveAt(null));
    assertThat(alertsOf(owner)).isEqualTo(alerts);
    assertThinningLeaves(alerts);
  }

  @Test
  void anErasureReachesASpoolThatIsStillWhole() throws IOException {
    List<Alert> rest =
        alertsOf(owner).stream().filter(alert -> !alert.device().equals("truck-7")).toList();
    spoolInAnOutage();
    bucket.down = false;
    owner.spools().thin();
    var _ = Traffic.erase(owner, "truck-7", Long.MIN_VALUE, Long.MAX_VALUE);
    assertThat(owner.archiving().purge(owner, () -> ++uploads)).isTrue();
    Manifest saved = save(owner);
    owner = open("owner", saved);
    assertThinningLeaves(rest);
  }

  @Test
  void aPageOfTheFeedLooksIntoFewObjectsAndThePagesAddUp() throws IOException {
    addManySegments();
    List<Alert> alerts = alertsOf(owner);
    archive();
    var page = owner.alerts().read("quiet", SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 10);
    assertThat(bucket.touched).hasSize(AlertLog.MOST_OBJECTS);
    assertThat(page.complete()).isFalse();
    assertThat(alertsOf(owner)).isEqualTo(alerts);
  }

  @Test
  void aPageOfVisitsLooksIntoFewObjects() throws IOException {
    addManySegments();
    archive();

    var _ = owner.visits().read(ACME, SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 1);

    assertThat(bucket.touched).hasSizeLessThanOrEqualTo(AlertLog.MOST_OBJECTS);
  }

  @Test
  void aPageOfVisitsPassesOverOtherHoursAndThePagesAddUp() throws IOException {
    addManySegments(2 * HOUR);
    List<Visit> visits = visitsOf(owner, ACME);
    archive();

    var page = owner.visits().read(ACME, SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 1);

    assertThat(bucket.touched).hasSizeLessThanOrEqualTo(AlertLog.MOST_OBJECTS);
    List<Visit> all = new ArrayList<>(page.visits());
    for (AlertPlace next = page.next(); next != null; next = page.next()) {
      page = owner.visits().read(ACME, SlotRange.ALL, next, Long.MAX_VALUE, 100_000);
      all.addAll(page.visits());
    }
    assertThat(all).isEqualTo(visits);
  }

  @Test
  void aPeriodThatBeginsAmidTheArchiveIsReadInPagesWithItsLaterCorrections() throws IOException {
    addManySegments(2 * HOUR);
    List<Visit> logged = visitsOf(owner, ACME);
    Selection period = ACME.between(logged.get(logged.size() / 2).endMillis(), Long.MAX_VALUE);
    Visit removed = visitsOf(owner, period).getFirst();
    removalOf(removed).appendUnderCurrentRules(owner);
    owner.cut();
    save(owner);
    List<Visit> visits = visitsOf(owner, period);
    ShardHistory fresh = open("fresh", Manifest.fromBytes(archive().toBytes()));

    var page =
        fresh.visits().read(period, SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 100_000);

    assertThat(page.next()).isNotNull();
    assertThat(bucket.touched).hasSize(AlertLog.MOST_OBJECTS + 1);
    assertThat(visitsOf(fresh, period)).isEqualTo(visits).doesNotContain(removed);
  }

  /// Their entries in the manifest do not say which hours they correct.
  @Test
  void soAreObjectsOfEarlierReleases() throws IOException {
    addManySegments(2 * HOUR, Traffic.Entry::appendTo);
    List<Visit> visits = visitsOf(owner, ACME);
    removalOf(visits.removeFirst()).appendTo(owner);
    owner.cut();
    save(owner);
    ShardHistory fresh = open("fresh", Manifest.fromBytes(archive().toBytes()));

    var page = fresh.visits().read(ACME, SlotRange.ALL, AlertPlace.START, Long.MAX_VALUE, 100_000);

    assertThat(page.visits()).isNotEmpty().hasSizeLessThan(visits.size());
    assertThat(visitsOf(fresh, ACME)).isEqualTo(visits);
  }

  private Traffic.Entry removalOf(Visit visit) {
    var removal = new ByteWriter();
    Correction.first(Correction.Kind.STANDS, "acme", visit)
        .next(Correction.Kind.REMOVED, visit)
        .writeTo(removal);
    return new Traffic.Entry(owner.lastStamp() + 1, new byte[0], removal.toByteArray());
  }

  /// The last try of a look-up reads like this. Other devices' wrong clocks have those times too.
  @Test
  @KnownBug("archive-is-read-whole")
  void aLookUpOfAWildTimeLooksIntoFewObjects() throws IOException {
    addManySegments();
    archive();
    var _ = owner.positions().readSince(ACME.withDevice("new").between(-1, 1), 0, 1000);
    assertThat(bucket.touched).hasSizeLessThanOrEqualTo(AlertLog.MOST_OBJECTS);
  }

  private void addManySegments() throws IOException {
    addManySegments(0);
  }

  private void addManySegments(long pauseMillis) throws IOException {
    addManySegments(pauseMillis, Traffic.Entry::appendUnderCurrentRules);
  }

  private void addManySegments(long pauseMillis, BiConsumer<Traffic.Entry, ShardHistory> append)
      throws IOException {
    owner.setPacking(new Packing(1, Long.MAX_VALUE));
    for (int i = 0; i < 3 * AlertLog.MOST_OBJECTS; i++) {
      traffic.pause(pauseMillis);
      traffic.entries(20).forEach(entry -> append.accept(entry, owner));
      owner.cut();
    }
    save(owner);
  }

  private Manifest spoolInAnOutage() throws IOException {
    archive();
    long stamp = owner.lastStamp();
    owner.retain(stamp + 1, new Retention(stamp, stamp, 0, Map.of("acme", 0L)));
    bucket.down = true;
    return save(owner);
  }

  private void assertThinningLeaves(List<Alert> alerts) throws IOException {
    owner.spools().thin();
    assertThat(owner.spools().awaitsCheckpoint()).isTrue();
    assertThat(save(owner).segments()).noneMatch(id -> id.isArchived() || id.awaitsThinning());
    assertThat(owner.spools().awaitsCheckpoint()).isFalse();
    assertThat(alertsOf(owner)).isNotEmpty().isEqualTo(alerts);
  }

  private Manifest archive() throws IOException {
    owner.archiving().sendThrough(Long.MAX_VALUE, PLACE, () -> ++uploads);
    return save(owner);
  }

  private ShardHistory open(String name, Manifest manifest) throws IOException {
    var folder = new SegmentFolder(root.resolve(name), new ArchiveReads(bucket, Runnable::run));
    return ShardHistory.open(
        folder,
        SlotRange.ALL,
        Manifest.fromBytes(manifest.toBytes()),
        Runnable::run,
        Traffic.SMALL);
  }

  private static List<Alert> alertsOf(ShardHistory history) throws IOException {
    List<Alert> all = new ArrayList<>();
    for (AlertPlace from = AlertPlace.START; ; ) {
      var page = history.alerts().read("acme", SlotRange.ALL, from, Long.MAX_VALUE, 100_000);
      all.addAll(AlertCursor.over(page.groups()).drain());
      if (page.complete()) {
        return all;
      }
      from = page.next();
    }
  }

  private static List<Visit> visitsOf(ShardHistory history, Selection selection)
      throws IOException {
    List<Visit> visits = new ArrayList<>();
    for (AlertPlace next = AlertPlace.START; next != null; ) {
      var page = history.visits().read(selection, SlotRange.ALL, next, Long.MAX_VALUE, 100_000);
      visits.addAll(page.visits());
      next = page.next();
    }
    return visits;
  }
}
