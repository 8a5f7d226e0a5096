package org.apache.kafka.common.network;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ScatteringByteChannel;
import org.apache.kafka.common.memory.MemoryPool;

/// Replaces Kafka's class of this name, which reads a length of four bytes and then that many.
///
/// Kafka's clients allocate whatever the length says, and have no setting against that. A port that
/// speaks TLS seems to announce 352 MB, and one that speaks HTTP 1.2 GB. Here such a length fails
/// the connection. That holds during a SASL sign-in too.
public class NetworkReceive implements Receive {
  public static final String UNKNOWN_SOURCE = "";
  public static final int UNLIMITED = -1;

  /// Over twice the largest fetch that a broker gives by default, and less than any text or TLS
  /// record begins with.
  private static final int MOST_BYTES = 128 << 20;

  private final String source;
  private final int mostBytes;
  private final MemoryPool pool;
  private final ByteBuffer head = ByteBuffer.allocate(Integer.BYTES);
  private ByteBuffer body;

  public NetworkReceive() {
    this(UNKNOWN_SOURCE);
  }

  public NetworkReceive(String source) {
    this(UNLIMITED, source);
  }

  public NetworkReceive(String source, ByteBuffer body) {
    this(source);
    this.body = body;
  }

  public NetworkReceive(int mostBytes, String source) {
    this(mostBytes, source, MemoryPool.NONE);
  }

  public NetworkReceive(int mostBytes, String source, MemoryPool pool) {
    this.mostBytes = mostBytes == UNLIMITED ? MOST_BYTES : mostBytes;
    this.source = source;
    this.pool = pool;
  }

  @Override
  public long readFrom(ScatteringByteChannel channel) throws IOException {
    long before = bytesRead();
    fill(head, channel);
    if (body == null && requiredMemoryAmountKnown()) {
      body = allocate(head.getInt(0));
    }
    if (body != null) {
      fill(body, channel);
    }
    return bytesRead() - before;
  }

  /// Null while the pool has no room.
  private ByteBuffer allocate(int bytes) {
    if (bytes < 0 || bytes > mostBytes) {
      throw new InvalidReceiveException(
          "an answer announces %d bytes, so the port may expect TLS, or not be Kafka's"
              .formatted(bytes));
    }
    return bytes == 0 ? ByteBuffer.allocate(0) : pool.tryAllocate(bytes);
  }

  private static void fill(ByteBuffer buffer, ScatteringByteChannel channel) throws IOException {
    if (buffer.hasRemaining() && channel.read(buffer) < 0) {
      throw new EOFException();
    }
  }

  @Override
  public String source() {
    return source;
  }

  @Override
  public boolean requiredMemoryAmountKnown() {
    return !head.hasRemaining();
  }

  @Override
  public boolean memoryAllocated() {
    return body != null;
  }

  @Override
  public boolean complete() {
    return requiredMemoryAmountKnown() && memoryAllocated() && !body.hasRemaining();
  }

  public ByteBuffer payload() {
    return body;
  }

  public int bytesRead() {
    return head.position() + (body == null ? 0 : body.position());
  }

  public int size() {
    return Integer.BYTES + body.limit();
  }

  @Override
  public void close() {
    if (body != null && body.capacity() > 0) {
      pool.release(body);
      body = null;
    }
  }
}
