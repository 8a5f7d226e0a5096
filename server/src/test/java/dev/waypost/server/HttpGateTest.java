package dev.waypost.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.client.WaypostClient;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.http.ApiJson;
import dev.waypost.server.problem.Problem;
import dev.waypost.testing.Seeds;
import io.vertx.core.http.HttpMethod;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HttpGateTest {
  private static final String ONE = "{\"device\":\"truck\",\"seq\":1,\"lat\":52.2,\"lon\":21}";

  private final TestNodes nodes = new TestNodes(1, 1);
  private final HttpClient http = HttpClient.newHttpClient();
  private final String key = nodes.keys.issue("acme", Scope.OF_OPERATOR, "").key();

  @AfterEach
  void everyRequestGaveItsMemoryBack() throws InterruptedException {
    http.shutdownNow();
    while (nodes.budget.heldBytes() != 0) {
      Thread.sleep(10);
    }
    nodes.close();
  }

  @Test
  void savesGoodRowsAndListsEveryMalformedOne() throws Exception {
    String csv = "device,seq,lat,lon\na,1,52,21\n" + "a,2,99,21\n".repeat(1_002) + "a,3,52,21\n";
    JsonNode answer = json(post("/v1/positions", key, csv), 200);
    assertThat(answer.get("saved").asInt()).isEqualTo(2);
    assertThat(answer.at("/malformed/0/line").asInt()).isEqualTo(3);
    assertThat(answer.at("/malformed/0/cause").asText()).contains("lat");
    assertThat(answer.get("more_malformed_lines").toString()).isEqualTo("[[1003,1004]]");
    assertThat(nodes.shards.saved()).extracting(Position::seq).containsExactly(1L, 3L);
  }

  @Test
  void theAdminKeySavesNoRowForAnotherOperatorThanItNames() throws Exception {
    String admin = nodes.keys.rotateAdminKey();
    String csv = "Operator ID,device,seq,lat,lon\nMZA,bus,1,52,21\nacme,van,1,52,21\n";
    JsonNode answer = json(post("/v1/positions?operator=acme", admin, csv), 200);
    assertThat(answer.at("/malformed/0/cause").asText()).contains("\"Operator ID\"", "MZA");
    assertThat(nodes.shards.saved()).extracting(Position::operator).containsExactly("acme");
  }

  @Test
  void aFilesIdsGetTheirUsualSpellingUnlessADeviceHasTheOtherAlready() throws Exception {
    json(post("/v1/positions", key, ONE.replace("truck", "old\u00a0van")), 200);
    json(
        post(
            "/v1/positions", key, "device,seq,lat,lon\nold\u00a0van,2,52,21\nnew\u00a0van,1,52,21"),
        200);
    assertThat(nodes.shards.saved())
        .extracting(Position::device)
        .containsExactlyInAnyOrder("old\u00a0van", "old\u00a0van", "new van");
  }

  @Test
  void refusalsAreProblemDocuments() throws Exception {
    var response = post("/v1/positions", key, "{\"device\":\"a\",\"lat\":1,\"lon\":1}");
    assertThat(response.headers().firstValue("Content-Type")).contains("application/problem+json");
    assertThat(json(response, 400).get("detail").asText()).contains("seq or time");
    assertThat(json(post("/v1/positions?operater=x", key, ONE), 400).get("detail").asText())
        .contains("operater");
    assertThat(nodes.shards.saved()).isEmpty();
    json(post("/v1/nothing", key, ""), 404);
    var wrongMethod = post("/v1/keys/self", key, "");
    json(wrongMethod, 405);
    assertThat(wrongMethod.headers().firstValue("Allow")).contains("DELETE, GET");
    assertThat(json(post("/v1/keys", key, "{\"scope\":1}"), 400).get("detail").asText())
        .contains("no field 'scope'");
  }

  @Test
  void aKeyActsOnlyForItsOperatorWithinItsScopes() throws Exception {
    String manager = nodes.keys.issue("acme", Set.of(Scope.MANAGE), "").key();
    var rival = nodes.keys.issue("rival", Scope.OF_OPERATOR, "");
    json(post("/v1/positions", key.substring(0, key.length() - 1) + "x", ONE), 401);
    json(post("/v1/positions", manager, ONE), 403);
    json(post("/v1/positions?operator=rival", key, ONE), 403);
    json(post("/v1/positions", key, ONE.replace("{", "{\"operator\":\"rival\",")), 400);
    json(post("/v1/keys", manager, "{\"scopes\":[\"send\"]}"), 403);
    json(post("/v1/keys", key, "{\"scopes\":[\"admin\"]}"), 400);
    json(request("DELETE", "/v1/keys/" + rival.stored().id(), key, BodyPublishers.noBody()), 404);
    assertThat(request("GET", "/v1/keys", key, BodyPublishers.noBody()).body())
        .doesNotContain("rival", key);
    assertThat(nodes.shards.saved()).isEmpty();

    JsonNode made = json(post("/v1/keys", key, "{\"scopes\":[\"send\"]}"), 201);
    json(post("/v1/positions", made.get("key").asText(), ONE), 200);
    request("DELETE", "/v1/keys/" + made.get("id").asText(), key, BodyPublishers.noBody());
    json(post("/v1/positions", made.get("key").asText(), ONE), 401);
  }

  @Test
  void oversizedAndDeeplyNestedBodiesAreRefused() throws Exception {
    byte[] huge = new byte[(32 << 20) + 1];
    var packed = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(packed)) {
      gzip.write(huge);
    }
    json(request("POST", "/v1/positions", key, BodyPublishers.ofByteArray(huge)), 413);
    var chunked = BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(huge));
    json(request("POST", "/v1/positions", key, chunked), 413);
    json(
        request("POST", "/v1/positions", key, BodyPublishers.ofByteArray(packed.toByteArray())),
        413);
    json(post("/v1/positions", key, "[".repeat(500_000)), 400);
    json(post("/v1/positions", key, "{\"a\":".repeat(100_000)), 400);
    json(post("/v1/keys", key, "{\"label\":" + "[".repeat(500_000)), 400);
    json(post("/v1/positions", key, ONE), 200);
  }

  @Test
  void deflateIsUnpackedInBothItsFormsAndOtherCompressionIsRefused() throws Exception {
    for (boolean bare : new boolean[] {false, true}) {
      var packed = new ByteArrayOutputStream();
      try (var deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, bare);
          var out = new DeflaterOutputStream(packed, deflater)) {
        out.write(ONE.getBytes(UTF_8));
      }
      byte[] whole = packed.toByteArray();
      assertThat(json(postEncoded("deflate", whole), 200).get("saved").asInt()).isEqualTo(1);
      json(postEncoded("deflate", Arrays.copyOf(whole, 20)), 400);
      json(postEncoded("br", whole), 415);
    }
  }

  private HttpResponse<String> postEncoded(String encoding, byte[] body) throws Exception {
    return http.send(
        HttpRequest.newBuilder(URI.create(nodes.url(0) + "/v1/positions"))
            .POST(BodyPublishers.ofByteArray(body))
            .headers("Authorization", "Bearer " + key, "Content-Encoding", encoding)
            .build(),
        BodyHandlers.ofString());
  }

  @Test
  void damagedBodiesAreNeverTheNodesFault() throws Exception {
    long seed = Seeds.ofThisRun();
    var random = new Random(seed);
    String[] bodies = {
      ONE + "\n" + ONE, "[" + ONE + "]", "device,time,lat,lon\na,1800000000,52,21"
    };
    for (int trial = 0; trial < 150; trial++) {
      byte[] body = bodies[trial % bodies.length].getBytes(UTF_8);
      for (int flips = 1 + random.nextInt(4); flips > 0; flips--) {
        body[random.nextInt(body.length)] = (byte) random.nextInt();
      }
      String path = trial % 5 == 0 ? "/v1/keys" : "/v1/positions";
      assertThat(request("POST", path, key, BodyPublishers.ofByteArray(body)).statusCode())
          .as("seed %d", seed)
          .isIn(200, 400);
    }
  }

  @Test
  void aRefusedOrFloodingOperatorHoldsUpNoOther() throws Exception {
    String rival = nodes.keys.issue("rival", Scope.OF_OPERATOR, "").key();
    nodes.shards.down =
        batch -> {
          var row = PositionCursor.over(batch.rows());
          return row.next() && row.operator().equals("rival");
        };
    var refused = post("/v1/positions", rival, ONE);
    assertThat(json(refused, 503).get("detail").asText()).contains("disk");
    assertThat(refused.headers().firstValue("Retry-After")).contains("30");

    // The answer can come before its request has given its memory back.
    await().until(() -> nodes.budget.heldBytes() == 0);
    Caller flooder = nodes.keys.authenticate(rival);
    nodes.budget.take(flooder, 128 << 20);
    json(post("/v1/positions", rival, ONE), 429);
    json(post("/v1/positions", key, ONE), 200);
    nodes.budget.giveBack(flooder, 128 << 20);
  }

  @Test
  void aShardThatStaysWithoutAnOwnerAsksForARetry() throws Exception {
    nodes.shards.whileDown = new Problem(Problem.MISDIRECTED, "no owner", Duration.ofSeconds(9));
    nodes.shards.down = _ -> true;
    var refused = post("/v1/positions", key, ONE);
    json(refused, 503);
    assertThat(refused.headers().firstValue("Retry-After")).contains("9");
  }

  @Test
  void failoversAreRiddenOutUnseen() throws Exception {
    nodes.shards.faultRate = 0.2;
    for (int i = 0; i < 20; i++) {
      json(post("/v1/positions", key, ONE), 200);
    }
  }

  @Test
  void aStreamThatFailsHalfWayDoesNotLookComplete() throws IOException {
    nodes.routes.add(
        HttpMethod.GET,
        "/broken/:bytes",
        Scope.READ,
        call -> {
          call.stream("text/csv").write(new byte[Integer.parseInt(call.pathParam("bytes"))]);
          throw new Problem(410, "gone");
        });
    try (var client = WaypostClient.connect(nodes.options(key))) {
      assertThatThrownBy(() -> client.http().stream("/broken/9")).hasMessage("gone");
      try (var body = client.http().stream("/broken/200000")) {
        assertThatThrownBy(body::readAllBytes).isInstanceOf(IOException.class);
      }
    }
  }

  @Test
  void overHttp10OnlyAWholeStreamEndsWithoutAReset() throws IOException {
    nodes.routes.add(
        HttpMethod.GET,
        "/export/:outcome",
        Scope.READ,
        call -> {
          call.stream("text/csv").write(new byte[200_000]);
          if (call.pathParam("outcome").equals("broken")) {
            throw new Problem(410, "gone");
          }
        });
    assertThat(getByHttp10("/export/whole")).hasSizeGreaterThan(200_000);
    assertThatThrownBy(() -> getByHttp10("/export/broken")).hasMessageContaining("reset");
  }

  private byte[] getByHttp10(String path) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), nodes.ports.getFirst())) {
      String request = "GET " + path + " HTTP/1.0\r\nAuthorization: Bearer " + key + "\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return socket.getInputStream().readAllBytes();
    }
  }

  @Test
  void aStoppingNodeAnswersTheRequestsThatItHasBegun() throws Exception {
    var begun = new CountDownLatch(1);
    nodes.routes.add(
        HttpMethod.GET,
        "/slow",
        Scope.READ,
        call -> {
          begun.countDown();
          Thread.sleep(200);
          call.json("done");
        });
    var answer = new FutureTask<>(() -> request("GET", "/slow", key, BodyPublishers.noBody()));
    Thread.startVirtualThread(answer);
    begun.await();
    nodes.stop(0);
    assertThat(json(answer.get(), 200).asText()).isEqualTo("done");
  }

  @Test
  void aReaderThatLeavesFreesItsThreadAndMemory() throws Exception {
    var freed = new CountDownLatch(1);
    nodes.routes.add(
        HttpMethod.GET,
        "/endless",
        Scope.READ,
        call -> {
          try (var out = call.stream("text/plain")) {
            while (true) {
              out.write(new byte[4096]);
            }
          } finally {
            freed.countDown();
          }
        });
    try (var client = WaypostClient.connect(nodes.options(key));
        var body = client.http().stream("/endless")) {
      assertThat(body.readNBytes(100)).hasSize(100);
      assertThat(nodes.budget.heldBytes()).isPositive();
    }
    freed.await();
  }

  @Test
  void aReaderThatTakesNothingIsNotBufferedForAndHoldsUpNoOther() throws Exception {
    var written = new AtomicLong();
    nodes.routes.add(
        HttpMethod.GET,
        "/unread",
        Scope.READ,
        call -> {
          try (var out = call.stream("text/plain")) {
            for (; written.get() < 1 << 30; written.addAndGet(4096)) {
              out.write(new byte[4096]);
            }
          }
        });
    try (var client = WaypostClient.connect(nodes.options(key));
        var _ = client.http().stream("/unread")) {
      for (long before = -1; written.get() > before; Thread.sleep(200)) {
        before = written.get();
      }
      assertThat(written).hasValueLessThan(64 << 20);
      assertThat(post("/v1/positions", key, "device,seq,lat,lon\nvan,1,52,21").statusCode())
          .isEqualTo(200);
    }
  }

  private HttpResponse<String> post(String path, String key, String body) throws Exception {
    return request("POST", path, key, BodyPublishers.ofString(body));
  }

  private HttpResponse<String> request(String method, String path, String key, BodyPublisher body)
      throws Exception {
    return http.send(
        HttpRequest.newBuilder(URI.create(nodes.url(0) + path))
            .method(method, body)
            .header("Authorization", "Bearer " + key)
            .build(),
        BodyHandlers.ofString());
  }

  private static JsonNode json(HttpResponse<String> response, int status) throws IOException {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
    return ApiJson.MAPPER.readTree(response.body());
  }
}
