package dev.waypost.cluster.rescue;

import dev.waypost.cluster.archive.BucketArchive;
import dev.waypost.cluster.catalog.Catalog;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.LostRows;
import dev.waypost.cluster.identity.DataFolder;
import dev.waypost.cluster.identity.RestoredCatalog;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.shard.DroppedRows;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// All that a lone node has acknowledged, in the files from which its next cluster rescues it.
public record Bequest(
    Path stateFolder, RaftHost raft, Catalog catalog, Control control, BucketArchive archive) {
  /// Once this returns, the node starts over with those files, even after a crash. No client may be
  /// served meanwhile.
  ///
  /// @param foundedAt the control version after which rows are somebody's changes
  /// @param restoreArchive what the node was given as `--restore-archive`
  public void write(Path catalogFolder, long foundedAt, @Nullable String restoreArchive)
      throws IOException {
    Path draft = stateFolder.resolve(DataFolder.BEQUEST + ".tmp");
    DurableFiles.deleteTree(draft);
    DurableFiles.createDirectories(draft);
    for (RaftGroup replica : raft.groups()) {
      if (GroupPlacement.isShard(replica.name())) {
        DroppedRows.keepAll(raft, replica, draft.resolve(raft.directory().getFileName()));
      }
    }
    // The keys of a backup may have been revoked since.
    Optional<Long> restored = RestoredCatalog.in(stateFolder).map(RestoredCatalog::version);
    catalog.keepFor(
        draft.resolve(catalogFolder.getFileName()), restored.orElse(0L), restored.isPresent());
    LostRows.keepUnrestored(control.view(), foundedAt, draft);
    new LostErasures(draft).keep(control.view());
    archive.giveUp(restoreArchive, draft);
    DurableFiles.move(draft, stateFolder.resolve(DataFolder.BEQUEST));
  }
}
