package dev.waypost.server.http;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/// A response's body, written at the pace of its reader: a write blocks until the socket has taken
/// it, so a slow reader holds one chunk and its own thread. Closing does nothing; [Call] ends the
/// response once its endpoint has returned without a failure.
final class ResponseStream extends OutputStream {
  private static final int STALL_SECONDS = 60;

  /// The reader has gone, or stopped reading.
  static final class ReaderGone extends IOException {
    ReaderGone(Throwable cause) {
      super(cause);
    }
  }

  private final HttpServerResponse response;

  ResponseStream(HttpServerResponse response) {
    this.response = response;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (!response.headWritten()) {
      response.setChunked(true);
    }
    try {
      response
          .write(Buffer.buffer(length).appendBytes(bytes, offset, length))
          .toCompletionStage()
          .toCompletableFuture()
          .get(STALL_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException | InterruptedException e) {
      throw new ReaderGone(e);
    }
  }
}
