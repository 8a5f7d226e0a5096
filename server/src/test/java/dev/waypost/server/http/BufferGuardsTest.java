package dev.waypost.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BufferGuardsTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<Object> spent = new ArrayList<>();
  private int failures;

  @BeforeEach
  void installGuards() {
    var socket =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            if (((ByteBuf) message).refCnt() == 0) {
              spent.add(message);
            }
            var _ = context.write(message, promise);
          }
        };
    var likeVertx =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            failures++;
            var _ = context.writeAndFlush(Unpooled.EMPTY_BUFFER);
          }
        };
    channel
        .pipeline()
        .addLast(socket, new HttpResponseEncoder(), new IdleStateHandler(0, 0, 600), likeVertx);
    BufferGuards.surround(channel.pipeline().lastContext(), "between", new ChannelDuplexHandler());
  }

  @Test
  void anAnswerToAClosedConnectionIsReleasedOnce() {
    ByteBuf body = pooled("saved");
    // Unlike the channel's own close, this leaves the handlers in place, as they are for a moment.
    channel.eventLoop().execute(() -> channel.unsafe().close(channel.voidPromise()));
    channel
        .eventLoop()
        .execute(
            () -> {
              var answer =
                  new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, body);
              var _ = channel.pipeline().write(answer, channel.voidPromise());
            });
    channel.runPendingTasks();
    assertThat(failures).isEqualTo(1);
    assertThat(spent).isEmpty();
    assertThat(body.refCnt()).isZero();
  }

  @Test
  void aBodyThatIsNeverTakenHoldsNoPooledMemory() {
    ByteBuf body = pooled("rows");
    channel.writeInbound(new DefaultLastHttpContent(body));
    assertThat(body.refCnt()).isZero();
    assertThat(channel.<LastHttpContent>readInbound().content().toString(UTF_8)).isEqualTo("rows");
  }

  private static ByteBuf pooled(String text) {
    return PooledByteBufAllocator.DEFAULT.directBuffer().writeBytes(text.getBytes(UTF_8));
  }
}
