package dev.waypost.cluster.shard;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// What a resting standby holds in place of an engine: the [HandOff] that is arriving, and the
/// engine's state from the last one or from its checkpoint, still packed. Safe for any thread.
final class Handed {
  /// @param index that of the last entry that it covers
  record Arrived(long index, InputStream bytes) {}

  private final List<InputStream> chunks = new ArrayList<>();
  private long arrivingIndex;
  private boolean resting;
  private @Nullable Arrived arrived;
  private @Nullable InputStream engineState;

  synchronized void setResting(boolean resting) {
    this.resting = resting;
    if (!resting) {
      chunks.clear();
      arrived = null;
    }
  }

  /// Takes a chunk, of which the last is empty. Returns whether it has a use for it.
  synchronized boolean add(long index, int number, ByteArrayInputStream chunk) {
    if (number == 0) {
      chunks.clear();
      arrivingIndex = index;
    }
    if (!resting || index != arrivingIndex || number != chunks.size()) {
      return false;
    }
    if (chunk.available() > 0) {
      chunks.add(chunk);
    } else {
      var whole = new SequenceInputStream(Collections.enumeration(List.copyOf(chunks)));
      arrived = new Arrived(index, whole);
      chunks.clear();
    }
    return true;
  }

  /// The hand-off that has arrived, once the replica has all of its entries.
  synchronized @Nullable Arrived takeArrived(long committedIndex) {
    Arrived taken = arrived;
    if (taken == null || taken.index() > committedIndex) {
      return null;
    }
    arrived = null;
    return taken;
  }

  synchronized void setEngineState(@Nullable InputStream engineState) {
    this.engineState = engineState;
  }

  synchronized boolean hasEngineState() {
    return engineState != null;
  }

  synchronized @Nullable InputStream takeEngineState() {
    InputStream taken = engineState;
    engineState = null;
    return taken;
  }
}
