package dev.waypost.server.binary;

import dev.waypost.model.LittleEndian;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/// Cuts a connection's bytes into frames. Netty's splitter would buffer a frame before anyone could
/// weigh it; this one asks first, so that memory is taken only from the sender's budget.
final class FrameSplitter {
  private final IntPredicate admit;
  private final Consumer<byte[]> deliver;
  private final byte[] header = new byte[Integer.BYTES];
  private byte[] filling = header;
  private boolean inHeader = true;
  private int filled;
  private boolean paused;

  /// @param admit sees each frame's declared length, and says whether to read it now. It throws to
  ///   refuse it
  /// @param deliver gets each whole frame, without its length
  FrameSplitter(IntPredicate admit, Consumer<byte[]> deliver) {
    this.admit = admit;
    this.deliver = deliver;
  }

  /// Takes bytes until it comes to a frame that has to wait. It takes no more until [#resume].
  void feed(ByteBuf chunk) {
    while (chunk.isReadable() && !paused) {
      int count = Math.min(filling.length - filled, chunk.readableBytes());
      chunk.readBytes(filling, filled, count);
      filled += count;
      if (filled == filling.length) {
        advance();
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
    filling = new byte[LittleEndian.getInt(header, 0)];
  }

  private void advance() {
    byte[] full = filling;
    boolean wasHeader = inHeader;
    inHeader = !inHeader;
    filled = 0;
    filling = header;
    if (wasHeader) {
      int length = LittleEndian.getInt(header, 0);
      if (admit.test(length)) {
        filling = new byte[length];
      } else {
        paused = true;
      }
    } else {
      deliver.accept(full);
    }
  }
}
