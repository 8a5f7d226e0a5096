package dev.waypost.cluster.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.waypost.cluster.peer.PeerException.Reason;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// This node's calls to one address in one lane. It connects when there is something to send and
/// hangs up when idle, so connections follow traffic and not the size of the cluster. Only `call`
/// and `hangUp` may be used off the link's event loop.
@SuppressWarnings("FutureReturnValueIgnored") // Failed writes close the channel, which fails calls.
final class PeerLink {
  private static final long MAX_WAITING_BYTES = 128L << 20;

  /// Charged for each call on top of its body, so that small calls are bounded too.
  private static final int CALL_OVERHEAD_BYTES = 512;

  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
  private static final int IDLE_SECONDS = 60;

  /// After a partition TCP may back off for minutes, where a new connection works at once. But a
  /// new one costs a handshake, which an overloaded peer can least afford, so each connection that
  /// is given up doubles the patience, until one answers promptly.
  private static final long MIN_PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long MAX_PATIENCE_NANOS = Duration.ofSeconds(8).toNanos();

  private record Call<T>(
      CompletableFuture<T> reply, Function<ByteBuf, T> reader, Future<?> deadline) {
    void complete(ByteBuf body) {
      try {
        reply.complete(reader.apply(body));
      } catch (RuntimeException e) {
        reply.completeExceptionally(new PeerException(Reason.FAILED, Peers.messageOf(e)));
      }
    }
  }

  private final Address address;
  private final Lane lane;
  private final Runnable onSilence;
  private final EventLoop loop;
  private final SslContext tls;
  private final Names names;
  private final AtomicLong waitingBytes = new AtomicLong();
  private @Nullable Connection connection;
  private long patienceNanos = MIN_PATIENCE_NANOS;

  PeerLink(
      Address address, Lane lane, EventLoop loop, SslContext tls, Names names, Runnable onSilence) {
    this.names = names;
    this.lane = lane;
    this.onSilence = onSilence;
    this.address = address;
    this.loop = loop;
    this.tls = tls;
  }

  <T> CompletableFuture<T> call(
      String node, String method, Body body, Duration timeout, Function<ByteBuf, T> reader) {
    long cost = (long) body.size() + CALL_OVERHEAD_BYTES;
    long bytesToCarry = waitingBytes.addAndGet(cost);
    if (bytesToCarry > MAX_WAITING_BYTES) {
      waitingBytes.addAndGet(-cost);
      return CompletableFuture.failedFuture(
          new PeerException(Reason.BUSY, "too much is waiting for " + address));
    }
    // Or entries would be sent again for ever. Heartbeats show whether that node still answers.
    Duration allowed = lane == Lane.LOG ? timeout.plus(Peers.timeToCarry(bytesToCarry)) : timeout;
    CompletableFuture<T> reply = new CompletableFuture<>();
    reply.whenComplete((_, _) -> waitingBytes.addAndGet(-cost));
    loop.execute(
        () -> {
          if (connection == null || connection.closed) {
            connection = new Connection();
          }
          connection.send(node, method, body, allowed, reader, reply);
        });
    return reply;
  }

  /// Fails the calls under way. The next one connects again.
  void hangUp() {
    loop.execute(
        () -> {
          if (connection != null) {
            connection.fail("it stopped answering");
          }
        });
  }

  private final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
    private final Map<Long, Call<?>> calls = new HashMap<>();
    private final ChannelFuture connected;
    private long lastCall;
    private long unansweredSinceNanos;
    private boolean unanswered;
    private boolean closed;

    Connection() {
      connected =
          new Bootstrap()
              .group(loop)
              .resolver(names)
              .channel(NioSocketChannel.class)
              .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
              .option(ChannelOption.ALLOCATOR, Peers.BUFFERS)
              .option(ChannelOption.RECVBUF_ALLOCATOR, Peers.READS)
              .handler(
                  new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      channel
                          .pipeline()
                          .addLast(
                              tls.newHandler(channel.alloc(), Peers.HANDSHAKES),
                              new FlushConsolidationHandler(64, true),
                              new IdleStateHandler(0, 0, IDLE_SECONDS),
                              Frames.splitter(),
                              Connection.this);
                    }
                  })
              .connect(address.host(), address.peerPort());
      connected.addListener(
          outcome -> {
            if (outcome.isSuccess()) {
              // From the first handler, it goes out ahead of TLS. See Doorway.
              connected
                  .channel()
                  .pipeline()
                  .firstContext()
                  .writeAndFlush(Unpooled.wrappedBuffer(new byte[] {(byte) lane.ordinal()}));
            }
          });
    }

    <T> void send(
        String node,
        String method,
        Body body,
        Duration timeout,
        Function<ByteBuf, T> reader,
        CompletableFuture<T> reply) {
      long id = ++lastCall;
      calls.put(
          id,
          new Call<>(
              reply,
              reader,
              loop.schedule(() -> expire(id, method), timeout.toNanos(), NANOSECONDS)));
      if (!unanswered) {
        unanswered = true;
        unansweredSinceNanos = System.nanoTime();
      }
      // Listeners run in the order they were added, which keeps the calls in order.
      connected.addListener(
          outcome -> {
            if (!outcome.isSuccess()) {
              fail(Peers.messageOf(outcome.cause()));
            } else if (!closed) {
              Channel channel = connected.channel();
              channel.writeAndFlush(Frames.request(channel.alloc(), id, node, method, body));
            }
          });
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      if (System.nanoTime() - unansweredSinceNanos < MIN_PATIENCE_NANOS) {
        patienceNanos = MIN_PATIENCE_NANOS;
      }
      unanswered = false;
      Call<?> call = calls.remove(frame.readLong());
      if (call == null) {
        return;
      }
      call.deadline().cancel(false);
      int status = frame.readByte();
      if (status == Frames.OK) {
        call.complete(frame);
      } else {
        Reason reason = status == Frames.WRONG_NODE ? Reason.UNREACHABLE : Reason.FAILED;
        call.reply().completeExceptionally(new PeerException(reason, frame.toString(UTF_8)));
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof IdleStateEvent && calls.isEmpty()) {
        fail("idle");
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      fail("the connection closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      fail(Peers.messageOf(cause));
    }

    private void expire(long id, String method) {
      Call<?> call = calls.remove(id);
      // A stalled peer must not let expired requests pile up in the channel's buffer either.
      long carryingNanos = Peers.timeToCarry(waitingBytes.get()).toNanos();
      if (unanswered && System.nanoTime() - unansweredSinceNanos > patienceNanos + carryingNanos) {
        patienceNanos = Math.min(2 * patienceNanos, MAX_PATIENCE_NANOS);
        fail("it stopped answering");
        onSilence.run();
      }
      if (call != null) {
        call.reply()
            .completeExceptionally(
                new PeerException(
                    Reason.TIMEOUT, address + " did not answer " + method + " in time"));
      }
    }

    private void fail(String cause) {
      closed = true;
      List<Call<?>> failed = List.copyOf(calls.values());
      calls.clear();
      connected.channel().close();
      var failure = new PeerException(Reason.UNREACHABLE, "cannot reach " + address + ": " + cause);
      for (Call<?> call : failed) {
        call.deadline().cancel(false);
        call.reply().completeExceptionally(failure);
      }
    }
  }
}
