package dev.waypost.cluster.restore;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;

import dev.waypost.catalog.CatalogStream;
import dev.waypost.catalog.ZoneStore;
import dev.waypost.cluster.archive.BucketArchive;
import dev.waypost.cluster.backup.Backup;
import dev.waypost.cluster.backup.Exports;
import dev.waypost.cluster.catalog.Catalog;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.identity.RestoredCatalog;
import dev.waypost.cluster.membership.joining.Foothold;
import dev.waypost.cluster.membership.joining.Founding;
import dev.waypost.cluster.objects.BucketStore;
import dev.waypost.cluster.objects.ObjectStore;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.Voter;
import dev.waypost.cluster.shard.ShardCopy;
import dev.waypost.cluster.upkeep.DroppedPeriods;
import dev.waypost.cluster.upkeep.UnconfirmedHistory;
import dev.waypost.model.DurableFiles;
import dev.waypost.store.LostSegments;
import dev.waypost.store.Manifest;
import dev.waypost.store.SegmentFolder;
import dev.waypost.store.SegmentId;
import dev.waypost.store.SegmentStream;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Fills a founder of a cluster that starts from a backup. Every founder fills its own replicas
/// from the same backup before any of them opens, so they start out equal. A crash only means
/// starting it again.
public final class Restore {
  private static final Logger LOG = LoggerFactory.getLogger(Restore.class);

  private Restore() {}

  /// Does nothing unless this node has yet to found its part of a restored cluster.
  public static void seed(Foothold node, Path catalogFolder) throws IOException {
    Founding founding = Founding.of(node.control().view());
    NodeId self = node.peers().self().id();
    if (founding.backupId() == null
        || node.identity().hasFounded()
        || founding.placements().stream()
            .noneMatch(placement -> placement.replicas().contains(self))) {
      return;
    }
    ObjectStore store = node.config().restore();
    Backup backup = store == null ? null : Backup.read(store);
    if (store == null || backup == null || !backup.id().equals(founding.backupId())) {
      throw new IOException(
          "this cluster starts from the backup with id "
              + founding.backupId()
              + "; start this node with --restore and that backup");
    }
    LOG.info("Restoring the backup taken at {}", backup.takenAt());
    backup
        .liftedRetention()
        .ifPresent(
            limits ->
                LOG.warn(
                    "The backup's retention, {}, is not in force. Set it with 'waypost retention'",
                    limits));
    try {
      fill(node, founding, backup, store, catalogFolder);
    } catch (IOException e) {
      if (!Backup.read(store).id().equals(backup.id())) {
        throw new IOException(
            "a newer backup has replaced the one in "
                + store
                + ". Stop the backups to it, empty the founders' data folders, and restore again",
            e);
      }
      throw e;
    }
  }

  private static void fill(
      Foothold node, Founding founding, Backup backup, ObjectStore store, Path catalogFolder)
      throws IOException {
    NodeId self = node.peers().self().id();
    Path passing = node.stateFolder().resolve("restoring");
    DurableFiles.deleteTree(passing);
    long catalogVersion = seedCatalog(backup, store, passing, catalogFolder);
    new RestoredCatalog(catalogVersion).saveIn(node.stateFolder());
    for (GroupPlacement placement : founding.placements()) {
      if (placement.group().equals(GroupPlacement.CATALOG) && placement.replicas().contains(self)) {
        Catalog.found(node.raft(), founders(placement), Voter.founder(self), catalogVersion);
      }
    }
    String url = node.config().restoreArchive();
    ObjectStore archive =
        url == null ? null : new BucketStore(BucketArchive.placeOf(url, founding.clusterId()));
    List<String> unconfirmed = new ArrayList<>();
    for (Backup.ShardFiles shard : backup.shards()) {
      GroupPlacement placement =
          founding.placements().stream()
              .filter(each -> each.isShard() && each.slots().equals(shard.slots()))
              .findAny()
              .orElseThrow();
      if (placement.replicas().contains(self)) {
        ShardCopy copy = copy(shard, backup.stats(), store, passing, archive);
        copy.found(node.raft(), shard.slots(), founders(placement), Voter.founder(self));
        SegmentFolder files = copy.segments();
        files.expect(copy.manifest());
        unconfirmed.addAll(files.unconfirmed(copy.manifest().local()));
      }
    }
    UnconfirmedHistory.noteRestored(node.stateFolder(), unconfirmed);
    DurableFiles.deleteTree(passing);
  }

  private static List<Voter> founders(GroupPlacement placement) {
    return placement.replicas().stream().map(Voter::founder).toList();
  }

  /// It goes by way of a file, so that all of it has been checked before any is used.
  private static long seedCatalog(
      Backup backup, ObjectStore store, Path passing, Path catalogFolder) throws IOException {
    Path whole = DurableFiles.createDirectories(passing).resolve("catalog");
    try (OutputStream out = Files.newOutputStream(whole)) {
      for (Backup.Checked file : backup.catalogFiles()) {
        file.copyTo(store, out);
      }
    }
    try (var in =
        new DataInputStream(
            new BufferedInputStream(Files.newInputStream(whole, DELETE_ON_CLOSE)))) {
      return CatalogStream.restore(
          catalogFolder,
          Stream.generate(() -> readRecord(in)).takeWhile(record -> record.length > 0).iterator(),
          ZoneStore.defaultMemoryBytes());
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /// Empty at the end.
  private static byte[] readRecord(DataInputStream in) {
    try {
      return in.available() > 0 ? in.readNBytes(in.readInt()) : new byte[0];
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// Segments that are in `copy` from an earlier shard stay, so that the halves of a split link the
  /// same files.
  ///
  /// @param archive where archived segments go, instead of to the disk
  static ShardCopy copy(
      Backup.ShardFiles shard,
      Map<String, ObjectStore.Stat> listed,
      ObjectStore store,
      Path copy,
      @Nullable ObjectStore archive)
      throws IOException {
    DurableFiles.createDirectories(Exports.fileOf(copy, ""));
    try (OutputStream state = Files.newOutputStream(Exports.fileOf(copy, Exports.STATE))) {
      shard.state().copyTo(store, state);
    }
    ShardCopy whole = ShardCopy.read(copy);
    Set<String> local = new LinkedHashSet<>(shard.segments());
    whole.manifest().archived().stream()
        .map(SegmentId::fileName)
        .filter(name -> !local.contains(name))
        .forEach(name -> LOG.warn("The backup lacks {}, which the archive had lost", name));
    if (archive != null) {
      // Each of the shard's founders sends what the others have not, so they share the work.
      List<SegmentId> archived = new ArrayList<>(whole.manifest().archived());
      Collections.shuffle(archived);
      for (SegmentId segment : archived) {
        if (local.remove(segment.fileName())) {
          sendUnlessThere(segment, store, archive);
        }
      }
    }
    for (String segment : local) {
      Path file = Exports.fileOf(copy, segment);
      if (!Files.exists(file)) {
        try (InputStream saved = Backup.open(store, segment)) {
          Backup.requireSize(store, segment, listed.get(segment), Files.copy(saved, file));
        }
        DurableFiles.sync(file);
        SegmentFolder.verify(file, whole.manifest());
      }
    }
    return withOnly(shard.segments(), whole)
        .withArchiveAt(archive == null ? null : archive.toString());
  }

  /// The periods of [LostSegments] count as dropped, so that no answer passes for whole.
  private static ShardCopy withOnly(List<String> saved, ShardCopy copy) throws IOException {
    var lost = new LostSegments(copy.manifest(), saved, copy.segments());
    Manifest rest = lost.replace();
    return copy.with(rest, DroppedPeriods.notesOfLoss(copy.notes(), lost.latestMillis()));
  }

  private static void sendUnlessThere(SegmentId segment, ObjectStore backup, ObjectStore archive)
      throws IOException {
    if (archive.stat(segment.objectName()).isPresent()) {
      return;
    }
    String name = segment.fileName();
    var listed = new ObjectStore.Stat(segment.object().sizeBytes(), "");
    try (InputStream saved = Backup.open(backup, name)) {
      archive.write(
          segment.objectName(),
          out -> Backup.requireSize(backup, name, listed, SegmentStream.copy(name, saved, out)));
    }
  }
}
