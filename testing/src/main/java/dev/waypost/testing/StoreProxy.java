package dev.waypost.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Passes HTTP requests on to a store on loopback, one for each connection, and fails some.
public final class StoreProxy implements Closeable {
  public enum Fault {
    NONE,
    STOPS_READING,
    STOPS_ANSWERING,
    /// The store carries the request out, and the client gets a 500.
    LOSES_ANSWER,
    FAILS_CONDITION,
    IS_DOWN,
    /// With a reason, and before the body if the client offers that.
    DENIES,
    /// Denies it and hangs up, with its body unread.
    DENIES_EARLY
  }

  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final Pattern LENGTH = Pattern.compile("(?i)\r\nContent-Length: (\\d+)");
  private static final String END = "\r\nConnection: close\r\n\r\n";

  private final ServerSocket listener = new ServerSocket(0, 200, LOOPBACK);
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final int storePort;
  private volatile Function<String, Fault> faults = _ -> Fault.NONE;

  StoreProxy(int storePort) throws IOException {
    this.storePort = storePort;
    var _ = threads.submit(this::accept);
  }

  public int port() {
    return listener.getLocalPort();
  }

  /// @param byHead is given each request's first line and headers
  public void setFaults(Function<String, Fault> byHead) {
    faults = byHead;
  }

  public void failOnce(Fault fault) {
    var next = new AtomicReference<>(fault);
    faults = _ -> next.getAndSet(Fault.NONE);
  }

  private Void accept() throws IOException {
    while (true) {
      Socket client = listener.accept();
      var _ = threads.submit(() -> serve(client));
    }
  }

  private Fault serve(Socket client) throws IOException, InterruptedException {
    try (client) {
      var in = new DataInputStream(client.getInputStream());
      var head = new StringBuilder();
      while (head.indexOf("\r\n\r\n", Math.max(0, head.length() - 4)) < 0) {
        head.append((char) in.readUnsignedByte());
      }
      Fault fault = faults.apply(head.toString());
      if (head.indexOf("100-continue") >= 0) {
        if (fault == Fault.DENIES) {
          deny(client);
          return fault;
        }
        send(client, "HTTP/1.1 100 Continue\r\n\r\n");
      }
      if (fault == Fault.STOPS_READING) {
        Thread.sleep(Long.MAX_VALUE);
      }
      Matcher length = LENGTH.matcher(head);
      int bodyBytes = length.find() ? Integer.parseInt(length.group(1)) : 0;
      if (fault == Fault.DENIES_EARLY) {
        deny(client);
        return fault;
      }
      byte[] body = in.readNBytes(bodyBytes);
      String request =
          head.toString().strip().replaceAll("(?i)\r\n(Connection|Expect): .*", "")
              + END
              + new String(body, ISO_8859_1);
      switch (fault) {
        case FAILS_CONDITION -> refuse(client, 412);
        case IS_DOWN -> refuse(client, 503);
        case DENIES -> deny(client);
        case LOSES_ANSWER -> {
          ask(request);
          refuse(client, 500);
        }
        case STOPS_ANSWERING -> {
          String answer = ask(request);
          send(client, answer.substring(0, answer.length() / 2));
          Thread.sleep(Long.MAX_VALUE);
        }
        default -> send(client, ask(request));
      }
      return fault;
    }
  }

  private String ask(String request) throws IOException {
    try (var store = new Socket(LOOPBACK, storePort)) {
      send(store, request);
      return new String(store.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }

  private static void refuse(Socket client, int status) throws IOException {
    send(client, "HTTP/1.1 " + status + " Refused\r\nContent-Length: 0" + END);
  }

  private static void deny(Socket client) throws IOException {
    String body = "<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>";
    send(client, "HTTP/1.1 403 Forbidden\r\nContent-Length: " + body.length() + END + body);
  }

  private static void send(Socket to, String bytes) throws IOException {
    to.getOutputStream().write(bytes.getBytes(ISO_8859_1));
  }

  @Override
  public void close() throws IOException {
    threads.shutdownNow();
    listener.close();
  }
}
