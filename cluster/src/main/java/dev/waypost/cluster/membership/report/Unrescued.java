package dev.waypost.cluster.membership.report;

import dev.waypost.cluster.catalog.EditRescue;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.LostRows;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.raft.SoundCopy;
import dev.waypost.cluster.shard.DroppedRows;
import java.io.IOException;
import java.nio.file.Path;

/// What a node has yet to save again, of which it may have the only copy.
final class Unrescued {
  private Unrescued() {}

  static boolean isAnyIn(Path stateFolder, RaftHost raft) throws IOException {
    // The search of a copy leaves dropped rows, so those come second.
    return !SoundCopy.unsearchedIn(raft, GroupPlacement::isShard).isEmpty()
        || !new DroppedRows(raft).files().isEmpty()
        || LostRows.isAnyIn(stateFolder)
        || EditRescue.hasWorkIn(stateFolder);
  }
}
