package dev.waypost.cluster.feed;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Table;
import dev.waypost.model.MalformedException;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertPlace;
import java.util.List;

/// The restores by which a cluster came from an earlier one, oldest first. Each begins a new branch
/// of the history, which cursors name. Their stamps cannot tell: the restored log grows past them,
/// and the cluster that was backed up may go on.
public record Restores(List<Restore> all) {
  public static final Restores NONE = new Restores(List.of());

  /// In the order of their keys.
  public static final Table<Restore> TABLE = new Table<>("restores", Restore.class);

  /// @param branch above 0, and random
  /// @param takenAt the time of the backup
  public record Restore(int branch, String takenAt, List<ShardEnd> ends) {}

  /// The stamp of the last entry of these slots that came back.
  public record ShardEnd(SlotRange slots, long stamp) {}

  public static Restores in(ControlView view) {
    return new Restores(List.copyOf(view.list(TABLE).values()));
  }

  /// This cluster's, which is 0 if it was never restored.
  public int branch() {
    return all.isEmpty() ? 0 : all.getLast().branch;
  }

  /// Those that came after a branch. One that is unknown began from some backup of the same
  /// history, so all of them count.
  ///
  /// @throws MalformedException if it is another branch, and this cluster was never restored
  public List<Restore> since(int branch) {
    if (all.isEmpty() && branch != 0) {
      throw new MalformedException("this cursor is of a restored cluster, and not of this one");
    }
    return all.reversed().stream().takeWhile(each -> each.branch != branch).toList().reversed();
  }

  /// A reader's cursor as one of this branch.
  ///
  /// @throws LostCursorException if it has passed a place that a restore did not bring back
  FeedCursor admit(FeedCursor cursor) {
    FeedCursor kept = cursor.on(branch());
    Restore firstLoss = null;
    for (Restore restore : since(cursor.branch())) {
      for (ShardEnd shard : restore.ends) {
        AlertPlace end = AlertPlace.after(shard.stamp);
        for (FeedCursor.Run run : kept.runs(shard.slots)) {
          if (end.isBefore(run.place())) {
            kept = kept.with(run.slots(), end);
            firstLoss = firstLoss == null ? restore : firstLoss;
          }
        }
      }
    }
    if (firstLoss != null) {
      throw new LostCursorException(firstLoss.takenAt, kept.inRound(0));
    }
    return kept;
  }
}
