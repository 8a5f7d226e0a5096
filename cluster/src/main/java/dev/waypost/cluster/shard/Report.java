package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.Follower;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;

/// What a replica tells the owner with each reply.
///
/// @param catalogVersion the newest that its node holds
/// @param nanosPerByte its node's [Speed]
/// @param overloaded more is offered to its node's shards than they can take
/// @param mark as it was last told: see [RoleOrders]
/// @param savedStamp that of its checkpoint
/// @param digest of its state and alerts at `stamp`, which is -1 if it holds no engine
public record Report(
    long catalogVersion,
    long wallMillis,
    boolean diskFull,
    int cores,
    double nanosPerByte,
    boolean overloaded,
    long mark,
    long savedStamp,
    long stamp,
    long digest) {
  boolean judges() {
    return mark == RoleOrders.EVERY_ENTRY;
  }

  /// Where it would go on from, with its engine or its checkpoint.
  long reachedStamp() {
    return Math.max(savedStamp, stamp);
  }

  byte[] toBytes() {
    return new ByteWriter(48)
        .varint(catalogVersion)
        .varint(wallMillis)
        .bool(diskFull)
        .varint(cores)
        .i64(Double.doubleToLongBits(nanosPerByte))
        .bool(overloaded)
        .i64(mark)
        .varint(savedStamp)
        .signed(stamp)
        .i64(digest)
        .toByteArray();
  }

  public static Report of(Follower follower) {
    ByteReader in = new ByteReader(follower.report());
    return new Report(
        in.varint(),
        in.varint(),
        in.bool(),
        in.count(),
        Double.longBitsToDouble(in.i64()),
        in.bool(),
        in.i64(),
        in.varint(),
        in.signed(),
        in.i64());
  }
}
