package dev.waypost.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Position;
import dev.waypost.server.auth.Keys;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.problem.Problem;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Small uploads on one kept-alive connection, which take the shortcut past the router.
@Timeout(120)
class PipeliningTest {
  private static final String SAVED = "200 {\"saved\":1,\"malformed\":[]}";

  private final TestNodes nodes = new TestNodes(1, 1);
  private final Keys.Issued key = nodes.keys.issue("acme", Scope.OF_OPERATOR, "");
  private Socket socket;
  private BufferedReader in;

  @BeforeEach
  void connect() throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), nodes.ports.getFirst());
    socket.setSoTimeout(60_000);
    in = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
  }

  @AfterEach
  void close() throws IOException {
    socket.close();
    nodes.close();
  }

  @Test
  void requestsAreSavedAndAnsweredInOrderAroundOneThatIsRefused() throws IOException {
    String many =
        LongStream.rangeClosed(1, 1_500).mapToObj(this::good).collect(Collectors.joining());
    Thread.startVirtualThread(() -> send(many + request(0, 99) + good(1_501)));
    for (int i = 0; i < 1_500; i++) {
      assertThat(answer()).isEqualTo(SAVED);
    }
    assertThat(answer()).startsWith("400").contains("lat must be");
    assertThat(answer()).isEqualTo(SAVED);
    assertThat(nodes.shards.saved().stream().map(Position::seq).toList())
        .isEqualTo(LongStream.rangeClosed(1, 1_501).boxed().toList());
  }

  @Test
  void aRequestMayComeInPiecesAndItsKeyIsCheckedEachTime() throws Exception {
    for (char c : good(1).toCharArray()) {
      send(String.valueOf(c));
      Thread.sleep(1);
    }
    assertThat(answer()).isEqualTo(SAVED);
    nodes.keys.revoke(null, key.stored().id());
    send(good(2));
    assertThat(answer()).startsWith("401");
    assertThat(nodes.shards.saved()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Host: a b\r\n", "Host: a:port\r\n"})
  void aMissingOrMalformedHostIsRefusedAsOnAnyOtherRoute(String host) throws IOException {
    send(good(1).replace("Host: a\r\n", host));
    assertThat(answer()).startsWith("400");
    assertThat(nodes.shards.saved()).isEmpty();
  }

  @Test
  void aFailureToSaveIsExplained() throws IOException {
    nodes.shards.down = _ -> true;
    send(good(1));
    assertThat(answer()).startsWith("503").contains("the disk is nearly full");
  }

  @Test
  void aNodeThatStopsAnswersWhatItHasTaken() throws Exception {
    nodes.shards.whileDown = Problem.unavailable("electing");
    nodes.shards.down = _ -> true;
    send(good(1));
    while (nodes.budget.heldBytes() == 0) {
      Thread.sleep(1);
    }
    Thread stopping = Thread.startVirtualThread(() -> nodes.stop(0));
    Thread.sleep(200);
    nodes.shards.down = _ -> false;
    assertThat(answer()).isEqualTo(SAVED);
    assertThat(in.read()).isEqualTo(-1);
    stopping.join();
  }

  private String good(long seq) {
    return request(seq, 52);
  }

  private String request(long seq, int lat) {
    String body = "{\"device\":\"truck\",\"seq\":%d,\"lat\":%d,\"lon\":21}".formatted(seq, lat);
    return "POST /v1/positions HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(key.key(), body.length(), body);
  }

  private void send(String text) {
    try {
      socket.getOutputStream().write(text.getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /// The status and the body.
  private String answer() throws IOException {
    var answer =
        new StringBuilder(in.readLine().substring("HTTP/1.1 ".length(), "HTTP/1.1 200 ".length()));
    int length = 0;
    for (String header = in.readLine(); !header.isEmpty(); header = in.readLine()) {
      if (header.startsWith("content-length: ")) {
        length = Integer.parseInt(header.substring("content-length: ".length()));
      }
    }
    for (int i = 0; i < length; i++) {
      answer.append((char) in.read());
    }
    return answer.toString();
  }
}
