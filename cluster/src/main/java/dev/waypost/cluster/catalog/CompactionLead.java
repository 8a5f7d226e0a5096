package dev.waypost.cluster.catalog;

import dev.waypost.catalog.CatalogRecords;
import dev.waypost.catalog.Generations;
import dev.waypost.catalog.Precondition;
import dev.waypost.catalog.StagedZones;
import dev.waypost.catalog.ZoneStore;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.geo.EditRules;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.zone.Horizon;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.Survivors;
import dev.waypost.geo.zone.Zone;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Takes the cluster through a compaction of its catalog. Each step follows from the catalog and
/// the [CompactionPlan], so any node can take the next, and two that lead at once do no harm. For
/// one thread.
///
/// 1. It chooses a horizon, and nodes copy ahead.
/// 2. It logs the end of the generation, and one version more. A shard moves on as it reaches that.
/// 3. Once every replica has a checkpoint from after its move, it lets nodes delete the old
///    generation.
///
/// Each waits for all nodes that have a replica, since one that is left behind could not use its
/// own log.
final class CompactionLead {
  private static final Logger LOG = LoggerFactory.getLogger(CompactionLead.class);

  /// The disk must have room for a whole catalog so many times, as an index is saved beside its
  /// last file.
  private static final int ROOM_FACTOR = 2;

  /// Operators at a time. Each adds to the name of the generation's folder.
  private static final int MOST_ERASED = 12;

  /// What one node tells of itself.
  ///
  /// @param oldestVersion the least catalog version from which it might restart a replica
  /// @param copied the horizon for which it has copied ahead all that there was
  record Standing(long oldestVersion, @Nullable Horizon copied, long freeBytes) {}

  /// Each method blocks, and throws if whoever it needs does not answer.
  interface Cluster {
    /// Of every node that has a replica of any group.
    List<Standing> standings();

    /// The time from which the shards need their zones' history, if it is time to look and they do
    /// not need all.
    OptionalLong neededFromMillis();

    /// That time, or an earlier one if positions from before it are still undecided, or visits that
    /// were logged late name what it would drop.
    long withLatecomers(long fromMillis);

    /// For each erased operator whose zones are due to leave the catalog, its last revision.
    List<Integer> erasedRevisions(ZoneCatalog zones);

    /// See [HeldIds].
    IntSet heldZones(int generation);

    /// Returns once this node's copy has the record.
    void log(byte[] record);

    long nowMillis();
  }

  private final Generations generations;
  private final Control control;
  private final Cluster cluster;

  CompactionLead(Generations generations, Control control, Cluster cluster) {
    this.generations = generations;
    this.control = control;
    this.cluster = cluster;
  }

  void step() throws IOException {
    ControlView view = control.view();
    CompactionPlan plan = CompactionPlan.in(view);
    ZoneStore store = generations.current();
    CompactionPlan later = plan;
    if (store.horizon().generation() > 0 && plan.floorVersion() < store.firstLogged()) {
      later = afterMoves(plan, store);
    } else if (plan.next() != null) {
      later = afterCopies(plan, plan.next(), store);
    } else {
      later = plan.copying(choose(plan, store).orElse(null));
    }
    if (!later.equals(plan)) {
      control.commit(later.replacing(view));
    }
  }

  private Optional<Horizon> choose(CompactionPlan plan, ZoneStore store) throws IOException {
    List<Integer> erased =
        cluster.erasedRevisions(store.catalog()).stream().limit(MOST_ERASED).toList();
    Optional<Horizon> next =
        erased.isEmpty() ? byRetention(plan) : Optional.of(store.horizon().erasing(erased));
    if (next.isPresent()) {
      long bytes = ROOM_FACTOR * store.sizeBytes();
      if (cluster.standings().stream().anyMatch(node -> node.freeBytes < bytes)) {
        throw new IOException("a node has less free disk than twice the catalog's size");
      }
      renewHeldIds(store.catalog(), next.get());
      LOG.info("Compacting the zone catalog up to version {}", next.get().version());
    }
    return next;
  }

  private Optional<Horizon> byRetention(CompactionPlan plan) {
    OptionalLong from = cluster.neededFromMillis();
    if (from.isEmpty()) {
      return Optional.empty();
    }
    return worthwhileFrom(from.getAsLong(), plan)
        .flatMap(
            next -> {
              long millis = cluster.withLatecomers(next.timeMillis());
              return millis < next.timeMillis() ? worthwhileFrom(millis, plan) : Optional.of(next);
            });
  }

  private Optional<Horizon> worthwhileFrom(long millis, CompactionPlan plan) {
    return generations.worthwhileHorizon(millis, plan.forgottenMillis(millis));
  }

  /// Saves again each deletion that would be forgotten although its id is held. The new revision is
  /// after the horizon, and so keeps the zone's numbers going.
  private void renewHeldIds(ZoneCatalog zones, Horizon next) {
    if (next.forgottenMillis() == Long.MIN_VALUE) {
      return;
    }
    Survivors survivors = generations.survivors(zones, next);
    for (int zone : cluster.heldZones(zones.horizon().generation())) {
      if (survivors.zone(zone) == Revisions.NONE) {
        Zone deletion =
            zones.revisions().read(zones.revisions().governing(zone, next.view())).zone();
        long nowMillis = cluster.nowMillis();
        byte[] stage = new StagedZones(zones, nowMillis).addAll(List.of(deletion)).lastStage();
        cluster.log(
            CatalogRecords.commit(
                nowMillis, new long[0], stage, Precondition.ABSENT, EditRules.VERBATIM));
      }
    }
  }

  private CompactionPlan afterCopies(CompactionPlan plan, Horizon next, ZoneStore store) {
    // An override may have lost the versions by which it was chosen.
    if (!store.catalog().canMoveTo(next)
        || (!next.erased().isEmpty()
            && !cluster.erasedRevisions(store.catalog()).containsAll(next.erased()))) {
      return plan.copying(null);
    }
    if (cluster.standings().stream().allMatch(node -> next.equals(node.copied))) {
      cluster.log(CatalogRecords.end(next));
    }
    return plan;
  }

  private CompactionPlan afterMoves(CompactionPlan plan, ZoneStore store) {
    long first = store.firstLogged();
    if (store.version() < first) {
      cluster.log(CatalogRecords.nothing());
    }
    return cluster.standings().stream().allMatch(node -> node.oldestVersion >= first)
        ? plan.movedTo(store.horizon(), first, cluster.nowMillis())
        : plan;
  }
}
