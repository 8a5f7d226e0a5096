package dev.waypost.cluster.query;

import dev.waypost.model.SlotRange;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;
import dev.waypost.engine.Engine;
import java.util.concurrent.CompletableFuture;

/// What readers of history need from the shards.
public interface ShardQueries {
  /// A replica on this node.
  interface View {
    ShardHistory history();

/// Runs `reading` on the apply thread, between two entries, and waits for it.
<R> R onEngine(Function<Engine, R> reading);
  }

  /// Runs on a virtual thread, at a replica that has applied all that was committed before the
  /// question was asked.
  @FunctionalInterface
  interface Handler {
    byte[] answer(View replica, byte[] request) throws IOException;
  }

  void serve(String name, Handler handler);

  /// Puts a question to the shard that has this slot: to its replica here if there is one, else to
  /// another. It fails within a few seconds if none can answer.
  CompletableFuture<byte[]> ask(int slot, String name, byte[] request);

  /// This node's replica of the shard with this slot, however far behind it is.
  Optional<? extends View> local(int slot);

  /// Logs an entry, if need be an empty one, in the shard with this slot.
  CompletableFuture<?> tick(int slot);

  /// The first of the slots asked for, as far as this history has them. It has fewer if its shard
  /// has split since the asker's map was made.
  static SlotRange heldPart(ShardHistory history, SlotRange asked) throws IOException {
    SlotRange held = history.slots();
    if (!held.contains(asked.from())) {
      throw new IOException("slot " + asked.from() + " has moved to another shard");
    }
    return new SlotRange(asked.from(), Math.min(asked.to(), held.to()));
  }
}
