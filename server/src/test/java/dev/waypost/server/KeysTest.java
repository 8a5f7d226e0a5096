package dev.waypost.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.cluster.control.ControlView;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.auth.Keys;
import dev.waypost.server.auth.Request;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.problem.Problem;
import io.vertx.core.http.HttpMethod;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class KeysTest {
  private final TestNodes nodes = new TestNodes(1, 1);
  private final Keys keys = nodes.keys;
  private final Keys.Issued key = issue();

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void aKeyThatIsRevokedWhileItsBodyComesDoesNothing() throws IOException {
    Runnable revoke = () -> keys.revoke(null, key.stored().id());
    assertThat(post("/v1/keys", key.key(), "", "{}", revoke)).startsWith("HTTP/1.1 401");
    assertThat(keys.list("acme")).isEmpty();

    String admin = keys.rotateAdminKey();
    String row = "{\"device\":\"truck\",\"seq\":1,\"lat\":52.2,\"lon\":21}";
    assertThat(post("/v1/positions", admin, "", row, keys::rotateAdminKey))
        .startsWith("HTTP/1.1 401");
    assertThat(nodes.shards.saved()).isEmpty();
  }

  @Test
  void aKeyThatIsRevokedAfterItsLastCheckIssuesNoOther() {
    Caller caller = keys.authenticate(key.key());
    Request overtaken =
        new Request() {
          @Override
          public Caller caller() {
            return caller;
          }

          @Override
          public UUID id() {
            return new UUID(1, 1);
          }

          @Override
          public void confirm() {
            keys.checkLive(caller);
            keys.revoke(null, caller.keyId());
          }
        };
    assertThatThrownBy(() -> keys.actingFor(overtaken).issue("acme", Scope.OF_OPERATOR, ""))
        .hasMessageContaining("revoked");
    assertThat(keys.list("acme")).isEmpty();
  }

  @Test
  void aNodeThatMissedARevocationLogsNoEditForThatKey() throws IOException {
    nodes.routes.add(
        HttpMethod.POST,
        "/edit",
        Scope.MANAGE,
        call -> {
          // As the catalog does for each group of edits.
          nodes.control.newestInReach();
          call.asker().confirm();
        });
    assertThat(post("/edit", key.key(), "", "{}", () -> {})).startsWith("HTTP/1.1 204");
    ControlView before = nodes.control.view();
    keys.revoke(null, key.stored().id());
    nodes.control.lagAt(before);
    assertThat(post("/edit", key.key(), "", "{}", () -> {})).startsWith("HTTP/1.1 401");
  }

  @Test
  void aNodeThatMissedARevocationSavesNoPositionForThatKey() throws IOException {
    ControlView before = nodes.control.view();
    keys.revoke(null, key.stored().id());
    nodes.control.lagAt(before);
    String row = "{\"device\":\"truck\",\"seq\":1,\"lat\":52.2,\"lon\":21}";
    Runnable thaw = () -> nodes.thawAfter(Duration.ofMillis(1_100));
    assertThat(post("/v1/positions", key.key(), "", row, thaw)).startsWith("HTTP/1.1 401");
  }

  @Test
  void aNodeThatThawsKnowsNoKeyThatWasRevokedMeanwhile() {
    ControlView before = nodes.control.view();
    keys.revoke(null, key.stored().id());
    keys.rotateAdminKey();
    for (String revoked : List.of(key.key(), nodes.secret.adminKey())) {
      nodes.control.lagAt(before);
      assertThat(keys.recognise(revoked)).as("a node that runs asks nobody").isNotNull();
      nodes.thawAfter(Duration.ofMillis(1_100));
      assertThat(keys.recognise(revoked)).isNull();
    }
  }

  @Test
  void noRevocationIsConfirmedWhileAGroupCouldGoOnWithoutIt() throws IOException {
    String admin = nodes.secret.adminKey();
    nodes.control.cutOff = List.of("catalog");
    assertThat(revoke(admin)).startsWith("HTTP/1.1 409").contains("catalog");
    assertThat(keys.recognise(key.key())).isNull();

    String answer = post("/v1/keys/admin", admin, "", "{}", () -> {});
    assertThat(answer).startsWith("HTTP/1.1 202").contains("\"unconfirmed\"", "catalog");
    String next = answer.replaceFirst("(?s).*\"key\":\"([^\"]+)\".*", "$1");
    nodes.control.cutOff = List.of();
    assertThat(revoke(next)).startsWith("HTTP/1.1 204");
  }

  @Test
  void overlappingCopiesReplaceTheAdminKeyWithOneThatWorks() {
    Caller admin = keys.authenticate(nodes.secret.adminKey());
    List<String> given = new ArrayList<>();
    Keys first = keys.actingFor(new Copy(admin, () -> {}));
    Keys overtaken = keys.actingFor(new Copy(admin, () -> given.add(first.rotateAdminKey())));
    given.add(overtaken.rotateAdminKey());
    assertThat(given).hasSize(2).allMatch(each -> keys.recognise(each) != null);
    assertThat(keys.recognise(nodes.secret.adminKey())).isNull();
  }

  private record Copy(Caller caller, Runnable beforeCommit) implements Request {
    @Override
    public UUID id() {
      return new UUID(1, 1);
    }

    @Override
    public void confirm() {
      beforeCommit.run();
    }
  }

  @Test
  void aRequestWhoseClientHasHungUpIsNotCarriedOut() throws Exception {
    var frozen = new CountDownLatch(1);
    var thaw = new Semaphore(0);
    nodes.routes.addPublic(
        HttpMethod.GET,
        "/freeze",
        context -> {
          frozen.countDown();
          thaw.acquireUninterruptibly();
          context.end();
        });
    try (Socket freezer = connect()) {
      freezer.getOutputStream().write("GET /freeze HTTP/1.0\r\n\r\n".getBytes(UTF_8));
      frozen.await();
      try (Socket impatient = connect()) {
        String request =
            "DELETE /v1/keys/%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n\r\n"
                .formatted(key.stored().id(), key.key());
        impatient.getOutputStream().write(request.getBytes(UTF_8));
        impatient.shutdownOutput();
        thaw.release();
        assertThat(impatient.getInputStream().readAllBytes()).isEmpty();
      }
    }
    Thread.sleep(300);
    assertThat(keys.list("acme")).hasSize(1);
  }

  @Test
  void copiesOfARequestIssueOneKey() throws IOException {
    String first = post("/v1/keys", key.key(), "a", "{}", () -> {});
    assertThat(first).startsWith("HTTP/1.1 201").contains("wp_");
    assertThat(post("/v1/keys", key.key(), "a", "{}", () -> {})).isEqualTo(first);
    assertThat(keys.list("acme")).hasSize(2);

    assertThat(post("/v1/keys", issue().key(), "a", "{}", () -> {})).isNotEqualTo(first);
    assertThat(keys.list("acme")).hasSize(4);
  }

  @Test
  void requestsThatComeTogetherKeepToTheLimit() {
    IntStream.range(1, 990).forEach(_ -> issue());
    try (var threads = Executors.newFixedThreadPool(64)) {
      for (int i = 0; i < 200; i++) {
        var _ = threads.submit(this::issue);
      }
    }
    assertThat(keys.list("acme")).hasSize(1_000);
  }

  @Test
  void theOldestRevokedKeysAreForgottenAndStillRefused() {
    Caller caller = keys.authenticate(key.key());
    keys.revoke(null, caller.keyId());
    IntStream.range(0, 1_100).forEach(_ -> keys.revoke(null, issue().stored().id()));
    assertThat(nodes.control.view().list(Keys.TABLE).size()).isEqualTo(1_001);
    assertThatThrownBy(() -> keys.authenticate(key.key())).isInstanceOf(Problem.class);
    assertThatThrownBy(() -> keys.checkLive(caller)).isInstanceOf(Problem.class);
  }

  private Socket connect() throws IOException {
    return new Socket(InetAddress.getLoopbackAddress(), nodes.ports.getFirst());
  }

  private String revoke(String bearer) throws IOException {
    try (Socket socket = connect()) {
      String request =
          "DELETE /v1/keys/%s HTTP/1.1\r\nHost: a\r\nConnection: close\r\nAuthorization: Bearer %s\r\n\r\n"
              .formatted(key.stored().id(), bearer);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private Keys.Issued issue() {
    return keys.issue("acme", Scope.OF_OPERATOR, "");
  }

  /// Runs `meanwhile` once the node has accepted the head, and returns the whole answer.
  private String post(String path, String bearer, String id, String body, Runnable meanwhile)
      throws IOException {
    try (Socket socket = connect()) {
      var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      String head =
          String.join(
              "\r\n",
              "POST " + path + " HTTP/1.1",
              "Host: localhost",
              "Authorization: Bearer " + bearer,
              "Idempotency-Key: " + id,
              "Content-Length: " + body.length(),
              "Expect: 100-continue",
              "Connection: close",
              "\r\n");
      socket.getOutputStream().write(head.getBytes(UTF_8));
      assertThat(in.readLine()).contains("100");
      assertThat(in.readLine()).isEmpty();
      meanwhile.run();
      socket.getOutputStream().write(body.getBytes(UTF_8));
      return in.readAllAsString();
    }
  }
}
