package dev.waypost.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.owner.FlowKey;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.Routes;
import dev.waypost.server.ingest.Credit;
import io.vertx.core.http.HttpMethod;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Where bodies of positions wait, and whose delay that is.
@Timeout(60)
class BodiesTest {
  private static final String HEADER = "operator,device,time,lat,lon\n";
  private static final Duration OLD = Duration.ofHours(1);

  @AutoClose private final TestNodes nodes = new TestNodes(1, 1);

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final String key = nodes.keys.issue("acme", Scope.OF_OPERATOR, "").key();

  @AfterEach
  void hangUp() {
    http.shutdownNow();
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 5_000})
  void livePostsPassTheBacklogThatWaitsForCredit(int count) throws Exception {
    assertThat(post(key, csv(rows("acme", 200, OLD))).get().statusCode()).isEqualTo(200);
    Credit.Grant uploading = nodes.credit.take(new FlowKey("acme", true), 8 << 20);
    var backlog = post(key, gzip(csv(rows("acme", count, OLD))));
    awaitThat(() -> nodes.credit.waiting() == 1);

    assertThat(post(key, csv(rows("acme", count, Duration.ZERO))).get().statusCode())
        .isEqualTo(200);
    assertThat(backlog).isNotDone();
    uploading.cancel();
    assertThat(backlog.get().statusCode()).isEqualTo(200);
  }

  @Test
  void liveRowsAmongBacklogAreALiveDelay() throws Exception {
    assertThat(post(key, csv(rows("acme", 1, OLD))).get().statusCode()).isEqualTo(200);
    nodes.reported.clear();
    nodes.shards.ownerHeard = true;
    nodes.shards.answering = new CompletableFuture<>();
    var _ = post(key, csv(rows("acme", 2_000, OLD) + rows("acme", 1, Duration.ZERO)));
    awaitThat(() -> late().contains("acme"));
  }

  @ParameterizedTest
  @CsvSource({"200, false", "2000, false", "200, true", "5000, true"})
  void liveRowsBehindBacklogAreALiveDelayWhileTheyWaitForCredit(int old, boolean packed)
      throws Exception {
    var _ = nodes.credit.take(new FlowKey("acme", true), 8 << 20);
    nodes.shards.ownerHeard = true;
    nodes.shards.answering = new CompletableFuture<>();
    byte[] body = csv((rows("acme", old, OLD) + rows("acme", 1, Duration.ZERO)).strip());
    var _ = post(key, packed ? gzip(body) : body);
    awaitThat(() -> late().contains("acme"));
  }

  @Test
  void aRequestThatMixesOperatorsHoldsUpOnlyThose() throws Exception {
    nodes.shards.ownerHeard = true;
    nodes.shards.answering = new CompletableFuture<>();
    byte[] mixed = csv(rows("a", 1, Duration.ZERO) + rows("b", 1, Duration.ZERO));
    var _ = post(nodes.secret.adminKey(), mixed);
    awaitThat(() -> late().containsAll(List.of("a", "b")));
  }

  @Test
  void heavyBodiesHoldUpNoLightOneAndTheirWaitIsOurDelay() throws Exception {
    var parsing = new CompletableFuture<Void>();
    var begun = new AtomicInteger();
    nodes.routes.addDirect(
        HttpMethod.POST,
        "/slow",
        Scope.SEND,
        Routes::bearer,
        call ->
            call.jsonLater(
                call.parse(
                    () -> {
                      begun.incrementAndGet();
                      parsing.join();
                      return "done";
                    })));
    byte[] heavy = gzip(new byte[2 << 20]);
    try {
      for (int i = 0; i < 9; i++) {
        var _ = post("/slow", nodes.keys.issue("rival" + i, Scope.OF_OPERATOR, "").key(), heavy);
      }
      awaitThat(() -> begun.get() > 0 && late().contains("rival8"));
      for (int count : List.of(1, 5_000)) {
        byte[] light = gzip(csv(rows("acme", count, Duration.ZERO)));
        assertThat(post(key, light).get().statusCode()).isEqualTo(200);
      }
    } finally {
      parsing.complete(null);
    }
  }

  @Test
  void aBodyIsChargedInFullUntilItIsAnswered() throws Exception {
    nodes.shards.ownerHeard = true;
    nodes.shards.answering = new CompletableFuture<>();
    byte[] body = csv(rows("acme", 1, OLD) + "\n".repeat(2 << 20));
    var posted = post(key, body);
    awaitThat(() -> !nodes.shards.saved().isEmpty());
    assertThat(nodes.budget.heldBytes()).isGreaterThan(body.length);

    nodes.shards.answering.complete(null);
    assertThat(posted.get().statusCode()).isEqualTo(200);
    awaitThat(() -> nodes.budget.heldBytes() == 0);
  }

  @Test
  void aZipArchiveIsRefusedUnread() throws Exception {
    var archive = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(archive)) {
      zip.putNextEntry(new ZipEntry("doc.kml"));
      zip.write(csv(rows("acme", 1, OLD)));
    }
    for (byte[] body : List.of(archive.toByteArray(), gzip(archive.toByteArray()))) {
      assertThat(post(key, body).get().body()).contains("ZIP archive");
    }
    assertThat(nodes.shards.saved()).isEmpty();
  }

  @Test
  void aBlankLineCostsNoMoreUnderAWideHeader() throws Exception {
    String columns =
        IntStream.range(0, 4_000).mapToObj(i -> ",c" + i).collect(Collectors.joining());
    String text = HEADER.strip() + columns + "\n" + rows("acme", 1, OLD) + "\n".repeat(30 << 20);
    assertThat(post(key, gzip(text.getBytes(UTF_8))).get().statusCode()).isEqualTo(200);
  }

  @Test
  void aFileThatIsMalformedAllOverIsRefusedInFewWords() throws Exception {
    var answer = post(key, gzip(csv(rows("acme", 1, OLD) + "x\n\n".repeat(150_000)))).get();
    assertThat(answer.statusCode()).isEqualTo(400);
    assertThat(answer.body()).contains("none was saved").hasSizeLessThan(200_000);
    assertThat(nodes.shards.saved()).isEmpty();
  }

  @Test
  void aBodyThatStandsStillIsRefused() throws IOException {
    try (var impatient = new TestNodes(1, 1, null, Duration.ofMillis(300));
        var socket = new Socket(InetAddress.getLoopbackAddress(), impatient.ports.getFirst())) {
      String head =
          "POST /v1/keys HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: 9\r\n\r\n{"
              .formatted(impatient.secret.adminKey());
      socket.setSoTimeout(20_000);
      socket.getOutputStream().write(head.getBytes(UTF_8));
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 408");
    }
  }

  private List<String> late() {
    return nodes.reported.stream()
        .filter(holdup -> holdup.kind() == Holdup.Kind.LATE)
        .map(Holdup::operator)
        .toList();
  }

  private static String rows(String operator, int count, Duration age) {
    long millis = System.currentTimeMillis() - age.toMillis();
    return IntStream.range(0, count)
        .mapToObj(i -> "%s,van%d,%d,52,21\n".formatted(operator, i, millis))
        .collect(Collectors.joining());
  }

  private static byte[] csv(String rows) {
    return (HEADER + rows).getBytes(UTF_8);
  }

  private static byte[] gzip(byte[] bytes) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(bytes);
    }
    return packed.toByteArray();
  }

  private CompletableFuture<HttpResponse<String>> post(String bearer, byte[] body) {
    return post("/v1/positions", bearer, body);
  }

  private CompletableFuture<HttpResponse<String>> post(String path, String bearer, byte[] body) {
    return http.sendAsync(
        HttpRequest.newBuilder(URI.create(nodes.url(0) + path))
            .header("Authorization", "Bearer " + bearer)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static void awaitThat(BooleanSupplier condition) throws InterruptedException {
    for (int tries = 0; !condition.getAsBoolean(); tries++) {
      assertThat(tries).isLessThan(1_000);
      Thread.sleep(20);
    }
  }
}
