package dev.waypost.server.http;

import dev.waypost.model.ByteWriter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.impl.ConnectionBase;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.NoSuchElementException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/// A response's body, written at the pace of its reader: a full chunk blocks until the socket has
/// taken it, so a slow reader holds one chunk and its own thread.
///
/// Flushing and closing do nothing. [Call] ends the response once its endpoint has returned without
/// a failure, so a short answer leaves in one piece, and a broken one never looks complete.
///
/// HTTP/1.0, which nginx speaks to its upstreams by default, ends an answer by closing the
/// connection, just as a node's death does. So until the last byte has left, the socket is set to
/// close with a reset, which the kernel sends even for a killed process. Under TLS it also ends
/// with a [BrokenRecord]. A proxy can hide either, so an answer whose own bytes do not show its end
/// is a [StagedBody] instead, and is sent with its length.
public final class ResponseStream extends OutputStream {
  private static final String NO_ROOM =
      "this node's disk has no room for an export over HTTP/1.0; use HTTP/1.1, or a small limit";

  private static final int CHUNK_BYTES = 64 << 10;
  private static final int STALL_SECONDS = 60;

  /// The reader has gone, or stopped reading.
  static final class ReaderGone extends IOException {
    ReaderGone(Throwable cause) {
      super(cause);
    }
  }

  private final HttpServerRequest request;
  private final HttpServerResponse response;
  private final ByteWriter chunk = new ByteWriter(1024);
  private final @Nullable Path stagingFolder;
  private @Nullable StagedBody staged;

  /// `stagingFolder` is given for an answer whose bytes do not show its end.
  ResponseStream(HttpServerRequest request, @Nullable Path stagingFolder) {
    this.request = request;
    this.stagingFolder = request.version() == HttpVersion.HTTP_1_0 ? stagingFolder : null;
    response = request.response();
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (chunk.raw(bytes, offset, length).size() >= CHUNK_BYTES) {
      if (stagingFolder == null) {
        push();
      } else {
        staged = staged == null ? new StagedBody(stagingFolder, NO_ROOM) : staged;
        stage(staged);
      }
    }
  }

  /// Whether a failure would now waste more than a chunk.
  public boolean isUnderWay() {
    return staged != null || response.headWritten();
  }

  private void stage(StagedBody body) throws IOException {
    body.add(chunk.array(), chunk.size());
    chunk.clear();
  }

  /// Sends what has been written so far.
  public void push() throws IOException {
    if (!response.headWritten()) {
      response.setChunked(true);
      resetOnClose(true);
    }
    send(take());
  }

  private void send(Buffer bytes) throws ReaderGone {
    try {
      response
          .write(bytes)
          .toCompletionStage()
          .toCompletableFuture()
          .get(STALL_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException | InterruptedException e) {
      throw new ReaderGone(e);
    }
  }

  void finish() throws IOException {
    if (staged != null) {
      stage(staged);
      response.putHeader(HttpHeaders.CONTENT_LENGTH, Long.toString(staged.sizeBytes()));
      InputStream in = staged.fromStart();
      for (long left = staged.sizeBytes(); left > 0; left -= CHUNK_BYTES) {
        send(Buffer.buffer(in.readNBytes(CHUNK_BYTES)));
      }
    } else if (response.headWritten() && endsByClosing()) {
      push();
      resetOnClose(false);
    }
    response.end(take());
  }

  /// Call whatever the outcome.
  void release() {
    if (staged != null) {
      staged.close();
    }
  }

  private boolean endsByClosing() {
    return request.version() == HttpVersion.HTTP_1_0;
  }

  private void resetOnClose(boolean reset) throws ReaderGone {
    if (endsByClosing()) {
      try {
        Channel channel = ((ConnectionBase) request.connection()).channel();
        channel.config().setOption(ChannelOption.SO_LINGER, reset ? 0 : -1);
        BrokenRecord.set(channel.pipeline(), reset);
      } catch (ChannelException | NoSuchElementException closed) {
        throw new ReaderGone(closed);
      }
    }
  }

  private Buffer take() {
    Buffer bytes = Buffer.buffer(chunk.size()).appendBytes(chunk.array(), 0, chunk.size());
    chunk.clear();
    return bytes;
  }
}
