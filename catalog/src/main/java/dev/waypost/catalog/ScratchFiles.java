package dev.waypost.catalog;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.waypost.geo.Region;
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
import java.util.function.Supplier;

/// Regions for the index, in mapped files that vanish with the process. The kernel can drop the
/// pages that no device needs, which lets a small node serve a large catalog. They are never read
/// after a restart, so they need no syncing, checksums or format version.
final class ScratchFiles implements Supplier<Region>, Closeable {
  private static final int LEAST_STEP_BYTES = 16 << 10;
  private static final int MOST_STEP_BYTES = 16 << 20;

  private final Path folder;
  private final List<FileChannel> channels = new ArrayList<>();
  private final ByteBuffer zeros = ByteBuffer.allocateDirect(1 << 20);

  ScratchFiles(Path folder) {
    this.folder = folder;
  }

  @Override
  public Region get() {
    try {
      Path file = Files.createTempFile(folder, "index", ".tmp");
      FileChannel channel = FileChannel.open(file, READ, WRITE, DELETE_ON_CLOSE);
      channels.add(channel);
      return new Region(new Mapping(channel));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    for (FileChannel channel : channels) {
      channel.close();
    }
  }

  /// Maps far ahead, since each new mapping faults every page in again, but writes each page before
  /// it is used: a full disk is then an exception here, not a fault at some later store.
  private final class Mapping implements Region.Backing {
    private final FileChannel channel;
    private MemorySegment mapped = MemorySegment.NULL;

    Mapping(FileChannel channel) {
      this.channel = channel;
    }

    @Override
    public MemorySegment grow(MemorySegment current, long bytes) {
      long written = current.byteSize();
      long size =
          Math.max(bytes, written + Math.clamp(written / 4, LEAST_STEP_BYTES, MOST_STEP_BYTES));
      try {
        while (written < size) {
          zeros.clear().limit((int) Math.min(zeros.capacity(), size - written));
          written += channel.write(zeros, written);
        }
        if (size > mapped.byteSize()) {
          mapped = channel.map(FileChannel.MapMode.READ_WRITE, 0, 16 * size, Arena.ofAuto());
        }
        return mapped.asSlice(0, size);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
