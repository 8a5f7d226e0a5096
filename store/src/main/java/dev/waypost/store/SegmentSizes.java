package dev.waypost.store;

/// When heads become segments, unless [ShardHistory#cut] comes first. Replicas of a shard should
/// agree on these, or they will not have the same files.
///
/// @param positions a head with this many is full
/// @param alertBytes an alert head of this size is full
/// @param longPositions stands for `positions` under [Provision#ROUNDS_ARE_LONGER]
public record SegmentSizes(long positions, int alertBytes, long longPositions) {
  public static final SegmentSizes DEFAULT = new SegmentSizes(4_200_000, 16 << 20, 8_400_000);

  public SegmentSizes(long positions, int alertBytes) {
    this(positions, alertBytes, positions);
  }
}
