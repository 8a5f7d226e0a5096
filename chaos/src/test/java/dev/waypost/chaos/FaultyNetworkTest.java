package dev.waypost.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FaultyNetworkTest {
  @Test
  void aSlowLinkTakesItsTimeAndKeepsTheOrderWhenItHeals() throws IOException {
    InetAddress here = InetAddress.getLoopbackAddress();
    byte[] bytes = new byte[60_000];
    new Random(1).nextBytes(bytes);
    try (var network = new FaultyNetwork();
        var listener = new ServerSocket(0, 1, here)) {
      var address = Optional.of(new InetSocketAddress(here, listener.getLocalPort()));
      int port = network.relay(0, 1, new InetSocketAddress(here, 0), () -> address);
      network.slow(0, 1, 100_000, Duration.ofMillis(200));
      try (var caller = new Socket(here, port);
          Socket callee = listener.accept()) {
        long startNanos = System.nanoTime();
        caller.getOutputStream().write(bytes);
        assertThat(callee.getInputStream().readNBytes(20_000)).hasSize(20_000);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos).toMillis()).isGreaterThan(399);
        network.heal();
        assertThat(bytes).endsWith(callee.getInputStream().readNBytes(40_000));
      }
    }
  }
}
