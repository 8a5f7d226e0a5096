package dev.waypost.engine.slice;

import dev.waypost.engine.storage.Spill;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/// One slice's part of its shard's [Spill]: blocks of its own, so that it needs no lock, and its
/// share of the heap. It follows the slice into another shard.
final class SliceSpill implements Spill {
  private final SliceSpill first;
  private Spill shards;
  private double share;
  private @Nullable Spill own;
  private @Nullable Spill ownIsApartFrom;

  SliceSpill(Spill shards, double share) {
    first = this;
    this.shards = shards;
    this.share = share;
  }

  private SliceSpill(SliceSpill first) {
    this.first = first;
    shards = first.shards;
  }

  /// Also moves those that are [#apart] from this one.
  void moveTo(Spill otherShards, double newShare) {
    shards = otherShards;
    share = newShare;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public MemorySegment keep(byte[] block) {
    if (own == null || ownIsApartFrom != first.shards) {
      ownIsApartFrom = first.shards;
      own = first.shards.apart();
    }
    return own.keep(block);
  }

  @Override
  public boolean outlivesErasures() {
    return first.shards.outlivesErasures();
  }

  @Override
  public long heapBytesForEpisodes() {
    return shareOf(first.shards.heapBytesForEpisodes());
  }

  @Override
  public long heapBytesForPasts() {
    return shareOf(first.shards.heapBytesForPasts());
  }

  private long shareOf(long bytes) {
    return bytes == Long.MAX_VALUE ? bytes : (long) (bytes * first.share);
  }

  @Override
  public byte[] lendSheet() {
    return first.shards.lendSheet();
  }

  @Override
  public void takeBack(byte[] sheet) {
    first.shards.takeBack(sheet);
  }

  @Override
  public Spill apart() {
    return new SliceSpill(first);
  }
}
