package dev.waypost.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.waypost.client.HttpApi;
import dev.waypost.formats.value.TypedIds;
import dev.waypost.model.HoursFilter;
import dev.waypost.model.MalformedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "sinks",
    description = "Deliver alerts to webhooks and Kafka.",
    subcommands = SinksCommand.Add.class)
final class SinksCommand {
  private static final String FROM_HELP =
      "A cursor of the alert feed, a time such as 2027-01-05T10:00:00Z, start or now.";

  /// What every kind of sink takes.
  static final class Common {
    @Option(
        names = {"--type", "--types"},
        split = ",",
        paramLabel = "TYPE",
        description =
            "These of enter, exit, linger, speeding, silent and resumed. Default: the first three.")
    private List<String> types = new ArrayList<>();

    @Option(
        names = "--cause",
        split = ",",
        paramLabel = "CAUSE",
        description = "Only movement, zone_edit or retired.")
    private List<String> causes = new ArrayList<>();

    @Option(names = "--zone", paramLabel = "ID", description = "Only this zone. May be repeated.")
    private List<String> zones = new ArrayList<>();

    @Option(
        names = "--tag",
        paramLabel = "TAG",
        description = "Only zones with this tag. May be repeated.")
    private List<String> tags = new ArrayList<>();

    @Option(
        names = "--device",
        paramLabel = "ID",
        description = "Only this device. May be repeated.")
    private List<String> devices = new ArrayList<>();

    @Option(
        names = "--from",
        paramLabel = "CURSOR",
        defaultValue = "now",
        description = FROM_HELP + " Default: now.")
    private String from;

    @Mixin private GroupOption groups;
    @Mixin private HoursOption hours;
    @Mixin private AllOperatorsOption all;
    @Mixin private IncludeOption include;
    @Mixin private OperatorOption operator;
    @Mixin private ClusterOptions cluster;

    JsonNode add(Map<String, @Nullable Object> settings) throws IOException {
      settings.putAll(
          Map.of("types", types, "causes", causes, "zones", zones, "tags", tags, "from", from));
      settings.put("devices", TypedIds.bothSpellings(devices));
      if (!groups.names().isEmpty()) {
        settings.put("groups", groups.names());
      }
      if (hours.filter() != HoursFilter.ANY) {
        settings.put("hours", hours.filter().label());
      }
      if (include.value() != null) {
        settings.put("include", List.of(include.value()));
      }
      try (var client = cluster.connect()) {
        JsonNode added =
            Answers.post(
                client.http(),
                HttpApi.path(
                    "/v1/sinks", "operator", operator.name(), "all_operators", all.value()),
                settings);
        System.err.printf(
            "Added sink %s, for the alerts of %s.%n",
            added.required("id").asText(),
            all.isGiven()
                ? "every operator"
                : "operator '" + added.required("operator").asText() + "'");
        return added;
      }
    }
  }

  @Command(name = "add", description = "Add a sink.")
  static final class Add {
    @Command(
        description =
            "Post alerts to a URL, and print the secret that signs them. It is shown only this once.")
    void webhook(
        @Parameters(paramLabel = "URL") String url,
        @Option(
                names = "--batch",
                paramLabel = "N",
                description = "Send up to N alerts in a request, as {\"alerts\": [...]}.")
            @Nullable Integer batch,
        @Option(
                names = "--concurrency",
                paramLabel = "N",
                description = "Keep up to N requests open from each node (default: 32).")
            @Nullable Integer concurrency,
        @Mixin HeaderFlags headerFlags,
        @Mixin Common common)
        throws IOException {
      Map<String, @Nullable Object> settings = new HashMap<>(Map.of("type", "webhook", "url", url));
      settings.put("batch", batch);
      settings.put("concurrency", concurrency);
      Map<String, String> headers = headerFlags.read();
      if (!headers.isEmpty()) {
        settings.put("headers", headers);
      }
      System.out.println(common.add(settings).required("secret").asText());
    }

    @Command(
        description =
            "Produce alerts to a Kafka topic, and print the sink's id. Needs the admin key.")
    void kafka(
        @Parameters(
                index = "0",
                paramLabel = "BROKERS",
                description = "HOST:PORT, or several with commas.")
            String brokers,
        @Parameters(index = "1", paramLabel = "TOPIC") String topic,
        @Option(names = "--tls", description = "Connect with TLS.") boolean tls,
        @Option(
                names = "--broker-ca",
                paramLabel = "FILE",
                description = "For --tls: trust these PEM certificates, and not the JVM's.")
            @Nullable Path authority,
        @Option(
                names = "--sasl",
                paramLabel = "MECHANISM",
                description =
                    "PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512. The password is taken from $WAYPOST_KAFKA_PASSWORD.")
            @Nullable String sasl,
        @Option(names = "--username", paramLabel = "NAME", description = "For --sasl.")
            @Nullable String username,
        @Option(
                names = "--compression",
                paramLabel = "KIND",
                description = "lz4, gzip or none. Default: lz4.")
            @Nullable String compression,
        @Mixin Common common)
        throws IOException {
      Map<String, @Nullable Object> settings =
          new HashMap<>(Map.of("type", "kafka", "brokers", brokers, "topic", topic, "tls", tls));
      settings.put("ca", authority == null ? null : Files.readString(authority));
      settings.put("sasl", sasl);
      settings.put("username", username);
      settings.put("compression", compression);
      settings.put("password", sasl == null ? null : System.getenv("WAYPOST_KAFKA_PASSWORD"));
      System.out.println(common.add(settings).required("id").asText());
    }
  }

  @Command(description = "Print each sink, with its lag and last error, as a line of JSON.")
  void list(@Mixin OperatorOption operator, @Mixin ClusterOptions cluster) throws IOException {
    Answers.list(cluster, HttpApi.path("/v1/sinks", "operator", operator.name()), "sinks");
  }

  @Command(description = "Remove a sink. What it has not received yet is not sent.")
  void remove(@Mixin One sink) {
    try (var client = sink.cluster.connect()) {
      client.http().delete(sink.path(""));
    }
  }

  @Command(description = "Stop sending to a sink. It misses nothing.")
  void pause(@Mixin One sink) throws IOException {
    sink.post("/pause", Map.of());
  }

  @Command(description = "Carry on from where a paused sink stopped.")
  void resume(@Mixin One sink) throws IOException {
    sink.post("/resume", Map.of());
  }

  @Command(description = "Move a sink back to send alerts again, or forward to skip some.")
  void redeliver(
      @Mixin One sink,
      @Option(names = "--from", required = true, paramLabel = "CURSOR", description = FROM_HELP)
          String from)
      throws IOException {
    sink.post("/redeliver", Map.of("from", from));
  }

  @Command(
      name = "rotate-secret",
      description = "Give a webhook a new secret, and print it. It is shown only this once.")
  void rotateSecret(
      @Mixin One sink,
      @Option(
              names = "--overlap",
              paramLabel = "DURATION",
              defaultValue = "24h",
              description = "Sign with the old secret as well for this long. Default: 24h.")
          Duration overlap)
      throws IOException {
    JsonNode changed =
        sink.post("/secret", Map.of("overlap_s", Math.ceilDiv(overlap.toMillis(), 1000)));
    JsonNode until = changed.path("old_secret_until");
    System.err.println(
        until.isMissingNode()
            ? "The old secret signs no more."
            : "The old secret signs as well until " + until.asText() + ".");
    System.out.println(changed.required("secret").asText());
  }

  @Command(name = "set-headers", description = "Replace all of a webhook's headers.")
  void setHeaders(
      @Mixin One sink,
      @Mixin HeaderFlags flags,
      @Option(names = "--none", description = "Remove them.") boolean none)
      throws IOException {
    Map<String, String> headers = flags.read();
    if (headers.isEmpty() != none) {
      throw new MalformedException("give either some headers or --none");
    }
    try (var client = sink.cluster.connect()) {
      Answers.put(client.http(), sink.path("/headers"), Map.of("headers", headers));
    }
  }

  /// The sink that a command acts on.
  static final class One {
    @Parameters(paramLabel = "ID", description = "From 'sinks list'.")
    private String id;

    @Mixin private OperatorOption operator;
    @Mixin private ClusterOptions cluster;

    String path(String action) {
      return HttpApi.path("/v1/sinks/" + HttpApi.escape(id) + action, "operator", operator.name());
    }

    JsonNode post(String action, Map<String, ?> body) throws IOException {
      try (var client = cluster.connect()) {
        return Answers.post(client.http(), path(action), body);
      }
    }
  }
}
