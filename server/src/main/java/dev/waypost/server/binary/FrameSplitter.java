package dev.waypost.server.binary;

import dev.waypost.model.LittleEndian;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/// Cuts a connection's bytes into frames. Netty's splitter would buffer a frame before anyone could
/// weigh it; this one asks first, so that memory is taken only from the sender's budget.
final class FrameSplitter {
  private final IntConsumer admit;
  private final Consumer<byte[]> deliver;
  private final byte[] header = new byte[Integer.BYTES];
  private byte[] filling = header;
  private boolean inHeader = true;
  private int filled;

  /// @param admit sees each frame's declared length, and throws to refuse it
  /// @param deliver gets each whole frame, without its length
  FrameSplitter(IntConsumer admit, Consumer<byte[]> deliver) {
    this.admit = admit;
    this.deliver = deliver;
  }

  void feed(ByteBuf chunk) {
    while (chunk.isReadable()) {
      int count = Math.min(filling.length - filled, chunk.readableBytes());
      chunk.readBytes(filling, filled, count);
      filled += count;
      if (filled == filling.length) {
        advance();
      }
    }
  }

  private void advance() {
    byte[] full = filling;
    boolean wasHeader = inHeader;
    inHeader = !inHeader;
    filled = 0;
    filling = header;
    if (wasHeader) {
      int length = LittleEndian.getInt(header, 0);
      admit.accept(length);
      filling = new byte[length];
    } else {
      deliver.accept(full);
    }
  }
}
