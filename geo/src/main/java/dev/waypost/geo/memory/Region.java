package dev.waypost.geo.memory;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/// Memory that one thread grows and writes while others read it without locks.
///
/// A segment that a reader has taken stays valid and keeps all that was written before it was
/// taken. It may be too short for addresses learned later, so readers take it after reading the
/// address.
public final class Region {
  private static final int CACHE_LINE_BYTES = 64;

  /// Where the bytes live.
  public interface Backing {
    /// Returns at least `bytes` of memory that starts with the contents of `current` and is zero
    /// after them.
    MemorySegment grow(MemorySegment current, long bytes);
  }

  /// Checks memory that can change under its readers.
  public interface Guard {
    /// Returns once the item that starts at an address is as it was written.
    void awaitSound(long address);

    /// The same, for a reader that comes often. An item that is too large to check at each use is
    /// returned as a sound copy on the heap, and any other as null.
    @Nullable MemorySegment awaitSoundOrCopy(long address);
  }

  private final Backing backing;
  private volatile @Nullable Guard guard;
  private volatile MemorySegment memory;
  private long used;

  public Region(Backing backing) {
    this.backing = backing;
    this.memory = backing.grow(MemorySegment.NULL, CACHE_LINE_BYTES);
  }

  /// Outside the heap, and freed by the garbage collector.
  public static Region inMemory() {
    return new Region(
        (current, bytes) ->
            Arena.ofAuto()
                .allocate(Math.max(bytes, 2 * current.byteSize() + 1024), CACHE_LINE_BYTES)
                .copyFrom(current));
  }

  public MemorySegment memory() {
    return memory;
  }

  /// Null unless readers have to ask it before they use an item.
  public @Nullable Guard guard() {
    return guard;
  }

  public void setGuard(Guard newGuard) {
    guard = newGuard;
  }

  /// Returns the address of `bytes` more zeros.
  public long allocate(long bytes) {
    if (used + bytes > memory.byteSize()) {
      memory = backing.grow(memory, used + bytes);
    }
    used += bytes;
    return used - bytes;
  }

  public long usedBytes() {
    return used;
  }

  public void save(Image.Out out) {
    out.block(memory.asSlice(0, used));
  }

  /// Replaces all that was written so far, which must be no more than was saved.
  public void load(Image.In in) {
    in.block(
        bytes -> {
          allocate(bytes - used);
          return memory.asSlice(0, bytes);
        });
  }
}
