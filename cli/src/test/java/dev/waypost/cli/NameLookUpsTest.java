package dev.waypost.cli;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolver.LookupPolicy;
import java.net.spi.InetAddressResolverProvider;
import java.util.ServiceLoader;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NameLookUpsTest {
  @Test
  void noLookUpKeepsACarrier() {
    var system =
        new InetAddressResolver() {
          @Override
          public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
              throws UnknownHostException {
            throw new UnknownHostException("virtual: " + Thread.currentThread().isVirtual());
          }

          @Override
          public String lookupByAddress(byte[] address) {
            throw new UnsupportedOperationException();
          }
        };
    var resolver = new NameLookUps.OffCarriers(system);
    var lookUp =
        new FutureTask<>(() -> resolver.lookupByName("a", LookupPolicy.of(LookupPolicy.IPV4)));
    Thread.startVirtualThread(lookUp);

    assertThatThrownBy(() -> lookUp.get(30, SECONDS))
        .cause()
        .isInstanceOf(UnknownHostException.class)
        .hasMessage("virtual: false");
    assertThat(ServiceLoader.load(InetAddressResolverProvider.class).findFirst())
        .containsInstanceOf(NameLookUps.class);
  }
}
