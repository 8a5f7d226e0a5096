package dev.waypost.server.http;

import io.netty.buffer.ByteBufHolder;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import io.vertx.core.net.impl.VertxHandler;
import java.nio.channels.ClosedChannelException;

/// Sees to it that a connection that breaks releases each pooled buffer exactly once. See
/// `journal/bugs/k16-buffer-released-twice.md`.
public final class BufferGuards {
  private static final ChannelHandler CLOSED_WRITES = new ClosedWrites();
  private static final ChannelHandler HEAP_READS = new HeapReads();

  private BufferGuards() {}

  /// Puts `handler` in front of Vert.x's own, between the two guards.
  public static void surround(ChannelHandlerContext vertx, String name, ChannelHandler handler) {
    vertx
        .pipeline()
        .addBefore(vertx.name(), "closed-writes", CLOSED_WRITES)
        .addBefore(vertx.name(), name, handler)
        .addBefore(vertx.name(), "heap-reads", HEAP_READS);
  }

  /// Netty's HTTP encoder must not be re-entered, or it writes and releases the same buffers again.
  /// A write to a closed channel fails while it is still in the encoder, and Vert.x answers a
  /// failure with one more write. So such a write fails here instead.
  @ChannelHandler.Sharable
  private static final class ClosedWrites extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      if (context.channel().isActive()) {
        var _ = context.write(message, promise);
      } else {
        ReferenceCountUtil.release(message);
        promise.tryFailure(new ClosedChannelException());
      }
    }
  }

  /// Vert.x queues what arrives on a paused connection, and never releases that queue if the
  /// connection closes. So it gets bodies on the heap, where it would copy them anyway.
  @ChannelHandler.Sharable
  private static final class HeapReads extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      context.fireChannelRead(
          message instanceof ByteBufHolder part && part.content().capacity() > 0
              ? part.replace(VertxHandler.safeBuffer(part.content()))
              : message);
    }
  }
}
