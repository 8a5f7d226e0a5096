package dev.waypost.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Level;
import dev.waypost.model.Position;
import dev.waypost.server.auth.Scope;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A phone repeats what we refuse, and forgets what we accept.
@Timeout(60)
class OsmAndTest {
  @AutoClose private final TestNodes nodes = new TestNodes(1, 1);

  @AutoClose
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final String key = nodes.keys.issue("acme", Scope.OF_OPERATOR, "").key();

  @Test
  void aBatchOfOverOneMebibyteIsSaved() throws Exception {
    String batch =
        IntStream.rangeClosed(1, 8_000)
            .mapToObj(OsmAndTest::fix)
            .collect(Collectors.joining(",", "{\"location\": [7, ", "], \"device_id\": \"van\"}"));
    assertThat(batch.length()).isGreaterThan(1 << 20);

    assertThat(post("", batch).body()).contains("\"saved\":8000", "is missing");
    assertThat(nodes.shards.saved()).hasSize(8_000).allMatch(row -> row.device().equals("van"));
    assertThat(nodes.shards.saved().getLast().seq()).isEqualTo(8_000);
  }

  /// Speeds are in tenths of a metre a second.
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "GPSLogger, okhttp/4.12.0, speed=20.13, 201",
    "GPSLogger with a named unit too, okhttp/4.12.0, speed=20.13&speed_kmh=36, 100",
    "Traccar Client, Dalvik/2.1.0 (Linux; U; Android 14), speed=20.13, 104",
    "Traccar's SDK, ktor-client, speed=20.13, 104",
    "an app that works out knots, okhttp/4.12.0, speed=20.13822317276001, 104",
    "an app that rounds them, okhttp/4.12.0, speed=20, 103"
  })
  void aPlainSpeedIsInItsSendersUnit(String sender, String agent, String speed, int speedDmps)
      throws Exception {
    String query = "?id=van&lat=52&lon=21&timestamp=1772352000&" + speed;
    http.send(
        HttpRequest.newBuilder(URI.create(nodes.url(0) + "/v1/osmand/" + key + query))
            .header("User-Agent", agent)
            .build(),
        HttpResponse.BodyHandlers.discarding());
    assertThat(nodes.shards.saved().getFirst().speedDmps()).as(sender).isEqualTo(speedDmps);
  }

  @ParameterizedTest
  @CsvSource({"speed=10.3&prov=gps, true", "speed=20, false", "speed_mps=10.3, false"})
  void aSpeedWithNoUnitIsMarked(String speed, boolean marked) throws Exception {
    post("?id=van&lat=52&lon=21&timestamp=1772352000&" + speed, "");
    assertThat(nodes.shards.saved().getFirst().speedDmps()).isEqualTo(103);
    assertThat(nodes.shards.guessedSpeed).isEqualTo(marked);
  }

  @ParameterizedTest
  @CsvSource({
    "osmand, '', true, '', jane/phone",
    "traccar, '', true, '', jane/phone",
    "osmand, ?u=joe&d=tablet, false, '', joe/tablet",
    "traccar, ?id=van, false, '', van",
    "osmand, ?device=van, false, '', van",
    "osmand, '', true, owntracks/joe/van, joe/van"
  })
  void ownTracksMayNameItsDeviceOutsideTheMessage(
      String url, String query, boolean headers, String topic, String device) throws Exception {
    String message =
        "{\"_type\": \"location\", \"tid\": \"v7\", \"tst\": 1772352000, \"lat\": 52, \"lon\": 21%s}"
            .formatted(topic.isEmpty() ? "" : ", \"topic\": \"" + topic + "\"");
    var request = requestTo(url + query, message);
    if (headers) {
      request.header("X-Limit-U", "jane").header("X-Limit-D", "phone");
    }
    http.send(request.build(), HttpResponse.BodyHandlers.discarding());

    assertThat(nodes.shards.saved()).extracting(row -> row.device()).containsExactly(device);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'_type': 'location', 'tid': 'v7', 'tst': 1772352000, 'lat': 52, 'lon': 21}",
        "{'class': 'TPV', 'device': '/dev/ttyACM0', 'mode': 3, 'time': '2026-03-01T08:00:00Z', 'lat': 52, 'lon': 21}",
        "{'position': {'fixTime': '2026-03-01T08:00:10Z', 'valid': true, 'latitude': 52, 'longitude': 21}}",
        "{'location': {'timestamp': 1772352000, 'coords': {'latitude': 52, 'longitude': 21}}}",
        "[{'time': 1772352000, 'lat': 52, 'lon': 21}]"
      })
  void aFixThatNamesNoDeviceIsRefusedSoThatItsSenderKeepsIt(String fix) throws Exception {
    for (String url : List.of("osmand", "traccar")) {
      var request = requestTo(url, fix.replace('\'', '"')).build();
      var answer = http.send(request, HttpResponse.BodyHandlers.ofString());
      assertThat(answer.statusCode()).as(answer.body()).isEqualTo(400);
    }
    assertThat(nodes.shards.saved()).isEmpty();
  }

  @Test
  void whatHoldsNoFixOrSomeGoodOnesDoesNotHoldUpItsSender() throws Exception {
    assertThat(post("", "{\"battery\": 80}").statusCode()).isEqualTo(200);
    String mixed =
        "[{'seq': 1, 'lat': 52, 'lon': 21}, {'device': 'van', 'seq': 1, 'lat': 52, 'lon': 21}]";
    assertThat(post("", mixed.replace('\'', '"')).body())
        .contains("\"saved\":1", "device is missing");
  }

  private HttpRequest.Builder requestTo(String url, String body) {
    return HttpRequest.newBuilder(URI.create(nodes.url(0) + "/v1/" + url))
        .header("Authorization", "Bearer " + key)
        .POST(HttpRequest.BodyPublishers.ofString(body));
  }

  @Test
  void aTimeInDoubtRefusesOnlyTheFixesThatNeedIt() throws Exception {
    nodes.clocksAgree = false;

    assertThat(post("?id=van&lat=52&lon=21", "").statusCode()).isEqualTo(503);
    assertThat(post("?id=van&lat=52&lon=21&seq=1", "").statusCode()).isEqualTo(200);
    assertThat(nodes.shards.saved()).hasSize(1);
  }

  @Test
  void aNodeWhoseClockIsFastGoesByTheClusters() throws Exception {
    nodes.shards.clockCorrectionMillis = -3_600_000;
    var takenForBacklog = new AtomicBoolean();
    nodes.shards.down =
        batch -> {
          takenForBacklog.compareAndSet(false, batch.origin().backlog());
          return false;
        };
    long before = nodes.shards.nowMillis();
    post("?id=van&lat=52.2&lon=21", "");
    assertThat(nodes.shards.saved().getFirst().timeMillis())
        .isBetween(before, nodes.shards.nowMillis());
    assertThat(takenForBacklog).isFalse();
  }

  @Test
  void aBatchOfAnySizeIsSaved() throws Exception {
    var packed = new ByteArrayOutputStream();
    try (var out = new OutputStreamWriter(new GZIPOutputStream(packed), UTF_8)) {
      out.write("{\"device_id\": \"van\", \"location\": [" + fix(1));
      for (int seq = 2; seq <= 170_000; seq++) {
        out.write("," + fix(seq));
      }
      out.write("]}");
    }
    var request =
        HttpRequest.newBuilder(URI.create(nodes.url(0) + "/v1/osmand/" + key))
            .POST(HttpRequest.BodyPublishers.ofByteArray(packed.toByteArray()));
    assertThat(http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body())
        .contains("\"saved\":170000");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneThatIsNotPackedAndNamesItsDeviceLast(boolean chunked) throws Exception {
    var body = HttpRequest.BodyPublishers.ofString(longBatch(", \"device_id\": \"van\"}"));
    var request =
        HttpRequest.newBuilder(URI.create(nodes.url(0) + "/v1/osmand/" + key))
            .POST(chunked ? HttpRequest.BodyPublishers.fromPublisher(body) : body);
    assertThat(http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body())
        .contains("\"saved\":200000", "is missing");
    assertThat(nodes.shards.saved().stream().map(row -> row.device() + row.seq()).toList())
        .isEqualTo(IntStream.rangeClosed(1, 200_000).mapToObj(seq -> "van" + seq).toList());
    await().until(() -> nodes.budget.heldBytes() == 0 && nodes.credit.heldBytes() == 0);
  }

  @Test
  void aLongBatchIsReadWithTheOptionsOfItsKey() throws Exception {
    var level = new Change();
    Level.found(level);
    nodes.control.commit(level);
    String ignoring = nodes.keys.issue("acme", Scope.OF_OPERATOR, "", true).key();

    assertThat(post(ignoring, "?id=van", longBatch(", \"operator\": \"Vodafone\"}")).body())
        .contains("\"saved\":200000");
  }

  @ParameterizedTest
  @CsvSource({"true, globex", "false, acme"})
  void aFormNamesItsOperatorAsAUrlDoes(boolean admin, String operator) throws Exception {
    String used = admin ? nodes.secret.adminKey() : key;
    String fix = "id=van&seq=1&lat=52&lon=21&operator=globex";
    post(used, "?" + fix, "");
    post(used, "", fix);
    post(used, "?" + fix + "&operator=Vodafone", "");

    assertThat(nodes.shards.saved()).hasSize(3).allMatch(row -> row.operator().equals(operator));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2026-03-01T08:00:00",
        "2026-03-01%2008:00:00",
        "2026-03-01T09:00:00+0100",
        "2026-03-01T08:00Z",
        "20260301T080000Z",
        "2026/03/01%2008:00:00",
        "20260301080000",
        "20260301080000.000",
        "1772352000.0"
      })
  void aTimeWithADayDatesItsFix(String time) throws Exception {
    assertThat(post("?id=van&lat=52&lon=21&time=" + time, "").body()).contains("\"saved\":1");
    assertThat(nodes.shards.saved().getFirst().timeMillis()).isEqualTo(1_772_352_000_000L);
  }

  @Test
  void aTimeThatCannotBeReadCostsNoFix() throws Exception {
    assertThat(post("?id=van&seq=1&lat=52&lon=21&time=01/03/2026%2008:00:00", "").body())
        .contains("\"saved\":1");
  }

  @Test
  void ownTracksIsRefusedSoThatAnIphoneKeepsItsFix() throws Exception {
    nodes.shards.limited = _ -> true;
    HttpResponse<String> answer =
        http.send(
            HttpRequest.newBuilder(URI.create(nodes.url(0) + "/v1/osmand/" + key))
                .headers("X-Limit-U", "jane", "X-Limit-D", "phone")
                .POST(
                    HttpRequest.BodyPublishers.ofString(
                        "{\"_type\": \"location\", \"tst\": 1772352000, \"lat\": 52, \"lon\": 21}"))
                .build(),
            HttpResponse.BodyHandlers.ofString());

    assertThat(answer.statusCode()).isEqualTo(503);
    assertThat(answer.headers().firstValue("Retry-After")).isPresent();
    assertThat(answer.body()).contains("\"status\":503", "\"limit\"");
  }

  @Test
  void anEmptyMessageHoldsUpNoFixBehindIt() throws Exception {
    for (String query : List.of("", "?u=jane&d=phone")) {
      assertThat(post(query, "").body()).isEqualTo("{\"saved\":0,\"malformed\":[]}");
    }
    assertThat(post("?lat=52&lon=21", "").statusCode()).isEqualTo(400);
  }

  @Test
  void aLongBatchIsAcceptedOnlyIfEveryPartIsSaved() throws Exception {
    nodes.shards.limited = row -> row.seq() == 150_000;
    assertThat(post("?id=van", longBatch("}")).statusCode()).isEqualTo(429);
    assertThat(nodes.shards.saved()).isNotEmpty().allMatch(row -> row.seq() < 150_000);
  }

  @Test
  void aLongBatchIsJudgedWholeBeforeAnyOfItIsSaved() throws Exception {
    assertThat(post("", longBatch("}")).statusCode()).isEqualTo(400);
    assertThat(post("?id=van", longBatch("")).body()).contains("\"saved\":0", "is not JSON");
    assertThat(post("?id=van", longBatch(", \"%s\": 1}".formatted("x".repeat(300)))).statusCode())
        .isEqualTo(413);
    assertThat(nodes.shards.saved()).isEmpty();
  }

  @Test
  void aBatchWhoseRowsOutgrowItLosesNone() throws Exception {
    String batch =
        IntStream.rangeClosed(1, 130_000)
            .mapToObj(
                "{\"extras\":{\"seq\":%d},\"coords\":{\"latitude\":1,\"longitude\":1}}"::formatted)
            .collect(Collectors.joining(",", "{\"location\": [", "]}"));
    assertThat(post("?id=" + "v".repeat(250), batch).body()).contains("\"saved\":130000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/KEY?batt=80%", "/KEY/?batt=80%", "?batt=80%", "/KEY?operator=Vodafone"})
  void whateverElseTheUrlCarriesTheFixIsSaved(String tail) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), nodes.ports.getFirst())) {
      String request =
          "GET /v1/osmand%s&id=van&lat=52&lon=21 HTTP/1.0\r\n%s\r\n"
              .formatted(
                  tail.replace("KEY", key),
                  tail.contains("KEY") ? "" : "Authorization: Bearer " + key + "\r\n");
      socket.getOutputStream().write(request.getBytes(UTF_8));
      assertThat(socket.getInputStream().readAllBytes()).asString().contains("\"saved\":1");
    }
    assertThat(nodes.shards.saved()).extracting(Position::operator).containsExactly("acme");
  }

  @Test
  void aFormOfOverOneMebibyteIsPassedOver() throws Exception {
    var answer = post("", "id=van&lat=1&lon=1&note=" + "x".repeat(1 << 20));
    assertThat(answer.statusCode()).isEqualTo(200);
    assertThat(answer.body()).contains("1 MiB at most");
  }

  @Test
  void jsonMustNameItsDeviceItselfOrInTheUrl() throws Exception {
    String unnamed = "{\"location\": " + fix(1) + "}";
    assertThat(post("", unnamed).statusCode()).isEqualTo(400);
    assertThat(post("?id=van", unnamed).statusCode()).isEqualTo(200);
    assertThat(nodes.shards.saved()).extracting(Position::device).containsExactly("van");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2026-03-01%2008:00:00%20UTC",
        "2026-03-01+08:00:00+GMT",
        "2026-03-01+08:00:00",
        "Sun,+01+Mar+2026+08:00:00+GMT",
        "2026-03-01T09:00:00+01:00",
        "2026-03-01T09:00:00.000+0100",
        "20260301T090000+01",
        "2026-03-01%2009:00:00+01:00",
        "2026-03-01%2009:00:00%20+0100",
        "2026-03-01%2009:00:00%20GMT+1",
        "1772352000&batt=80%"
      })
  void aBlankIsAPlusOnlyBeforeAnOffset(String timestamp) throws Exception {
    assertThat(post("", "id=van&lat=52&lon=21&timestamp=" + timestamp).body())
        .contains("\"saved\":1");
    assertThat(nodes.shards.saved().getFirst().timeMillis())
        .isEqualTo(Instant.parse("2026-03-01T08:00:00Z").toEpochMilli());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id=van&lat=1&lon=1&timestamp=1+Jan+999999999+10:00Z",
        "{\"device_id\": \"van\", \"location\": [{\"timestamp\": 1772352000",
        "{\"device_id\": \"van\"}"
      })
  void whatCannotBeReadIsPassedOver(String body) throws Exception {
    var answer = post("", body);
    assertThat(answer.statusCode()).isEqualTo(200);
    assertThat(answer.body()).contains("\"saved\":0", "\"malformed\":[\"");
  }

  /// Over 32 MiB, with one fix that cannot be read. `end` follows the array.
  private static String longBatch(String end) {
    return IntStream.rangeClosed(1, 200_000)
        .mapToObj(OsmAndTest::fix)
        .collect(Collectors.joining(",", "{\"location\": [7, ", "]" + end));
  }

  private static String fix(int seq) {
    return """
      {"uuid": "%036d", "timestamp": %d, "battery": {"level": 0.8}, "extras": {"seq": %1$d},
       "coords": {"latitude": 52.2297, "longitude": 21.0122, "accuracy": 6, "speed": 12.5}}"""
        .formatted(seq, 1_772_352_000 + 5 * seq);
  }

  private HttpResponse<String> post(String query, String body) throws Exception {
    return post(key, query, body);
  }

  private HttpResponse<String> post(String used, String query, String body) throws Exception {
    return http.send(
        HttpRequest.newBuilder(URI.create(nodes.url(0) + "/v1/osmand/" + used + query))
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
