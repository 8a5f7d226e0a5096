package dev.waypost.model;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/// Appends to a file past the page cache, for bytes that are written once and seldom read. Cached,
/// they would cost a fresh page and a copy each, and push the mapped zones out of memory.
///
/// The disk takes only whole blocks, so until [#close] the file may end in zeros. Not thread-safe.
public final class UncachedOutput extends OutputStream {
  static final int BLOCK_BYTES = 4096;
  private static final int FILL_BYTES = 1 << 20;
  private static final byte[] ZEROS = new byte[BLOCK_BYTES];
  private static final OpenOption DIRECT = directOption();

  private final FileChannel channel;

  /// Holds the file from `bufferOffset`, the start of a block, to its end.
  private final ByteBuffer buffer;

  private long bufferOffset;
  private boolean synced = true;

  /// Writes all of an empty file, and syncs it. `content` stays on the caller's thread.
  public static void fill(Path file, DurableFiles.Content content) throws IOException {
    try (Arena arena = Arena.ofConfined();
        var out = new UncachedOutput(file, arena.allocate(FILL_BYTES).asByteBuffer())) {
      content.writeTo(out);
    }
  }

  /// The file must exist. `scratch` is a direct buffer of at least two blocks, lent until [#close].
  public UncachedOutput(Path file, ByteBuffer scratch) throws IOException {
    buffer = scratch.alignedSlice(BLOCK_BYTES);
    channel = open(file, buffer, READ, WRITE);
    long size = channel.size();
    int tailBytes = (int) (size % BLOCK_BYTES);
    bufferOffset = size - tailBytes;
    if (tailBytes > 0 && channel.read(buffer.slice(0, BLOCK_BYTES), bufferOffset) != tailBytes) {
      channel.close();
      throw new IOException("cannot read the end of " + file);
    }
    buffer.position(tailBytes);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    synced = false;
    for (int end = offset + length; offset < end; ) {
      if (!buffer.hasRemaining()) {
        writeBlocks();
      }
      int count = Math.min(end - offset, buffer.remaining());
      buffer.put(bytes, offset, count);
      offset += count;
    }
  }

  /// All that was written survives a power cut once this returns.
  public void sync() throws IOException {
    if (!synced) {
      writeBlocks();
      channel.force(false);
      synced = true;
    }
  }

  /// Cuts off the padding, and syncs.
  @Override
  public void close() throws IOException {
    if (channel.isOpen()) {
      try (channel) {
        if (!synced) {
          writeBlocks();
        }
        channel.truncate(bufferOffset + buffer.position()).force(false);
      }
    }
  }

  /// Writes the buffer out, and keeps its last block if that is not full.
  private void writeBlocks() throws IOException {
    int end = buffer.position();
    int tailBytes = end % BLOCK_BYTES;
    int padding = Math.floorMod(-end, BLOCK_BYTES);
    ByteBuffer blocks = buffer.put(end, ZEROS, 0, padding).slice(0, end + padding);
    while (blocks.hasRemaining()) {
      channel.write(blocks, bufferOffset + blocks.position());
    }
    buffer.put(0, buffer, end - tailBytes, tailBytes).position(tailBytes);
    bufferOffset += end - tailBytes;
  }

  /// Opens a file past the page cache, to be read or written in whole blocks of 4,096 bytes. Some
  /// file systems have no direct I/O, or only in larger blocks. They get the same calls, cached.
  ///
  /// @param blocks aligned memory outside the heap, as all that is used with the result must be.
  ///   Its first block is overwritten
  static FileChannel open(Path file, ByteBuffer blocks, OpenOption... options) throws IOException {
    Set<OpenOption> all = new HashSet<>(List.of(options));
    try (FileChannel trial = FileChannel.open(file, READ, DIRECT)) {
      trial.read(blocks.slice(0, BLOCK_BYTES), 0);
      all.add(DIRECT);
    } catch (IOException | UnsupportedOperationException _) {
      // It is opened as usual, which reports any other fault.
    }
    return FileChannel.open(file, all);
  }

  /// Naming it in source draws a warning from javac that cannot be suppressed.
  private static OpenOption directOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this JDK has no direct I/O", e);
    }
  }
}
