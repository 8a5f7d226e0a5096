package dev.waypost.server.sink;

import dev.waypost.cluster.feed.FeedCursor;
import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.shard.Shard;

/// How far a sink has come in one shard. It is a note in that shard, so it is replicated with the
/// alerts that it counts, and both halves of a split inherit it.
///
/// @param controlVersion a version of the control tables that had the sink
record Progress(int generation, long controlVersion, String cursor) {
  static final String KEY_PREFIX = "sink/";

  static String key(Sink sink) {
    return KEY_PREFIX + sink.id();
  }

  /// Where a new owner of the shard starts.
  static FeedCursor saved(Sink sink, Shard shard) {
    byte[] note = shard.notes().get(key(sink));
    Progress progress = note == null ? null : fromBytes(note);
    return FeedCursor.parse(
        progress != null && progress.generation() == sink.generation()
            ? progress.cursor()
            : sink.from());
  }

  static Progress fromBytes(byte[] note) {
    return Json.read(note, Progress.class);
  }
}
