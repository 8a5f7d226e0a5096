package dev.waypost.server.sink;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/// A node's connections to receivers. They have event loops of their own, so that a burst of alerts
/// holds up no position. Safe for any thread.
final class PostLines implements AutoCloseable {
  private static final int LOOPS = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4);
  private static final int MAX_HEADER_BYTES = 64 << 10;
  private static final int SWEEP_MILLIS = 100;

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          LOOPS, new DefaultThreadFactory("webhooks", true), NioIoHandler.newFactory());
  private final Supplier<SSLContext> tls;
  private final Set<PostLine> open = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean sweeping = new AtomicBoolean();

  /// The last to be freed is the first to be taken, so those that a burst has left over expire.
  private final Map<Endpoint, Deque<PostLine>> free = new HashMap<>();

  /// It trusts what Java does.
  PostLines() {
    this(PostLines::defaultTls);
  }

  PostLines(Supplier<SSLContext> tls) {
    this.tls = tls;
  }

  private static SSLContext defaultTls() {
    try {
      return SSLContext.getDefault();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  int count() {
    return open.size();
  }

  /// A free line, or else a new one. The caller must send on it or close it.
  PostLine take(Endpoint endpoint, long timeoutNanos)
      throws ExecutionException, InterruptedException, TimeoutException {
    for (PostLine line = takeFree(endpoint); line != null; line = takeFree(endpoint)) {
      if (line.isOpen()) {
        return line;
      }
    }
    return connect(endpoint, timeoutNanos);
  }

  private synchronized @Nullable PostLine takeFree(Endpoint endpoint) {
    Deque<PostLine> lines = free.get(endpoint);
    return lines == null ? null : lines.pollLast();
  }

  private synchronized void onFree(PostLine line) {
    free.computeIfAbsent(line.endpoint, _ -> new ArrayDeque<>()).addLast(line);
  }

  private PostLine connect(Endpoint endpoint, long timeoutNanos)
      throws ExecutionException, InterruptedException, TimeoutException {
    var ready = new CompletableFuture<PostLine>();
    ChannelFuture connecting =
        new Bootstrap()
            .group(loops)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) NANOSECONDS.toMillis(timeoutNanos))
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    equip(channel, endpoint);
                  }
                })
            .connect(endpoint.address());
    Channel channel = connecting.channel();
    var _ =
        connecting.addListener(
            connected -> {
              SslHandler handshake =
                  connected.isSuccess() ? channel.pipeline().get(SslHandler.class) : null;
              if (handshake == null) {
                tell(ready, channel, connected);
              } else {
                var _ = handshake.handshakeFuture().addListener(done -> tell(ready, channel, done));
              }
            });
    try {
      return ready.get(timeoutNanos, NANOSECONDS);
    } catch (InterruptedException | TimeoutException e) {
      var _ = ready.thenAccept(PostLine::close);
      throw e;
    }
  }

  private void equip(Channel channel, Endpoint endpoint) {
    if (endpoint.tlsName() != null) {
      SSLEngine engine =
          tls.get().createSSLEngine(endpoint.tlsName(), endpoint.address().getPort());
      engine.setUseClientMode(true);
      SSLParameters parameters = engine.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      engine.setSSLParameters(parameters);
      channel.pipeline().addLast(new SslHandler(engine));
    }
    var line = new PostLine(endpoint, channel, this::onFree);
    channel
        .pipeline()
        .addLast(
            new HttpResponseDecoder(new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES)),
            line);
    open.add(line);
    var _ = channel.closeFuture().addListener(_ -> open.remove(line));
    sweepSoon();
  }

  private static void tell(CompletableFuture<PostLine> ready, Channel channel, Future<?> outcome) {
    if (outcome.isSuccess()) {
      ready.complete(channel.pipeline().get(PostLine.class));
    } else {
      ready.completeExceptionally(outcome.cause());
    }
  }

  private void sweepSoon() {
    if (sweeping.compareAndSet(false, true)) {
      var _ = loops.schedule(this::sweep, SWEEP_MILLIS, MILLISECONDS);
    }
  }

  private void sweep() {
    sweeping.set(false);
    long nowNanos = System.nanoTime();
    closeIdle(nowNanos);
    open.forEach(line -> line.expireIfDue(nowNanos));
    if (!open.isEmpty()) {
      sweepSoon();
    }
  }

  private synchronized void closeIdle(long nowNanos) {
    for (Deque<PostLine> lines : free.values()) {
      while (!lines.isEmpty() && (lines.getFirst().isDue(nowNanos) || !lines.getFirst().isOpen())) {
        lines.removeFirst().close();
      }
    }
    free.values().removeIf(Deque::isEmpty);
  }

  @Override
  public void close() {
    var _ = loops.shutdownGracefully(0, 0, MILLISECONDS);
  }
}
