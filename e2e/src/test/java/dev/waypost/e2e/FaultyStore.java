package dev.waypost.e2e;

import com.sun.net.httpserver.HttpServer;
import dev.waypost.chaos.FaultyNetwork;
import dev.waypost.fleet.local.FreePorts;
import dev.waypost.testing.S3Server;
import dev.waypost.testing.StoreProxy;
import dev.waypost.testing.StoreProxy.Fault;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/// An S3 server that nodes reach through a relay which fails on demand. This JVM reaches it
/// directly.
final class FaultyStore implements AutoCloseable {
  private final FaultyNetwork network = new FaultyNetwork();
  private final InetSocketAddress real = loopback(FreePorts.find(8));
  private final HttpServer failing = HttpServer.create(loopback(0), 0);
  private final S3Server server;
  private final int port;
  private final StoreProxy erratic;
  private volatile InetSocketAddress target = real;

  FaultyStore(Path folder) throws IOException {
    server = new S3Server(Files.createDirectories(folder), real.getPort());
    failing.createContext("/", exchange -> exchange.sendResponseHeaders(500, -1));
    failing.start();
    erratic = server.newProxy();
    port = network.relay(0, 1, loopback(0), () -> Optional.of(target));
  }

  List<String> javaOptions() {
    return server.settingsVia(port).entrySet().stream().map(setting -> "-D" + setting).toList();
  }

  void slow(Duration delay) {
    network.slow(1, 0, 1L << 30, delay);
  }

  void hang() {
    network.cut(1, 0);
  }

  void returnErrors() {
    leadTo(failing.getAddress());
  }

  /// Has one request in three fail, stall or lose its answer.
  void failAtRandom(Random random) {
    List<Fault> faults =
        List.of(Fault.IS_DOWN, Fault.LOSES_ANSWER, Fault.STOPS_READING, Fault.STOPS_ANSWERING);
    erratic.setFaults(
        _ -> random.nextInt(3) == 0 ? faults.get(random.nextInt(faults.size())) : Fault.NONE);
    leadTo(loopback(erratic.port()));
  }

  void heal() {
    leadTo(real);
  }

  private void leadTo(InetSocketAddress address) {
    target = address;
    network.drop(0, 1);
    network.heal();
  }

  private static InetSocketAddress loopback(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  @Override
  public void close() throws IOException {
    erratic.close();
    network.close();
    failing.stop(0);
    server.close();
  }
}
