package dev.waypost.server.sink;

import dev.waypost.server.http.BufferGuards;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;

/// Lets a webhook's client see the receiver's final status, whatever surrounds it. Vert.x takes an
/// interim 102 for the answer, and fails a 200 whose headers are too large or malformed. Either
/// would have an alert that was taken sent again without end.
final class FinalStatus extends ChannelInboundHandlerAdapter {
  private boolean inInterim;

  private FinalStatus() {}

  static void install(HttpConnection connection) {
    // A failure reaches the request that it breaks, and needs no log line too.
    var vertx = ((ConnectionBase) connection.exceptionHandler(_ -> {})).channelHandlerContext();
    BufferGuards.surround(vertx, "final-status", new FinalStatus());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object part) {
    if (part instanceof HttpResponse head) {
      HttpStatusClass kind = head.status().codeClass();
      if (head.decoderResult().isSuccess()) {
        inInterim =
            kind == HttpStatusClass.INFORMATIONAL
                && !head.status().equals(HttpResponseStatus.SWITCHING_PROTOCOLS);
      } else if (kind == HttpStatusClass.SUCCESS) {
        var bare = new DefaultHttpResponse(head.protocolVersion(), head.status());
        HttpUtil.setKeepAlive(bare, false);
        ReferenceCountUtil.release(part);
        context.fireChannelRead(bare).fireChannelRead(LastHttpContent.EMPTY_LAST_CONTENT);
        return;
      }
    }
    if (inInterim) {
      inInterim = !(part instanceof LastHttpContent);
      ReferenceCountUtil.release(part);
    } else {
      context.fireChannelRead(part);
    }
  }
}
