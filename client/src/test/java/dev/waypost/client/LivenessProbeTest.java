package dev.waypost.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LivenessProbeTest {
  private static final int REQUESTS = 30;

  /// Each question to a node that answers nothing stays open for this long at least.
  private static final Duration LIVENESS = Duration.ofSeconds(2);

  @Test
  void requestsThatWaitForOneNodeAskTogetherWhetherItLives() throws IOException {
    var probes = new AtomicInteger();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", _ -> {});
    server.createContext("/healthz", _ -> probes.incrementAndGet());
    server.start();
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    var http = new HttpApi(ClientOptions.of(url, "key").withPatience(Duration.ofMillis(1)));
    long beganNanos = System.nanoTime();
    try {
      Runnable request =
          () -> assertThatThrownBy(() -> http.get("/")).isInstanceOf(WaypostException.class);
      Stream.generate(() -> CompletableFuture.runAsync(request, Thread::startVirtualThread))
          .limit(REQUESTS)
          .toList()
          .forEach(CompletableFuture::join);
    } finally {
      http.close();
      server.stop(0);
    }

    long rounds = Duration.ofNanos(System.nanoTime() - beganNanos).dividedBy(LIVENESS);
    assertThat(probes.get()).isLessThanOrEqualTo((int) rounds + 1);
  }
}
