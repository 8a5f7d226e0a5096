package dev.waypost.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.client.WaypostClient;
import dev.waypost.client.WaypostException;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.ingest.SlowSaves;
import dev.waypost.server.problem.Problem;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/// A slow save is not refused for ever, and one request's refusal is not another's.
@Timeout(60)
class RefusalsTest {
  @AutoClose private final TestNodes nodes = new TestNodes(1, 1);
  @AutoClose private final HttpClient http = HttpClient.newHttpClient();

  @Test
  void aRequestThatWaitsItsTurnLongerThanAFailoverMayTakeIsSaved() throws Exception {
    nodes.shards.ownerHeard = true;
    nodes.shards.answering = new CompletableFuture<>();
    var posted = post("acme", "van", 1);
    Thread.sleep(5_500);
    nodes.shards.answering.complete(null);

    assertThat(posted.get().statusCode()).isEqualTo(200);
    assertThat(nodes.shards.saved()).hasSize(1);
  }

  @Test
  void aSaveOutlastsItsRequestsAndOnlyAFailedOneIsStartedAgain() {
    var clock = new AtomicLong();
    var saves = new SlowSaves(clock::get);
    List<CompletableFuture<Void>> started = new ArrayList<>();
    Supplier<CompletableFuture<Void>> request =
        () ->
            saves.answer(
                "acme",
                new byte[] {1, 2, 3},
                0,
                3,
                () -> true,
                () -> {
                  started.add(new CompletableFuture<>());
                  return started.getLast();
                });
    for (int attempt = 0; attempt < 6; attempt++) {
      if (attempt == 3) {
        started.getFirst().completeExceptionally(Problem.unavailable("no quorum"));
      }
      var answer = request.get();
      clock.addAndGet(Duration.ofSeconds(16).toNanos());
      saves.tick();
      assertThat(Problem.of(answer.exceptionNow()).status()).isEqualTo(429);
      assertThat(started).hasSize(attempt < 3 ? 1 : 2);
    }

    started.getLast().complete(null);
    assertThat(request.get()).isCompleted();
    var repeat = request.get();
    assertThat(repeat).as("its sender has had its answer").isNotDone();

    clock.addAndGet(Duration.ofSeconds(4).toNanos());
    saves.tick();
    started.getLast().complete(null);
    assertThat(repeat).isCompleted();
    assertThat(request.get()).as("and has had this one too").isNotDone();
  }

  @Test
  void ofMergedRequestsOnlyThoseWithARefusedRowFail() throws Exception {
    nodes.shards.limited = row -> row.device().startsWith("new");
    List<CompletableFuture<HttpResponse<String>>> good = new ArrayList<>();
    List<CompletableFuture<HttpResponse<String>>> refused = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      good.add(post("full", "known" + i, 1));
      refused.add(post("full", "new" + i, 1));
      good.add(post("other", "van" + i, 1));
      if (i == 30) {
        nodes.shards.splitOne();
      }
    }

    assertThat(good).extracting(answer -> answer.join().statusCode()).containsOnly(200);
    assertThat(refused).extracting(answer -> answer.join().statusCode()).containsOnly(429);
    assertThat(refused.getFirst().get().body()).contains("\"limit\":\"devices\"");
    assertThat(nodes.shards.saved())
        .hasSizeGreaterThanOrEqualTo(120)
        .noneMatch(nodes.shards.limited);
  }

  @Test
  void aNodeThatIsCutOffHoldsNoRequest() throws Exception {
    nodes.shards.cutOff = true;
    nodes.shards.answering = new CompletableFuture<>();
    var refused = post("acme", "van", 1).get();
    assertThat(refused.statusCode()).isEqualTo(503);
    assertThat(refused.body()).contains("cannot reach");
    assertThat(nodes.shards.saved()).isEmpty();
  }

  @Test
  void aSenderThatHasHadRowsSavedStillRunsOutOfPatience() {
    var options = nodes.options(nodes.secret.adminKey()).withPatience(Duration.ofSeconds(2));
    try (var client = WaypostClient.connect(options);
        var sender = client.newSender()) {
      sender.send(Position.of("acme", "van", 1, 1, 52, 21)).join();
      nodes.shards.faultRate = 1;
      nodes.shards.leastDelayMillis = 100;
      var sent = sender.send(Position.of("acme", "van", 2, 2, 52, 21));

      assertThat(sent).failsWithin(Duration.ofSeconds(20));
      assertThat(sent).isCompletedExceptionally();
      assertThatThrownBy(sender::flush).isInstanceOf(WaypostException.class);
    }
  }

  @Test
  void aListenerThatThrowsEndsItsSender() {
    var options =
        nodes
            .options(nodes.secret.adminKey())
            .withOnRetry(
                _ -> {
                  throw new IllegalStateException("the log is full");
                });
    try (var client = WaypostClient.connect(options);
        var sender = client.newSender()) {
      nodes.shards.faultRate = 1;

      assertThat(sender.send(Position.of("acme", "van", 1, 1, 52, 21)))
          .failsWithin(Duration.ofSeconds(20))
          .withThrowableThat()
          .withMessageContaining("the log is full");
    }
  }

  @Test
  void anOperatorAtALimitHoldsUpNoOtherOnItsSender() {
    try (var client = WaypostClient.connect(nodes.options(nodes.secret.adminKey()));
        var sender = client.newSender()) {
      nodes.shards.limited = row -> row.operator().equals("acme");
      var others = new PositionWriter();
      for (int i = 0; i < 100; i++) {
        var _ = sender.send(Position.of("acme", "van-" + i, 1, 1, 52, 21));
        others.add(Position.of("globex", "van-" + i, 1, 1, 52, 21));
      }

      assertThat(sender.send(others)).succeedsWithin(Duration.ofSeconds(5));
    }
  }

  private CompletableFuture<HttpResponse<String>> post(String operator, String device, int seq) {
    String row =
        "{\"operator\":\"%s\",\"device\":\"%s\",\"seq\":%d,\"lat\":52,\"lon\":21}"
            .formatted(operator, device, seq);
    return http.sendAsync(
        HttpRequest.newBuilder(URI.create(nodes.url(0) + "/v1/positions"))
            .version(HttpClient.Version.HTTP_1_1)
            .header("Authorization", "Bearer " + nodes.secret.adminKey())
            .POST(HttpRequest.BodyPublishers.ofString(row))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
