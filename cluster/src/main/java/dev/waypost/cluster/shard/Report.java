package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.Follower;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;

/// What a replica tells the owner with each reply.
///
/// @param catalogVersion the newest that its node holds
/// @param surplus whether batches are piling up at some shard that its node owns
/// @param digest of its state and alerts after the entry at `index`, which is -1 if it has none
public record Report(
    long catalogVersion,
    long wallMillis,
    boolean diskFull,
    boolean surplus,
    long index,
    long digest) {
  byte[] toBytes() {
    return new ByteWriter(48)
        .varint(catalogVersion)
        .varint(wallMillis)
        .bool(diskFull)
        .bool(surplus)
        .signed(index)
        .i64(digest)
        .toByteArray();
  }

  public static Report of(Follower follower) {
    ByteReader in = new ByteReader(follower.report());
    return new Report(in.varint(), in.varint(), in.bool(), in.bool(), in.signed(), in.i64());
  }
}
