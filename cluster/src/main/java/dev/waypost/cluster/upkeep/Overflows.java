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
/// message: varint the limit that it went by | varint stamp
/// ```
public final class Overflows {
  private static final String MESSAGE = "overflow/1";
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private record Overflow(long limitBytes, long throughStamp) {
    Overflow orLater(Overflow next) {
      return next.limitBytes == limitBytes && next.throughStamp < throughStamp ? this : next;
    }
  }

  private final Shards shards;
  private final Map<String, Overflow> toldByGroup = new ConcurrentHashMap<>();

  public Overflows(Shards shards) {
    this.shards = shards;
    shards.serve(MESSAGE, Shards.Freshness.COMMITTED, this::hear);
  }

  /// On the owner: the last stamp of the history that does not fit on some node of this shard, or
  /// 0.
  public long throughStamp(Shard shard, long limitBytes) {
    Overflow told = toldByGroup.get(shard.group());
    return Math.max(
        oldestBeyond(shards.local(), limitBytes),
        told != null && told.limitBytes() == limitBytes ? told.throughStamp() : 0);
  }

  /// Does not wait. A replica that is behind does not count, as its history may be long gone.
  public void tellOwners(long limitBytes) {
    List<Shard> current = shards.local().stream().filter(shards::isCurrent).toList();
    long stamp = oldestBeyond(current, limitBytes);
    byte[] message = new ByteWriter().varint(limitBytes).varint(stamp).toByteArray();
    for (Shard shard : current) {
      if (stamp > 0 && !shard.isOwner()) {
        var _ = shards.ask(shard.slots().from(), MESSAGE, message, TIMEOUT);
      }
    }
  }

  private byte[] hear(Shard shard, byte[] message) {
    var in = new ByteReader(message);
    toldByGroup.merge(shard.group(), new Overflow(in.varint(), in.varint()), Overflow::orLater);
    return new byte[0];
  }

  private static long oldestBeyond(List<Shard> replicas, long limitBytes) {
    return Expiry.oldestBeyond(replicas.stream().map(Shard::history).toList(), limitBytes);
  }
}
