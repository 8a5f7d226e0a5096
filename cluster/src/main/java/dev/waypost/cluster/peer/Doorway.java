package dev.waypost.cluster.peer;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.function.Consumer;
import java.util.function.Function;

/// Reads the one byte that comes before TLS on an incoming connection and names its [Lane], and
/// moves the connection to that lane's thread.
@SuppressWarnings("FutureReturnValueIgnored") // A channel that fails to move is closed by Netty.
final class Doorway extends SimpleChannelInboundHandler<ByteBuf> {
  private final Function<Lane, EventLoop> loops;
  private final Consumer<Channel> serve;

  Doorway(Function<Lane, EventLoop> loops, Consumer<Channel> serve) {
    this.loops = loops;
    this.serve = serve;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf first) {
    Channel channel = context.channel();
    channel.config().setAutoRead(false);
    int lane = first.readUnsignedByte();
    if (lane >= Lane.values().length) {
      context.close();
      return;
    }
    channel.pipeline().remove(this);
    ByteBuf rest = first.retain();
    channel
        .deregister()
        .addListener(
            _ ->
                loops
                    .apply(Lane.values()[lane])
                    .register(channel)
                    .addListener(
                        _ -> {
                          serve.accept(channel);
                          channel.pipeline().fireChannelRead(rest).fireChannelReadComplete();
                        }));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
