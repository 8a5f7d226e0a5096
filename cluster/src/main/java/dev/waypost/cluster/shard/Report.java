package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.Follower;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;

/// What a replica tells the owner with each reply.
///
/// @param catalogVersion the newest that its node holds
/// @param judges whether it has been told to
/// @param savedStamp that of its checkpoint
/// @param digest of its state and alerts at `stamp`, which is -1 if it holds no engine
public record Report(
    long catalogVersion,
    long wallMillis,
    boolean diskFull,
    boolean judges,
    long savedStamp,
    long stamp,
    long digest) {
  byte[] toBytes() {
    return new ByteWriter(48)
        .varint(catalogVersion)
        .varint(wallMillis)
        .bool(diskFull)
        .bool(judges)
        .varint(savedStamp)
        .signed(stamp)
        .i64(digest)
        .toByteArray();
  }

  public static Report of(Follower follower) {
    ByteReader in = new ByteReader(follower.report());
    return new Report(
        in.varint(), in.varint(), in.bool(), in.bool(), in.varint(), in.signed(), in.i64());
  }
}
