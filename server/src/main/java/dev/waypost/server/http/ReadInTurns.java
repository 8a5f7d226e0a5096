package dev.waypost.server.http;

import dev.waypost.cluster.peer.Peers;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/// Reads a [LongBody] a piece at a time, each in its operator's turn at the [Parsers], so that it
/// keeps no other body waiting for long. It fails only with a problem. For one thread.
final class ReadInTurns extends InputStream {
  private static final int PIECE_BYTES = 256 << 10;

  private final InputStream body;
  private final Executor turns;
  private final Runnable requireWanted;
  private ByteArrayInputStream piece = new ByteArrayInputStream(new byte[0]);

  ReadInTurns(InputStream body, Executor turns, Runnable requireWanted) {
    this.body = body;
    this.turns = turns;
    this.requireWanted = requireWanted;
  }

  @Override
  public int read() {
    return piece().read();
  }

  @Override
  public int read(byte[] into, int offset, int length) {
    return length == 0 ? 0 : piece().read(into, offset, length);
  }

  @Override
  public void close() throws IOException {
    body.close();
  }

  private ByteArrayInputStream piece() {
    if (piece.available() == 0) {
      requireWanted.run();
      piece =
          new ByteArrayInputStream(Peers.await(CompletableFuture.supplyAsync(this::next, turns)));
    }
    return piece;
  }

  private byte[] next() {
    try {
      return body.readNBytes(PIECE_BYTES);
    } catch (IOException e) {
      throw LongBody.failure(e);
    }
  }
}
