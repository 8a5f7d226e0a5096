package dev.waypost.server.sink;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// One HTTP connection to a endpoint, with one request at a time. Its fields belong to its event
/// loop, unless they are volatile.
///
/// Only the final status counts, whatever surrounds it. Were an interim 102 taken for the answer,
/// or a 200 refused for its headers, an alert that was taken would be sent again without end.
final class PostLine extends SimpleChannelInboundHandler<HttpObject> {
  private static final int IDLE_SECONDS = 30;

  /// The status has settled the matter. The body is awaited only to keep the connection.
  private static final int BODY_WAIT_MILLIS = 250;

  private static final Pattern KEPT_FOR = Pattern.compile("(?i)timeout=(\\d{1,9})");

  /// The body is dropped as it comes, and never shown: it could be anything.
  record Answer(int status, @Nullable String retryAfter) {
    boolean isTaken() {
      return status / 100 == 2;
    }
  }

  private final Channel channel;
  private final Consumer<PostLine> onFree;
  private @Nullable CompletableFuture<Answer> awaited;
  private @Nullable Answer head;
  private boolean reusable;
  private int idleSeconds = IDLE_SECONDS;

  /// When its request, or its rest, has lasted too long.
  private volatile long dueNanos;

  /// @param onFree is told when it can take another request
  PostLine(Channel channel, Consumer<PostLine> onFree) {
    this.channel = channel;
    this.onFree = onFree;
  }

  /// Fails with a [TimeoutException] at the first [#expireIfDue] after `endNanos`.
  ///
  /// @param request the whole of it, which must ask for the close unless `keepOpen`
  CompletableFuture<Answer> send(byte[] request, boolean keepOpen, long endNanos) {
    var answer = new CompletableFuture<Answer>();
    channel
        .eventLoop()
        .execute(
            () -> {
              awaited = answer;
              reusable = keepOpen;
              dueNanos = endNanos;
              if (channel.isActive()) {
                var _ =
                    channel.writeAndFlush(Unpooled.wrappedBuffer(request), channel.voidPromise());
              } else {
                closed();
              }
            });
    return answer;
  }

  boolean isDue(long nowNanos) {
    return nowNanos - dueNanos >= 0;
  }

  /// Ends a request that has had its time. One timer serves all lines, so a request needs none.
  void expireIfDue(long nowNanos) {
    if (isDue(nowNanos)) {
      channel
          .eventLoop()
          .execute(
              () -> {
                if (awaited != null && isDue(nowNanos)) {
                  end(new TimeoutException());
                }
              });
    }
  }

  void whenClosed(Runnable action) {
    var _ = channel.closeFuture().addListener(_ -> action.run());
  }

  boolean isOpen() {
    return channel.isActive();
  }

  void close() {
    var _ = channel.close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (awaited == null) {
      close();
      return;
    }
    boolean broken = part.decoderResult().isFailure();
    if (part instanceof HttpResponse response) {
      take(response, broken);
    }
    if (broken) {
      // The decoder's own words quote the answer, which may echo a secret header.
      end(new IOException("the endpoint's answer is not well-formed HTTP"));
    } else if (part instanceof LastHttpContent && head != null) {
      finish(head);
    }
  }

  private void take(HttpResponse response, boolean broken) {
    HttpResponseStatus status = response.status();
    boolean switches = status.equals(HttpResponseStatus.SWITCHING_PROTOCOLS);
    if (broken
        ? status.codeClass() != HttpStatusClass.SUCCESS
        : status.codeClass() == HttpStatusClass.INFORMATIONAL && !switches) {
      return;
    }
    head = new Answer(status.code(), response.headers().get(HttpHeaderNames.RETRY_AFTER));
    reusable &= !switches && HttpUtil.isKeepAlive(response);
    String terms = response.headers().get("keep-alive");
    Matcher kept = terms == null ? null : KEPT_FOR.matcher(terms);
    if (kept != null && kept.find()) {
      idleSeconds = Math.min(IDLE_SECONDS, Integer.parseInt(kept.group(1)) - 1);
    }
    dueNanos = System.nanoTime() + MILLISECONDS.toNanos(BODY_WAIT_MILLIS);
  }

  /// It is free before its sender goes on, so that one sender needs one connection.
  private void finish(Answer answer) {
    CompletableFuture<Answer> waiting = awaited;
    awaited = null;
    head = null;
    if (reusable && idleSeconds > 0) {
      dueNanos = System.nanoTime() + SECONDS.toNanos(idleSeconds);
      onFree.accept(this);
    } else {
      close();
    }
    if (waiting != null) {
      waiting.complete(answer);
    }
  }

  /// Closes it. A request fails, unless its status has come.
  private void end(Throwable failure) {
    reusable = false;
    if (head != null) {
      finish(head);
      return;
    }
    if (awaited != null) {
      awaited.completeExceptionally(failure);
      awaited = null;
    }
    close();
  }

  private void closed() {
    if (awaited != null) {
      end(new IOException("the endpoint closed the connection"));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closed();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    end(failure);
  }
}
