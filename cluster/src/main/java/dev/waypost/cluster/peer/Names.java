package dev.waypost.cluster.peer;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/// Looks up host names off the network threads. The system may take many seconds over one, and
/// every heartbeat on that thread would wait.
final class Names extends AddressResolverGroup<InetSocketAddress> {
  private static final Executor LOOKUPS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("name-lookup").factory());

  static final Names SYSTEM = new Names(InetAddress::getByName);

  @FunctionalInterface
  interface Lookup {
    InetAddress of(String host) throws UnknownHostException;
  }

  private final Lookup lookup;

  Names(Lookup lookup) {
    this.lookup = lookup;
  }

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
    return new InetNameResolver(loop) {
      @Override
      protected void doResolve(String host, Promise<InetAddress> promise) {
        complete(host, promise, () -> lookup.of(host));
      }

      @Override
      protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
        complete(host, promise, () -> List.of(lookup.of(host)));
      }
    }.asAddressResolver();
  }

  private static <T> void complete(String host, Promise<T> promise, Callable<T> answer) {
    boolean isNumeric = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    Executor executor = isNumeric ? Runnable::run : LOOKUPS;
    executor.execute(
        () -> {
          try {
            promise.trySuccess(answer.call());
          } catch (Exception e) {
            promise.tryFailure(e);
          }
        });
  }
}
