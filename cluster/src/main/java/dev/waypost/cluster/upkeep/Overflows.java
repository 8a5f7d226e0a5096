package dev.waypost.cluster.upkeep;

import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/// Holds every node to the limit on size. Only an owner can drop history, so a node that holds too
/// much tells the owners of the shards that it follows how much must go.
///
/// ```
/// message: varint the limit that it went by | varint stamp of the alerts | varint that of the positions
/// ```
public final class Overflows {
  private static final String MESSAGE = "overflow/1";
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
  }

  /// On the owner: the history that does not fit on some node of this shard.
  public Excess of(Shard shard, long limitBytes) {
    Overflow told = toldByGroup.get(shard.group());
    return excessOf(shards.local(), limitBytes)
        .max(told != null && told.limitBytes() == limitBytes ? told.excess() : Excess.NONE);
  }

  /// Does not wait. A replica that is behind does not count, as its history may be long gone.
  public void tellOwners(long limitBytes) {
    List<Shard> current = shards.local().stream().filter(shards::isCurrent).toList();
    Excess excess = excessOf(current, limitBytes);
    byte[] message =
        new ByteWriter()
            .varint(limitBytes)
            .varint(excess.alertsThroughStamp())
            .varint(excess.positionsThroughStamp())
            .toByteArray();
    for (Shard shard : current) {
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
