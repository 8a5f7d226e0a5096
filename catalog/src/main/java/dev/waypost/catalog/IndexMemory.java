package dev.waypost.catalog;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.waypost.geo.memory.Memory;
import dev.waypost.geo.memory.Region;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Regions for the index: in memory up to a budget, and beyond it in mapped files, whose pages the
/// kernel can drop when no device needs them. That lets a small node serve a large catalog.
///
/// Hash tables have a budget of their own. In a file, every page of one would be dirty again as
/// soon as the kernel had written it out.
///
/// The files vanish with the process, so they need no syncing, checksums or format version.
final class IndexMemory implements Memory, Closeable {
  private static final int LEAST_STEP_BYTES = 16 << 10;
  private static final int MOST_STEP_BYTES = 16 << 20;

  /// The kernel keeps one write in one run of pages, and a store to any of them dirties them all.
  private static final int WRITE_BYTES = 64 << 10;

  private final Path folder;
  private final List<FileChannel> files = new ArrayList<>();
  private final ByteBuffer zeros = ByteBuffer.allocateDirect(WRITE_BYTES);
  private final MemoryShare share;
  private final boolean startsInFiles;

  /// Regions that are expected to outgrow the budget are in files from the start.
  IndexMemory(Path folder, MemoryShare share, long expectedBytes) {
    this.folder = folder;
    this.share = share;
    startsInFiles = expectedBytes > share.mostBytes();
  }

  long heldBytes() {
    return share.countedBytes();
  }

  @Override
  public Region newRegion() {
    return new Region(new Space());
  }

  @Override
  public MemorySegment newTable(long bytes) {
    if (bytes > share.mostBytes() / 2) {
      Region region = newRegion();
      long start = region.allocate(bytes);
      return region.memory().asSlice(start, bytes);
    }
    return bytes < Pages.HUGE_BYTES ? Memory.PLAIN.newTable(bytes) : Pages.reserveHuge(bytes);
  }

  @Override
  public void close() throws IOException {
    share.leave();
    for (FileChannel file : files) {
      file.close();
    }
  }

  /// One region's memory. Addresses are reserved far ahead, so that growing seldom moves anything.
  private final class Space implements Region.Backing {
    private MemorySegment reserved = MemorySegment.NULL;
    private @Nullable FileChannel file;

    @Override
    public MemorySegment grow(MemorySegment current, long bytes) {
      long step = Math.clamp(current.byteSize() / 4, LEAST_STEP_BYTES, MOST_STEP_BYTES);
      long size = Math.max(bytes, current.byteSize() + step);
      synchronized (IndexMemory.this) {
        return growTo(current, size);
      }
    }

    private MemorySegment growTo(MemorySegment current, long size) {
      try {
        if (file == null && !startsInFiles && share.changeBy(size - current.byteSize())) {
          growInMemory(current, size);
        } else if (file == null) {
          moveToFile(current, size);
        } else {
          growFile(file, current.byteSize(), size);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return reserved.asSlice(0, size);
    }

    private void growInMemory(MemorySegment current, long size) {
      if (size > reserved.byteSize()) {
        MemorySegment larger =
            size < Pages.HUGE_BYTES
                ? Arena.ofAuto().allocate(4 * size, 64)
                : Pages.reserveHuge(share.mostBytes());
        reserved = larger.copyFrom(current);
      }
    }

    private void moveToFile(MemorySegment current, long size) throws IOException {
      Path path = Files.createTempFile(folder, "index", ".tmp");
      FileChannel opened = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
      files.add(opened);
      reserved = MemorySegment.NULL;
      growFile(opened, 0, size);
      reserved.copyFrom(current);
      share.changeBy(-current.byteSize());
      file = opened;
    }

    /// Writes each page before it is used, so that a full disk is an exception here and not a fault
    /// at some later store.
    private void growFile(FileChannel channel, long from, long size) throws IOException {
      for (long written = from; written < size; ) {
        zeros.clear().limit((int) Math.min(WRITE_BYTES, size - written));
        written += channel.write(zeros, written);
      }
      if (size > reserved.byteSize()) {
        reserved =
            Pages.forRandomReads(
                channel.map(FileChannel.MapMode.READ_WRITE, 0, 16 * size, Arena.ofAuto()));
      }
    }
  }
}
