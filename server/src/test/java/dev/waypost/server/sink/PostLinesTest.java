package dev.waypost.server.sink;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.NetSocket;
import io.vertx.core.net.PfxOptions;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// The connections of webhooks. Every address is one of the test's own sockets.
@Timeout(120)
class PostLinesTest {
  private static final String TAKEN = "HTTP/1.1 204 No Content\r\n";
  private static final byte[] REQUEST = {'x'};
  private static final SinkNetworks ALL_NAMES_ARE_OURS =
      new SinkNetworks(
          List.of("loopback"), _ -> new InetAddress[] {InetAddress.ofLiteral("127.0.0.1")});

  private final Vertx vertx = Vertx.vertx();
  private final PostLines lines = new PostLines();
  private final Semaphore closed = new Semaphore(0);

  @AfterEach
  void close() {
    lines.close();
    vertx.close().await();
  }

  @Test
  void httpsGoesOnlyToAReceiverWithATrustedCertificateForItsName(@TempDir Path folder)
      throws Exception {
    var keytool = new ProcessBuilder(System.getProperty("java.home") + "/bin/keytool");
    String arguments =
        "-genkeypair -keyalg EC -dname CN=test -ext san=dns:hooks.test -keystore store -storepass secret";
    keytool.command().addAll(List.of(arguments.split(" ")));
    assertThat(keytool.directory(folder.toFile()).start().waitFor()).isZero();
    Path store = folder.resolve("store");
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(KeyStore.getInstance(store.toFile(), "secret".toCharArray()));
    SSLContext trusting = SSLContext.getInstance("TLS");
    trusting.init(null, trust.getTrustManagers(), null);
    List<String> indicated = new CopyOnWriteArrayList<>();
    int port =
        vertx
            .createHttpServer(
                new HttpServerOptions()
                    .setSsl(true)
                    .setSni(true)
                    .setKeyCertOptions(
                        new PfxOptions().setPath(store.toString()).setPassword("secret")))
            .requestHandler(
                request -> {
                  indicated.add(request.connection().indicatedServerName());
                  request.end().onSuccess(_ -> request.response().end());
                })
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();

    try (var ours = new PostLines(() -> trusting, LinePool.Limits.USUAL)) {
      assertThat(post(ours, "https://hooks.test:" + port).isTaken()).isTrue();
      assertThatThrownBy(() -> post(ours, "https://other.test:" + port))
          .hasMessageContaining("other.test");
    }
    assertThatThrownBy(() -> post(lines, "https://hooks.test:" + port))
        .hasMessageContaining("certification path");
    assertThat(indicated).containsExactly("hooks.test");
  }

  @ParameterizedTest
  @CsvSource({"'',/", "?a=1,/?a=1", "/%2F/é?to=ü#part,/%2F/%C3%A9?to=%C3%BC"})
  void aRequestNamesThePathAndTheHostOfItsUrl(String rest, String target) throws Exception {
    List<String> sent = new CopyOnWriteArrayList<>();
    int port =
        listen(
                socket ->
                    socket.handler(
                        bytes -> {
                          sent.add(bytes.toString(US_ASCII));
                          if (String.join("", sent).endsWith("\nx")) {
                            socket.write(TAKEN + "\r\n");
                          }
                        }))
            .address()
            .getPort();
    post(lines, "http://Hooks.test:" + port + rest);
    assertThat(String.join("", sent))
        .isEqualTo(
            "POST %s HTTP/1.1\r\nhost: hooks.test:%d\r\ncontent-length: 1\r\n\r\nx", target, port);
  }

  @Test
  void aRequestWithNoAnswerFailsAtItsEndAndLosesItsConnection() throws Exception {
    PostLine line = take(listen(socket -> socket.handler(_ -> {})));
    assertThatThrownBy(() -> line.send(REQUEST, true, System.nanoTime()).get())
        .hasCauseInstanceOf(TimeoutException.class);
    closed.acquire();
  }

  @Test
  void soDoesOneWhoseReceiverHangsUp() throws Exception {
    PostLine line = take(listen(socket -> socket.handler(_ -> socket.close())));
    assertThatThrownBy(() -> send(line)).hasMessageContaining("closed the connection");
  }

  @Test
  void aConnectionIsUsedAgain() throws Exception {
    Endpoint endpoint = answering(TAKEN + "\r\n");
    PostLine first = take(endpoint);
    send(first);
    assertThat(take(endpoint)).isSameAs(first);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        TAKEN + "Connection: close\r\n\r\n",
        TAKEN + "Keep-Alive: timeout=2, max=9\r\n\r\n",
        TAKEN + "\r\nHTTP/1.1 408 Request Timeout\r\nContent-Length: 0\r\n\r\n",
        "HTTP/1.0 200 OK\r\nContent-Length: 0\r\n\r\n"
      })
  @Timeout(25)
  void butNotForLongerThanItsReceiverWants(String answer) throws Exception {
    Endpoint endpoint = answering(answer);
    PostLine first = take(endpoint);
    assertThat(send(first).isTaken()).isTrue();
    closed.acquire();
    assertThat(take(endpoint)).isNotSameAs(first);
  }

  @Test
  void aBusyReceiverGetsNoMoreConnectionsWhileThoseThatItHasComeFree() throws Exception {
    Endpoint endpoint = answering(TAKEN + "\r\n");
    Duration never = Duration.ofDays(1);
    Set<PostLine> used = ConcurrentHashMap.newKeySet();
    try (var few = new PostLines(PostLines::defaultTls, new LinePool.Limits(3, never, never));
        var lanes = Executors.newVirtualThreadPerTaskExecutor()) {
      var held = List.of(take(few, endpoint), take(few, endpoint), take(few, endpoint));
      Callable<Boolean> request =
          () -> {
            PostLine line = take(few, endpoint);
            used.add(line);
            return send(line).isTaken();
          };
      List<Future<Boolean>> all = Stream.generate(() -> lanes.submit(request)).limit(200).toList();
      for (PostLine line : held) {
        send(line);
      }
      for (Future<Boolean> each : all) {
        assertThat(each.get()).isTrue();
      }
      assertThat(used).isSubsetOf(held);
    }
  }

  @ParameterizedTest
  @CsvSource({"PT0.01S,P1D", "P1D,PT0.01S"})
  void butOneWhoseConnectionsHangDoes(Duration silence, Duration longestWait) throws Exception {
    Endpoint endpoint = answering(TAKEN + "\r\n");
    try (var one =
        new PostLines(PostLines::defaultTls, new LinePool.Limits(1, silence, longestWait))) {
      assertThat(take(one, endpoint)).isNotSameAs(take(one, endpoint));
    }
  }

  private static PostLine take(PostLines lines, Endpoint endpoint) throws Exception {
    return lines.take(endpoint, MINUTES.toNanos(1));
  }

  private static PostLine.Answer post(PostLines lines, String url) throws Exception {
    return new WebhookConnections(URI.create(url), ALL_NAMES_ARE_OURS, new WebhookClients(lines, 9))
        .post(Map::of, REQUEST);
  }

  private PostLine take(Endpoint endpoint) throws Exception {
    return take(lines, endpoint);
  }

  private static PostLine.Answer send(PostLine line) throws Exception {
    return line.send(REQUEST, true, System.nanoTime() + MINUTES.toNanos(1)).get();
  }

  private Endpoint answering(String answer) {
    return listen(socket -> socket.handler(_ -> socket.write(answer)));
  }

  private Endpoint listen(Handler<NetSocket> receiver) {
    int port =
        vertx
            .createNetServer()
            .connectHandler(socket -> receiver.handle(socket.closeHandler(_ -> closed.release())))
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
    return new Endpoint(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port), null);
  }
}
