package dev.waypost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.waypost.client.ClientOptions;
import dev.waypost.client.WaypostClient;
import dev.waypost.formats.ZoneOptions;
import dev.waypost.formats.ZoneReader;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.testing.Seeds;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ZoneUploadTest {
  @Test
  void eachZonesRevisionsArriveInOrderThoughRequestsOverlap() throws IOException {
    long seed = Seeds.ofThisRun();
    var random = new Random(seed);
    List<Zone> file = new ArrayList<>();
    for (int i = 1; i <= 200; i++) {
      file.add(Zone.of("acme", "z" + random.nextInt(12), Shape.circle(1, 2, i)));
    }
    Queue<Zone> saved = new ConcurrentLinkedQueue<>();
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.setExecutor(Thread::startVirtualThread);
    node.createContext(
        "/",
        exchange -> {
          List<Zone> zones =
              ZoneReader.readAll(exchange.getRequestBody(), ZoneOptions.DEFAULT, _ -> {});
          LockSupport.parkNanos(random.nextInt(8_000_000));
          saved.addAll(zones);
          byte[] answer = ("{\"changed\":" + zones.size() + "}").getBytes(StandardCharsets.UTF_8);
          exchange.sendResponseHeaders(200, answer.length);
          exchange.getResponseBody().write(answer);
          exchange.close();
        });
    node.start();
    try (var client =
        WaypostClient.connect(
            ClientOptions.of("http://127.0.0.1:" + node.getAddress().getPort(), "key"))) {
      var upload = new ZoneUpload(client.http(), 500);
      upload.add(file);
      upload.finish();
      assertThat(upload.changed()).isEqualTo(file.size());
    } finally {
      node.stop(0);
    }
    assertThat(saved.stream().collect(Collectors.groupingBy(Zone::id)))
        .as("seed %d", seed)
        .isEqualTo(file.stream().collect(Collectors.groupingBy(Zone::id)));
  }
}
