package dev.waypost.store;

/// When heads become segments. Replicas of a shard should agree on these, or they will not have the
/// same files.
///
/// @param minPositions a head with fewer is never full
/// @param maxPositions a head with this many is full even if its tracks are short
/// @param alertBytes an alert head of this size is full
public record SegmentSizes(long minPositions, long maxPositions, int alertBytes) {
  public static final SegmentSizes DEFAULT = new SegmentSizes(1_000_000, 8_000_000, 16 << 20);
}
