package dev.waypost.cluster.rescue;

import dev.waypost.cluster.archive.GivenUpArchive;
import dev.waypost.cluster.catalog.EditRescue;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.LostRows;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.raft.SoundCopy;
import dev.waypost.cluster.shard.DroppedRows;
import java.io.IOException;
import java.nio.file.Path;

/// What a node has yet to save again or to delete, of which no other may know.
public final class Unrescued {
  private Unrescued() {}

  /// True also if that cannot be read.
  public static boolean isAnyIn(Path stateFolder, RaftHost raft) {
    try {
      // The search of a copy leaves dropped rows, so those come second.
      return !SoundCopy.unsearchedIn(raft, GroupPlacement::isShard).isEmpty()
          || !new DroppedRows(raft).files().isEmpty()
          || LostRows.isAnyIn(stateFolder)
          || new LostErasures(stateFolder).isAny()
          || GivenUpArchive.isIn(stateFolder)
          || EditRescue.hasWorkIn(stateFolder);
    } catch (IOException _) {
      return true;
    }
  }
}
