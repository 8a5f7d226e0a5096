package dev.waypost.cluster.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Answers the requests of one incoming connection.
@SuppressWarnings("FutureReturnValueIgnored") // The caller's own time-out covers a lost reply.
final class Responder extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(Responder.class);

  private final Peers peers;

  Responder(Peers peers) {
    this.peers = peers;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    long call = frame.readLong();
    int version = frame.readUnsignedByte();
    if (version != Frames.VERSION) {
      refuse(
          context,
          call,
          Frames.FAILED,
          "expected peer protocol " + Frames.VERSION + ", found " + version);
      return;
    }
    String meant = Frames.readName(frame);
    Peer self = peers.self();
    if (!meant.isEmpty() && !meant.equals(self.id().text())) {
      refuse(context, call, Frames.WRONG_NODE, "expected node " + meant + ", found " + self);
      return;
    }
    peers
        .dispatch(Frames.readName(frame), frame)
        .whenComplete((body, failure) -> answer(context, call, body, failure));
  }

  /// On the connection's own thread, since the allocator builds a cache for each thread that it
  /// meets, and many answers come from a virtual thread that gives only that one.
  private static void answer(
      ChannelHandlerContext context, long call, Body body, @Nullable Throwable failure) {
    if (!context.executor().inEventLoop()) {
      context.executor().execute(() -> answer(context, call, body, failure));
    } else if (failure == null) {
      context.writeAndFlush(Frames.reply(context.alloc(), call, Frames.OK, body));
    } else {
      refuse(context, call, Frames.FAILED, Peers.messageOf(failure));
    }
  }

  /// Takes no more requests from a caller that is not reading its replies.
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(context.channel().isWritable());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Dropped the connection from {}", context.channel().remoteAddress(), cause);
    context.close();
  }

  private static void refuse(ChannelHandlerContext context, long call, int status, String message) {
    Body body = Body.of(message.getBytes(UTF_8));
    context.writeAndFlush(Frames.reply(context.alloc(), call, status, body));
  }
}
