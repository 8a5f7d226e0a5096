package dev.waypost.client.send;

import dev.waypost.client.WaypostException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The rows for a late shard that wait in front of its lanes, oldest first. The older ones lie in
/// the [SpillFile]. Guarded by the sender's lock.
final class SetAside {
  /// A send with rows in the file still has its future in memory. It counts for about one row, so
  /// that no more sends are open than a window could hold anyway.
  private static final int PART_BYTES = 32;

  /// @param outline the batch without its rows
  private record Stored(Batch outline, SpillFile.Place place) {
    long bytes() {
      return (long) PART_BYTES * outline.parts().size();
    }
  }

  private final SpillFile file;
  private final ShardLane.Owner owner;
  private final ArrayDeque<Stored> stored = new ArrayDeque<>();
  private final ArrayDeque<Batch> unstored = new ArrayDeque<>();
  private final OpenBatch open = new OpenBatch(unstored::add);
  private long bytes;

  /// What has been read back, and not been made up for.
  private long freedBytes;

  SetAside(SpillFile file, ShardLane.Owner owner, List<Batch> oldest) {
    this.file = file;
    this.owner = owner;
    unstored.addAll(oldest);
    bytes = Batch.bytesOf(oldest);
  }

  void add(byte[] rows, int offset, int length, Receipt receipt) {
    open.add(rows, offset, length, receipt);
    bytes += length;
  }

  /// How much of the window it takes.
  long bytes() {
    return bytes;
  }

  boolean isEmpty() {
    return stored.isEmpty() && unstored.isEmpty() && open.isEmpty();
  }

  /// Moves whole batches to the file, as far as that has room.
  ///
  /// @param grows whether it may then hold more than it has before. If not, it still takes the
  ///   place of what has left, or a caller would wait until the whole file had been saved
  void store(boolean grows) {
    while (!unstored.isEmpty() && (grows || freedBytes > 0)) {
      Batch batch = unstored.element();
      SpillFile.Place place = file.write(batch.rows());
      if (place == null) {
        return;
      }
      stored.add(new Stored(unstored.remove().withRows(new byte[0]), place));
      freedBytes = Math.max(0, freedBytes - place.length());
      bytes += stored.getLast().bytes() - place.length();
    }
  }

  /// Removes the oldest batch, if there is one. If it cannot be read, all its rows and all later
  /// ones fail.
  @Nullable Batch next() {
    Stored first = stored.peek();
    if (first == null) {
      if (unstored.isEmpty()) {
        open.seal();
      }
      Batch batch = unstored.poll();
      bytes -= batch == null ? 0 : batch.rows().length;
      return batch;
    }
    try {
      Batch batch = first.outline().withRows(file.read(first.place()));
      file.free(stored.remove().place());
      bytes -= first.bytes();
      freedBytes += batch.rows().length;
      return batch;
    } catch (IOException e) {
      var failure =
          new WaypostException(
              WaypostException.CANCELLED, "cannot read the sender's temporary file: " + e);
      owner.failed(abandon(), failure);
      return null;
    }
  }

  /// Removes every batch, for the caller to fail. Those from the file have no rows.
  List<Batch> abandon() {
    List<Batch> batches = new ArrayList<>();
    for (Stored each = stored.poll(); each != null; each = stored.poll()) {
      batches.add(each.outline());
      file.free(each.place());
    }
    open.seal();
    batches.addAll(unstored);
    unstored.clear();
    bytes = 0;
    return batches;
  }
}
