package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.Follower;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;

/// What a replica tells the owner with each reply.
///
/// @param catalogVersion the newest that its node holds
/// @param nanosPerByte its node's [Speed]
/// @param overloaded more is offered to its node's shards than they can take
/// @param judges as it was last told by [RoleOrders]
/// @param savedStamp that of its checkpoint
/// @param digest of its state and alerts at `stamp`, which is -1 if it holds no engine
/// @param saveStamp that of its [Save], or 0
/// @param writtenStamp a witness's [SplitRunUp#writtenStamp], or 0
/// @param slots how many it has, or 0 if it does not say
public record Report(
    long catalogVersion,
    long wallMillis,
    boolean diskFull,
    int cores,
    double nanosPerByte,
    boolean overloaded,
    boolean judges,
    long savedStamp,
    long stamp,
    long digest,
    long saveStamp,
    long writtenStamp,
    int slots) {

  /// Where it would go on from, with its engine, its save or its checkpoint.
  long reachedStamp() {
    return Math.max(savedStamp, stamp >= 0 ? stamp : saveStamp);
  }

  /// The same, but -1 for a replica that would have to read its engine from the disk.
  long readyStamp() {
    return stamp >= 0 ? reachedStamp() : -1;
  }

  byte[] toBytes() {
    ByteWriter out =
        new ByteWriter(48)
            .varint(catalogVersion)
            .varint(wallMillis)
            .bool(diskFull)
            .varint(cores)
            .i64(Double.doubleToLongBits(nanosPerByte))
            .bool(overloaded);
    return RoleOrders.writeRole(out, judges)
        .varint(savedStamp)
        .signed(stamp)
        .i64(digest)
        .varint(saveStamp)
        .varint(writtenStamp)
        .varint(slots)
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
        RoleOrders.readRole(in),
        in.varint(),
        in.signed(),
        in.i64(),
        in.hasMore() ? in.varint() : 0, // Release 0.5.0 has none of these.
        in.hasMore() ? in.varint() : 0,
        in.hasMore() ? in.count() : 0); // Nor has 0.6.0 this one.
  }
}
