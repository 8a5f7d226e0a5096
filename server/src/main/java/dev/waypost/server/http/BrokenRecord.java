package dev.waypost.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;

/// Ends a TLS connection that closes before its answer is whole, with a record that no key opens.
///
/// The usual `close_notify` is just how a complete HTTP/1.0 answer ends. A reset will not do
/// either, since nginx takes one under TLS for a clean end.
final class BrokenRecord extends ChannelOutboundHandlerAdapter {
  private static final byte APPLICATION_DATA = 23;
  private static final byte LENGTH = 32;

  private BrokenRecord() {}

  /// Whether closing ends a connection this way from now on. One without TLS is left alone.
  static void set(ChannelPipeline pipeline, boolean on) {
    ChannelHandlerContext tls = pipeline.context(SslHandler.class);
    if (tls != null && on) {
      pipeline.addAfter(tls.name(), null, new BrokenRecord());
    } else if (tls != null) {
      pipeline.remove(BrokenRecord.class);
    }
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    ChannelHandlerContext tls = context.pipeline().context(SslHandler.class);
    if (tls == null || !context.channel().isActive()) {
      var _ = context.close(promise);
      return;
    }
    // A reset would discard the record, if it is still on its way.
    context.channel().config().setOption(ChannelOption.SO_LINGER, -1);
    byte[] header = {APPLICATION_DATA, 3, 3, 0, LENGTH};
    var _ =
        tls.writeAndFlush(Unpooled.wrappedBuffer(header, new byte[LENGTH]))
            .addListener(
                _ -> {
                  var _ = tls.close(promise);
                });
  }
}
