package dev.waypost.client.send;

import dev.waypost.client.WaypostException;
import dev.waypost.model.SlotRange;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// The way from an [OrderedSender] to the shards. One thread calls it, and no method may block.
public interface Transport {
  /// Returns the shards' ranges in slot order, covering every slot, as last heard. The same list
  /// object is returned until they change.
  List<SlotRange> ranges();

  /// Chooses a way to the shard of `slots`, after `failures` attempts in a row came to nothing.
  Route route(SlotRange slots, int failures);

  /// Tells how many shards the sender has had rows for, before it asks for their routes.
  default void spreadOver(int shards) {}

  /// Returns how far apart the nodes would like rounds to be.
  default long spacingNanos() {
    return 0;
  }

  /// Returns where in its batch the rows begin that `refusal` is for, if it is for some only. The
  /// sends that hold them then fail, and all others go on.
  default BitSet refusedRows(WaypostException refusal) {
    return new BitSet(0);
  }

  /// Returns the way for rows that wait for their operator's sake. The shards must not take their
  /// age for that of the sender's other rows.
  default Transport apartFor(String operator) {
    return this;
  }

  /// Marks the end of a round of appends, which may now leave together.
  default void flush() {}

  /// A path that keeps its batches in order.
  interface Route {
    /// Completes once the rows are durable, or fails with a [dev.waypost.client.WaypostException].
    /// The batch was closed `ageMillis` ago.
    CompletableFuture<?> append(long stream, long batch, int ageMillis, byte[] rows);

    /// Returns whether a better path is now known. `stalled` says that answers are overdue.
    default boolean superseded(boolean stalled) {
      return false;
    }

    /// Returns whether batches that were ahead of this path's have been saved since the last call.
    default boolean movedUp() {
      return false;
    }

    /// Returns whether the last answer asked for fewer batches in flight.
    default boolean crowded() {
      return false;
    }

    /// Returns whether another path should be taken, though this one works.
    default boolean retired() {
      return false;
    }
  }
}
