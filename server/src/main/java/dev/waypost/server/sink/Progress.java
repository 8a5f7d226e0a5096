package dev.waypost.server.sink;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.waypost.cluster.peer.Json;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// How far a sink has come in one shard. It is a note in that shard, so it is replicated with the
/// alerts that it counts, and both halves of a split inherit it.
///
/// @param controlVersion a version of the control tables that had the sink
/// @param follows whether the sink has also had all up to the shard's mark: see [SavedPlaces]
record Progress(
    int generation,
    long controlVersion,
    String cursor,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean follows) {
  static final String KEY_PREFIX = "sink/";

  static @Nullable Progress in(Map<String, byte[]> notes, String sinkId) {
    byte[] note = notes.get(KEY_PREFIX + sinkId);
    return note == null ? null : Json.read(note, Progress.class);
  }
}
