package dev.waypost.server.http;

import static io.netty.handler.codec.http.HttpHeaderNames.ACCEPT;
import static io.netty.handler.codec.http.HttpHeaderNames.AUTHORIZATION;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_ENCODING;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;
import static io.netty.handler.codec.http.HttpHeaderNames.EXPECT;
import static io.netty.handler.codec.http.HttpHeaderNames.HOST;
import static io.netty.handler.codec.http.HttpHeaderNames.TRANSFER_ENCODING;
import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;
import static java.util.Objects.requireNonNull;

import dev.waypost.server.auth.Caller;
import dev.waypost.server.problem.Problem;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.ReferenceCountUtil;
import io.vertx.core.http.impl.headers.Http1xHeaders;
import io.vertx.core.net.HostAndPort;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Serves a connection for as long as it carries only plain, well-formed requests for a [Shortcut].
/// Pipelined ones are worked on together, and answered in order.
///
/// It refuses nothing by itself. At the first request of any other kind it finishes the answers
/// that it owes, and leaves that request and the connection to [Routes]. Runs on the event loop.
final class ShortcutConnection extends ChannelDuplexHandler {
  private static final int MAX_BODY_BYTES = 4 << 10;

  /// No more is read while this many answers are owed.
  private static final int MAX_OWED = 1_024;

  private record Owed(CompletableFuture<byte[]> json, @Nullable String accept) {}

  private final Shortcut shortcut;
  private final Queue<Owed> owed = new ArrayDeque<>(2);

  /// The parts of the request that is arriving or, once `leaving`, of all that the routes will get.
  private final List<Object> held = new ArrayList<>(2);

  private byte[] body = {};
  private int filled;
  private String authorization = "";
  private @Nullable String validHost;
  private @Nullable Caller caller;
  private boolean leaving;
  private @Nullable ChannelPromise closing;

  ShortcutConnection(Shortcut shortcut) {
    this.shortcut = shortcut;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object part) {
    held.add(part);
    if (!leaving) {
      leaving =
          !switch (part) {
            case HttpRequest head -> begin(head);
            case HttpContent content -> fill(context, content);
            default -> false;
          };
    }
    proceed(context);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    Naps.afterRead(context.executor());
    context.fireChannelReadComplete();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.fireChannelWritabilityChanged();
    pace(context);
  }

  /// A node that is stopping sees this connection as idle, so the answers go first.
  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    if (closing != null) {
      var _ = closing.addListener(_ -> promise.trySuccess());
    } else {
      closing = promise;
      leaving = true;
      proceed(context);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    release();
  }

  private boolean begin(HttpRequest head) {
    HttpHeaders headers = head.headers();
    boolean plain =
        head.decoderResult().isSuccess()
            && head.method().equals(HttpMethod.POST)
            && head.uri().equals(shortcut.path())
            && head.protocolVersion().equals(HTTP_1_1)
            && HttpUtil.isKeepAlive(head)
            && isValidHost(headers.get(HOST))
            && !headers.contains(CONTENT_ENCODING)
            && !headers.contains(EXPECT)
            && !headers.contains(TRANSFER_ENCODING);
    long length = plain ? HttpUtil.getContentLength(head, 0L) : 0;
    if (length < 1 || length > MAX_BODY_BYTES) {
      return false;
    }
    String presented = headers.get(AUTHORIZATION, "");
    if (!presented.equals(authorization)) {
      authorization = presented;
      caller = shortcut.admit(presented);
    }
    body = new byte[(int) length];
    filled = 0;
    return caller != null;
  }

  private boolean isValidHost(@Nullable String host) {
    if (host != null && !host.equals(validHost) && HostAndPort.parseAuthority(host, -1) != null) {
      validHost = host;
    }
    return host != null && host.equals(validHost);
  }

  private boolean fill(ChannelHandlerContext context, HttpContent part) {
    ByteBuf bytes = part.content();
    bytes.getBytes(bytes.readerIndex(), body, filled, bytes.readableBytes());
    filled += bytes.readableBytes();
    if (filled < body.length) {
      return part.decoderResult().isSuccess();
    }
    CompletableFuture<byte[]> json;
    try {
      shortcut.keys().checkLive(requireNonNull(caller));
      json = shortcut.endpoint().handle(caller, body);
    } catch (RuntimeException _) {
      return false;
    }
    owed.add(new Owed(json, ((HttpRequest) held.getFirst()).headers().get(ACCEPT)));
    release();
    if (owed.size() == 1) {
      awaitOldest(context);
    }
    return true;
  }

  private void awaitOldest(ChannelHandlerContext context) {
    var _ =
        owed.element()
            .json()
            .whenComplete((_, _) -> context.executor().execute(() -> answer(context)));
  }

  private void answer(ChannelHandlerContext context) {
    while (!owed.isEmpty() && owed.element().json().isDone()) {
      FullHttpResponse response = responseTo(owed.remove());
      shortcut.answers().apply(response.status().code()).increment();
      var _ = context.write(response, context.voidPromise());
    }
    context.flush();
    if (!owed.isEmpty()) {
      awaitOldest(context);
    }
    proceed(context);
  }

  private static FullHttpResponse responseTo(Owed request) {
    Http1xHeaders headers = Http1xHeaders.httpHeaders();
    HttpResponseStatus status = HttpResponseStatus.OK;
    byte[] content;
    if (request.json().isCompletedExceptionally()) {
      Problem problem = Problem.of(request.json().exceptionNow());
      status = HttpResponseStatus.valueOf(problem.status());
      content = Replies.explain(problem, request.accept(), headers);
    } else {
      content = request.json().resultNow();
      headers.add(CONTENT_TYPE, Replies.JSON);
    }
    headers.add(CONTENT_LENGTH, Integer.toString(content.length));
    return new DefaultFullHttpResponse(
        HTTP_1_1, status, Unpooled.wrappedBuffer(content), headers, EmptyHttpHeaders.INSTANCE);
  }

  /// Closes or hands over the connection if that is wanted and nothing is owed.
  private void proceed(ChannelHandlerContext context) {
    if (!leaving || !owed.isEmpty() || context.isRemoved()) {
      pace(context);
    } else if (closing != null) {
      context.pipeline().remove(this);
      var _ = context.close(closing);
    } else {
      List<Object> parts = List.copyOf(held);
      held.clear();
      context.channel().config().setAutoRead(true);
      context.pipeline().remove(this);
      parts.forEach(context::fireChannelRead);
      context.fireChannelReadComplete();
    }
  }

  private void pace(ChannelHandlerContext context) {
    boolean room = !leaving && owed.size() < MAX_OWED && context.channel().isWritable();
    context.channel().config().setAutoRead(room);
  }

  private void release() {
    held.forEach(ReferenceCountUtil::release);
    held.clear();
  }
}
