package dev.waypost.fleet.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.client.ClientOptions;
import dev.waypost.model.ByteWriter;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/// One kept-alive HTTP connection that posts positions, and knows just enough to read a node's
/// answer. A library's pool would hide the number of connections, which is what is being measured.
final class BareConnection implements Closeable {
  private static final AtomicInteger TURN = new AtomicInteger();
  private static final int ANSWER_MILLIS = 15_000;
  private static final int RETRY_MILLIS = 500;

  private final ClientOptions options;
  private final byte[] chunk = new byte[2048];
  private final StringBuilder unread = new StringBuilder();
  private @Nullable Socket socket;

  BareConnection(ClientOptions options) {
    this.options = options;
  }

  /// Sends a request for each body, all at once. Returns once every row is saved, trying other
  /// nodes for as long as the client's patience lasts.
  void post(List<byte[]> bodies) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + options.patience().toNanos();
    while (true) {
      try {
        InputStream in = send(bodies);
        for (int i = 0; i < bodies.size(); i++) {
          check(nextAnswer(in));
        }
        return;
      } catch (IOException e) {
        close();
        if (System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        Thread.sleep(RETRY_MILLIS);
      }
    }
  }

  @Override
  public void close() throws IOException {
    if (socket != null) {
      socket.close();
      socket = null;
    }
  }

  private InputStream send(List<byte[]> bodies) throws IOException {
    if (socket == null) {
      URI node = options.urls().get(TURN.getAndIncrement() % options.urls().size());
      socket = new Socket(node.getHost(), node.getPort());
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(ANSWER_MILLIS);
      unread.setLength(0);
    }
    var requests = new ByteWriter(512);
    for (byte[] body : bodies) {
      String head =
          "POST /v1/positions HTTP/1.1\r\nHost: waypost\r\nAuthorization: Bearer "
              + options.key()
              + "\r\nContent-Length: "
              + body.length
              + "\r\n\r\n";
      requests.raw(head.getBytes(UTF_8)).raw(body);
    }
    socket.getOutputStream().write(requests.array(), 0, requests.size());
    return socket.getInputStream();
  }

  /// Every answer to this request is one JSON object, and only one that lists bad rows holds
  /// others.
  private String nextAnswer(InputStream in) throws IOException {
    while (unread.indexOf("}") < 0) {
      int count = in.read(chunk);
      if (count < 0) {
        throw new EOFException("the node closed the connection");
      }
      unread.append(new String(chunk, 0, count, UTF_8));
    }
    String answer = unread.substring(0, unread.indexOf("}") + 1);
    unread.delete(0, answer.length());
    return answer;
  }

  private static void check(String answer) throws IOException {
    if (answer.startsWith("HTTP/1.1 429") || answer.startsWith("HTTP/1.1 503")) {
      throw new IOException(answer);
    }
    if (!answer.startsWith("HTTP/1.1 200") || !answer.contains("\"malformed\":[]")) {
      throw new IllegalStateException("positions were refused: " + answer);
    }
  }
}
