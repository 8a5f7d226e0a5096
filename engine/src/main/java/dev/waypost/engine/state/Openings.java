package dev.waypost.engine.state;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Notice;
import dev.waypost.model.ZoneTrace;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// The revisions under which an operator's open stays began, as far as compactions have dropped
/// them. Their exits carry these states, since an exit has the tags of its enter. Each compaction
/// replaces them with those that are still needed.
public final class Openings {
  private static final int ENTRY_BYTES = 150;

  private Map<Notice.OpenZone, byte[]> states = Map.of();
  private long heapBytes;

  public boolean isEmpty() {
    return heapBytes == 0;
  }

  /// See [ZoneTrace#dropped].
  public byte @Nullable [] stateOf(Notice.OpenZone revision) {
    return states.get(revision);
  }

  /// @param needed in an order that is the same on every replica
  public void replace(Map<Notice.OpenZone, byte[]> needed) {
    states = needed;
    heapBytes =
        needed.values().stream().mapToLong(state -> (long) ENTRY_BYTES + state.length).sum();
  }

  long heapBytes() {
    return heapBytes;
  }

  void writeTo(ByteWriter out) {
    ZoneTrace.writeDropped(states, out);
  }

  void readFrom(ByteReader in) {
    replace(ZoneTrace.readDropped(in));
  }
}
