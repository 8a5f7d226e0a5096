package dev.waypost.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.EditRules;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.geo.zone.ZoneView;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKTReader;

@Timeout(120)
class RepeatedImportTest extends OpenStore {
  private static final long NOW = 1_000;
  private static final long JANUARY = 100;
  private static final long JUNE = 600;
  private static final long DECEMBER = 1_200;

  private EditRules rules = EditRules.SCHEDULE;

  @Test
  void aZoneThatIsClosedUntilADateStillOpensAfterASecondImport() throws IOException {
    save(A);
    List<Zone> works = List.of(GONE, B.withEffectiveAt(DECEMBER));
    assertThat(save(works).changed()).isEqualTo(2);
    assertThat(save(works).changed()).isZero();
    assertThat(shapeAt("dock", DECEMBER)).isEqualTo(B.shape());
  }

  @Test
  void mendingARowOfADatedTableLeavesItsLastRowInForce() throws IOException {
    Zone june = B.withEffectiveAt(JUNE);
    save(A.withEffectiveAt(JANUARY), june);
    save(C.withEffectiveAt(JANUARY), june);
    assertThat(shapeAt("dock", JANUARY)).isEqualTo(C.shape());
    assertThat(shapeAt("dock", NOW)).isEqualTo(B.shape());

    save(C.withEffectiveAt(JANUARY), B.withEffectiveAt(DECEMBER));
    assertThat(shapeAt("dock", NOW)).as("a date that was mended").isEqualTo(C.shape());
    save(A.withEffectiveAt(JANUARY), june);
    assertThat(shapeAt("dock", JANUARY)).as("the first table again").isEqualTo(A.shape());
    assertThat(shapeAt("dock", NOW)).isEqualTo(B.shape());
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(longs = JANUARY)
  void aJobThatHasEndedCanBeGivenAnyOtherEnd(Long start) throws IOException {
    Zone job = start == null ? A : A.withEffectiveAt(start);
    for (long end : new long[] {300, 700, 200, 500}) {
      assertThat(save(job.withEffectiveUntil(end)).changed()).isOne();
      assertThat(shapeAt("dock", end - 1)).isEqualTo(A.shape());
      assertThat(shapeAt("dock", end)).isNull();
      assertThat(save(job.withEffectiveUntil(end)).changed()).isZero();
    }
  }

  @Test
  void aLaterDateThatRelease040PassedOverKeepsItsResultUntilItIsSavedAgain() throws IOException {
    Zone job = A.withEffectiveAt(JANUARY);
    rules = EditRules.LOOSE_SCHEDULE;
    save(job.withEffectiveUntil(300L));
    save(job.withEffectiveUntil(JUNE));
    assertThat(shapeAt("dock", 300)).isNull();

    rules = EditRules.SCHEDULE;
    save(job.withEffectiveUntil(JUNE));
    assertThat(shapeAt("dock", 300)).isEqualTo(A.shape());
  }

  @Test
  void soDoesALaterDateOfAShape() throws IOException {
    rules = EditRules.LOOSE_SCHEDULE;
    save(A.withEffectiveAt(JANUARY), B.withEffectiveAt(300));
    save(A.withEffectiveAt(JANUARY), B.withEffectiveAt(JUNE));
    assertThat(shapeAt("dock", 300)).isEqualTo(B.shape());

    rules = EditRules.UNMENDED_SCHEDULE;
    assertThat(save(A.withEffectiveAt(JANUARY), B.withEffectiveAt(JUNE)).changed()).isZero();

    rules = EditRules.SCHEDULE;
    save(A.withEffectiveAt(JANUARY), B.withEffectiveAt(JUNE));
    assertThat(shapeAt("dock", 300)).isEqualTo(A.shape());
    assertThat(shapeAt("dock", JUNE)).isEqualTo(B.shape());
    assertThat(save(A.withEffectiveAt(JANUARY), B.withEffectiveAt(JUNE)).changed()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {JUNE, DECEMBER})
  void butAFileUndoesNoEditThatBroughtItsShapeForward(long date) throws IOException {
    List<Zone> file = List.of(A.withEffectiveAt(JANUARY), B.withEffectiveAt(date));
    save(file);
    save(B.withEffectiveAt(300));
    save(B.withEffectiveAt(date));

    assertThat(save(file).changed()).isZero();
    assertThat(shapeAt("dock", 300)).isEqualTo(B.shape());
  }

  @Test
  void aPastDateInATableOfShapesCanBeMovedLater() throws IOException {
    save(A.withEffectiveAt(JANUARY), B.withEffectiveAt(300));
    save(A.withEffectiveAt(JANUARY), B.withEffectiveAt(JUNE));
    assertThat(shapeAt("dock", 300)).isEqualTo(A.shape());
    assertThat(shapeAt("dock", JUNE)).isEqualTo(B.shape());
  }

  @ParameterizedTest
  @ValueSource(longs = {JUNE, DECEMBER})
  void aFileThatIsImportedAgainUndoesNoEditWithinOrAfterItsDates(long end) throws IOException {
    Zone row = A.withEffectiveAt(JANUARY).withEffectiveUntil(end);
    save(row);
    save(B.withEffectiveAt(300).withEffectiveUntil(end));
    assertThat(save(row).changed()).isZero();
    save(C);
    assertThat(save(row).changed()).isZero();
  }

  @Test
  void aZoneWithAFixedDateCanBeChangedBack() throws IOException {
    for (Zone zone : List.of(A, B, A)) {
      assertThat(save(zone.withEffectiveAt(JANUARY)).changed()).isEqualTo(1);
    }
    assertThat(shapeAt("dock", NOW)).isEqualTo(A.shape());
  }

  @Test
  void aDeleteIsPutOffTogetherWithAnotherChange() throws IOException {
    save(A, GONE.withEffectiveAt(DECEMBER));
    save(B, GONE.withEffectiveAt(DECEMBER + 1));
    assertThat(shapeAt("dock", DECEMBER)).isEqualTo(B.shape());
    assertThat(shapeAt("dock", DECEMBER + 1)).isNull();
  }

  @ParameterizedTest
  @EnumSource(names = {"KEEP_PENDING", "SCHEDULE"})
  void aDeleteThatIsDatedBeforeAPendingCreationIsKept(EditRules logged) throws IOException {
    rules = logged;
    save(A.withEffectiveAt(DECEMBER));
    assertThat(save(GONE.withEffectiveAt(DECEMBER - 10)).changed()).isEqualTo(1);
    assertThat(save(GONE.withEffectiveAt(DECEMBER - 10)).changed()).isZero();
    save(B);
    assertThat(shapeAt("dock", NOW)).isEqualTo(B.shape());
    assertThat(shapeAt("dock", DECEMBER - 10)).isNull();
    assertThat(shapeAt("dock", DECEMBER)).isEqualTo(A.shape());
  }

  /// `replay` saves a file into an empty catalog, as is done here under another id.
  @Test
  void seededHistoriesImportOnceAndAgreeWithReplay() throws IOException {
    for (int seed = 0; seed < 20_000; seed++) {
      Random random = new Random(seed);
      String id = "z" + seed;
      for (int edits = random.nextInt(4); edits > 0; edits--) {
        save(file(random, id));
      }
      List<Zone> before = history(id);
      List<Zone> file = file(random, id);
      String story = "seed " + seed + ": " + describe(before) + " and then " + describe(file);
      List<Zone> pendingBefore =
          standing(before).stream().filter(zone -> date(zone) > NOW).toList();
      boolean changed = save(file).changed() > 0;

      List<Zone> history = history(id);
      assertThat(changed).as(story).isEqualTo(history.size() > before.size());
      for (List<Zone> again : List.of(file, export(id), history)) {
        assertThat(save(again).changed()).as("%s, and %s", story, describe(again)).isZero();
      }
      assertThat(history(id)).as(story).isEqualTo(history);

      // History that is there already makes no revision, whatever has been saved since.
      if (!changed && (isRunIn(before, file) || isDatedPartOf(before, file))) {
        continue;
      }
      save(file.stream().map(zone -> renamed(zone, "replayed " + id)).toList());
      List<Zone> stand = standing(file);
      for (long time : LongStream.rangeClosed(NOW, NOW + 3).toArray()) {
        Zone governs = stand.stream().filter(z -> date(z) <= time).reduce((_, z) -> z).orElse(null);
        if (governs != null
            && pendingBefore.stream().noneMatch(z -> date(z) > date(governs) && date(z) <= time)) {
          assertThat(shapeAt(id, time))
              .as("%s, at %d", story, time)
              .isEqualTo(shapeAt("replayed " + id, time))
              .isEqualTo(governs.shape());
        }
      }
      if (file.stream().noneMatch(zone -> zone.deleted() && zone.effectiveAtMillis() == null)) {
        for (Zone kept : pendingBefore) {
          if (!kept.deleted() && stand.stream().noneMatch(zone -> date(zone) == date(kept))) {
            assertThat(shapeAt(id, date(kept))).as(story).isEqualTo(kept.shape());
          }
        }
      }
    }
  }

  @Test
  void pendingRevisionsAreMadeAgainOnceAndCharged() throws IOException {
    save(manyDates(300));
    StagedZones edit = stage(backAndForth(300));
    long bytes = saved().bytes("acme");
    commit(edit);
    assertThat(history("dock")).hasSizeLessThan(1_300);
    assertThat(saved().bytes("acme") - bytes)
        .isLessThanOrEqualTo(edit.growth().get("acme").bytes());
    assertThat(stage(List.of(A)).growth().get("acme").bytes()).isGreaterThan(300 * 64);
  }

  @Test
  void anEditOfRelease020KeepsItsResultUnlessNoNodeCouldApplyIt() throws IOException {
    rules = EditRules.KEEP_PENDING;
    save(manyDates(100));
    save(backAndForth(100));
    assertThat(history("dock")).hasSize(101 + 200 + 100 * 100);

    save(GONE);
    save(manyDates(15_000));
    save(backAndForth(15_000));
    close();
    open();
    assertThat(store.catalog().revisions().count()).isLessThan(100_000);
    assertThat(export("dock")).hasSize(15_002);
  }

  @Test
  void deletionsThatNoQuotaRefusesTakeLittleRoom() throws IOException {
    save(A);
    String bulky = "{\"note\":\"" + "x".repeat(1_000_000) + "\"}";
    Zone deletion = new Zone("acme", "dock", null, ZoneRules.DEFAULT, null, bulky);
    List<Zone> toAndFro = IntStream.range(0, 1_000).mapToObj(i -> i % 2 == 0 ? A : GONE).toList();
    assertThat(stage(toAndFro).growth().get("acme").bytes()).isPositive();

    StagedZones edit = stage(List.of(deletion));
    assertThat(edit.growth().get("acme").bytes()).isZero();
    assertThat(commit(edit).changed()).isEqualTo(1);
    assertThat(saved().bytes("acme")).isLessThan(1_000);
  }

  @Test
  void replacedRevisionsStopCountingAgainstTheQuota() throws IOException {
    for (int i = 0; i < 100; i++) {
      save(i % 2 == 0 ? A : B);
    }
    SavedZones aYearLater = new SavedZones(store.catalog(), store.version(), 365 * 86_400_000L);
    assertThat(aYearLater.bytes("acme")).isLessThan(1_000);
  }

  @Test
  void steadyEditingLevelsOffAtHalfAYearsEditsThroughRestarts() throws IOException {
    List<Long> counted = new ArrayList<>();
    for (int day = 0; day < 400; day++) {
      saveOnDay(day, Zone.of("acme", "dock", Shape.circle(1, 2, 1_000 + day)));
      counted.add(bytesOnDay(day));
      if (day % 150 == 149) {
        store.checkpoint(NOW);
        close();
        open();
      }
    }

    long one = counted.getFirst();
    assertThat(counted.get(179)).isEqualTo(180 * one);
    assertThat(counted.subList(180, 400)).containsOnly(181 * one);
    assertThat(bytesOnDay(399 + 180)).isEqualTo(one);
  }

  @Test
  void aShapeThatIsPutBackOftenIsForgivenOnlyWhatItCost() throws IOException {
    String bulky = "{\"note\":\"" + "x".repeat(10_000) + "\"}";
    Zone large = new Zone("acme", "dock", A.shape(), ZoneRules.DEFAULT, null, bulky);
    for (int i = 0; i <= 20; i++) {
      saveOnDay(0, i % 2 == 0 ? large : B);
    }
    saveOnDay(200, large);

    assertThat(bytesOnDay(200)).isBetween(10_000L, 10_200L);
    saveOnDay(200, GONE);
    assertThat(bytesOnDay(379)).isGreaterThan(10_000);
    assertThat(bytesOnDay(380)).isZero();
  }

  @Test
  void whereRingsStartAndInWhatOrderTheyComeMakesNoRevision() throws Exception {
    save(
        area(
            "(((0 0,9 0,9 9,0 9,0 0),(1 1,2 1,2 2,1 1),(5 5,6 5,6 6,5 5)),((11 0,12 0,12 1,11 0)))"));

    String again =
        "(((12 1,12 0,11 0,12 1)),((9 9,0 9,0 0,9 0,9 9),(6 5,6 6,5 5,6 5),(1 1,2 1,2 2,1 1)))";
    assertThat(save(area(again)).changed()).isZero();
    assertThat(save(area(again.replace("6 6", "6 7"))).changed()).isEqualTo(1);
  }

  private static Zone area(String polygons) throws ParseException {
    Geometry geometry = new WKTReader().read("MULTIPOLYGON" + polygons);
    return Zone.of("acme", "dock", Shape.of(geometry, Double.NaN, _ -> {}));
  }

  private void saveOnDay(int day, Zone zone) throws IOException {
    long millis = NOW + Duration.ofDays(day).toMillis();
    byte[] stage = new StagedZones(store.catalog(), millis).addAll(List.of(zone)).lastStage();
    store.append(CatalogRecords.commit(millis, new long[0], stage, null, rules));
  }

  private long bytesOnDay(int day) {
    long millis = NOW + Duration.ofDays(day).toMillis();
    return new SavedZones(store.catalog(), store.version(), millis).bytes("acme");
  }

  private static List<Zone> manyDates(int count) {
    return Stream.concat(
            Stream.of(A),
            IntStream.range(0, count)
                .mapToObj(i -> (i % 2 == 0 ? B : C).withEffectiveAt(DECEMBER + i)))
        .toList();
  }

  private static List<Zone> backAndForth(int count) {
    return IntStream.range(0, count)
        .boxed()
        .flatMap(i -> Stream.of(i % 2 == 0 ? B : C, A.withEffectiveAt(DECEMBER + count + i)))
        .toList();
  }

  private static List<Zone> file(Random random, String id) {
    List<Zone> file = new ArrayList<>();
    for (int rows = random.nextInt(1, 5); rows > 0; rows--) {
      Zone zone = renamed(List.of(A, B, C, GONE).get(random.nextInt(4)), id);
      file.add(random.nextInt(3) == 0 ? zone : zone.withEffectiveAt(NOW + random.nextInt(-2, 4)));
    }
    return file;
  }

  /// The rows that no later one overrides.
  private static List<Zone> standing(List<Zone> file) {
    List<Zone> stand = new ArrayList<>();
    for (Zone zone : file) {
      stand.removeIf(earlier -> date(earlier) >= date(zone));
      stand.add(zone);
    }
    return stand;
  }

  private static boolean isRunIn(List<Zone> history, List<Zone> file) {
    List<Zone> run = shapesOnly(file);
    return file.stream().filter(zone -> date(zone) <= NOW).count() > 1
        && Collections.indexOfSubList(shapesOnly(history), run) >= 0;
  }

  private static List<Zone> shapesOnly(List<Zone> states) {
    List<Zone> shapes = new ArrayList<>();
    states.stream()
        .filter(zone -> !zone.deleted() && (shapes.isEmpty() || !shapes.getLast().equals(zone)))
        .forEachOrdered(shapes::add);
    return shapes;
  }

  private static boolean isDatedPartOf(List<Zone> history, List<Zone> file) {
    List<Zone> stand = standing(file);
    return date(stand.getFirst()) > Long.MIN_VALUE
        && date(stand.getFirst()) <= NOW
        && history.contains(stand.getFirst())
        && stand.stream().allMatch(zone -> zone.deleted() || history.contains(zone));
  }

  private static List<String> describe(List<Zone> zones) {
    List<Shape> shapes = Stream.of(GONE, A, B, C).map(Zone::shape).toList();
    return zones.stream()
        .map(zone -> "-ABC".charAt(shapes.indexOf(zone.shape())) + "@" + zone.effectiveAtMillis())
        .toList();
  }

  private static long date(Zone zone) {
    return zone.effectiveAtMillis() == null ? Long.MIN_VALUE : zone.effectiveAtMillis();
  }

  private static Zone renamed(Zone zone, String id) {
    return new Zone(
        "acme", id, zone.shape(), zone.rules(), zone.effectiveAtMillis(), zone.propertiesJson());
  }

  private SavedZones saved() {
    return new SavedZones(store.catalog(), store.version(), NOW);
  }

  private List<Zone> history(String id) {
    return saved().revisions("acme", id).stream().map(ZoneRevision::zone).toList();
  }

  private List<Zone> export(String id) {
    return saved().get("acme", id).stream()
        .flatMap(zone -> Stream.concat(Stream.of(zone.shown()), zone.pending().stream()))
        .map(ZoneRevision::zone)
        .toList();
  }

  private Shape shapeAt(String id, long timeMillis) {
    Revisions revisions = store.catalog().revisions();
    int zone = revisions.find("acme", id);
    int revision =
        zone < 0 ? zone : revisions.governing(zone, ZoneView.at(store.version(), timeMillis));
    return revision < 0 ? null : revisions.read(revision).zone().shape();
  }

  private EditOutcome save(Zone... zones) throws IOException {
    return save(List.of(zones));
  }

  private EditOutcome save(List<Zone> zones) throws IOException {
    return commit(stage(zones));
  }

  private StagedZones stage(List<Zone> zones) {
    return new StagedZones(store.catalog(), NOW).addAll(zones);
  }

  private EditOutcome commit(StagedZones edit) throws IOException {
    long[] staged = new long[edit.earlierStages().size()];
    for (int i = 0; i < staged.length; i++) {
      staged[i] = store.append(edit.earlierStages().get(i)).version();
    }
    return store.append(CatalogRecords.commit(NOW, staged, edit.lastStage(), null, rules));
  }
}
