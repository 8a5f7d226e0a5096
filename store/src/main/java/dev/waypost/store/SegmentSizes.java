package dev.waypost.store;

/// When heads become segments, unless [ShardHistory#cut] comes first. Replicas of a shard should
/// agree on these, or they will not have the same files.
///
/// @param positions a head with this many is full
/// @param alertBytes an alert head of this size is full
public record SegmentSizes(long positions, int alertBytes) {
  public static final SegmentSizes DEFAULT = new SegmentSizes(4_200_000, 16 << 20);
}
