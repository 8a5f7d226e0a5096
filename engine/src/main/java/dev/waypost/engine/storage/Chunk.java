package dev.waypost.engine.storage;

import dev.waypost.model.ByteReader;
import dev.waypost.model.MalformedException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/// What a [StateWriter] held, as a piece of a snapshot. It never changes.
///
/// ```
/// chunk: i32 length, bytes | i32 count, then that many blocks, each as length and bytes
/// ```
public record Chunk(byte[] bytes, List<Sealed> blocks) {
  /// No length is believed further than this, until the bytes have come.
  private static final int MOST_RESERVED_BYTES = 16 << 20;

  public static Chunk of(StateWriter state) {
    return new Chunk(state.bytes.toByteArray(), List.copyOf(state.blocks));
  }

  public void writeTo(DataOutputStream out) throws IOException {
    out.writeInt(bytes.length);
    out.write(bytes);
    writeBlocks(blocks, out);
  }

  static void writeBlocks(List<Sealed> blocks, DataOutputStream out) throws IOException {
    out.writeInt(blocks.size());
    for (Sealed block : blocks) {
      out.writeInt(block.size());
      out.write(block.open());
    }
  }

  /// Its blocks may be too many for the heap, so each is read only when it is taken. All must have
  /// been before the next chunk is read.
  public static StateReader read(DataInputStream in, Spill spill) throws IOException {
    ByteReader bytes = new ByteReader(readBytes(in));
    Iterator<byte[]> blocks =
        IntStream.range(0, in.readInt()).mapToObj(_ -> readBlock(in)).iterator();
    return new StateReader(bytes, blocks, spill);
  }

  private static byte[] readBlock(DataInputStream in) {
    try {
      return readBytes(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] readBytes(DataInputStream in) throws IOException {
    int length = in.readInt();
    byte[] bytes;
    if (length >= 0 && length <= MOST_RESERVED_BYTES) {
      bytes = new byte[length];
      length = in.readNBytes(bytes, 0, length) == length ? length : -1;
    } else {
      bytes = in.readNBytes(Math.max(0, length));
    }
    if (bytes.length != length) {
      throw new MalformedException("the engine's state is cut short");
    }
    return bytes;
  }
}
