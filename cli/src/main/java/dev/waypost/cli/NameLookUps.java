package dev.waypost.cli;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/// Looks up every name of this process on a platform thread. A virtual thread keeps its carrier
/// while the system resolves a name, so a few hundred names that hang would stop all the others.
public final class NameLookUps extends InetAddressResolverProvider {
  private static final ExecutorService THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("look-up").factory());

  @Override
  public String name() {
    return "waypost";
  }

  @Override
  public InetAddressResolver get(Configuration configuration) {
    return new OffCarriers(configuration.builtinResolver());
  }

  record OffCarriers(InetAddressResolver system) implements InetAddressResolver {
    @Override
    public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
        throws UnknownHostException {
      return await(() -> system.lookupByName(host, policy));
    }

    @Override
    public String lookupByAddress(byte[] address) throws UnknownHostException {
      return await(() -> system.lookupByAddress(address));
    }
  }

  /// An interrupt does not end the wait, since Java would remember that as the name's failure.
  private static <T> T await(Callable<T> lookUp) throws UnknownHostException {
    var answer = new CompletableFuture<T>();
    THREADS.execute(
        () -> {
          try {
            answer.complete(lookUp.call());
          } catch (Throwable e) {
            answer.completeExceptionally(e);
          }
        });
    try {
      return answer.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UnknownHostException unknown) {
        throw unknown;
      }
      throw e;
    }
  }
}
