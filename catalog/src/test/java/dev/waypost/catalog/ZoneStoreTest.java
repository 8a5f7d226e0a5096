package dev.waypost.catalog;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import dev.waypost.catalog.EditOutcome.Status;
import dev.waypost.geo.EditRules;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.shape.InvalidZoneException;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneCodec;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.geo.zone.ZoneView;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;

class ZoneStoreTest extends OpenStore {

  @Test
  void aFillThatWasCutShortIsFinishedByTheNext(@TempDir Path other) throws IOException {
    save(A);
    save(B);
    save(C);
    List<byte[]> records = store.records(1, Integer.MAX_VALUE);

    ZoneStore.fill(other, records.subList(0, 2).iterator());
    ZoneStore.fill(other, records.iterator());

    try (ZoneStore copy = ZoneStore.open(other)) {
      assertThat(copy.version()).isEqualTo(3);
      assertThat(copy.saved().revisions("acme", "dock"))
          .isEqualTo(store.saved().revisions("acme", "dock"));
    }
  }

  @Test
  void revisionsCountOnThroughADelete() throws IOException {
    save(A);
    save(GONE);
    assertThat(store.saved().get("acme", "dock")).isEmpty();
    save(A);

    assertThat(store.saved().revisions("acme", "dock"))
        .containsExactly(
            new ZoneRevision(A, 1, 1, 1000),
            new ZoneRevision(GONE, 2, 2, 2000),
            new ZoneRevision(A, 3, 3, 3000));
    assertThat(store.at(2).export("acme")).isEmpty();
    assertThat(store.saved().get("other", "dock")).isEmpty();
    assertThat(store.catalog().versionAt(2999)).isEqualTo(2);
    assertThat(store.catalog().versionAt(999)).isZero();
  }

  @Test
  void whatIsAlreadyThereMakesNoRevision() throws IOException {
    assertThat(save(GONE).changed()).isZero();
    assertThat(save(GONE, A, A, B).changed()).isEqualTo(2);
    assertThat(save(GONE, A, A, B)).isEqualTo(new EditOutcome(3, Status.APPLIED, 0, 4, 0));
    assertThat(save(B).changed()).isZero();
    assertThat(save(A, B, C).changed()).as("a history that grew").isEqualTo(1);
    assertThat(save(A, B).changed()).as("an older copy of it").isZero();
    assertThat(save(A).changed()).as("going back to an old shape").isEqualTo(1);
    assertThat(save(GONE, GONE).changed()).isEqualTo(1);
    assertThat(save(GONE).changed()).isZero();
  }

  @Test
  void datedHistoryIsKnownInAnyNumberOfRequests() throws IOException {
    Zone first = A.withEffectiveAt(100);
    Zone second = B.withEffectiveAt(200);
    save(first, second, GONE.withEffectiveAt(300));

    assertThat(save(first).changed()).isZero();
    assertThat(save(second, GONE.withEffectiveAt(300), C.withEffectiveAt(400)).changed())
        .isEqualTo(1);
    save(GONE);
    assertThat(save(first).changed()).as("put back after a delete").isEqualTo(1);
  }

  @Test
  void aConditionalEditNeedsItsRevision() throws IOException {
    assertThat(saveIf(Precondition.ANY, A).status()).isEqualTo(Status.PRECONDITION_FAILED);
    assertThat(saveIf(Precondition.ABSENT, A).changed()).isEqualTo(1);
    assertThat(saveIf(1, B).changed()).isEqualTo(1);
    assertThat(saveIf(1, C)).isEqualTo(new EditOutcome(4, Status.PRECONDITION_FAILED, 0, 0, 2));
    assertThat(saveIf(Precondition.ANY, GONE).changed()).isEqualTo(1);
  }

  @Test
  void aLargeEditShowsAllAtOnceAndTheSameOnACopy(@TempDir Path other) throws IOException {
    List<Zone> zones =
        IntStream.range(0, 100_000)
            .mapToObj(i -> Zone.of("acme", "z" + i, Shape.circle(i / 1000.0, 50, 20)))
            .toList();
    StagedZones edit = stage(zones);
    List<byte[]> stages = edit.earlierStages();
    assertThat(stages).hasSize(3);
    long[] staged = new long[3];
    for (int i = 0; i < staged.length; i++) {
      staged[i] = store.append(stages.get(i)).version();
    }
    long settings =
        store.append(CatalogRecords.settings(5, new OperatorSettings("acme", true))).version();
    assertThat(store.saved().export("acme")).isEmpty();
    byte[] misdirected =
        CatalogRecords.commit(9, new long[] {settings}, edit.lastStage(), null, EditRules.SCHEDULE);
    assertThat(store.append(misdirected).status()).isEqualTo(Status.INCOMPLETE);
    store.append(CatalogRecords.commit(9, staged, edit.lastStage(), null, EditRules.SCHEDULE));

    try (ZoneStore copy = ZoneStore.open(other)) {
      while (copy.version() < store.version()) {
        for (byte[] record : store.records(copy.version() + 1, 1000)) {
          assertThat(copy.append(record)).isEqualTo(store.outcome(copy.version()));
        }
      }
    }
    // With this budget the index outgrows its memory and moves to files.
    try (ZoneStore copy = ZoneStore.open(other, 500_000, IndexOptions.DEFAULT)) {
      assertThat(copy.saved().export("acme").map(z -> z.shown().zone()).toList()).isEqualTo(zones);
      assertThat(copy.outcome(6).changed()).isEqualTo(zones.size());
      assertThat(copy.saved().operators()).containsExactly(new OperatorSettings("acme", true));
      assertThat(copy.at(1).operators()).isEmpty();
      Bounds box = new Bounds(10_000_000, 500_000_000, 10_010_000, 500_000_000);
      assertThat(copy.saved().inBoxes("acme", List.of(box), 9).map(r -> r.shown().zone().id()))
          .containsExactlyInAnyOrder("z1000", "z1001");
      Bounds wide = new Bounds(0, 500_000_000, 20_000_000, 500_000_000);
      assertThat(
              copy.saved()
                  .inBoxes("acme", List.of(wide), 400)
                  .map(r -> r.shown().zone().shape().bounds().westE7()))
          .as("some of 2,000, from both ends")
          .anyMatch(west -> west < 5_000_000)
          .anyMatch(west -> west > 15_000_000);
    }
  }

  @Test
  void aJournalCutAtAnyByteOpensAtItsLastWholeRecord() throws IOException {
    save(A);
    long firstEnd = store.journalBytes();
    save(B);
    long secondEnd = store.journalBytes();
    byte[] whole = Files.readAllBytes(journal());
    for (int length = 0; length <= secondEnd; length += length < 20 ? 1 : 7) {
      close();
      Files.write(journal(), Arrays.copyOf(whole, length));
      open();
      long expected = length >= secondEnd ? 2 : length >= firstEnd ? 1 : 0;
      assertThat(store.version()).as("cut at %d", length).isEqualTo(expected);
      assertThat(save(C).version()).isEqualTo(expected + 1);
    }
  }

  @Test
  void damageUnderAnOpenStoreReachesNoReaderAndIsMendedWithNoOtherNode() throws IOException {
    save(A);
    close();
    open();
    save(B);
    save(C);
    List<ZoneRevision> revisions = List.copyOf(store.saved().revisions("acme", "dock"));
    byte[] sound = Files.readAllBytes(journal());

    overwrite(8, new byte[(int) store.journalBytes() - 8]);

    assertThat(store.saved().revisions("acme", "dock")).isEqualTo(revisions);
    JournalCheck check = store.newCheck(_ -> fail("there is no other node"));
    check.scrub(1 << 20);
    assertThat(journal()).hasBinaryContent(sound);

    Files.write(journal(), new byte[0]);
    check.scrub(1 << 20);
    close();
    open();
    assertThat(store.saved().revisions("acme", "dock")).isEqualTo(revisions);
  }

  @Test
  void aJournalThatOutgrowsMemoryIsMendedFromOtherNodes() throws IOException {
    close();
    store = ZoneStore.open(folder, 100_000, IndexOptions.DEFAULT);
    for (int i = 0; i < 4_000; i++) {
      save(i % 2 == 0 ? A : B);
    }
    List<byte[]> records = store.records(1, Integer.MAX_VALUE);

    overwrite(8, new byte[1_000]);

    assertThatThrownBy(() -> store.records(1, 1)).hasMessageContaining("damaged");
    store.newCheck(version -> records.get((int) version - 1)).scrub(1 << 20);
    assertThat(store.records(1, Integer.MAX_VALUE)).containsExactlyElementsOf(records);
  }

  @Test
  void damageToAJournalThatOutgrowsMemoryReachesNoJudging() throws IOException {
    reopenWithNoMemory();
    save(A);
    var revisions = store.catalog().revisions();
    Bounds sound = revisions.bounds(0);
    byte[] record = store.records(1, 1).getFirst();

    overwrite(ZoneCodec.shapeAddress(revisions.records(), revisions.record(0)), new byte[16]);

    assertThatThrownBy(() -> revisions.bounds(0)).hasMessageContaining("damaged");
    var tries = new AtomicInteger();
    store.newCheck(
        _ -> {
          if (tries.getAndIncrement() == 0) {
            throw new IOException("the other nodes are down");
          }
          return record;
        });
    assertThat(revisions.bounds(0)).isEqualTo(sound);
    assertThat(tries).hasValue(2);
  }

  @Test
  void norDoesDamageToALargeZoneThatIsInUse() throws IOException {
    reopenWithNoMemory();
    Geometry disc = new GeometryFactory().createPoint(new Coordinate(21, 52)).buffer(1, 1_250);
    save(Zone.of("acme", "county", Shape.of(disc, 0)));
    byte[] record = store.records(1, 1).getFirst();
    store.newCheck(_ -> record);
    var revisions = store.catalog().revisions();
    Zone sound = revisions.read(0).zone();
    long address = revisions.record(0);
    assertThat(revisions.operator(0)).isEqualTo("acme");

    overwrite(address + 1_024, new byte[ZoneCodec.length(revisions.records(), address) - 1_024]);

    assertThat(revisions.operator(0)).isEqualTo("acme");
    var probe = store.catalog().newProbe();
    probe.locate(store.catalog().operator("acme"), ZoneView.saved(1), 200_000_100, 520_000_000);
    assertThat(probe.entered().size()).isOne();
    assertThat(revisions.read(0).zone()).isEqualTo(sound);
  }

  @Test
  void aSearchOfAMappedJournalMendsTheShapesThatItTests() throws IOException {
    reopenWithNoMemory();
    save(Zone.of("acme", "dock", Shape.circle(21, 52, 100)));
    byte[] record = store.records(1, 1).getFirst();
    store.newCheck(_ -> record);
    var revisions = store.catalog().revisions();

    overwrite(ZoneCodec.shapeAddress(revisions.records(), revisions.record(0)) + 1, new byte[8]);

    var probe = store.catalog().newProbe();
    probe.locate(store.catalog().operator("acme"), ZoneView.saved(1), 210_000_000, 520_008_000);
    assertThat(probe.entered().size()).isEqualTo(1);
  }

  @Test
  void everyReadOfAMappedJournalIsRightWhereverItIsDamaged() throws IOException {
    close();
    store = ZoneStore.open(folder, 100_000, IndexOptions.DEFAULT);
    var random = new Random(1);
    List<Zone> zones = new ArrayList<>();
    for (int i = 0; i < 600; i++) {
      String note = "{\"note\":\"" + "x".repeat(random.nextInt(1, 900)) + "\"}";
      Shape shape = Shape.box(i / 10.0, 50, i / 10.0 + 0.05, 51);
      zones.add(new Zone("acme", "z" + i, shape, ZoneRules.DEFAULT, null, note));
      save(zones.getLast());
    }
    List<byte[]> records = store.records(1, Integer.MAX_VALUE);

    for (int round = 0; round < 2; round++) {
      store.newCheck(version -> records.get((int) version - 1));
      for (int i = 0; i < 40; i++) {
        overwrite(random.nextLong(8, store.journalBytes() - 3), new byte[] {1, 2, 3});
      }
      var revisions = store.catalog().revisions();
      assertThat(IntStream.range(0, 600).mapToObj(i -> revisions.read(i).zone())).isEqualTo(zones);
      store.newCheck(version -> records.get((int) version - 1)).scrub(1 << 20);
      reopenWithNoMemory();
    }
  }

  @Test
  void damageIsNeitherServedNorFollowedByOldRecords() throws IOException {
    reopenWithNoMemory();
    save(A);
    long firstEnd = store.journalBytes();
    save(B);
    save(C);
    overwrite(firstEnd + 30, new byte[] {99});
    assertThatThrownBy(() -> store.records(1, 1 << 20)).hasMessageContaining("damaged");

    close();
    open();
    assertThat(store.version()).isEqualTo(1);
    save(B);
    close();
    open();
    assertThat(store.version()).isEqualTo(2);
  }

  @Test
  void laterFormatsAreRefused() throws IOException {
    assertThatThrownBy(() -> store.append(new byte[] {99})).hasMessageContaining("newer node");
    assertThat(store.version()).isZero();
    overwrite(0, "WPZJ0002".getBytes(US_ASCII));
    assertThatThrownBy(() -> ZoneStore.open(folder)).hasMessageContaining("WPZJ0002");
  }

  @Test
  void aZoneLargerThanARecordIsRefusedByName() {
    String properties = "{\"note\":\"" + "x".repeat(2_000_000) + "\"}";
    Zone zone = new Zone("acme", "novel", A.shape(), ZoneRules.DEFAULT, null, properties);

    assertThatThrownBy(() -> stage(List.of(zone)))
        .isInstanceOf(InvalidZoneException.class)
        .hasMessageContaining("novel");
  }

  private void reopenWithNoMemory() throws IOException {
    close();
    store = ZoneStore.open(folder, 0, IndexOptions.DEFAULT);
  }

  private EditOutcome save(Zone... zones) throws IOException {
    return saveIf(null, zones);
  }

  private EditOutcome saveIf(Integer ifMatch, Zone... zones) throws IOException {
    byte[] stage = stage(List.of(zones)).lastStage();
    return store.append(
        CatalogRecords.commit(
            1000 * (store.version() + 1), new long[0], stage, ifMatch, EditRules.SCHEDULE));
  }

  private void overwrite(long offset, byte[] bytes) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(journal().toFile(), "rw")) {
      file.seek(offset);
      file.write(bytes);
    }
  }

  private Path journal() {
    return folder.resolve("zones.journal");
  }

  private StagedZones stage(List<Zone> zones) {
    return new StagedZones(store.catalog(), 1000 * store.version()).addAll(zones);
  }
}
