package dev.waypost.server.binary;

import dev.waypost.model.LittleEndian;
import io.vertx.core.buffer.Buffer;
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

  void feed(Buffer chunk) {
    for (int offset = 0; offset < chunk.length(); ) {
      int count = Math.min(filling.length - filled, chunk.length() - offset);
      chunk.getBytes(offset, offset + count, filling, filled);
      offset += count;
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
