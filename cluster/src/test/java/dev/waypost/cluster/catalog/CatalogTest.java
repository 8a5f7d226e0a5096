package dev.waypost.cluster.catalog;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import dev.waypost.catalog.CatalogRecords;
import dev.waypost.catalog.EditOutcome;
import dev.waypost.catalog.SavedZones;
import dev.waypost.catalog.StagedZones;
import dev.waypost.catalog.ZoneStore;
import dev.waypost.cluster.clock.ClockReading;
import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.control.MemoryControl;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.identity.CheckedFile;
import dev.waypost.cluster.identity.NotRestored;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.peer.TestPeers;
import dev.waypost.cluster.raft.DamageException;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.raft.Voter;
import dev.waypost.geo.EditRules;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneCodec;
import dev.waypost.geo.zone.ZoneRevision;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.Erasure;
import dev.waypost.model.SlotRange;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class CatalogTest {
  private static final List<NodeId> NODES =
      IntStream.range(0, 5).mapToObj(i -> new NodeId("n" + i)).toList();
  private static final List<NodeId> REPLICAS = NODES.subList(0, 3);

  private record Running(Peers peers, RaftHost host, Catalog catalog) {}

  @TempDir Path folder;
  private final TestPeers network = new TestPeers();
  private final MemoryControl control = new MemoryControl();
  private final Map<Integer, Running> running = new HashMap<>();

  @AfterEach
  void stopAll() throws IOException {
    for (int node : List.copyOf(running.keySet())) {
      stop(node);
    }
    network.close();
  }

  @Test
  void editsReachEveryNodeThroughTheLossOfAParentAndOfACopy() throws Exception {
    GroupPlacement placement = GroupPlacement.of(GroupPlacement.CATALOG, SlotRange.ALL, REPLICAS);
    control.put(GroupPlacement.TABLE, GroupPlacement.CATALOG, placement);
    for (int node = 0; node < NODES.size(); node++) {
      start(node);
    }
    for (int node = 0; node < REPLICAS.size(); node++) {
      catalog(node).create(placement, REPLICAS);
    }
    String bulky = "{\"note\":\"" + "x".repeat(10_000) + "\"}";
    EditOutcome large =
        edit(4, IntStream.range(0, 400).mapToObj(i -> zone("z" + i, bulky)).toList(), null);
    assertThat(large.changed()).isEqualTo(400);
    assertThat(large.version()).as("staged in several records").isGreaterThan(2);

    running.get(0).host().group(GroupPlacement.CATALOG).checkpoint().get(30, SECONDS);
    stop(0);
    EditOutcome later = edit(3, List.of(zone("z0", "{}")), 1);
    assertThat(later.applied()).isTrue();
    assertThat(catalog(4).current().version()).isEqualTo(later.version());

    DurableFiles.deleteTree(folder.resolve("n0/catalog"));
    start(0);
    for (int node = 0; node < NODES.size(); node++) {
      catalog(node).await(later.version()).get(30, SECONDS);
      assertThat(catalog(node).store().records(1, Integer.MAX_VALUE))
          .containsExactlyElementsOf(catalog(1).store().records(1, Integer.MAX_VALUE));
    }
  }

  @Test
  void aNewNodeIsCurrentOnlyWithEveryRecordAndNeedsNoQuorumForIt() throws Exception {
    fill(0, 20_000);
    control.put(
        GroupPlacement.TABLE,
        GroupPlacement.CATALOG,
        GroupPlacement.of(GroupPlacement.CATALOG, SlotRange.ALL, REPLICAS));
    start(3);
    assertThat(catalog(3).isCurrent()).isFalse();
    start(0);

    await().atMost(60, SECONDS).pollInterval(Duration.ofMillis(1)).until(catalog(3)::isCurrent);

    assertThat(catalog(3).version()).isEqualTo(20_000);
  }

  @Test
  void anEditThatACompactionOvertakesIsMadeOnce() throws Exception {
    found(REPLICAS, 3);
    Zone depot = zone("depot", "{}");
    edit(0, List.of(zone("job", "{}"), depot, zone("other", "{}")), null);
    edit(0, List.of(Zone.deletion("acme", "job")), null);
    StagedZones staged = catalog(0).stage().addAll(List.of(depot, zone("new", "{}")));
    edit(0, List.of(zone("depot", "{\"name\":\"Between\"}")), null);
    compact(3);

    UUID id = UUID.randomUUID();
    EditOutcome outcome = edit(0, id, staged, null);

    assertThat(outcome.changed()).isEqualTo(2);
    assertThat(catalog(1).checked().revisions("acme", "depot").getLast().zone()).isEqualTo(depot);
    assertThat(edit(2, id, List.of(depot, zone("new", "{}")), null)).isEqualTo(outcome);
    edit(0, List.of(zone("last", "{}")), null);
    compact(3);
    assertThatThrownBy(() -> edit(1, id, List.of(depot), null))
        .hasMessageContaining("no longer kept");
  }

  @Test
  void aNodeThatMissedACompactionTakesItsSnapshotAndCanMendIt() throws Exception {
    found(REPLICAS, 4);
    long old = edit(3, List.of(zone("depot", "{}")), null).version();
    stop(3);
    Zone depot = zone("depot", "{\"name\":\"North gate\"}");
    edit(0, List.of(depot), null);
    compact(3);
    releaseOldGenerations();
    long last = edit(0, List.of(zone("yard", "{}")), null).version();

    start(3);
    catalog(3).await(last).get(30, SECONDS);
    damage(3, "North");

    assertThat(catalog(3).checked().revisions("acme", "depot"))
        .extracting(ZoneRevision::zone)
        .containsExactly(depot);
    assertThatThrownBy(() -> catalog(3).zonesAt(old + 1)).isInstanceOf(DamageException.class);
    catalog(3).generations().releaseEndedBefore(last);
    assertThat(folder.resolve("n3/catalog/zones.journal")).doesNotExist();
    assertThat(folder.resolve("n3/catalog/set-aside.journal"))
        .content(ISO_8859_1)
        .contains("depot");
  }

  @Test
  void aNodeThatOnlyPullsGetsEveryGenerationThatShardsMayNeed() throws Exception {
    found(REPLICAS, 5);
    edit(4, List.of(zone("depot", "{}")), null);
    stop(4);
    for (int i = 0; i < 3; i++) {
      edit(0, List.of(zone("depot", "{\"gate\":" + i + "}")), null);
      compact(0);
    }
    start(4);

    for (int node : List.of(3, 4)) {
      long newest = catalog(node).current().version();
      for (long version = 0; version <= newest; version++) {
        assertThat(catalog(node).zonesAt(version).horizon())
            .isEqualTo(catalog(0).zonesAt(version).horizon());
      }
    }
  }

  @Test
  void versionsThatASnapshotPassedOverAreNoDamageAndAreFetchedLater() throws Exception {
    found(REPLICAS, 4);
    long old = edit(3, List.of(zone("depot", "{}")), null).version();
    stop(3);
    compact(0);
    long between = edit(0, List.of(zone("yard", "{}")), null).version();
    compact(0);
    long last = catalog(2).current().version();
    catalog(2).await(last).get(30, SECONDS);
    stop(2);
    for (int node : List.of(0, 1)) {
      catalog(node).current();
      catalog(node).generations().releaseEndedBefore(last);
    }
    start(3);
    catalog(3).await(last).get(30, SECONDS);
    assertThatThrownBy(() -> catalog(3).zonesAt(old + 1)).isExactlyInstanceOf(IOException.class);

    start(2);

    await().atMost(30, SECONDS).until(() -> catalog(3).generations().firstMissed(0).isEmpty());
    assertThat(catalog(3).zonesAt(old + 1).horizon().generation()).isZero();
    assertThat(catalog(3).zonesAt(between).horizon().generation()).isOne();
  }

  /// As once every replica has moved on.
  private void releaseOldGenerations() {
    ZoneStore store = catalog(0).current();
    control.commit(
        CompactionPlan.in(control.view())
            .movedTo(store.horizon(), store.firstLogged(), 0)
            .replacing(control.view()));
  }

  /// Up to the present, and has so many nodes delete the old generation.
  private void compact(int nodes) throws Exception {
    ZoneStore store = catalog(0).current();
    int generation = store.horizon().generation() + 1;
    long now = System.currentTimeMillis();
    catalog(0).log(CatalogRecords.end(new Horizon(generation, store.version(), now, now)));
    catalog(0).log(CatalogRecords.nothing());
    for (int node = 0; node < nodes; node++) {
      catalog(node).current();
      catalog(node).generations().releaseBefore(generation);
    }
  }

  /// A log alone does not say whether its last entries were acknowledged. A copy does.
  @Test
  void anAcknowledgedEditIsInTheSavedCopiesOfMostReplicas() throws Exception {
    found(REPLICAS, 3);
    for (int i = 0; i < 30; i++) {
      long version = edit(i % 3, List.of(zone("z" + i, "{}")), null).version();

      assertThat(IntStream.range(0, 3).filter(node -> catalog(node).version() >= version))
          .hasSizeGreaterThan(1);
    }
  }

  @Test
  void noEditGetsALostVersionThatAnErasureCovers() throws Exception {
    found(NODES.subList(0, 1), 1);
    var erased = new ErasedZones(5, null);
    control.put(ErasedZones.TABLE, "acme", erased);

    edit(0, List.of(zone("depot", "{}")), null);

    assertThat(erased.restOf(catalog(0).checked().revisions("acme", "depot"))).hasSize(1);
  }

  @Test
  void aLateCopyOfAnEditUndoesNothing() throws Exception {
    found(REPLICAS, 3);
    UUID id = UUID.randomUUID();
    EditOutcome first = edit(0, id, List.of(zone("depot", "{}")), null);
    Zone later = zone("depot", "{\"name\":\"later\"}");
    edit(1, List.of(later), null);

    assertThat(edit(2, id, List.of(zone("depot", "{}")), null)).isEqualTo(first);
    assertThat(catalog(2).checked().revisions("acme", "depot").getLast().zone()).isEqualTo(later);
  }

  @Test
  void aNodeThatIsStillCopyingARestoredCatalogLosesNoEdit() throws Exception {
    for (int node = 0; node < 3; node++) {
      fill(node, 100_000);
    }
    found(REPLICAS, 3);
    catalog(0).current();
    start(3);
    assertThat(edit(3, List.of(zone("vault", "{}")), null).version()).isEqualTo(100_001);
    assertThat(catalog(0).checked().get("acme", "vault")).isPresent();
  }

  @Test
  void aRestoredGroupIsNeverBehindItsBackup() throws Exception {
    GroupPlacement placement =
        GroupPlacement.of(GroupPlacement.CATALOG, SlotRange.ALL, NODES.subList(0, 1));
    control.put(GroupPlacement.TABLE, GroupPlacement.CATALOG, placement);
    // The member that has the zones is down. A lone node that lacked them would not start.
    start(1);
    stop(1);
    start(0);
    Voter founder = Voter.founder(NODES.get(0));
    Catalog.found(running.get(0).host(), List.of(founder), founder, 7);
    stop(0);
    start(0);
    assertThatThrownBy(catalog(0)::current).isInstanceOf(CatalogUnavailableException.class);

    fill(1, 7);
    start(1);
    catalog(0).await(7).get(30, SECONDS);
    assertThat(edit(0, List.of(zone("vault", "{}")), null).version()).isEqualTo(8);
  }

  @Test
  void aGroupThatGoesOnFromOneReplicaKeepsWhatOtherNodesHold() throws Exception {
    fill(4, 3);
    found(NODES.subList(0, 1), 5);
    assertThat(edit(0, List.of(zone("vault", "{}")), null).version()).isEqualTo(4);
    assertThat(catalog(4).checked().get("acme", "vault")).isPresent();
  }

  @Test
  void versionsThatAShardHasLoggedAndNoNodeHoldsAreMadeAnew() throws Exception {
    fill(4, 3);
    found(REPLICAS, 5);

    catalog(1).awaitLogged(5).get(60, SECONDS);

    assertThat(catalog(0).current().records(1, Integer.MAX_VALUE))
        .hasSize(5)
        .containsAll(catalog(4).store().records(1, Integer.MAX_VALUE));
    assertThat(edit(0, List.of(zone("vault", "{}")), null).version()).isEqualTo(6);
  }

  /// It has fewer edits than the group has made without it, or more.
  @ParameterizedTest
  @CsvSource({"2, 0", "2, 5", "3, 0", "3, 5"})
  void editsThatOnlyOneNodeHasAreMadeAgainUnlessTheirZoneHasChanged(int node, int more)
      throws Exception {
    Change founding = new Change();
    Level.found(founding);
    control.commit(founding);
    found(REPLICAS, 4);
    catalog(node).await(edit(0, List.of(zone("gone", "{}")), null).version()).get(30, SECONDS);
    stop(node);
    Path state = folder.resolve("n" + node);
    Zone overtaken = zone("both", "{\"name\":\"lost\"}");
    List<Zone> lost = new ArrayList<>(List.of(overtaken, Zone.deletion("acme", "gone")));
    IntStream.rangeClosed(0, more).forEach(i -> lost.add(zone("new", "{\"n\":" + i + "}")));
    try (ZoneStore store = ZoneStore.open(state.resolve("catalog"))) {
      for (Zone zone : lost) {
        long now = System.currentTimeMillis();
        byte[] stage = new StagedZones(store.catalog(), now).addAll(List.of(zone)).lastStage();
        store.append(CatalogRecords.commit(now, new long[0], stage, null, EditRules.SCHEDULE));
      }
      store.append(CatalogRecords.settings(0, new OperatorSettings("acme", true)));
    }
    for (String id : List.of("both", "p", "q", "r", "s")) {
      edit(0, List.of(zone(id, "{}")), null);
    }

    start(node);
    catalog(node).forked().get(30, SECONDS);
    stop(node);
    start(node);
    List<Zone> kept = new ArrayList<>();
    new EditRescue(catalog(node), new NotRestored(state), (zones, _) -> kept.addAll(zones))
        .runOnce();

    SavedZones saved = catalog(0).checked();
    assertThat(kept).containsExactly(overtaken);
    assertThat(saved.revisions("acme", "both")).hasSize(1);
    assertThat(saved.revisions("acme", "new")).hasSize(more + 1);
    assertThat(saved.get("acme", "gone")).isEmpty();
    assertThat(saved.operator("acme").orElseThrow().strict()).isTrue();
    assertThat(catalog(node).store().records(1, Integer.MAX_VALUE))
        .containsExactlyElementsOf(catalog(0).store().records(1, Integer.MAX_VALUE));
    assertThat(catalog(0).forked()).isNotDone();
  }

  @Test
  void aLostZoneOfAnOperatorThatHasSinceBeenErasedIsNeitherMadeNorKept() throws Exception {
    found(NODES.subList(0, 1), 1);
    edit(0, List.of(zone("first", "{}")), null);
    var home = new LostEdits.Revised(1, List.of(ZoneCodec.encode(zone("home", "{}"))), 1);
    var next = new LostEdits.Revised(1, List.of(ZoneCodec.encode(zone("next", "{}"))), 2);
    Path waiting = DurableFiles.createDirectories(folder.resolve("n0/lost-edits"));
    CheckedFile.write(
        waiting.resolve("one.edits"),
        new LostEdits.Lot(List.of(), List.of(home, next), List.of(), false));
    control.put(ErasureOrders.ALL, "e1", new Erasure("e1", "acme", null, 0, 1, 1));
    control.put(ErasureOrders.OPEN, "e1", ErasureOrders.Stage.ERASING);

    List<Zone> kept = new ArrayList<>();
    new EditRescue(catalog(0), new NotRestored(folder), (zones, _) -> kept.addAll(zones)).runOnce();

    assertThat(waiting).isEmptyDirectory();
    assertThat(kept).isEmpty();
    assertThat(catalog(0).checked().get("acme", "home")).isEmpty();
    assertThat(catalog(0).checked().get("acme", "next")).as("a new operator's").isPresent();
  }

  /// Whether or not it was acknowledged, this replica has the same bytes.
  @Test
  void anEditThatIsDroppedBeforeItsCommitIsHeardOfIsKeptAndNotMade() throws Exception {
    found(NODES.subList(0, 1), 1);
    Zone depot = zone("depot", "{}");
    Zone retried = zone("retried", "{}");
    edit(0, List.of(retried), null);
    byte[] stage = catalog(0).stage().addAll(List.of(retried, depot)).lastStage();
    byte[] record = CatalogRecords.commit(0, new long[] {7}, stage, null, EditRules.SCHEDULE);
    var entry = ByteBuffer.wrap(CatalogMachine.entry(UUID.randomUUID(), 1, record));
    stop(0);
    Path own = folder.resolve("n0/catalog");
    try (LocalCopy copy = new LocalCopy(new CopyLoader(own), 0)) {
      new CatalogMachine(copy, new LostEdits(own)).onDropping(reader -> reader.read(entry));
    }
    start(0);

    List<Zone> kept = new ArrayList<>();
    new EditRescue(catalog(0), new NotRestored(folder), (zones, _) -> kept.addAll(zones)).runOnce();

    assertThat(kept).containsExactly(depot);
    assertThat(catalog(0).checked().get("acme", "depot")).isEmpty();
  }

  @Test
  void anAskerIsConfirmedByControlTablesThatThisNodeHadMissed() throws Exception {
    found(NODES.subList(0, 1), 1);
    var revoked = new Table<>("revoked", Boolean.class);
    control.miss(new Change().put(revoked, "key", true));
    var asker =
        new Catalog.Asker() {
          @Override
          public UUID id() {
            return new UUID(1, 1);
          }

          @Override
          public void confirm() {
            if (control.view().get(revoked, "key").isPresent()) {
              throw new IllegalStateException("revoked");
            }
          }
        };
    StagedZones zones = catalog(0).stage().addAll(List.of(zone("depot", "{}")));

    assertThatThrownBy(() -> catalog(0).edit(asker, zones, null, EditRules.SCHEDULE))
        .hasMessage("revoked");
    assertThat(catalog(0).current().version()).isZero();
  }

  @Test
  void damageToTheJournalIsNotServedAndIsMendedUnasked() throws Exception {
    found(REPLICAS, 3);
    Zone depot = zone("depot", "{\"name\":\"North gate\"}");
    long version = edit(0, List.of(depot), null).version();
    for (int node = 0; node < 3; node++) {
      catalog(node).await(version).get(30, SECONDS);
    }
    damage(0, "North");
    assertThat(catalog(0).checked().revisions("acme", "depot").getFirst().zone()).isEqualTo(depot);

    damage(1, "North");
    long deadline = System.nanoTime() + SECONDS.toNanos(30);
    List<ZoneRevision> unchecked = catalog(1).store().saved().revisions("acme", "depot");
    while (!unchecked.getFirst().zone().equals(depot) && System.nanoTime() < deadline) {
      Thread.sleep(20);
    }
    assertThat(unchecked.getFirst().zone()).isEqualTo(depot);
  }

  @Test
  void oneClockAloneDatesNoEdit() throws IOException {
    Peers alone = network.start(NODES.get(0));
    EditClock clock = new EditClock(alone, ClockReading::ofOwn);
    assertThatThrownBy(() -> clock.nowMillis(() -> REPLICAS, Duration.ofMillis(300)))
        .isInstanceOf(CatalogUnavailableException.class);
    var _ = new EditClock(network.start(NODES.get(1)), ClockReading::ofOwn);
    assertThat(clock.nowMillis(() -> REPLICAS, Duration.ofSeconds(30)))
        .isCloseTo(System.currentTimeMillis(), within(10_000L));
  }

  @Test
  void twoClocksThatAreFarApartDateNoEditUntilAThirdAnswers() throws IOException {
    EditClock clock = new EditClock(network.start(NODES.get(0)), ClockReading::ofOwn);
    startClock(1, Duration.ofSeconds(-30));
    assertThatThrownBy(() -> clock.nowMillis(() -> REPLICAS, Duration.ofSeconds(2)))
        .isInstanceOf(CatalogUnavailableException.class);
    startClock(2, Duration.ZERO);
    assertThat(clock.nowMillis(() -> REPLICAS, Duration.ofSeconds(30)))
        .isCloseTo(System.currentTimeMillis(), within(10_000L));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void norAPositionUntilAReplicaOrANeighbourBreaksTheTie(int third) throws IOException {
    control.put(
        GroupPlacement.TABLE,
        GroupPlacement.CATALOG,
        GroupPlacement.of(GroupPlacement.CATALOG, SlotRange.ALL, REPLICAS));
    GroupPlacement shard =
        GroupPlacement.ofShard(SlotRange.ALL, List.of(NODES.get(0), NODES.get(1), NODES.get(3)));
    control.put(GroupPlacement.TABLE, shard.group(), shard);
    Duration ahead = Duration.ofHours(2);
    startClock(1, ahead);
    start(0);
    assertThat(catalog(0).agreedMillis()).isEmpty();

    startClock(third, ahead);

    assertThat(await().until(catalog(0)::agreedMillis, OptionalLong::isPresent).getAsLong())
        .isCloseTo(System.currentTimeMillis() + ahead.toMillis(), within(60_000L));
  }

  @Test
  void aNodeWithAWrongClockShowsZonesAsOfTheOthersTime() throws IOException {
    control.put(
        GroupPlacement.TABLE,
        GroupPlacement.CATALOG,
        GroupPlacement.of(GroupPlacement.CATALOG, SlotRange.ALL, REPLICAS));
    Duration behind = Duration.ofHours(2);
    startClock(1, behind.negated());
    startClock(2, behind.negated());
    start(0);
    await()
        .atMost(Duration.ofSeconds(30))
        .untilAsserted(
            () ->
                assertThat(catalog(0).store().saved().timeMillis())
                    .isCloseTo(System.currentTimeMillis() - behind.toMillis(), within(60_000L)));
  }

  /// Its machine was suspended for an hour, which [System#nanoTime] does not count.
  @Test
  void aClockThatHasLeaptIsVotedOnAgainAtOnce() throws IOException {
    var aheadMicros = new AtomicLong();
    Supplier<ClockReading> clocks =
        () -> {
          ClockReading real = ClockReading.ofOwn();
          return new ClockReading(
              real.wallMicros() + aheadMicros.get(), real.askedNanos(), real.heardNanos());
        };
    EditClock clock = new EditClock(network.start(NODES.get(0)), clocks);
    var _ = new EditClock(network.start(NODES.get(1)), clocks);
    var _ = new EditClock(network.start(NODES.get(2)), clocks);
    long before = clock.nowMillis(() -> REPLICAS, Duration.ofSeconds(30));
    await().until(() -> clock.agreedMillis(REPLICAS).isPresent() && clock.isBorneOut());
    aheadMicros.set(3_600_000_000L);
    assertThat(clock.nowMillis(() -> REPLICAS, Duration.ZERO)).isGreaterThan(before + 3_599_000);
    assertThat(clock.correctionMillis()).isZero();
  }

  /// A node that only tells the time.
  private Peers startClock(int node, Duration ahead) throws IOException {
    Peers peers = network.start(NODES.get(node));
    peers.register(
        "catalog.clock",
        _ ->
            CompletableFuture.completedFuture(
                new ByteWriter().i64(System.currentTimeMillis() + ahead.toMillis()).toByteArray()));
    return peers;
  }

  @Test
  void aCatalogThatRelease020DatedAheadIsSetBackByTheNextEdit() throws Exception {
    long tomorrow = System.currentTimeMillis() + 86_400_000;
    byte[] ahead = CatalogRecords.settings(tomorrow, new OperatorSettings("acme", false));
    ZoneStore.fill(folder.resolve("n0/catalog"), List.of(ahead).iterator());
    found(NODES.subList(0, 1), 1);
    long before = 1;
    assertThat(catalog(0).zones().editTimeMillis(before)).isEqualTo(tomorrow);

    long after = edit(0, List.of(zone("dock", "{}")), null).version();

    long soon = System.currentTimeMillis() + 30_000;
    assertThat(catalog(0).zones().editTimeMillis(after)).isLessThan(soon);
    assertThat(catalog(0).zones().versionAt(soon, after)).isEqualTo(after);
    assertThat(catalog(0).zones().versionAt(soon, before)).as("as old entries saw it").isZero();
    assertThat(catalog(0).zones().versionAt(tomorrow, before)).isEqualTo(before);
    assertThat(catalog(0).zones().versionAt(0, after)).isZero();
    assertThat(edit(0, List.of(zone("yard", "{}")), null).version()).isEqualTo(after + 1);
  }

  @Test
  void butNotByATimeThatMostClocksDoNotBearOut() throws Exception {
    long tomorrow = System.currentTimeMillis() + 86_400_000;
    byte[] ahead = CatalogRecords.settings(tomorrow, new OperatorSettings("acme", false));
    ZoneStore.fill(folder.resolve("n0/catalog"), List.of(ahead).iterator());
    GroupPlacement placement =
        GroupPlacement.of(GroupPlacement.CATALOG, SlotRange.ALL, NODES.subList(0, 2));
    control.put(GroupPlacement.TABLE, GroupPlacement.CATALOG, placement);
    // It also says that it has whatever version it is asked for.
    startClock(1, Duration.ofDays(1))
        .register(
            "catalog.pull.version",
            asked ->
                CompletableFuture.completedFuture(
                    CatalogMachine.reply(CatalogMachine.versionOf(asked))));
    start(0);
    catalog(0).create(placement, NODES.subList(0, 1));

    long after = edit(0, List.of(zone("dock", "{}")), null).version();

    assertThat(catalog(0).zones().editTimeMillis(after)).isGreaterThanOrEqualTo(tomorrow);
  }

  @Test
  void aRecordThatIsLoggedTwiceGetsOneVersionAndAHeldOneIsNotOverwritten() throws IOException {
    try (LocalCopy copy = new LocalCopy(new CopyLoader(folder), 0)) {
      copy.offer(1, CatalogRecords.settings(0, new OperatorSettings("restored", true)));
      CatalogMachine sequencer = new CatalogMachine(copy, new LostEdits(folder));
      byte[] entry =
          CatalogMachine.entry(
              UUID.randomUUID(), 1, CatalogRecords.settings(0, new OperatorSettings("new", true)));
      assertThat(CatalogMachine.versionOf(sequencer.apply(1, ByteBuffer.wrap(entry)))).isEqualTo(2);
      assertThat(CatalogMachine.versionOf(sequencer.apply(2, ByteBuffer.wrap(entry)))).isEqualTo(2);
      assertThat(copy.store().version()).isEqualTo(2);
    }
  }

  @Test
  void aRefusalTakesNoVersionAndOutlivesACheckpoint() throws IOException {
    try (LocalCopy copy = new LocalCopy(new CopyLoader(folder), 0)) {
      UUID made = UUID.randomUUID();
      UUID refused = UUID.randomUUID();
      CatalogMachine first = new CatalogMachine(copy, new LostEdits(folder));
      assertThat(apply(first, CatalogMachine.entry(made, 0, CatalogRecords.nothing())))
          .isEqualTo(1);
      assertThat(apply(first, CatalogMachine.refusal(refused, 7))).isEqualTo(~7);
      var checkpoint = new ByteArrayOutputStream();
      first.capture().writeTo(checkpoint);

      CatalogMachine next = new CatalogMachine(copy, new LostEdits(folder));
      next.restore(new ByteArrayInputStream(checkpoint.toByteArray()));
      assertThat(apply(next, CatalogMachine.refusal(made, 0))).isEqualTo(1);
      assertThat(apply(next, CatalogMachine.refusal(refused, 0))).isEqualTo(~7);
      assertThat(apply(next, CatalogMachine.entry(refused, 1, CatalogRecords.nothing())))
          .isEqualTo(~7);
      assertThat(copy.store().version()).isEqualTo(1);
    }
  }

  @Test
  void eachEditOfAGroupKeepsItsOwnOutcomeHoweverOftenItIsLogged() throws IOException {
    try (LocalCopy copy = new LocalCopy(new CopyLoader(folder), 0)) {
      CatalogMachine sequencer = new CatalogMachine(copy, new LostEdits(folder));
      UUID twice = UUID.randomUUID();
      UUID refused = UUID.randomUUID();
      apply(sequencer, CatalogMachine.refusal(refused, 7));
      byte[] group =
          CatalogMachine.group(
              List.of(twice, refused, UUID.randomUUID(), twice).stream()
                  .map(id -> CatalogMachine.entry(id, 0, CatalogRecords.nothing()))
                  .toList());
      for (int index = 2; index <= 3; index++) {
        assertThat(CatalogMachine.versionsOf(sequencer.apply(index, ByteBuffer.wrap(group))))
            .containsExactly(1, ~7, 2, 1);
      }
      assertThat(copy.store().version()).isEqualTo(2);
    }
  }

  private static long apply(CatalogMachine sequencer, byte[] entry) throws IOException {
    return CatalogMachine.versionOf(sequencer.apply(1, ByteBuffer.wrap(entry)));
  }

  private static Zone zone(String id, String properties) {
    return new Zone("acme", id, Shape.circle(10, 50, 40), ZoneRules.DEFAULT, null, properties);
  }

  private Catalog catalog(int node) {
    return running.get(node).catalog();
  }

  private void start(int node) throws IOException {
    NodeId id = NODES.get(node);
    Peers peers = network.start(id);
    control.put(
        Member.TABLE, id.text(), new Member(id, peers.self().address(), "", Member.State.ACTIVE));
    RaftHost host = new RaftHost(folder.resolve(id.text() + "/raft"), peers);
    running.put(
        node,
        new Running(
            peers,
            host,
            Catalog.open(
                new CopyLoader(folder.resolve(id.text() + "/catalog")), peers, control, host)));
  }

  private void stop(int node) throws IOException {
    Running stopped = running.remove(node);
    stopped.host().close();
    stopped.catalog().close();
    stopped.peers().close();
  }

  private EditOutcome edit(int node, List<Zone> zones, Integer ifMatch) {
    return edit(node, UUID.randomUUID(), zones, ifMatch);
  }

  private EditOutcome edit(int node, UUID id, List<Zone> zones, Integer ifMatch) {
    return edit(node, id, catalog(node).stage().addAll(zones), ifMatch);
  }

  private EditOutcome edit(int node, UUID id, StagedZones zones, Integer ifMatch) {
    Catalog.Asker asker =
        new Catalog.Asker() {
          @Override
          public UUID id() {
            return id;
          }

          @Override
          public void confirm() {}
        };
    return catalog(node).edit(asker, zones, ifMatch, EditRules.SCHEDULE);
  }

  private void found(List<NodeId> replicas, int nodes) throws IOException {
    GroupPlacement placement = GroupPlacement.of(GroupPlacement.CATALOG, SlotRange.ALL, replicas);
    control.put(GroupPlacement.TABLE, GroupPlacement.CATALOG, placement);
    for (int node = 0; node < nodes; node++) {
      start(node);
    }
    for (NodeId replica : replicas) {
      catalog(NODES.indexOf(replica)).create(placement, replicas);
    }
  }

  private void fill(int node, int records) throws IOException {
    ZoneStore.fill(
        folder.resolve("n" + node + "/catalog"),
        IntStream.range(0, records)
            .mapToObj(i -> CatalogRecords.settings(0, new OperatorSettings("old" + i, true)))
            .iterator());
  }

  private void damage(int node, String text) throws IOException {
    Path root = folder.resolve("n" + node + "/catalog");
    Path journal =
        DurableFiles.list(root).stream()
            .filter(Files::isDirectory)
            .findAny()
            .orElse(root)
            .resolve("zones.journal");
    int place = new String(Files.readAllBytes(journal), ISO_8859_1).indexOf(text);
    try (var file = new RandomAccessFile(journal.toFile(), "rw")) {
      file.seek(place);
      file.write('?');
    }
  }
}
