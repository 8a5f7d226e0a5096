package dev.waypost.engine.storage;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Enumeration;
import java.util.Queue;

/// Bytes that may be too many for the heap, kept in a [Spill] to be read once. Each write makes a
/// block, so writes should be buffered.
public final class SpilledBytes extends OutputStream {
  private final Spill spill;
  private final Queue<Sealed> blocks = new ArrayDeque<>();

  public SpilledBytes(Spill spill) {
    this.spill = spill;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    blocks.add(spill.seal(Arrays.copyOfRange(bytes, offset, offset + length)));
  }

  /// Gives all that was written, and lets each block go as it is read.
  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes nothing else.
  public InputStream drain() {
    return new SequenceInputStream(
        new Enumeration<InputStream>() {
          @Override
          public boolean hasMoreElements() {
            return !blocks.isEmpty();
          }

          @Override
          public InputStream nextElement() {
            return new ByteArrayInputStream(blocks.remove().open());
          }
        });
  }
}
