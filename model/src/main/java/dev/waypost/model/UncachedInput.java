package dev.waypost.model;

import static dev.waypost.model.UncachedOutput.BLOCK_BYTES;
import static java.nio.file.StandardOpenOption.READ;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/// Reads whole blocks of 4,096 bytes from a file, past the page cache. For the thread that opens
/// it.
///
/// The bytes pass through aligned memory of its own. Given any other, JDK 25 takes some for each
/// read and never frees it: see `journal/bugs/direct-reads-leak-memory.md`.
public final class UncachedInput implements Closeable {
  private static final int MOST_BYTES_IN_READ = 64 * BLOCK_BYTES;

  private final Arena arena = Arena.ofConfined();
  private final ByteBuffer blocks = arena.allocate(MOST_BYTES_IN_READ, BLOCK_BYTES).asByteBuffer();
  private final FileChannel channel;

  public UncachedInput(Path file) throws IOException {
    try {
      channel = UncachedOutput.open(file, blocks, READ);
    } catch (IOException | RuntimeException e) {
      arena.close();
      throw e;
    }
  }

  public long size() throws IOException {
    return channel.size();
  }

  /// As [FileChannel#read(ByteBuffer, long)].
  public int read(ByteBuffer into, long offset) throws IOException {
    blocks.clear().limit(Math.min(into.remaining(), MOST_BYTES_IN_READ));
    int count = channel.read(blocks, offset);
    into.put(blocks.flip());
    return count;
  }

  @Override
  public void close() throws IOException {
    channel.close();
    if (arena.scope().isAlive()) {
      arena.close();
    }
  }
}
