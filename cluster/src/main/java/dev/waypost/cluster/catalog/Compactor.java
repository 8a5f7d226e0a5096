package dev.waypost.cluster.catalog;

import dev.waypost.catalog.Generations;
import dev.waypost.catalog.ZoneStore;
import dev.waypost.cluster.catalog.CompactionLead.Standing;
import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.upkeep.NeededZones;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.Horizon;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A node's part in compacting the catalog: it follows the [CompactionPlan], and runs the
/// [CompactionLead] while it leads the catalog's group.
public final class Compactor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
  private static final Method<String, Standing> STANDING =
      new Method<>("catalog.standing/1", String.class, Standing.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final int VERSIONS_AT_ONCE = 1_000;

  /// Weighing a horizon reads a row for each revision, so a larger catalog is weighed less often:
  /// 20M once in 200 s.
  private static final long PAUSE_NANOS_PER_REVISION = 10_000;

  private final Catalog catalog;
  private final Generations generations;
  private final Shards shards;
  private final Peers peers;
  private final Control control;
  private final NeededZones needed;
  private final HeldIds held;
  private final ZoneErasure erasure;
  private final LongSupplier backedUpVersion;
  private final List<Chore> chores;
  private long weighedNanos = System.nanoTime();
  private int collectionsOwed;
  private volatile @Nullable Horizon copied;
  private volatile boolean closed;

  /// @param backedUpVersion the least version that a backup needs for what it reads here
  public Compactor(
      Catalog catalog,
      Shards shards,
      ZoneErasure erasure,
      LongSupplier backedUpVersion,
      Peers peers,
      Control control,
      MeterRegistry registry) {
    this.erasure = erasure;
    this.backedUpVersion = backedUpVersion;
    this.catalog = catalog;
    this.shards = shards;
    this.peers = peers;
    this.control = control;
    generations = catalog.generations();
    needed = new NeededZones(shards, control);
    held = new HeldIds(shards);
    peers.register(STANDING, _ -> new Standing(oldestVersion(), copied, generations.freeBytes()));
    Gauge.builder(
            "waypost.catalog.size",
            () -> generations.held().stream().mapToLong(ZoneStore::sizeBytes).sum())
        .baseUnit("bytes")
        .description("The zone catalog's journal and index on this node")
        .register(registry);
    Gauge.builder(
            "waypost.catalog.generation",
            () -> generations.held().getFirst().horizon().generation())
        .description("Compactions of the zone catalog that have freed their room on this node")
        .register(registry);
    var lead = new CompactionLead(generations, control, new Others());
    chores =
        List.of(
            new Chore("compact the zone catalog", PAUSE, this::follow),
            new Chore("trim the log of zone edits", PAUSE, erasure::trimLog),
            new Chore(
                "go on with compacting zones",
                PAUSE,
                () -> {
                  if (catalog.leads()) {
                    lead.step();
                  }
                }));
  }

  private long oldestVersion() throws IOException {
    long inUse = Math.min(shards.oldestCatalogVersion(), backedUpVersion.getAsLong());
    return Math.min(catalog.version(), inUse);
  }

  private void follow() throws IOException, InterruptedException {
    CompactionPlan plan = CompactionPlan.in(control.view());
    if (generations.held().size() > 1
        && generations.releaseEndedBefore(Math.min(plan.floorVersion(), oldestVersion()))) {
      LOG.info("The zone catalog is compacted, to {} MiB", generations.current().sizeBytes() >> 20);
      collectionsOwed = 1;
    } else if (collectionsOwed > 0) {
      // Only the collector frees a generation, which takes too little heap to bring it about.
      collectionsOwed--;
      System.gc();
    }
    Horizon next = plan.next();
    while (next != null && !closed && plan.equals(CompactionPlan.in(control.view()))) {
      long startNanos = System.nanoTime();
      if (generations.copyAhead(next, VERSIONS_AT_ONCE)) {
        copied = catalog.version() >= next.version() ? next : null;
        return;
      }
      // So it takes half a core at most.
      Thread.sleep(Duration.ofNanos(System.nanoTime() - startNanos));
    }
  }

  @Override
  public void close() {
    closed = true;
    chores.forEach(Chore::stop);
  }

  private final class Others implements CompactionLead.Cluster {
    @Override
    public List<Standing> standings() {
      return control.refresh().placements().stream()
          .flatMap(placement -> placement.holders().stream())
          .distinct()
          .map(node -> peers.call(node, STANDING, "", TIMEOUT))
          .toList()
          .stream()
          .map(Peers::await)
          .toList();
    }

    @Override
    public OptionalLong neededFromMillis() {
      long pauseNanos = PAUSE_NANOS_PER_REVISION * catalog.zones().revisions().count();
      if (System.nanoTime() - weighedNanos < pauseNanos) {
        return OptionalLong.empty();
      }
      weighedNanos = System.nanoTime();
      return needed.fromMillis(catalog::nowMillis);
    }

    @Override
    public long withLatecomers(long fromMillis) {
      return needed.withLatecomers(fromMillis, catalog.nowMillis());
    }

    @Override
    public List<Integer> erasedRevisions(ZoneCatalog zones) {
      return erasure.dueIn(zones);
    }

    @Override
    public IntSet heldZones(int generation) {
      return held.in(generation);
    }

    @Override
    public void log(byte[] record) {
      catalog.log(record);
    }

    @Override
    public long nowMillis() {
      return catalog.nowMillis();
    }
  }
}
