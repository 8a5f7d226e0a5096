package dev.waypost.catalog;

import static dev.waypost.catalog.OpenStore.A;
import static dev.waypost.catalog.OpenStore.B;
import static dev.waypost.catalog.OpenStore.C;
import static dev.waypost.catalog.OpenStore.GONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.catalog.EditOutcome.Status;
import dev.waypost.geo.EditRules;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Tuning;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GenerationsTest {
  private static final long MEMORY_BYTES = 64 << 20;
  private static final int FIRST_FRAME = 8;

  private OpenGenerations node;
  private OpenGenerations other;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    node = new OpenGenerations(folder.resolve("node"), MEMORY_BYTES);
    other = new OpenGenerations(folder.resolve("other"), 0);
  }

  @AfterEach
  void close() throws IOException {
    node.close();
    other.close();
  }

  @Test
  void whatIsKeptHasItsNumberVersionTimeAndEditor() throws IOException {
    var editor = new Editor("k1", "dispatch");
    node.save(1000, A);
    node.all.append(CatalogRecords.signed(editor, node.edit(2000, B)));
    node.save(3000, named("yard", 0));
    node.save(4000, named("gate", 0));
    node.save(5000, C);

    node.compactAt(4500);

    assertThat(history())
        .containsExactly(new ZoneRevision(B, 2, 2, 2000), new ZoneRevision(C, 3, 5, 5000));
    assertThat(node.store().editor(2)).contains(editor);
    assertThat(node.store().has(1)).isFalse();
    assertThat(node.store().outcome(5)).isEqualTo(new EditOutcome(5, Status.APPLIED, 1, 0, 0));
    assertThat(node.store().catalog().versionAt(0)).as("no view before the horizon").isEqualTo(4);
    assertThat(node.save(6000, A).version()).isEqualTo(7);
    assertThat(history().getLast().number()).isEqualTo(4);
  }

  @Test
  void generationsShareOneBudgetOfMemoryAndGiveItBack(@TempDir Path folder) throws IOException {
    long budgetBytes = 400_000;
    try (var tight = new OpenGenerations(folder, budgetBytes)) {
      tight.save(
          1000, IntStream.range(0, 2_000).mapToObj(i -> named("z" + i, 0)).toArray(Zone[]::new));
      long aloneBytes = tight.store().heldBytes();
      assertThat(aloneBytes).isGreaterThan(budgetBytes);

      tight.compactAt(2000);
      assertThat(tight.all.held()).hasSize(2);
      assertThat(tight.all.held().stream().mapToLong(ZoneStore::heldBytes).sum())
          .isLessThanOrEqualTo(2 * budgetBytes);

      tight.all.releaseBefore(1);
      tight.compactAt(3000);
      assertThat(tight.store().heldBytes()).isGreaterThan(aloneBytes / 2);
      assertThat(tight.store().catalog().revisions().count()).isEqualTo(2_000);
    }
  }

  @Test
  void numbersGoOnThroughErasuresAndCompactions() throws IOException {
    node.save(1000, A);
    node.save(2000, GONE);
    eraseAll();
    assertThat(numbers()).isEmpty();

    node.save(3000, B);
    node.save(4000, C);
    assertThat(numbers()).containsExactly(3, 4);

    node.compactAt(4500);
    node.save(5000, GONE);
    eraseAll();
    node.reopen();
    String stub = node.store().catalog().revisions().id(0);
    assertThat(node.save(6000, named(stub, 0)).changed()).isZero();
    node.save(7000, A);
    assertThat(numbers()).containsExactly(6);
  }

  private void eraseAll() throws IOException {
    int last = node.store().catalog().revisions().count() - 1;
    node.all.append(CatalogRecords.end(node.store().horizon().erasing(List.of(last))));
  }

  @Test
  void anIdStartsAgainOnlyOnceAllItsHistoryIsGone() throws IOException {
    node.save(1000, A);
    node.save(2000, GONE);
    node.compactAt(1999);
    node.save(3000, B);
    assertThat(numbers()).containsExactly(1, 2, 3);

    node.save(4000, GONE);
    Horizon horizon = node.horizonAt(4000);
    node.all.copyAhead(horizon, Long.MAX_VALUE);
    node.save(5000, C);
    node.all.append(CatalogRecords.end(horizon));
    assertThat(numbers()).as("back while it was being left out").containsExactly(5);

    node.save(6000, GONE);
    node.compactAt(6000);
    assertThat(node.store().saved().has("acme", "dock")).isFalse();
    assertThat(node.store().saved().bytes("acme")).isZero();
    node.save(7000, A);
    assertThat(numbers()).containsExactly(1);
  }

  @Test
  void aDeletionKeepsTheNumbersGoingUntilItIsForgotten() throws IOException {
    node.save(1000, A);
    node.save(2000, GONE.withEffectiveAt(1500));
    node.all.append(CatalogRecords.end(node.horizonAt(5000, 1999)));

    assertThat(numbers()).containsExactly(2);
    assertThat(node.store().catalog().zoneCount(5000)).isZero();
    assertThat(node.save(6000, GONE).changed()).isZero();
    node.save(7000, A);
    assertThat(numbers()).containsExactly(2, 3);
    assertThat(node.store().catalog().zoneCount(7000)).isOne();
  }

  @Test
  void aShapeStaysUntilTheDateOfItsSuccessorHasPassedTheHorizon() throws IOException {
    node.save(1000, A, GONE.withEffectiveAt(9000));

    node.compactAt(8999);
    assertThat(numbers()).containsExactly(1, 2);
    node.compactAt(9000);
    assertThat(numbers()).isEmpty();
  }

  @Test
  void aGenerationThatWasSetAsideUnfinishedComesBackWithTheSameRevisions() throws IOException {
    for (OpenGenerations each : List.of(node, other)) {
      each.save(500, named("gate", 0));
      each.compactAt(600);
      each.save(1000, A);
      each.save(2000, B);
    }
    other.save(3000, C, named("yard", 0));
    other.all.append(CatalogRecords.settings(4000, new OperatorSettings("acme", true)));
    other.all.append(CatalogRecords.tuning(5000, "acme", Tuning.ofAccuracy(70)));
    other.save(6000, C);
    other.save(7000, GONE);
    ZoneStore whole = other.store();
    other.compactAt(2500);
    node.fetch(other.store());
    node.all.releaseBefore(2);

    node.all.bringBack();

    ZoneStore back = node.all.logging(whole.version()).orElseThrow();
    assertThat(back.successor()).isEqualTo(whole.successor());
    for (int handle = 0; handle < whole.catalog().revisions().count(); handle++) {
      assertThat(back.catalog().revisions().read(handle))
          .isEqualTo(whole.catalog().revisions().read(handle));
    }
    for (long version = whole.firstLogged(); version <= whole.version(); version++) {
      assertThat(back.at(version).operators()).isEqualTo(whole.at(version).operators());
      assertThat(back.catalog().editTimeMillis(version))
          .isEqualTo(whole.catalog().editTimeMillis(version));
    }
  }

  @Test
  void anImportHasTheSameOutcomeWhetherOrNotItsHistoryWasDropped() throws IOException {
    List<List<Zone>> files =
        List.of(
            List.of(A.withEffectiveAt(100)),
            List.of(A.withEffectiveAt(200), B.withEffectiveAt(300)),
            List.of(A, B),
            List.of(B.withEffectiveAt(400).withEffectiveUntil(500L)));
    long now = 1000;
    for (List<Zone> file : files) {
      node.save(++now, file.toArray(Zone[]::new));
      for (Zone edit : List.of(C, A, C)) {
        node.save(++now, edit);
        node.compactAt(now);
      }
      node.reopen();
      assertThat(numbers()).hasSize(1);
      assertThat(node.save(++now, file.toArray(Zone[]::new)).changed()).as("%s", file).isZero();
    }

    Zone correction = B.withEffectiveAt(50);
    node.stage(now, List.of(correction)).requireClearOfDroppedHistory();
    assertThat(node.save(now, correction).changed()).isOne();
  }

  @Test
  void historyThatLeftNoTraceIsRefusedIfItWouldUndoAnEdit() throws IOException {
    List<Zone> table = List.of(A.withEffectiveAt(100), B.withEffectiveAt(200));
    node.save(1000, table.toArray(Zone[]::new));
    node.all.append(CatalogRecords.end(new Horizon(1, 1, 1500, 0)));
    node.save(2000, C);

    node.stage(3000, table).requireClearOfDroppedHistory();
    assertThat(node.save(3000, table.toArray(Zone[]::new)).changed()).isZero();
    assertThatThrownBy(
            node.stage(3000, List.of(table.getFirst().withEffectiveUntil(9000L)))
                ::requireClearOfDroppedHistory)
        .hasMessageContaining("zone dock is dated before");
  }

  @Test
  void anOperatorsPastIsWholeBackToTheLastOfItsOwnDatesThatAHorizonHasPassed() throws IOException {
    node.save(1000, A.withEffectiveUntil(1500L), Zone.of("zeta", "yard", A.shape()));
    node.compactAt(2000);
    node.save(3000, Zone.of("zeta", "yard", B.shape()));
    node.compactAt(4000);
    node.store().checkpoint(4000);
    node.reopen();

    assertThat(Stream.of("acme", "zeta", "new").map(node.store().catalog()::wholeFromMillis))
        .containsExactly(1500L, Long.MIN_VALUE, Long.MIN_VALUE);
  }

  @Test
  void operatorsOutliveTheirZones() throws IOException {
    node.save(1000, A);
    node.save(2000, GONE);
    node.all.append(CatalogRecords.settings(3000, new OperatorSettings("zeta", true)));
    node.all.append(CatalogRecords.tuning(4000, "zeta", Tuning.ofAccuracy(70)));

    node.compactAt(3000);

    assertThat(node.store().at(3).operators())
        .containsExactly(new OperatorSettings("acme", false), new OperatorSettings("zeta", true));
    assertThat(node.store().saved().operator("zeta"))
        .contains(new OperatorSettings("zeta", true, 70));
  }

  @Test
  void anEditFromTheLastGenerationChangesNothingIfItNamesHandlesOrStages() throws IOException {
    for (int generation = 0; generation < 2; generation++) {
      long now = 10_000L * generation;
      node.save(now + 1000, A);
      node.save(now + 2000, B, named("yard", 0));
      byte[] byHandle = node.edit(now + 3000, A);
      byte[] spelledOut = node.edit(now + 3000, named("new" + generation, 0));
      byte[] stage = node.stage(now + 3000, List.of(C)).lastStage();
      long[] staged = {node.all.append(stage).version()};
      byte[] commit =
          CatalogRecords.commit(now, staged, CatalogRecords.nothing(), null, EditRules.SCHEDULE);

      node.compactAt(now + 2000);

      assertThat(node.all.append(byHandle).status()).isEqualTo(Status.INCOMPLETE);
      assertThat(node.all.append(commit).status()).isEqualTo(Status.INCOMPLETE);
      assertThat(history()).extracting(ZoneRevision::zone).containsExactly(B);
      assertThat(node.all.append(spelledOut).changed()).isOne();
      assertThat(node.save(now + 4000, B).unchanged()).as("by its new handle").isOne();
    }
  }

  @Test
  void everyStageOfALargeEditSaysWhoseHandlesItHas() throws IOException {
    node.save(1000, A);
    node.compactAt(1000);
    List<Zone> zones = List.of(A, named("one", 1_000_000), named("two", 1_000_000), A);

    assertThat(saveInStages(2000, zones)).isEqualTo(new EditOutcome(4, Status.APPLIED, 2, 2, 0));
  }

  @Test
  void aLargeEditIsCarriedInPartsAndStillShowsAllAtOnce() throws IOException {
    node.save(1000, A);
    List<Zone> zones = IntStream.range(0, 50).mapToObj(i -> named("z" + i, 100_000)).toList();
    long version = saveInStages(2000, zones).version();

    node.compactAt(1000);
    node.reopen();

    assertThat(node.store().at(version - 1).export("acme")).hasSize(1);
    assertThat(node.store().at(version).export("acme").skip(1).map(each -> each.shown().zone()))
        .containsExactlyElementsOf(zones);
    assertThat(node.store().stored(1, Integer.MAX_VALUE))
        .allMatch(record -> record.length <= StagedZones.MAX_STAGE_BYTES);
  }

  @Test
  void revisionsThatShareALargeRecordGoOnSharingIt() throws IOException {
    node.save(1000, A, named("dock", 100_000).withEffectiveAt(1_000_000));
    node.save(1500, B, named("dock", 200_000), A, named("dock", 200_000));
    for (int i = 0; i < 20; i++) {
      node.save(2000 + i, i % 2 == 0 ? B : C);
    }
    List<ZoneRevision> before = history();
    long bytes = node.store().journalBytes();

    node.compactAt(1000);

    assertThat(history()).hasSizeGreaterThan(40).isEqualTo(before);
    assertThat(node.store().journalBytes()).isLessThan(bytes + 2000);
  }

  @Test
  void anEndThatDoesNotFitEndsNothing() throws IOException {
    node.save(1000, A);
    node.save(2000, B);
    node.compactAt(2000);

    for (Horizon wrong :
        List.of(
            new Horizon(1, 2, 2000, 0),
            new Horizon(3, 2, 2000, 0),
            new Horizon(2, 1, 2000, 0),
            new Horizon(2, 2, 1999, 0),
            new Horizon(2, 99, 2000, 0))) {
      assertThat(node.all.append(CatalogRecords.end(wrong)).status()).isEqualTo(Status.INCOMPLETE);
    }
    assertThat(node.store().horizon().generation()).isOne();
  }

  @Test
  void aRecordOutOfItsPlaceIsRefusedAndNotStored() throws IOException {
    node.save(1000, A);
    Horizon horizon = node.horizonAt(1000);
    byte[] edit = node.edit(2000, B);

    assertThatThrownBy(() -> node.all.append(CatalogRecords.head(horizon)))
        .hasMessageContaining("cannot follow");
    assertThatThrownBy(() -> node.all.receive(horizon, 1, edit))
        .hasMessageContaining("cannot follow");
    node.reopen();
    assertThat(node.all.append(edit).version()).isEqualTo(2);
  }

  @Test
  void aCompactionThatIsCutShortAtAnyByteIsFinishedOnOpening() throws IOException {
    node.save(1000, A);
    node.save(2000, B);
    node.save(3000, C);
    node.compactAt(2000);
    Horizon horizon = node.store().horizon();
    List<byte[]> whole = stored(node);

    for (long kept = node.store().journalBytes(); kept >= 0; kept--) {
      node.crash(horizon, kept);
      assertThat(stored(node)).as("cut at %d", kept).containsExactlyElementsOf(whole);
    }
    assertThat(numbers()).containsExactly(2, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOnlyCopyIsRefusedUnchangedIfAnyByteOfItIsDamaged(boolean compacted) throws IOException {
    node.save(1000, A);
    if (compacted) {
      node.compactAt(1500);
      node.all.releaseBefore(1);
    }
    node.save(2000, B);
    long version = node.store().version();
    long end = node.store().journalBytes();
    Path journal = node.journal(node.store().horizon());
    node.close();
    byte[] bytes = Files.readAllBytes(journal);

    for (int at = FIRST_FRAME; at < end; at++) {
      bytes[at] ^= 1;
      Files.write(journal, bytes);
      assertThatThrownBy(() -> Generations.load(node.folder, 0, IndexOptions.DEFAULT).open(version))
          .hasMessageStartingWith(journal + " is damaged");
      assertThat(journal).hasBinaryContent(bytes);
      bytes[at] ^= 1;
    }

    Files.write(journal, bytes);
    node.all = Generations.load(node.folder, 0, IndexOptions.DEFAULT).open(version);
    assertThat(node.store().version()).isEqualTo(version);
  }

  @Test
  void whatWasCutOffStaysUntilItsGenerationGoes() throws IOException {
    node.save(1000, A);
    Path journal = node.journal(Horizon.NONE);
    node.close();
    byte[] bytes = Files.readAllBytes(journal);
    bytes[FIRST_FRAME] ^= 1;
    Files.write(journal, bytes);

    node.open();
    node.reopen();
    node.save(1000, A);
    assertThat(new CutEnds(journal).files()).hasSize(1);

    eraseAll();
    node.all.releaseBefore(1);
    assertThat(new CutEnds(journal).files()).isEmpty();
  }

  @Test
  void aCopyForAnotherHorizonIsThrownAway() throws IOException {
    node.save(1000, A);
    node.save(2000, B);
    Horizon expected = node.horizonAt(1000);
    node.all.copyAhead(expected, Long.MAX_VALUE);

    node.compactAt(2000);

    assertThat(numbers()).containsExactly(2);
    assertThat(node.journal(expected).getParent()).doesNotExist();
  }

  @Test
  void aCopyOfVersionsThatWereLostAndMadeAnewIsThrownAway() throws IOException {
    node.save(1000, A);
    long bytes = node.store().journalBytes();
    node.save(2000, B);
    Horizon horizon = node.horizonAt(1000);
    node.all.copyAhead(horizon, Long.MAX_VALUE);

    node.crash(Horizon.NONE, bytes);
    node.save(3000, C);
    node.all.append(CatalogRecords.end(horizon));

    assertThat(history()).extracting(ZoneRevision::zone).containsExactly(A, C);
  }

  @Test
  void editsAreRefusedUntilTheCopyCanBeMade() throws IOException {
    node.save(1000, A);
    Horizon horizon = node.horizonAt(1000);
    Path obstacle = Files.createFile(node.journal(horizon).getParent());
    byte[] edit = node.edit(2000, B);

    assertThatThrownBy(() -> node.all.append(CatalogRecords.end(horizon)))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(() -> node.all.append(edit)).isInstanceOf(IOException.class);
    assertThat(node.store().version()).isEqualTo(2);
    Files.delete(obstacle);

    assertThat(node.all.append(edit).version()).isEqualTo(3);
    assertThat(numbers()).containsExactly(1, 2);
  }

  @Test
  void theLogIsServedAcrossGenerationsUntilTheyAreReleased() throws IOException {
    node.save(1000, A);
    node.save(2000, B);
    node.compactAt(2000);
    node.save(3000, C);

    while (other.store().version() < 4) {
      other.all.append(node.all.records(other.store().version() + 1, 0).getFirst());
    }
    assertThat(stored(other)).containsExactlyElementsOf(stored(node));

    node.all.releaseBefore(99);
    node.reopen();
    assertThat(node.all.records(3, 0)).isEmpty();
    assertThat(node.all.records(4, 0)).hasSize(1);
    assertThat(DurableFiles.list(node.folder))
        .containsExactly(node.journal(node.store().horizon()).getParent());
  }

  @Test
  void aNodeStartsFromASnapshotAndFetchesAgainWhatItsDiskLoses() throws IOException {
    node.save(1000, A);
    node.save(2000, B);
    node.compactAt(2000);
    node.save(3000, C);

    other.fetch(node.store());
    other.all.releaseBefore(1);
    other.crash(node.store().horizon(), 60);
    assertThat(other.store().version()).as("half a snapshot is none").isZero();
    assertThat(other.all.wanted(node.store().horizon())).isEqualTo(2);
    other.fetch(node.store());

    assertThat(other.store().saved().revisions("acme", "dock")).isEqualTo(history());
  }

  @Test
  void aDamagedSnapshotIsMendedFromAnotherNode() throws IOException {
    node.save(1000, A);
    node.save(2000, B);
    node.compactAt(2000);
    other.fetch(node.store());
    ZoneStore damaged = other.store();
    try (var file = new RandomAccessFile(other.journal(damaged.horizon()).toFile(), "rw")) {
      file.seek(damaged.catalog().revisions().record(0) + 16);
      file.writeLong(-1);
    }

    damaged.newCheck(place -> node.store().stored(place, 0).getFirst()).scrub(1 << 20);

    assertThat(stored(other)).containsExactlyElementsOf(stored(node));
  }

  @Test
  void aCopyMadeWhileEditsGoOnIsTheSameAsOneMadeAtTheEnd() throws Exception {
    node.save(1000, A);
    node.save(2000, B);
    Horizon horizon = node.horizonAt(2000);
    var stop = new AtomicBoolean();
    var copier =
        new FutureTask<Void>(
            () -> {
              while (!stop.get()) {
                node.all.copyAhead(horizon, 7);
                LockSupport.parkNanos(10_000);
              }
              return null;
            });
    Thread.ofPlatform().daemon().start(copier);
    for (int i = 0; i < 3000; i++) {
      node.save(3000 + i, named("z" + i % 100, i % 7));
      node.all.append(CatalogRecords.tuning(3000 + i, "acme", Tuning.ofAccuracy(i)));
    }
    node.all.append(CatalogRecords.end(horizon));
    stop.set(true);
    copier.get();

    other.fetch(node.all.held().getFirst());

    assertThat(other.store().horizon()).isEqualTo(horizon);
    assertThat(stored(other).toArray()).isEqualTo(stored(node).toArray());
  }

  @Test
  void compactingIsWorthwhileOnceAQuarterCanGo() throws IOException {
    Zone[] zones = IntStream.range(0, 100).mapToObj(i -> named("z" + i, 999)).toArray(Zone[]::new);
    node.save(1000, zones);
    node.compactAt(1000);
    for (int i = 0; i < 20; i++) {
      node.save(2000 + i, Zone.deletion("acme", "z" + i));
    }

    assertThat(node.all.worthwhileHorizon(999, 999)).isEmpty();
    assertThat(node.all.worthwhileHorizon(2014, 2014)).isEmpty();
    assertThat(node.all.worthwhileHorizon(2015, 2015)).contains(node.horizonAt(2015));
  }

  private EditOutcome saveInStages(long timeMillis, List<Zone> zones) throws IOException {
    StagedZones staged = node.stage(timeMillis, zones);
    long[] versions = new long[staged.earlierStages().size()];
    for (int i = 0; i < versions.length; i++) {
      versions[i] = node.all.append(staged.earlierStages().get(i)).version();
    }
    return node.all.append(
        CatalogRecords.commit(timeMillis, versions, staged.lastStage(), null, EditRules.SCHEDULE));
  }

  private static Zone named(String id, int noteLength) {
    String properties = "{\"note\":\"" + "x".repeat(noteLength) + "\"}";
    return new Zone("acme", id, A.shape(), ZoneRules.DEFAULT, null, properties);
  }

  private List<ZoneRevision> history() {
    return node.store().saved().revisions("acme", "dock");
  }

  private List<Integer> numbers() {
    return history().stream().map(ZoneRevision::number).toList();
  }

  private static List<byte[]> stored(OpenGenerations of) {
    return of.store().stored(1, Integer.MAX_VALUE);
  }
}
