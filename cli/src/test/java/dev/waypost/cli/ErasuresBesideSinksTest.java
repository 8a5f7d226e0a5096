package dev.waypost.cli;

import static dev.waypost.cli.InProcessNodes.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.waypost.testing.KnownBug;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErasuresBesideSinksTest {
  /// The repeat ends the wait at once.
  @Test
  @KnownBug("erasures-starve-webhook")
  void erasingAnOldPeriodRepeatsNoLiveAlertOfThatDevice(@TempDir Path folder) throws Exception {
    var posted = new AtomicBoolean();
    var erased = new CompletableFuture<Void>();
    var repeated = new CompletableFuture<Void>();
    var receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    receiver.createContext(
        "/",
        exchange -> {
          if (posted.getAndSet(true)) {
            repeated.complete(null);
          }
          erased.join();
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    receiver.start();
    try (var nodes = new InProcessNodes(folder, 1)) {
      nodes.call(
          "POST",
          "sinks",
          "{'url': 'http://127.0.0.1:%d'}".formatted(receiver.getAddress().getPort()));
      nodes.putZone("yard", "'tags': []");
      nodes.park("van");
      await().untilTrue(posted);

      nodes.call(
          "POST",
          "erasures",
          "{'device': 'van', 'from': '2020-01-01T00:00:00Z', 'to': '2020-01-02T00:00:00Z'}");
      erased.complete(null);

      assertThat(repeated).failsWithin(Duration.ofMinutes(2));
    } finally {
      erased.complete(null);
      receiver.stop(0);
    }
  }
}
