package dev.waypost.cluster.erasure;

import dev.waypost.cluster.archive.BucketArchive;
import dev.waypost.cluster.backup.Exports;
import dev.waypost.cluster.catalog.EditRescue;
import dev.waypost.cluster.catalog.ZoneErasure;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.LostRows;
import dev.waypost.cluster.control.TableErasure;
import dev.waypost.cluster.identity.CheckedFile;
import dev.waypost.cluster.identity.DataFolder;
import dev.waypost.cluster.identity.Identity;
import dev.waypost.cluster.identity.NotRestored;
import dev.waypost.cluster.membership.joining.NeighbourCalls;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.raft.SoundCopy;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.DroppedRows;
import dev.waypost.cluster.shard.ErasedRows;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.Erasure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/// The copies of history that a node keeps outside its replicas. Nothing rewrites them, so an
/// erasure is done only once they are gone.
public record Leftovers(
    Path stateFolder,
    RaftHost raft,
    Shards shards,
    Exports exports,
    Control control,
    BucketArchive archive,
    ZoneErasure zones,
    TableErasure tables) {

  /// Says which copy has yet to go by itself, if any has. Such a copy keeps its objects in the
  /// archive, so no node may have one when that is swept.
  Optional<String> awaited(List<Erasure> orders) throws IOException {
    if (archive.isSendingStale()) {
      return Optional.of("it is still sending an old segment to the archive");
    }
    if (new ErasedRows(orders).mayBeIn(new DroppedRows(raft))
        || !SoundCopy.unsearchedIn(raft, GroupPlacement::isShard).isEmpty()) {
      return Optional.of("it has yet to save positions that it dropped from a log");
    }
    if (!shards.missedHalves().isEmpty()) {
      return Optional.of("it keeps a copy of a shard whose split it missed");
    }
    return Optional.empty();
  }

  /// The same, for what holds up only some erasures.
  Optional<String> awaitedBy(Erasure order) {
    return exports.mayHold(order) ? Optional.of("a backup is reading from it") : Optional.empty();
  }

  /// Deletes what was set aside as damaged or stale, and says what is left, if anything is. Call it
  /// only while every replica in the cluster runs, so that no such copy can be needed.
  Optional<String> sweep(List<Erasure> orders) throws IOException {
    Set<String> operators = ErasureOrders.operatorsErasedBy(orders);
    boolean takesZones = !operators.isEmpty();
    if (takesZones) {
      if (EditRescue.hasWorkIn(stateFolder) || LostRows.isAnyIn(stateFolder)) {
        return Optional.of("it has yet to see to changes that the cluster lost");
      }
      new NotRestored(stateFolder).erase(operators);
      zones.dropSetAside();
    }
    // An operator also had zones in the catalog, and groups in the control tables.
    Predicate<String> holdsAny = group -> GroupPlacement.isShard(group) || takesZones;
    List<Path> unique = new ArrayList<>();
    for (Path copy : raft.setAsideCopies(holdsAny).keySet()) {
      discard(copy, RaftHost.mayBeUnique(copy), unique);
    }
    for (Path state : DataFolder.keptBeside(stateFolder)) {
      discard(state, wasOverridden(state), unique);
    }

    if (!unique.isEmpty()) {
      Path shown =
          stateFolder
              .toAbsolutePath()
              .resolveSibling("")
              .relativize(unique.getFirst().toAbsolutePath());
      return Optional.of(
          shown + " may hold what an override gave up, so an administrator must delete it");
    }
    return Optional.empty();
  }

  private static void discard(Path copy, boolean mayBeUnique, List<Path> unique)
      throws IOException {
    if (mayBeUnique) {
      unique.add(copy);
    } else {
      DurableFiles.deleteTree(copy);
    }
  }

  private boolean wasOverridden(Path state) throws IOException {
    Set<String> barred = control.view().list(NeighbourCalls.BARRED).keySet();
    try {
      return Identity.read(state)
          .map(identity -> barred.contains(identity.id().text()))
          .orElse(!barred.isEmpty());
    } catch (CheckedFile.DamagedException _) {
      return !barred.isEmpty();
    }
  }
}
