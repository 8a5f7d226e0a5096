package dev.waypost.client;

import dev.waypost.client.protocol.BinaryAddress;
import dev.waypost.client.protocol.Frame;
import dev.waypost.client.protocol.Message;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/// Pipelined requests to one node, written in the order they are made. No method blocks: virtual
/// threads connect, write, read and watch. Once it fails, a connection stays failed.
final class Connection {
  /// A node that owes answers sends heartbeats five times as often as this.
  private static final Duration SILENCE = Duration.ofMillis(1_250);

  /// Silence is counted in ticks, so that a pause of this process is not blamed on the node.
  private static final int SILENT_TICKS = 10;

  /// A handshake may take this many times longer: the first one loads TLS on both sides, and a
  /// repeated one queues behind those of all other clients that gave the node up.
  private static final int HANDSHAKE_ALLOWANCE = 3;

  private static final long HELLO_REQUEST = 1;

  final BinaryAddress address;
  final CompletableFuture<Message.Welcome> welcome;

  private final ClientOptions options;
  private final Socket socket = new Socket();
  private final Semaphore flushes = new Semaphore(0);
  private final Map<Long, CompletableFuture<Message>> pending = new HashMap<>();
  private final ByteWriter unsent = new ByteWriter();
  private long lastRequest = HELLO_REQUEST;
  private @Nullable CompletableFuture<Message.Layout> layout;
  private volatile long lastSaved;
  private final AtomicLong readsDone = new AtomicLong();
  private volatile long failedNanos;
  private volatile @Nullable WaypostException failure;

  /// `repeated` says that an earlier connection to this node has failed.
  Connection(BinaryAddress address, ClientOptions options, boolean repeated) {
    this.address = address;
    this.options = options;
    var answer = new CompletableFuture<Message>();
    pending.put(HELLO_REQUEST, answer);
    welcome = answer.thenApply(Message.Welcome.class::cast);
    start(this::connectAndWrite);
    start(() -> watch(repeated || options.secure()));
  }

  /// Describes a broken exchange with `peer`. Only a certificate that is not trusted is final.
  static WaypostException failure(String peer, Throwable cause) {
    if (cause instanceof WaypostException refusal) {
      return refusal;
    }
    boolean untrusted = false;
    for (Throwable link = cause; link != null; link = link.getCause()) {
      untrusted |= link instanceof CertificateException;
    }
    String reason =
        switch (cause) {
          case ConnectException _ -> "is a node running there?";
          case EOFException _ -> "it closed the connection";
          default ->
              (untrusted ? "its certificate is not trusted: " : "")
                  + Objects.requireNonNullElse(cause.getMessage(), cause.toString());
        };
    var failure =
        new WaypostException(
            untrusted ? WaypostException.UNTRUSTED : WaypostException.UNAVAILABLE,
            "cannot reach " + peer + ": " + reason);
    failure.initCause(cause);
    return failure;
  }

  /// Queues `message` until the next [#flush]. A refusal fails the future.
  <T extends Message> CompletableFuture<T> request(Message message, Class<T> answerType) {
    var answer = new CompletableFuture<Message>();
    synchronized (this) {
      if (failure != null) {
        return CompletableFuture.failedFuture(failure);
      }
      pending.put(++lastRequest, answer);
      new Frame(lastRequest, message).write(unsent);
    }
    return answer.thenApply(answerType::cast);
  }

  /// Asks for the layout, unless the node owes one. Stuck senders ask ten times a second.
  synchronized CompletableFuture<Message.Layout> askLayout() {
    if (layout == null || layout.isDone()) {
      layout = request(new Message.GetLayout(options.rack()), Message.Layout.class);
    }
    return layout.copy();
  }

  synchronized long lastRequest() {
    return lastRequest;
  }

  /// The number of the request that was last answered with Saved.
  long lastSaved() {
    return lastSaved;
  }

  synchronized void flush() {
    if (unsent.size() > 0) {
      flushes.release();
    }
  }

  boolean failed() {
    return failure != null;
  }

  boolean failedWithin(Duration period) {
    return failed() && System.nanoTime() - failedNanos < period.toNanos();
  }

  boolean established() {
    return welcome.isDone() && !failed();
  }

  void close() {
    fail(new WaypostException(WaypostException.CANCELLED, "the client was closed"));
  }

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  private void start(Task task) {
    Thread.ofVirtual()
        .name("waypost-" + address)
        .start(
            () -> {
              try {
                task.run();
              } catch (IOException | InterruptedException | RuntimeException e) {
                fail(failure(address.toString(), e));
              }
            });
  }

  private void connectAndWrite() throws IOException, InterruptedException {
    socket.setTcpNoDelay(true);
    socket.connect(new InetSocketAddress(address.host(), address.port()));
    Socket stream = options.secure() ? secure(socket) : socket;
    start(() -> read(new DataInputStream(new BufferedInputStream(stream.getInputStream()))));
    OutputStream out = stream.getOutputStream();
    var hello = new ByteWriter();
    new Frame(HELLO_REQUEST, new Message.Hello(Frame.VERSION, options.key())).write(hello);
    out.write(hello.toByteArray());
    Retries.await(welcome);
    while (!failed()) {
      flushes.acquire();
      byte[] frames;
      synchronized (this) {
        flushes.drainPermits();
        frames = unsent.toByteArray();
        unsent.clear();
      }
      out.write(frames);
    }
  }

  private Socket secure(Socket plain) throws IOException {
    SSLSocketFactory factory =
        options.tls() != null
            ? options.tls().getSocketFactory()
            : (SSLSocketFactory) SSLSocketFactory.getDefault();
    var secure = (SSLSocket) factory.createSocket(plain, address.host(), address.port(), true);
    SSLParameters parameters = secure.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    secure.setSSLParameters(parameters);
    secure.startHandshake();
    return secure;
  }

  private void read(DataInputStream in) throws IOException {
    while (true) {
      int length = Integer.reverseBytes(in.readInt());
      if (length < 0 || length > Frame.MAX_BYTES) {
        throw new IOException("it does not speak the binary protocol");
      }
      byte[] body = new byte[length];
      for (int offset = 0; offset < length; ) {
        int count = in.read(body, offset, length - offset);
        if (count < 0) {
          throw new EOFException();
        }
        offset += count;
        readsDone.incrementAndGet();
      }
      deliver(Frame.read(new ByteReader(body)));
    }
  }

  private void deliver(Frame frame) {
    if (frame.message() instanceof Message.Saved) {
      lastSaved = frame.request();
    }
    CompletableFuture<Message> answer;
    synchronized (this) {
      answer = pending.remove(frame.request());
    }
    if (frame.message()
        instanceof Message.Refused(int status, int retryMillis, String reason, String whose)) {
      var refusal = new WaypostException(status, reason, Duration.ofMillis(retryMillis), whose);
      if (answer != null) {
        answer.completeExceptionally(refusal);
      } else {
        fail(refusal);
      }
    } else if (answer != null) {
      answer.complete(frame.message());
    }
  }

  private void watch(boolean slowHandshake) throws IOException, InterruptedException {
    long heard = 0;
    for (int silentTicks = 0; !failed(); ) {
      Thread.sleep(SILENCE.dividedBy(SILENT_TICKS));
      synchronized (this) {
        silentTicks = pending.isEmpty() || heard != readsDone.get() ? 0 : silentTicks + 1;
      }
      heard = readsDone.get();
      boolean handshaking = slowHandshake && !welcome.isDone();
      if (silentTicks >= SILENT_TICKS * (handshaking ? HANDSHAKE_ALLOWANCE : 1)) {
        throw new IOException("it does not answer");
      }
    }
  }

  private void fail(WaypostException cause) {
    List<CompletableFuture<Message>> unanswered;
    synchronized (this) {
      if (failure != null) {
        return;
      }
      failedNanos = System.nanoTime();
      failure = cause;
      unanswered = List.copyOf(pending.values());
      pending.clear();
      flushes.release();
    }
    try {
      socket.close();
    } catch (IOException e) {
      cause.addSuppressed(e);
    }
    unanswered.forEach(answer -> answer.completeExceptionally(cause));
  }
}
