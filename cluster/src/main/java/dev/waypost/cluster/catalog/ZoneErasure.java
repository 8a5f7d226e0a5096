package dev.waypost.cluster.catalog;

import dev.waypost.catalog.CatalogRecords;
import dev.waypost.catalog.ZoneStore;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.query.Scatter;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.route.Shards;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.Stubs;
import dev.waypost.model.Erasure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/// Gets an erased operator's zones out of this node's files. A compaction turns them into [Stubs],
/// and checkpoints trim the catalog's log. Safe for any thread.
public final class ZoneErasure {
  private static final Method<String, Boolean> IS_LOGGED =
      new Method<>("erasure.logged/1", String.class, Boolean.class);

  private final Catalog catalog;
  private final RaftHost raft;
  private final Control control;
  private final Scatter scatter;

  /// Those of which no generation here has more than stubs.
  private final Map<String, ErasedZones> rewritten = new ConcurrentHashMap<>();

  /// No later entry of the catalog's log has any of those zones.
  private final Map<ErasedZones, Long> lastEntries = new ConcurrentHashMap<>();

  private final AtomicBoolean wantsCheckpoint = new AtomicBoolean();

  public ZoneErasure(Catalog catalog, Shards shards, RaftHost raft, Control control) {
    this.catalog = catalog;
    this.raft = raft;
    this.control = control;
    scatter = new Scatter(shards, Duration.ofSeconds(5));
    scatter.serve(IS_LOGGED, (shard, id) -> shard.history().erased().withId(id) != null);
  }

  /// See [CompactionLead.Cluster#erasedRevisions].
  List<Integer> dueIn(ZoneCatalog zones) {
    ControlView view = control.view();
    List<Integer> due = new ArrayList<>();
    view.list(ErasedZones.TABLE)
        .forEach(
            (operator, erased) -> {
              if (erased.throughVersion() <= zones.version()
                  && !isRewritten(operator, erased)
                  && hasNoDevicesLeft(view, operator, erased)) {
                lastUnerased(zones, operator, erased).ifPresent(due::add);
              }
            });
    return due;
  }

  /// Until every shard has logged the erasure, devices may still be in its zones.
  private boolean hasNoDevicesLeft(ControlView view, String operator, ErasedZones erased) {
    List<String> open =
        ErasureOrders.open(view).stream()
            .filter(order -> order.device() == null && order.operator().equals(operator))
            .map(Erasure::id)
            .toList();
    return open.isEmpty()
        ? (erased.order() == null || view.get(ErasureOrders.ALL, erased.order()).isPresent())
        : open.stream().noneMatch(id -> scatter.all(IS_LOGGED, id).contains(false));
  }

  private static OptionalInt lastUnerased(ZoneCatalog zones, String operator, ErasedZones erased) {
    return Stubs.lastUnerased(zones.revisions(), zones.operator(operator), erased.throughVersion());
  }

  private boolean isRewritten(String operator, ErasedZones erased) {
    List<ZoneStore> held = catalog.generations().held();
    ZoneCatalog oldest = held.getFirst().catalog();
    if (!erased.equals(rewritten.get(operator))
        && oldest.version() >= erased.throughVersion()
        && lastUnerased(oldest, operator, erased).isEmpty()) {
      rewritten.put(operator, erased);
    }
    return erased.equals(rewritten.get(operator));
  }

  /// Says why this node may still have zones that an erasure takes, and helps them go. It does not
  /// block.
  public Optional<String> awaitedBy(Erasure order) throws IOException {
    ControlView view = control.view();
    if (order.device() != null) {
      return Optional.empty();
    }
    if (view.get(ErasureOrders.ALL, order.id()).isEmpty()) {
      return Optional.of("it has yet to hear of the erasure");
    }
    ErasedZones erased = view.get(ErasedZones.TABLE, order.operator()).orElse(null);
    if (erased != null && !isRewritten(order.operator(), erased)) {
      return Optional.of(
          "its zone catalog has yet to be compacted, which takes release 0.5.0 and twice the catalog's size in free disk on every node");
    }
    return erased == null || hasLeftTheLog(erased)
        ? Optional.empty()
        : Optional.of("its log of zone edits has yet to be trimmed");
  }

  private boolean hasLeftTheLog(ErasedZones erased) throws IOException {
    RaftGroup group = raft.group(GroupPlacement.CATALOG);
    if (group == null) {
      return !raft.stored().contains(GroupPlacement.CATALOG);
    }
    long applied = catalog.orderedVersion() < erased.throughVersion() ? -1 : group.appliedIndex();
    if (applied < 0 || group.shedThrough(lastEntries.computeIfAbsent(erased, _ -> applied))) {
      return applied >= 0;
    }
    wantsCheckpoint.set(true);
    return false;
  }

  /// To be called every second or so. The log begins a new file only at an entry.
  void trimLog() {
    RaftGroup group = raft.group(GroupPlacement.CATALOG);
    if (wantsCheckpoint.getAndSet(false) && group != null) {
      catalog.log(CatalogRecords.nothing());
      var _ = group.checkpoint();
    }
  }

  /// Deletes the copies of the catalog that were set aside. Their lost edits are kept elsewhere.
  public void dropSetAside() throws IOException {
    catalog.generations().dropSetAside();
    catalog.lostEdits().dropSetAside();
  }
}
