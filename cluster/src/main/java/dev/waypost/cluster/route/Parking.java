package dev.waypost.cluster.route;

import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.owner.RefusedException;
import dev.waypost.model.Causes;
import dev.waypost.model.Origin;
import dev.waypost.model.SlotRange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/// Keeps the batches of shards that have no owner, so that none is relayed, refused and sent again.
/// An empty batch asks after the owner meanwhile. What waits here holds its sender's credit, which
/// bounds it. Thread-safe, and never blocks. Times are by [System#nanoTime].
final class Parking {
  /// Then the sender is told, since it may be this node that is cut off.
  private static final Duration LONGEST = Duration.ofSeconds(1);

  /// Takes a batch to the node that seems to own its shard.
  interface Way {
    CompletableFuture<Shards.Saved> send(Parcel parcel);
  }

  private record Parked(Parcel parcel, long sinceNanos, CompletableFuture<Shards.Saved> saved) {}

  private static final class Lot {
    final Queue<Parked> parked = new ArrayDeque<>();
    final Set<Long> streams = new HashSet<>();
    final SlotRange slots;
    boolean asking;
    boolean open = true;
    long usedNanos;

    Lot(SlotRange slots, long nowNanos) {
      this.slots = slots;
      usedNanos = nowNanos;
    }
  }

  private final Way way;
  private final Map<String, Lot> lots = new ConcurrentHashMap<>();

  Parking(Way way) {
    this.way = way;
  }

  /// The shard has refused a batch for lack of an owner.
  void onOwnerless(GroupPlacement shard, long nowNanos) {
    lots.computeIfAbsent(shard.group(), _ -> new Lot(shard.slots(), nowNanos));
  }

  /// Sends a batch at once, or as soon as its shard has an owner.
  CompletableFuture<Shards.Saved> send(Parcel parcel, long nowNanos) {
    Lot lot = lots.get(parcel.group());
    if (lot != null) {
      synchronized (lot) {
        if (lot.open) {
          lot.usedNanos = nowNanos;
          // No owner takes the rest of a stream that began with another.
          if (parcel.batch() > 0 && !lot.streams.contains(parcel.stream())) {
            return CompletableFuture.failedFuture(RefusedException.notOwner(parcel.slots()));
          }
          Parked parked = new Parked(parcel, nowNanos, new CompletableFuture<>());
          lot.streams.add(parcel.stream());
          lot.parked.add(parked);
          return parked.saved();
        }
      }
    }
    return way.send(parcel);
  }

  /// Asks after the owners, and gives up on what has waited too long. For one thread.
  void keepHouse(long nowNanos) {
    lots.forEach(
        (group, lot) -> {
          synchronized (lot) {
            while (!lot.parked.isEmpty()
                && nowNanos - lot.parked.element().sinceNanos() > LONGEST.toNanos()) {
              Parked overdue = lot.parked.remove();
              lot.streams.remove(overdue.parcel().stream());
              overdue.saved().completeExceptionally(RefusedException.notOwner(lot.slots));
            }
            if (nowNanos - lot.usedNanos > 2 * LONGEST.toNanos()) {
              close(group, lot, nowNanos);
            } else if (!lot.asking) {
              ask(group, lot);
            }
          }
        });
  }

  /// It names one slot, so that it finds an owner even if the shard has split.
  private void ask(String group, Lot lot) {
    lot.asking = true;
    SlotRange first = new SlotRange(lot.slots.from(), lot.slots.from() + 1);
    var _ =
        way.send(new Parcel(group, false, first, 0, 0, Origin.anonymous(0), new byte[0]))
            .whenComplete(
                (_, failure) -> {
                  synchronized (lot) {
                    lot.asking = false;
                    if (failure == null) {
                      close(group, lot, System.nanoTime());
                    }
                  }
                });
  }

  private void close(String group, Lot lot, long nowNanos) {
    lot.open = false;
    for (Parked next = lot.parked.poll(); next != null; next = lot.parked.poll()) {
      CompletableFuture<Shards.Saved> saved = next.saved();
      long heldMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - next.sinceNanos());
      var _ =
          way.send(next.parcel().aged(heldMillis))
              .whenComplete(
                  (outcome, failure) -> {
                    if (failure == null) {
                      saved.complete(outcome);
                    } else {
                      saved.completeExceptionally(Causes.unwrap(failure));
                    }
                  });
    }
    lots.remove(group, lot);
  }
}
