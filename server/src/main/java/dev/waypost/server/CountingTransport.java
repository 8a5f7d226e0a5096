package dev.waypost.server;

import dev.waypost.cluster.limit.SocketRoom;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.vertx.core.transport.Transport;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;

/// The native transport, or else Java's, with each connection put to a [SocketRoom] as it is
/// accepted. Vert.x has no hook so early, and thousands can queue for a busy event loop or a
/// handshake.
final class CountingTransport implements Transport {
  private final Transport real;
  private final SocketRoom sockets;

  CountingTransport(SocketRoom sockets) {
    this.sockets = sockets;
    Transport best = Transport.nativeTransport();
    real = best != null && best.available() ? best : Transport.NIO;
  }

  @Override
  public String name() {
    return real.name();
  }

  @Override
  public boolean available() {
    return true;
  }

  @Override
  public @Nullable Throwable unavailabilityCause() {
    return null;
  }

  @Override
  public io.vertx.core.spi.transport.Transport implementation() {
    var inner = real.implementation();
    InvocationHandler calls =
        (_, method, arguments) -> {
          try {
            Object result = method.invoke(inner, arguments);
            return method.getName().equals("serverChannelFactory")
                ? counting((ChannelFactory<?>) result)
                : result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    var type = io.vertx.core.spi.transport.Transport.class;
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, calls));
  }

  private ChannelFactory<?> counting(ChannelFactory<?> listeners) {
    return () -> {
      Channel listener = listeners.newChannel();
      listener.pipeline().addFirst(new Counter());
      return listener;
    };
  }

  private final class Counter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      Channel connection = (Channel) accepted;
      if (sockets.admit(SocketRoom.Kind.CLIENT, connection)) {
        context.fireChannelRead(connection);
      } else {
        connection.unsafe().closeForcibly(); // It has no event loop yet.
      }
    }
  }
}
