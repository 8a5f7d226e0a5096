package dev.waypost.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.client.ClientOptions;
import dev.waypost.client.WaypostClient;
import dev.waypost.server.auth.Scope;
import dev.waypost.server.problem.Problem;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class TlsTest {
  @TempDir Path folder;

  @Test
  void bothPortsServeThoseWhoTrustTheCertificateForThatName() throws Exception {
    ServerOptions.Tls tls = certificateForLocalhost();
    try (var nodes = new TestNodes(1, 1, tls)) {
      ClientOptions untrusting = nodes.options(nodes.secret.adminKey());
      try (var client = WaypostClient.connect(untrusting.trusting(tls.certificate()));
          var sender = client.newSender()) {
        sender.send(BinaryProtocolTest.position("acme", "truck", 1)).join();
        assertThat(client.http().get("/v1/keys/self")).contains("admin");
      }
      assertThat(nodes.shards.saved()).hasSize(1);

      ClientOptions otherName =
          ClientOptions.of("https://127.0.0.1:" + nodes.ports.getFirst(), untrusting.key())
              .trusting(tls.certificate());
      for (ClientOptions options : List.of(untrusting, otherName)) {
        try (var client = WaypostClient.connect(options)) {
          assertThatThrownBy(client::newSender).hasMessageContaining("certificate is not trusted");
          assertThatThrownBy(() -> client.http().get("/v1/keys/self"))
              .hasMessageContaining("certificate is not trusted");
        }
      }
    }
  }

  @Test
  void overHttp10OnlyAWholeAnswerEndsAsTlsShould() throws Exception {
    ServerOptions.Tls tls = certificateForLocalhost();
    try (var nodes = new TestNodes(1, 1, tls)) {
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
      ClientOptions options = nodes.options(nodes.secret.adminKey()).trusting(tls.certificate());
      assertThat(getByHttp10(options, "/export/whole")).hasSizeGreaterThan(200_000);
      // A mere reset, which is a SocketException, passes for a clean end behind nginx.
      assertThatThrownBy(() -> getByHttp10(options, "/export/broken"))
          .isInstanceOf(SSLException.class);
    }
  }

  private static byte[] getByHttp10(ClientOptions options, String path) throws IOException {
    int port = options.urls().getFirst().getPort();
    try (var socket = options.tls().getSocketFactory().createSocket("localhost", port)) {
      String request =
          "GET %s HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n".formatted(path, options.key());
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return socket.getInputStream().readAllBytes();
    }
  }

  private ServerOptions.Tls certificateForLocalhost() throws Exception {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    String arguments =
        "-genkeypair -alias a -keyalg EC -dname CN=test -ext san=dns:localhost -keystore store"
            + " -storepass secret";
    var command = new ProcessBuilder(keytool).directory(folder.toFile());
    command.command().addAll(List.of(arguments.split(" ")));
    assertThat(command.start().waitFor()).isZero();
    char[] password = "secret".toCharArray();
    KeyStore store = KeyStore.getInstance(folder.resolve("store").toFile(), password);
    return new ServerOptions.Tls(
        pem("CERTIFICATE", store.getCertificate("a").getEncoded()),
        pem("PRIVATE KEY", store.getKey("a", password).getEncoded()));
  }

  private Path pem(String kind, byte[] der) throws IOException {
    return Files.writeString(
        folder.resolve(kind),
        "-----BEGIN %s-----\n%s\n-----END %1$s-----\n"
            .formatted(kind, Base64.getMimeEncoder().encodeToString(der)));
  }
}
