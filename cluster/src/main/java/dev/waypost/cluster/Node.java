package dev.waypost.cluster;

import dev.waypost.cluster.archive.BucketArchive;
import dev.waypost.cluster.backup.Exports;
import dev.waypost.cluster.catalog.Catalog;
import dev.waypost.cluster.catalog.Compactor;
import dev.waypost.cluster.catalog.CopyLoader;
import dev.waypost.cluster.catalog.ZoneErasure;
import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.chore.VectorPractice;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.doubt.Doubt;
import dev.waypost.cluster.doubt.SuspendedKeys;
import dev.waypost.cluster.erasure.Erasures;
import dev.waypost.cluster.erasure.Leftovers;
import dev.waypost.cluster.feed.Feed;
import dev.waypost.cluster.feed.Restores;
import dev.waypost.cluster.identity.DataFolder;
import dev.waypost.cluster.limit.Shares;
import dev.waypost.cluster.membership.Administration;
import dev.waypost.cluster.membership.DiskRoom;
import dev.waypost.cluster.membership.Membership;
import dev.waypost.cluster.membership.joining.Foothold;
import dev.waypost.cluster.membership.joining.Founding;
import dev.waypost.cluster.membership.joining.NodeConfig;
import dev.waypost.cluster.membership.joining.Parts;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.query.ClusterQueries;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.recompute.HistoryImports;
import dev.waypost.cluster.recompute.Recomputations;
import dev.waypost.cluster.rescue.Bequest;
import dev.waypost.cluster.rescue.Rescue;
import dev.waypost.cluster.rescue.Unrescued;
import dev.waypost.cluster.restore.Holding;
import dev.waypost.cluster.restore.Restore;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.upkeep.Corrector;
import dev.waypost.cluster.upkeep.Recaller;
import dev.waypost.cluster.upkeep.RetentionPolicy;
import dev.waypost.cluster.upkeep.SureTime;
import dev.waypost.cluster.upkeep.UnconfirmedHistory;
import dev.waypost.cluster.usage.UsageWatch;
import dev.waypost.model.HeapPlan;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// One running node: everything beneath the interfaces that clients see.
public final class Node implements AutoCloseable {
  private final Parts parts;
  private final Foothold foothold;
  private final Shares shares;
  private final Catalog catalog;
  private final Shards shards;
  private final Feed feed;
  private final ClusterQueries queries;
  private final Recomputations recomputations;
  private final HistoryImports imports;
  private final UsageWatch usage;
  private final Exports exports;
  private final BucketArchive archive;
  private final SureTime sureTime;
  private final Erasures erasures;
  private final Membership membership;

  private Node(DataFolder folder, NodeConfig config, Parts parts)
      throws IOException, InterruptedException {
    this.parts = parts;
    long startedNanos = System.nanoTime();
    var zones = parts.add(new CopyLoader(catalogIn(folder.state())));
    try (Holding _ = Holding.begin(config.restore(), folder.state())) {
      foothold =
          Foothold.gain(
              folder,
              config,
              parts,
              () -> zones.begin(Thread.ofPlatform().daemon().name("catalog-load")::start));
      shares = Shares.of(control());
      Restore.seed(foothold, catalogFolder());
    }
    catalog = parts.add(Catalog.open(zones, peers(), control(), raft()));
    // Replicas read the catalog's files, so they stop first.
    parts.add(raft());
    shards =
        parts.add(
            new Shards(
                stateFolder().toFile(),
                raft(),
                peers(),
                control(),
                catalog,
                shares.verdicts(),
                HeapPlan.HERE,
                registry()));
    feed =
        new Feed(
            shards, shares.turns(), catalog::clockCorrectionMillis, Restores.in(control().view()));
    var corrector =
        new Corrector(
            shards::local,
            () -> RetentionPolicy.in(control().view()),
            shares.turns(),
            () -> System.nanoTime() / 1_000_000,
            registry());
    queries = new ClusterQueries(shards, shares, control(), parts.add(corrector.start()));
    var recaller = new Recaller(shards::local, shares.turns(), () -> System.nanoTime() / 1_000_000);
    parts.add(new Chore("look up held positions", Recaller.PAUSE, recaller));
    usage = parts.add(new UsageWatch(shards, peers(), shares, registry()));
    recomputations =
        parts.add(new Recomputations(shards, control(), shares.turns(), stateFolder()));
    imports = new HistoryImports(shards, shares.turns());
    exports = parts.add(new Exports(stateFolder().resolve("exports"), peers(), shards));
    Rescue rescue = new Rescue(shards, imports, raft(), control(), registry());
    var erasedZones = new ZoneErasure(catalog, shards, raft(), control());
    parts.add(
        new Compactor(
            catalog,
            shards,
            erasedZones,
            exports::oldestCatalogVersion,
            peers(),
            control(),
            registry()));
    String clusterId = Founding.of(control().view()).clusterId();
    sureTime =
        new SureTime(control(), catalog::likelyMillis, System::nanoTime)
            .upgradedAt(foothold.identity().upgradedMillis());
    foothold.doubts().add(Doubt.CLOCK, sureTime);
    archive =
        parts
            .add(
                new BucketArchive(
                    clusterId,
                    stateFolder(),
                    shards,
                    raft(),
                    exports,
                    peers(),
                    control(),
                    sureTime,
                    config.sameSerials()))
            .measuredIn(registry());
    foothold.doubts().add(Doubt.ARCHIVE, archive.strangeMarks());
    erasures =
        new Erasures(
            peers(),
            new Leftovers(
                stateFolder(),
                raft(),
                shards,
                exports,
                control(),
                archive,
                erasedZones,
                foothold.control().newErasure()));
    shards.start(startedNanos);
    var unconfirmed = foothold.doubts().add(Doubt.HISTORY, new UnconfirmedHistory(stateFolder()));
    parts.add(
        new Chore(
            "look for unconfirmed history",
            Duration.ofSeconds(5),
            () -> unconfirmed.look(shards.local(), control().view())));
    parts.add(
        new Chore("use vectors", VectorPractice.PAUSE, new VectorPractice(shards::isOverloaded)));
    parts.add(new Chore("erase history", Duration.ofSeconds(1), erasures::round));
    parts.add(
        new Chore(
            "save dropped positions",
            Duration.ofSeconds(1),
            () -> rescue.runOnce(System.nanoTime())));
    parts.add(
        new Chore(
            "restore lost changes", Duration.ofSeconds(1), foothold.control()::restoreLostChanges));
    membership =
        parts.add(
            new Membership(
                foothold,
                group ->
                    switch (group) {
                      case GroupPlacement.CONTROL -> foothold.control();
                      case GroupPlacement.CATALOG -> catalog;
                      default -> shards;
                    },
                shards,
                shards::isOverloaded,
                usage::memoryRefusal,
                () -> Unrescued.isAnyIn(foothold.stateFolder(), foothold.raft())));
  }

  /// Returns once the node knows its cluster, which takes another node if its folder is new. Its
  /// groups may have no owners yet.
  public static Node start(DataFolder folder, NodeConfig config)
      throws IOException, InterruptedException {
    Parts parts = new Parts();
    try {
      return new Node(folder, config, parts);
    } catch (IOException | InterruptedException | RuntimeException e) {
      parts.close();
      throw e;
    }
  }

  public NodeConfig config() {
    return foothold.config();
  }

  /// For all that this node keeps. It is set aside as a whole if it cannot be trusted.
  public Path stateFolder() {
    return foothold.stateFolder();
  }

  private Path catalogFolder() {
    return catalogIn(stateFolder());
  }

  private static Path catalogIn(Path state) {
    return state.resolve("catalog");
  }

  public Peers peers() {
    return foothold.peers();
  }

  public RaftHost raft() {
    return foothold.raft();
  }

  public Control control() {
    return foothold.control();
  }

  public Shares shares() {
    return shares;
  }

  public Catalog catalog() {
    return catalog;
  }

  public Shards shards() {
    return shards;
  }

  public Feed feed() {
    return feed;
  }

  public ClusterQueries queries() {
    return queries;
  }

  public UsageWatch usage() {
    return usage;
  }

  public Erasures erasures() {
    return erasures;
  }

  public BucketArchive archive() {
    return archive;
  }

  public SureTime sureTime() {
    return sureTime;
  }

  /// While positions are refused until an administrator's word, no tracker's silence is its own.
  public List<Holdup> holdups() {
    return shards.takesPositions() && !SuspendedKeys.in(control().view())
        ? List.of()
        : List.of(Holdup.outage(Holdup.GRACE, System.nanoTime()));
  }

  public Recomputations recomputations() {
    return recomputations;
  }

  public HistoryImports imports() {
    return imports;
  }

  public Exports exports() {
    return exports;
  }

  public DiskRoom diskRoom() {
    return membership.diskRoom();
  }

  public Administration admin() {
    return membership.administration();
  }

  public PrometheusMeterRegistry registry() {
    return foothold.registry();
  }

  /// Whether its catalog is current, and [Membership#isReady]. May block.
  public boolean isReady() {
    return catalog.isCurrent() && membership.isReady();
  }

  /// Completes once an administrator's removal of this node has run its course.
  public CompletableFuture<Void> removed() {
    return membership.removed();
  }

  /// Completes, with the reason, if a peer shows that this node's data was rolled back. The node
  /// must then be closed at once, and its state set aside.
  public CompletableFuture<String> distrusted() {
    return foothold.distrusted();
  }

  /// Fails if a member turns up whose release cannot run beside this one. The node must then stop.
  public CompletableFuture<Void> refused() {
    return foothold.refused();
  }

  /// Completes, with the reason, if this node founded a cluster although it was a member of
  /// another. It must then stop serving, [#bequeath], and have its state set aside.
  public CompletableFuture<String> claimed() {
    return foothold.claimed();
  }

  /// See [Bequest].
  public void bequeath() throws IOException {
    new Bequest(stateFolder(), raft(), catalog, control(), archive)
        .write(catalogFolder(), Founding.VERSION, config().restoreArchive());
  }

  /// Gives away the groups that this node owns, ahead of [#close].
  public void handOver() throws InterruptedException {
    membership.handOver();
  }

  @Override
  public void close() {
    parts.close();
  }
}
