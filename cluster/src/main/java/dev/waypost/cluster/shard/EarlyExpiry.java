package dev.waypost.cluster.shard;

import static java.util.stream.Collectors.toSet;

import dev.waypost.model.DurableFiles;
import dev.waypost.store.Manifest;
import dev.waypost.store.SegmentId;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/// The expired positions that a replica on a full disk deletes while its own checkpoint still lists
/// them. An empty file is named after their last stamp, so that a restart takes them for no damage.
record EarlyExpiry(Path replicaFolder) {
  private static final String PREFIX = "expired-through-";

  /// Deletes the positions that a later checkpoint has let expire, if its segments need their room.
  void makeRoom(ShardHistory history, Manifest later) throws IOException {
    if (history.folder().missing(later).isEmpty()) {
      return;
    }
    List<SegmentId> kept = later.positions().segments();
    long stamp = kept.isEmpty() ? later.positions().headAfterStamp() : kept.getFirst().afterStamp();
    Set<SegmentId> expired = through(stamp, history.segments());
    long marked = markedStamp();
    if (!expired.isEmpty() && stamp > marked) {
      DurableFiles.write(replicaFolder.resolve(PREFIX + stamp), _ -> {});
      Files.deleteIfExists(replicaFolder.resolve(PREFIX + marked));
    }
    for (SegmentId segment : expired) {
      Files.deleteIfExists(history.folder().file(segment));
    }
  }

  Set<SegmentId> goneFrom(Manifest manifest) throws IOException {
    return through(markedStamp(), manifest.segments());
  }

  private long markedStamp() throws IOException {
    return DurableFiles.list(replicaFolder).stream()
        .map(file -> String.valueOf(file.getFileName()))
        .filter(name -> name.matches(PREFIX + "\\d+"))
        .mapToLong(name -> Long.parseLong(name.substring(PREFIX.length())))
        .reduce(0, Math::max);
  }

  private static Set<SegmentId> through(long stamp, List<SegmentId> segments) {
    return segments.stream()
        .filter(each -> each.kind() == SegmentId.Kind.POSITIONS && each.lastStamp() <= stamp)
        .collect(toSet());
  }
}
