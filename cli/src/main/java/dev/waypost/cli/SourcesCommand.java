package dev.waypost.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.waypost.client.HttpApi;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "sources",
    description = "Read positions from Kafka topics. Needs the admin key.",
    subcommands = SourcesCommand.Add.class)
final class SourcesCommand {
  @Command(description = "Print each source, with what last went wrong, as a line of JSON.")
  void list(@Mixin ClusterOptions cluster) throws IOException {
    Answers.list(cluster, "/v1/sources", "sources");
  }

  @Command(description = "Stop reading a source.")
  void remove(
      @Parameters(paramLabel = "NAME", description = "From 'sources list'.") String name,
      @Mixin ClusterOptions cluster) {
    try (var client = cluster.connect()) {
      client.http().delete("/v1/sources/" + HttpApi.escape(name));
    }
  }

  @Command(
      name = "add",
      description =
          "Start reading a topic from its oldest record, or change the source of that name.")
  static final class Add implements Callable<Integer> {
    enum Kind {
      kafka
    }

    @Parameters(index = "0", paramLabel = "kafka", description = "The kind of source.")
    Kind kind;

    @Parameters(index = "1", paramLabel = "BROKERS", description = "HOST:PORT, comma-separated.")
    private String brokers;

    @Parameters(
        index = "2",
        paramLabel = "TOPIC",
        description = "Keyed by device, so that each device's positions stay in order.")
    private String topic;

    @Option(names = "--name", paramLabel = "NAME", description = "Default: the topic.")
    private @Nullable String name;

    @Option(
        names = "--format",
        paramLabel = "FORMAT",
        hidden = true) // Records are read by their shape. Scripts may still give it.
    private @Nullable String format;

    @Option(
        names = "--group",
        paramLabel = "ID",
        description = "The consumer group. Default: a new one.")
    private @Nullable String group;

    @Option(
        names = "--consumers",
        paramLabel = "N",
        description = "How many nodes read it. Default: 3.")
    private @Nullable Integer consumers;

    @Option(
        names = "--config",
        paramLabel = "FILE",
        description = "A Kafka client properties file, for SASL and TLS.")
    private @Nullable Path config;

    @Option(
        names = "--ignore-operator",
        description =
            "With --operator: do not read 'operator' in records. It may be a mobile network.")
    private boolean ignoreOperator;

    @Mixin private OperatorOption operator;
    @Mixin private ClusterOptions cluster;

    @Override
    public Integer call() throws IOException {
      ObjectNode wanted =
          JsonNodeFactory.instance
              .objectNode()
              .put("bootstrap_servers", brokers)
              .put("topic", topic)
              .put("format", format)
              .put("group", group)
              .put("consumers", consumers);
      if (ignoreOperator) {
        wanted.put("ignore_operator", true);
      }
      if (config != null) {
        Properties properties = new Properties();
        try (Reader in = Files.newBufferedReader(config)) {
          properties.load(in);
        }
        ObjectNode settings = wanted.putObject("properties");
        properties
            .stringPropertyNames()
            .forEach(key -> settings.put(key, properties.getProperty(key)));
      }
      String path =
          HttpApi.path(
              "/v1/sources/" + HttpApi.escape(name != null ? name : topic),
              "operator",
              operator.name());
      try (var client = cluster.connect()) {
        if (name == null) {
          requireNoOtherOwner(client.http());
        }
        byte[] body = wanted.toString().getBytes(StandardCharsets.UTF_8);
        System.out.println(
            client.http().send("PUT", path, "application/json", body).body().strip());
      }
      return 0;
    }

    /// Many operators' topics have the same name, so that alone does not say to replace a source.
    private void requireNoOtherOwner(HttpApi http) throws IOException {
      for (JsonNode source : Answers.parse(http.get("/v1/sources")).required("sources")) {
        String owner = source.path("operator").textValue();
        if (source.required("name").asText().equals(topic)
            && !Objects.equals(owner, operator.name())) {
          throw new IllegalArgumentException(
              "the source '%s' is read for %s: give --name with a new name to add another, or with that one to replace it"
                  .formatted(topic, owner == null ? "all operators" : "operator '" + owner + "'"));
        }
      }
    }
  }
}
