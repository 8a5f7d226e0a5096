package dev.waypost.cluster.peer;

import java.nio.ByteBuffer;
import java.util.function.Consumer;

/// A request that is encoded straight into the connection's buffer, on a network thread.
///
/// @param writer puts exactly `size` bytes
public record Body(int size, Consumer<ByteBuffer> writer) {
  public static Body of(byte[] bytes) {
    return new Body(bytes.length, out -> out.put(bytes));
  }

  byte[] toBytes() {
    ByteBuffer bytes = ByteBuffer.allocate(size);
    writer.accept(bytes);
    return bytes.array();
  }
}
