package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.waypost.e2e.Trip.Fix;
import dev.waypost.fleet.local.FreePorts;
import dev.waypost.fleet.local.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/// Mosquitto's client and a Kafka broker, with TLS from a private authority on every hop.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class TlsIT {
  private static final String PUBLISH =
      "mosquitto_pub -h 127.0.0.1 -p $((PORT + 3)) -u any -P $WAYPOST_KEY -q 1 -t fleet -f trip.ndjson ";
  private static final String ADD_SINK =
      "waypost sinks add kafka $BROKERS alerts --tls --sasl SCRAM-SHA-512 --username waypost --from start ";

  @TempDir Path folder;
  private Shell shell;

  @Test
  void aTripComesInByMqttAndItsAlertsGoThroughKafkaAndBack() throws Exception {
    int port = FreePorts.find(4);
    try (var broker = KafkaBroker.start(folder)) {
      broker.createTopic("alerts", 1);
      shell =
          new Shell(folder)
              .export("PORT", port)
              .export("BROKERS", broker.tlsAddress("right"))
              .export("WAYPOST_KAFKA_PASSWORD", "right")
              .export("WAYPOST_URL", "https://127.0.0.1:" + port)
              .export("WAYPOST_CA", "certificate.pem");
      Shell.Job node =
          shell.start(
              "WAYPOST_SECRET=$(openssl rand -hex 32) exec waypost node --data node --listen 127.0.0.1:$PORT"
                  + " --tls-cert certificate.pem --tls-key key.pem");
      try {
        see("curl -sf --cacert certificate.pem $WAYPOST_URL/readyz && echo ready", "ready");
        shell.export("WAYPOST_KEY", shell.read("node/admin.key").strip());
        sendByMqtt();
        deliverToKafka();
        readFromKafka();
      } finally {
        node.process().destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void aLocalClusterKeepsItsTlsWhenItIsStartedAgain() throws Exception {
    shell = new Shell(folder).export("PORT", FreePorts.find(LocalCluster.PORT_STEP));
    List<String> address =
        shell.lines(
            """
            openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=fleet -addext subjectAltName=IP:127.0.0.1 -keyout key.pem -out cert.pem
            home=$PWD
            trap 'waypost cluster down --dir "$home/fleet"' EXIT
            waypost cluster up --dir fleet --nodes 1 --port $PORT -- --tls-cert cert.pem --tls-key=key.pem
            waypost cluster down --dir fleet
            mkdir elsewhere && cd elsewhere
            waypost cluster up --dir ../fleet --wait
            source ../fleet/env
            curl -sSf --cacert ../cert.pem -o /dev/null "$WAYPOST_URL/healthz"
            echo "$WAYPOST_URL"
            """);
    assertThat(address).singleElement().asString().startsWith("https://");
  }

  private void sendByMqtt() throws Exception {
    shell.write("zones.geojson", Trip.ZONES);
    shell.write("trip.ndjson", Trip.lines(Fix::json));
    shell.lines("waypost zones import zones.geojson");
    assertThat(shell.run(PUBLISH).exitCode()).as("without TLS").isNotZero();
    shell.lines(PUBLISH + "--cafile certificate.pem");
    see("waypost alerts", "\"exit\"");
  }

  private void deliverToKafka() throws Exception {
    shell.lines(
        String.join(
            "\n",
            ADD_SINK,
            "WAYPOST_KAFKA_PASSWORD=wrong " + ADD_SINK + "--broker-ca certificate.pem",
            ADD_SINK + "--broker-ca certificate.pem"));
    see("waypost sinks list", "certification path", "invalid credentials", "\"lag_s\":0");
  }

  /// An alert has a device, a time and a place, so it reads as a position.
  private void readFromKafka() throws Exception {
    shell.write(
        "client.properties",
        """
        security.protocol=SASL_SSL
        ssl.truststore.type=PEM
        ssl.truststore.location=%s
        sasl.mechanism=SCRAM-SHA-512
        sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required username="waypost" password="right";
        """
            .formatted(folder.resolve("certificate.pem")));
    shell.lines("waypost sources add kafka $BROKERS alerts --config client.properties");
    see("waypost positions | wc -l", Integer.toString(1 + Trip.FIXES.size() + 3));
  }

  private void see(String script, String... texts) {
    await()
        .atMost(Shuttles.PATIENCE)
        .untilAsserted(() -> assertThat(shell.run(script).out()).contains(List.of(texts)));
  }
}
