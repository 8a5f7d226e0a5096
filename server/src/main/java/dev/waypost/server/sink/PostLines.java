package dev.waypost.server.sink;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.waypost.cluster.limit.SocketRoom;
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
import java.io.IOException;
import java.security.NoSuchAlgorithmException;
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
  private final Map<Endpoint, LinePool> pools = new ConcurrentHashMap<>();
  private final LinePool.Limits limits;

  /// It trusts what Java does.
  PostLines() {
    this(PostLines::defaultTls, LinePool.Limits.USUAL);
  }

  PostLines(Supplier<SSLContext> tls, LinePool.Limits limits) {
    this.limits = limits;
    this.tls = tls;
  }

  static SSLContext defaultTls() {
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
    LinePool pool = pools.computeIfAbsent(endpoint, _ -> new LinePool(limits));
    PostLine line = pool.take();
    return line != null ? line : connect(endpoint, pool, timeoutNanos);
  }

  private PostLine connect(Endpoint endpoint, LinePool pool, long timeoutNanos)
      throws ExecutionException, InterruptedException, TimeoutException {
    var ready = new CompletableFuture<PostLine>();
    var _ =
        ready.whenComplete(
            (line, failure) -> {
              if (failure == null) {
                line.whenClosed(pool::onClosed);
              } else {
                pool.onClosed();
              }
            });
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
                    if (!SocketRoom.HERE.admit(SocketRoom.Kind.WEBHOOK, channel)) {
                      ready.completeExceptionally(
                          new IOException("this node has too many connections open"));
                      var _ = channel.close();
                      return;
                    }
                    equip(channel, endpoint, pool);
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

  private void equip(Channel channel, Endpoint endpoint, LinePool pool) {
    if (endpoint.tlsName() != null) {
      SSLEngine engine =
          tls.get().createSSLEngine(endpoint.tlsName(), endpoint.address().getPort());
      engine.setUseClientMode(true);
      SSLParameters parameters = engine.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      engine.setSSLParameters(parameters);
      channel.pipeline().addLast(new SslHandler(engine));
    }
    var line = new PostLine(channel, pool::onFree);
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
    pools.values().removeIf(pool -> pool.tidy(nowNanos));
    open.forEach(line -> line.expireIfDue(nowNanos));
    if (!open.isEmpty() || !pools.isEmpty()) {
      sweepSoon();
    }
  }

  @Override
  public void close() {
    var _ = loops.shutdownGracefully(0, 0, MILLISECONDS);
  }
}
