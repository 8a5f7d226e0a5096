package dev.waypost.server.binary;

import dev.waypost.model.ByteReader;
import dev.waypost.model.LittleEndian;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/// Cuts a connection's bytes into frames. Netty's splitter would buffer a frame before anyone could
/// weigh it; this one asks first, so that memory is taken only from the sender's budget.
final class FrameSplitter {
  private static final int SCRATCH_BYTES = 64 << 10;

  /// Holds a frame that has come in one piece, which is delivered before the thread does more.
  private static final ThreadLocal<byte[]> SCRATCH =
      ThreadLocal.withInitial(() -> new byte[SCRATCH_BYTES]);

  private final IntPredicate admit;
  private final Consumer<ByteReader> deliver;
  private final byte[] header = new byte[Integer.BYTES];

  /// Null until the first bytes of a frame's body have come.
  private byte @Nullable [] filling = header;

  private int length = header.length;
  private boolean inHeader = true;
  private int filled;
  private boolean paused;

  /// @param admit sees each frame's declared length, and says whether to read it now. It throws to
  ///   refuse it
  /// @param deliver is lent each whole frame, without its length
  FrameSplitter(IntPredicate admit, Consumer<ByteReader> deliver) {
    this.admit = admit;
    this.deliver = deliver;
  }

  /// Takes bytes until it comes to a frame that has to wait. It takes no more until [#resume].
  void feed(ByteBuf chunk) {
    while (chunk.isReadable() && !paused) {
      int count = Math.min(length - filled, chunk.readableBytes());
      if (filling == null) {
        filling = count == length && length <= SCRATCH_BYTES ? SCRATCH.get() : new byte[length];
      }
      chunk.readBytes(filling, filled, count);
      filled += count;
      if (filled == length) {
        advance(filling);
      }
    }
  }

  boolean isPaused() {
    return paused;
  }

  boolean isBetweenFrames() {
    return inHeader && filled == 0;
  }

  void resume() {
    paused = false;
  }

  private void advance(byte[] full) {
    int fullLength = length;
    inHeader = !inHeader;
    filled = 0;
    filling = inHeader ? header : null;
    length = inHeader ? header.length : LittleEndian.getInt(header, 0);
    if (inHeader) {
      deliver.accept(new ByteReader(full, 0, fullLength));
    } else {
      paused = !admit.test(length);
    }
  }
}
