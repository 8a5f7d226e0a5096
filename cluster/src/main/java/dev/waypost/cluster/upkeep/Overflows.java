package dev.waypost.cluster.upkeep;

import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.store.ShardHistory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/// Holds every node to the limit on size. Only an owner can drop history, so a node that holds too
/// much tells the owners of the shards that it follows how much must go.
///
/// ```
/// message: varint the limit that it went by | varint stamp of the alerts | varint that of the positions
/// ```
public final class Overflows {
  private static final String MESSAGE = "overflow/1";
  private static final String GONE = "gone-from-disk/1";
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private record Overflow(long limitBytes, Excess excess) {
    Overflow orLater(Overflow next) {
      return next.limitBytes == limitBytes
          ? new Overflow(limitBytes, excess.max(next.excess))
          : next;
    }
  }

  private final Shards shards;
  private final Map<String, Overflow> toldByGroup = new ConcurrentHashMap<>();

  public Overflows(Shards shards) {
    this.shards = shards;
    shards.serve(MESSAGE, Shards.Freshness.COMMITTED, this::hear);
    shards.serve(
        GONE,
        Shards.Freshness.COMMITTED,
        (shard, _) -> Json.write(Excess.goneFromDisk(shard.history())));
  }

  /// On the owner: the history that does not fit on some node of this shard.
  public Excess of(Shard shard, long limitBytes) {
    Overflow told = toldByGroup.get(shard.group());
    return excessOf(shards.local(), limitBytes)
        .max(told != null && told.limitBytes() == limitBytes ? told.excess() : Excess.NONE);
  }

  /// Does not wait. A replica that is behind may list history that is long gone. So it counts only
  /// if a full disk holds it back, and only for what its owner still has on disk.
  public void tellOwners(long limitBytes) {
    Map<Shard, CompletableFuture<Excess>> gone = new HashMap<>();
    for (Shard shard : shards.local()) {
      if (shards.isCurrent(shard)) {
        gone.put(shard, CompletableFuture.completedFuture(Excess.NONE));
      } else if (shards.lacksRoomFor(shard)) {
        gone.put(shard, askWhatIsGone(shard));
      }
    }
    var _ =
        CompletableFuture.allOf(gone.values().toArray(CompletableFuture[]::new))
            .thenRunAsync(() -> tellOwners(limitBytes, gone), Thread::startVirtualThread);
  }

  private CompletableFuture<Excess> askWhatIsGone(Shard shard) {
    return shards
        .ask(shard.slots().from(), GONE, new byte[0], TIMEOUT)
        .thenApply(answer -> Json.read(answer.bytes(), Excess.class))
        .exceptionally(_ -> new Excess(Long.MAX_VALUE, Long.MAX_VALUE));
  }

  private void tellOwners(long limitBytes, Map<Shard, CompletableFuture<Excess>> gone) {
    Map<ShardHistory, Excess> histories = new HashMap<>();
    gone.forEach((shard, answer) -> histories.put(shard.history(), answer.resultNow()));
    Excess excess = Excess.of(histories, limitBytes);
    byte[] message =
        new ByteWriter()
            .varint(limitBytes)
            .varint(excess.alertsThroughStamp())
            .varint(excess.positionsThroughStamp())
            .toByteArray();
    for (Shard shard : gone.keySet()) {
      if (!excess.equals(Excess.NONE) && !shard.isOwner()) {
        var _ = shards.ask(shard.slots().from(), MESSAGE, message, TIMEOUT);
      }
    }
  }

  private byte[] hear(Shard shard, byte[] message) {
    var in = new ByteReader(message);
    long limitBytes = in.varint();
    long stamp = in.varint();
    // A node of release 0.3.0 names one stamp for both kinds.
    Excess excess = in.hasMore() ? new Excess(stamp, in.varint()) : new Excess(0, stamp);
    toldByGroup.merge(shard.group(), new Overflow(limitBytes, excess), Overflow::orLater);
    return new byte[0];
  }

  private static Excess excessOf(List<Shard> replicas, long limitBytes) {
    return Excess.of(replicas.stream().map(Shard::history).toList(), limitBytes);
  }
}
