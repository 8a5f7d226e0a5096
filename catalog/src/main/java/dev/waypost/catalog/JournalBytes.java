package dev.waypost.catalog;

import dev.waypost.geo.memory.Region;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/// What readers see of a [Journal]'s file. Up to a size that is a copy in memory, which nothing
/// that happens to the disk can change. A larger file is mapped.
final class JournalBytes implements Region.Backing {
  private static final int MOST_AHEAD = 64 << 20;

  private final FileChannel channel;
  private final MemoryShare share;

  /// Null once the file has outgrown it.
  private volatile @Nullable MemorySegment copy = MemorySegment.NULL;

  private long loaded;

  JournalBytes(FileChannel channel, MemoryShare share) {
    this.channel = channel;
    this.share = share;
  }

  /// Covers the whole file, first adding a hole to its end so that not each write makes it grow.
  @Override
  public synchronized MemorySegment grow(MemorySegment current, long bytes) {
    try {
      long size = channel.size();
      if (size <= bytes) {
        size = bytes + bytes / 4 + (64 << 10);
        channel.write(ByteBuffer.allocate(1), size - 1);
      }
      MemorySegment held = copy;
      if (held == null || !share.resize(size)) {
        MemorySegment mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, size, Arena.ofAuto());
        copy = null;
        share.resize(0);
        return Pages.forRandomReads(mapping);
      }
      if (size > held.byteSize()) {
        held =
            size < Pages.HUGE_BYTES
                ? Arena.ofAuto().allocate(size, 64)
                : Pages.reserveHuge(share.mostBytes());
        copy = held.copyFrom(current);
      }
      return held.asSlice(0, size);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// While recovering, reads the file as far as `end` and a little further. A mapping reads no page
  /// ahead, so for that these reads bring the file into the cache.
  void load(long end, MemorySegment memory) throws IOException {
    if (loaded >= Math.min(end + Stripes.BYTES, memory.byteSize())) {
      return;
    }
    long to = Math.min(end + Math.clamp(end / 8, 2 * Stripes.BYTES, MOST_AHEAD), memory.byteSize());
    boolean isCopy = copy != null;
    Stripes.read(
        loaded,
        to,
        (at, length) -> {
          try (Arena arena = Arena.ofConfined()) {
            MemorySegment into = isCopy ? memory.asSlice(at, length) : arena.allocate(length);
            ByteBuffer bytes = into.asByteBuffer();
            while (bytes.hasRemaining() && channel.read(bytes, at + bytes.position()) >= 0) {}
          }
        });
    loaded = to;
  }

  /// Takes in what has been written to the file, within what [#grow] has covered.
  synchronized void show(ByteBuffer written, long address) {
    MemorySegment held = copy;
    if (held != null) {
      held.asSlice(address).copyFrom(MemorySegment.ofBuffer(written));
    }
  }
}
