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
/// @param handedStamp that of the last [HandOff] on which its state rests, or 0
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
    long digest,
    long handedStamp) {
  boolean judges() {
    return mark == RoleOrders.EVERY_ENTRY;
  }

  boolean rests() {
    return RoleOrders.isRest(mark);
  }

  /// Where it would go on from, with its engine, a hand-off or its checkpoint.
  long reachedStamp() {
    return Math.max(Math.max(savedStamp, handedStamp), stamp);
  }

  /// The same, but -1 for a replica that would have to read its engine from the disk.
  long readyStamp() {
    return stamp >= 0 || handedStamp > 0 || rests() ? reachedStamp() : -1;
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
        .varint(handedStamp)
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
        in.i64(),
        in.hasMore() ? in.varint() : 0); // Release 0.3.0 sends none.
  }
}
