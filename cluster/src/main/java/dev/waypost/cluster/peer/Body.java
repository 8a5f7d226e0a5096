package dev.waypost.cluster.peer;

import java.nio.ByteBuffer;
import java.util.function.Consumer;

/// A request or a reply that is encoded straight into the connection's buffer, on a network thread.
///
/// @param writer puts exactly `size` bytes. For a reply it is called once at most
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
