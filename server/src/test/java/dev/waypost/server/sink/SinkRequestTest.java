package dev.waypost.server.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.server.http.ApiJson;
import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/// These judge addresses and bodies. Nothing here opens a connection or looks up a name.
class SinkRequestTest {
  private static final SinkNetworks LOOPBACK = new SinkNetworks(List.of("loopback"));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "127.0.0.1",
        "0.0.0.0",
        "10.1.2.3",
        "172.31.0.1",
        "192.168.1.1",
        "169.254.1.1",
        "100.64.0.1",
        "255.255.255.255",
        "::1",
        "::",
        "::ffff:127.0.0.1",
        "fd00::1",
        "fe80::1",
        "64:ff9b::a01:203",
        "2002:a01:203::1"
      })
  void addressesThatAreNotPublicAreRefused(String literal) {
    assertThat(SinkNetworks.PUBLIC_ONLY.allows(InetAddress.ofLiteral(literal))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"172.32.0.1", "11.0.0.1", "223.255.255.1", "2a00::1"})
  void publicAddressesAreAllowed(String literal) {
    assertThat(SinkNetworks.PUBLIC_ONLY.allows(InetAddress.ofLiteral(literal))).isTrue();
  }

  @Test
  void anAdministratorAllowsOnlyTheListedNetworks() {
    var networks = new SinkNetworks(List.of("10.1.0.0/16", "loopback"));
    assertThat(List.of("10.1.9.9", "127.0.0.2", "::1"))
        .allMatch(literal -> networks.allows(InetAddress.ofLiteral(literal)));
    assertThat(networks.allows(InetAddress.ofLiteral("10.2.0.1"))).isFalse();
    assertThatThrownBy(() -> new SinkNetworks(List.of("10.1.0.0")))
        .hasMessageContaining("is not a network");
  }

  @Test
  void aLoopbackWebhookNeedsThatLeave() throws Exception {
    SinkRequest request =
        ApiJson.MAPPER.readValue("{\"url\": \"http://127.0.0.1:9/hook\"}", SinkRequest.class);
    assertThat(request.toSink("id", "acme", "start", LOOPBACK).webhook().secret())
        .startsWith("whsec_");
    assertThatThrownBy(() -> request.toSink("id", "acme", "start", SinkNetworks.PUBLIC_ONLY))
        .hasMessageContaining("--sink-networks");
  }

  static List<String> wrongHeaders() {
    return List.of(
        "\"X-Key\": \"s3cret\\r\\nHost: other\"",
        "\"X-Key\": \"s3cret\\u0000\"",
        "\"X-Key\": \"s3cret\u010d\"",
        "\"X-Key\": null",
        "\"X-Key\": \" \"",
        "\"X-Key\": \"" + "s3cret".repeat(1_001) + "\"",
        "\"X-Key\": \"s3cret\", \"x-key\": \"s3cret\"",
        "\"Authorization s3cret\": \"x\"",
        "\"Host\": \"s3cret\"",
        "\"Transfer-Encoding\": \"s3cret\"",
        "\"Webhook-Signature\": \"s3cret\"");
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("wrongHeaders")
  void aHeaderThatIsNotSafeIsRefusedWithoutItsValue(String members) throws Exception {
    SinkRequest request =
        ApiJson.MAPPER.readValue(
            "{\"url\": \"http://127.0.0.1/\", \"headers\": {" + members + "}}", SinkRequest.class);
    assertThatThrownBy(() -> request.toSink("id", "acme", "start", LOOPBACK))
        .hasMessageContaining("header")
        .hasMessageNotContaining("s3cret");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {}                                                                | webhook or kafka
          {"type": "webhook"}                                               | url must be like
          {"url": "ftp://127.0.0.1/"}                                       | url must be like
          {"url": "http://127.0.0.1/a b"}                                   | malformed
          {"url": "http://me:pw@127.0.0.1/"}                                | user name or password
          {"url": "http://127.0.0.1/", "batch": 0}                          | batch must be
          {"url": "http://127.0.0.1/", "types": ["arrive"]}                 | enter, exit, linger
          {"url": "http://127.0.0.1/", "zones": [null]}                     | is empty
          {"url": "http://127.0.0.1/", "topic": "t"}                        | for Kafka sinks
          {"url": "http://127.0.0.1/", "concurrency": 0}                    | concurrency must be
          {"type": "kafka", "headers": {}}                                  | for webhooks
          {"type": "kafka", "brokers": "b", "topic": "t"}                   | host:9092
          {"type": "kafka", "brokers": "b:1", "topic": "a b"}               | topic must be
          {"type": "kafka", "brokers": "b:1", "topic": "t", "sasl": "PLAIN"} | go together
          {"type": "kafka", "brokers": "b:1", "topic": "t", "tls": true, "ca": "ca.pem"} | certificates in PEM
          """)
  void aWrongBodyIsRefusedWithItsCause(String body, String cause) throws Exception {
    SinkRequest request = ApiJson.MAPPER.readValue(body, SinkRequest.class);
    assertThatThrownBy(() -> request.toSink("id", "acme", "start", LOOPBACK))
        .hasMessageContaining(cause);
  }
}
