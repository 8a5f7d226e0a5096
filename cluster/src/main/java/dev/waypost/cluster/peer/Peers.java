package dev.waypost.cluster.peer;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.waypost.cluster.peer.PeerException.Reason;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Stream;

/// Calls between nodes, over one mutually authenticated connection for each direction and [Lane].
///
/// Calls made one after another to one node in one lane reach its handlers in that order, unless
/// one of them fails. Nothing is retried. Futures complete on a network thread, so what is chained
/// to them must not block, and they fail with [PeerException]. A call to this node skips the
/// network.
public final class Peers implements AutoCloseable {
  public static final int MAX_BODY_BYTES = 64 << 20;

  /// Keeps the arithmetic of many new connections from holding up the calls on established ones.
  static final Executor HANDSHAKES =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("handshakes").factory());

  /// Netty's own reads stop growing at 64 KiB, a fraction of an entry.
  static final RecvByteBufAllocator READS =
      new AdaptiveRecvByteBufAllocator(512, 16 << 10, 512 << 10);

  /// Netty's default pools nothing over 1 MiB, and would map fresh memory for each full entry.
  static final ByteBufAllocator BUFFERS = PooledByteBufAllocator.DEFAULT;

  private static final int SLOWEST_BYTES_A_SECOND = 8 << 10;
  private static final int LONGEST_CARRYING_SECONDS = 45;

  private static final Executor VIRTUAL_THREADS = Thread::startVirtualThread;

  /// Runs on a network thread, and must not block.
  @FunctionalInterface
  public interface Handler {
    CompletableFuture<byte[]> handle(byte[] request);
  }

  /// The same for one that would rather not have an array made for each request or reply. The
  /// request is lent until it returns.
  @FunctionalInterface
  public interface BufferHandler {
    CompletableFuture<Body> handle(ByteBuf request);
  }

  /// Runs on a virtual thread of its own, in no particular order.
  @FunctionalInterface
  public interface BlockingHandler<Q, R> {
    R handle(Q request) throws Exception;
  }

  private record Route(Address address, Lane lane) {}

  private final Map<String, BufferHandler> handlers = new ConcurrentHashMap<>();
  private final Map<Route, PeerLink> links = new ConcurrentHashMap<>();
  private final Peer self;
  private final Function<NodeId, Optional<Address>> directory;
  private final SslContext clientTls;
  private final EventLoopGroup loops = loops("peers", 4);
  private final EventLoopGroup logLoops = loops("peers-log", 2);
  private final EventLoopGroup controlLoop = loops("peers-control", 1);
  private final EventLoopGroup electionLoop = loops("peers-election", 1);
  private final ChannelGroup incoming = new DefaultChannelGroup(loops.next());
  private final MeterRegistry meters;
  private final Offers offers;

  private Peers(
      Peer self, PeerTls tls, Function<NodeId, Optional<Address>> directory, MeterRegistry meters)
      throws IOException {
    this.self = self;
    this.directory = directory;
    this.meters = meters;
    offers = new Offers(this);
    Gauge.builder("waypost.peer.connections", incoming::size)
        .description("Open connections from other nodes")
        .register(meters);
    clientTls =
        SslContextBuilder.forClient()
            .keyManager(tls.keyManager())
            .trustManager(tls.trustManager())
            .endpointIdentificationAlgorithm(null)
            .protocols("TLSv1.3")
            .build();
  }

  /// Listens on the peer port of `listen`. `directory` tells where other nodes are.
  public static Peers listen(
      Peer self,
      Address listen,
      PeerTls tls,
      Function<NodeId, Optional<Address>> directory,
      MeterRegistry meters)
      throws IOException {
    SslContext serverTls =
        SslContextBuilder.forServer(tls.keyManager())
            .trustManager(tls.trustManager())
            .clientAuth(ClientAuth.REQUIRE)
            .protocols("TLSv1.3")
            .build();
    Peers peers = new Peers(self, tls, directory, meters);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(peers.controlLoop)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.ALLOCATOR, BUFFERS)
            .childOption(ChannelOption.RECVBUF_ALLOCATOR, READS)
            .childOption(
                ChannelOption.WRITE_BUFFER_WATER_MARK, new WriteBufferWaterMark(16 << 20, 32 << 20))
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    peers.incoming.add(channel);
                    channel
                        .pipeline()
                        .addLast(new Doorway(peers::loopFor, _ -> peers.serve(channel, serverTls)));
                  }
                })
            .bind(listen.host(), listen.peerPort())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      peers.close();
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(listen.host(), listen.peerPort(), messageOf(bound.cause())),
          bound.cause());
    }
    return peers;
  }

  private static EventLoopGroup loops(String name, int most) {
    return new MultiThreadIoEventLoopGroup(
        Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, most),
        new DefaultThreadFactory(name, true),
        NioIoHandler.newFactory());
  }

  private EventLoop loopFor(Lane lane) {
    return switch (lane) {
      case CONTROL -> controlLoop.next();
      case ELECTION -> electionLoop.next();
      case LOG -> logLoops.next();
      case ORDINARY, BULK, WORD -> loops.next();
    };
  }

  private void serve(Channel channel, SslContext tls) {
    channel
        .pipeline()
        .addLast(
            tls.newHandler(channel.alloc(), HANDSHAKES),
            new FlushConsolidationHandler(64, true),
            Frames.splitter(),
            new Responder(this));
    channel.config().setAutoRead(true);
  }

  public Offers offers() {
    return offers;
  }

  public Peer self() {
    return self;
  }

  public void register(String method, Handler handler) {
    registerForBuffers(
        method, request -> handler.handle(Frames.readBody(request)).thenApply(Body::of));
  }

  public void registerForBuffers(String method, BufferHandler handler) {
    Counter calls = counter("calls", "Calls served, this node's own included", method);
    Counter bytes = counter("request.bytes", "The size of their requests", method);
    BufferHandler counted =
        request -> {
          calls.increment();
          bytes.increment(request.readableBytes());
          return handler.handle(request);
        };
    if (handlers.putIfAbsent(method, counted) != null) {
      throw new IllegalStateException(method + " is already registered");
    }
  }

  public <Q, R> void register(Method<Q, R> method, BlockingHandler<Q, R> handler) {
    register(
        method.name(),
        request ->
            CompletableFuture.supplyAsync(
                () -> {
                  try {
                    return Json.write(handler.handle(Json.read(request, method.requestType())));
                  } catch (Exception e) {
                    throw new CompletionException(e);
                  }
                },
                VIRTUAL_THREADS));
  }

  /// The caller must not change `request` afterwards.
  public CompletableFuture<byte[]> call(
      NodeId node, String method, byte[] request, Duration timeout) {
    return call(node, method, Body.of(request), timeout);
  }

  public CompletableFuture<byte[]> call(
      NodeId node, String method, Body request, Duration timeout) {
    return call(Lane.ORDINARY, node, method, request, timeout);
  }

  public CompletableFuture<byte[]> call(
      Lane lane, NodeId node, String method, Body request, Duration timeout) {
    return call(lane, node, method, request, timeout, Frames::readBody);
  }

  /// `reader` is lent the reply on a network thread, unless the call has failed by then.
  public <T> CompletableFuture<T> call(
      Lane lane,
      NodeId node,
      String method,
      Body request,
      Duration timeout,
      Function<ByteBuf, T> reader) {
    if (node.equals(self.id())) {
      return callSelf(method, request.toBytes(), timeout, reader);
    }
    return directory
        .apply(node)
        .map(address -> send(lane, address, node.text(), method, request, timeout, reader))
        .orElseGet(
            () -> failedFuture(new PeerException(Reason.UNREACHABLE, "unknown node " + node)));
  }

  /// Like `call`, in [Lane#BULK].
  public CompletableFuture<byte[]> callBulk(
      NodeId node, String method, byte[] request, Duration timeout) {
    return callBulk(node, method, Body.of(request), timeout);
  }

  public CompletableFuture<byte[]> callBulk(
      NodeId node, String method, Body request, Duration timeout) {
    return call(Lane.BULK, node, method, request, timeout);
  }

  public <Q, R> CompletableFuture<R> call(
      NodeId node, Method<Q, R> method, Q request, Duration timeout) {
    return call(node, method.name(), Json.write(request), timeout)
        .thenApply(reply -> Json.read(reply, method.replyType()));
  }

  /// Calls whichever node is at `address`.
  public <Q, R> CompletableFuture<R> callAt(
      Address address, Method<Q, R> method, Q request, Duration timeout) {
    return send(
            Lane.ORDINARY,
            address,
            "",
            method.name(),
            Body.of(Json.write(request)),
            timeout,
            Frames::readBody)
        .thenApply(reply -> Json.read(reply, method.replyType()));
  }

  /// How long a link that is slow, but works, may say nothing because it is carrying these bytes.
  public static Duration timeToCarry(long bytes) {
    return Duration.ofSeconds(Math.min(bytes / SLOWEST_BYTES_A_SECOND, LONGEST_CARRYING_SECONDS));
  }

  /// Waits for a call, and throws its failure as it is.
  public static <R> R await(CompletableFuture<R> call) {
    try {
      return call.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @Override
  public void close() {
    Stream.of(controlLoop, electionLoop, logLoops, loops)
        .map(group -> group.shutdownGracefully(0, 1, TimeUnit.SECONDS))
        .toList()
        .forEach(Future::awaitUninterruptibly);
  }

  CompletableFuture<Body> dispatch(String method, ByteBuf request) {
    BufferHandler handler = handlers.get(method);
    if (handler == null) {
      return failedFuture(new IllegalStateException(self + " does not serve " + method + " yet"));
    }
    try {
      return handler.handle(request);
    } catch (RuntimeException e) {
      return failedFuture(e);
    }
  }

  /// The message of the root cause.
  public static String messageOf(Throwable failure) {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    String kind = cause instanceof TimeoutException ? "no answer came in time" : cause.toString();
    return Objects.requireNonNullElse(cause.getMessage(), kind);
  }

  private Counter counter(String name, String help, String method) {
    return Counter.builder("waypost.peer." + name)
        .description(help)
        .tag("method", method)
        .register(meters);
  }

  private <T> CompletableFuture<T> callSelf(
      String method, byte[] request, Duration timeout, Function<ByteBuf, T> reader) {
    return dispatch(method, Unpooled.wrappedBuffer(request))
        .copy()
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
        .handle(
            (reply, failure) -> {
              if (failure == null) {
                return reader.apply(Unpooled.wrappedBuffer(reply.toBytes()));
              }
              throw failure instanceof TimeoutException
                  ? new PeerException(Reason.TIMEOUT, method + " did not answer in time")
                  : new PeerException(Reason.FAILED, messageOf(failure));
            });
  }

  private <T> CompletableFuture<T> send(
      Lane lane,
      Address address,
      String node,
      String method,
      Body request,
      Duration timeout,
      Function<ByteBuf, T> reader) {
    if (request.size() > MAX_BODY_BYTES) {
      throw new IllegalArgumentException(request.size() + " bytes is too long for " + method);
    }
    try {
      return links
          .computeIfAbsent(new Route(address, lane), this::newLink)
          .call(node, method, request, timeout, reader);
    } catch (RejectedExecutionException e) {
      return failedFuture(new PeerException(Reason.UNREACHABLE, "this node is stopping"));
    }
  }

  /// A node that does not answer even heartbeats is frozen or cut off. Its other connections are
  /// given up too, as they may wait much longer for their answers.
  private PeerLink newLink(Route route) {
    Runnable onSilence =
        () -> {
          for (Lane other : List.of(Lane.LOG, Lane.ORDINARY, Lane.WORD)) {
            PeerLink link = links.get(new Route(route.address(), other));
            if (route.lane() == Lane.CONTROL && link != null) {
              link.hangUp();
            }
          }
        };
    return new PeerLink(
        route.address(), route.lane(), loopFor(route.lane()), clientTls, Names.SYSTEM, onSilence);
  }
}
