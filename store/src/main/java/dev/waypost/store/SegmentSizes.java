package dev.waypost.store;

import dev.waypost.model.SlotRange;

/// When heads become segments. Replicas of a shard should agree on these, or they will not have the
/// same files.
///
/// @param minPositions a head with fewer is never full
/// @param positionsPerTrack a head with this many a device is full. They share the 30 bytes or so
///   that a track's key and first row take.
/// @param maxPositions a head with this many is full even if its tracks are short
/// @param alertBytes an alert head of this size is full
public record SegmentSizes(
    long minPositions, long positionsPerTrack, long maxPositions, int alertBytes) {
  public static final SegmentSizes DEFAULT = new SegmentSizes(1_000_000, 12, 3_200_000, 16 << 20);

  boolean isFull(long positions, int tracks) {
    return positions >= Math.clamp(tracks * positionsPerTrack, minPositions, maxPositions);
  }

  /// The sizes for a shard's first head: from half to one and a half times these, by its slots. All
  /// shards fill at the same rate, and would otherwise write their segments at the same moment.
  SegmentSizes staggered(SlotRange slots) {
    double factor = 0.5 + (double) slots.from() / SlotRange.SLOTS;
    return new SegmentSizes(
        (long) (minPositions * factor),
        (long) (positionsPerTrack * factor),
        (long) (maxPositions * factor),
        alertBytes);
  }
}
