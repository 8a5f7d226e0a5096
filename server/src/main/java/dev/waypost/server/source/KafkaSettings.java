package dev.waypost.server.source;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/// The settings of a source's Kafka clients, and what may be shown of them.
final class KafkaSettings {
  private static final Duration BROKER_WAIT = Duration.ofSeconds(10);

  /// A poll unpacks all its records at once, so this bounds its memory. See [KafkaUnpacking].
  private static final int MAX_POLL_RECORDS = 32;

  private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}]+");

  /// What every JAAS line has.
  private static final Pattern JAAS_FRAME =
      Pattern.compile("^\\s*[\\w.]+LoginModule\\s+required\\b|\\b(username|password)=");

  private KafkaSettings() {}

  static Map<String, Object> ofConsumer(KafkaSource source) {
    return ofConsumer(source, 1);
  }

  /// Ours, then the user's, then those that the promises rest on.
  ///
  /// @param brokers how many it will fetch from
  static Map<String, Object> ofConsumer(KafkaSource source, int brokers) {
    Map<String, Object> settings = new HashMap<>();
    settings.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    settings.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    settings.put(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, KafkaShare.HERE.fetchBytes(brokers));
    settings.put(ConsumerConfig.RECEIVE_BUFFER_CONFIG, -1);
    settings.put(ConsumerConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, (int) BROKER_WAIT.toMillis());
    // New partitions lie unread this long.
    settings.put(ConsumerConfig.METADATA_MAX_AGE_CONFIG, 2_000);
    // Under the newer protocol the brokers set these, and the client refuses them.
    String protocol = source.properties().getOrDefault(ConsumerConfig.GROUP_PROTOCOL_CONFIG, "");
    if (!protocol.strip().equalsIgnoreCase("consumer")) {
      // The least that a broker allows by default: a dead node's partitions stand still this long.
      settings.put(ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG, 6_000);
      settings.put(ConsumerConfig.HEARTBEAT_INTERVAL_MS_CONFIG, 1_000);
    }
    settings.putAll(source.properties());
    settings.put(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG, source.bootstrapServers());
    settings.put(ConsumerConfig.GROUP_ID_CONFIG, source.group());
    settings.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, MAX_POLL_RECORDS);
    settings.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
    settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    settings.put(ConsumerConfig.KEY_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class);
    settings.put(ConsumerConfig.VALUE_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class);
    return settings;
  }

  static Map<String, Object> ofAdmin(KafkaSource source) {
    Map<String, Object> settings = new HashMap<>(source.properties());
    settings.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, source.bootstrapServers());
    // It refuses a request time-out that is the longer of the two.
    settings.put(CommonClientConfigs.DEFAULT_API_TIMEOUT_MS_CONFIG, (int) BROKER_WAIT.toMillis());
    settings.put(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, (int) BROKER_WAIT.toMillis() / 2);
    return settings;
  }

  /// A failure with its causes, since Kafka wraps the useful part, such as a failed sign-in. It
  /// also quotes settings, and pieces of those that it cannot parse. These are hidden.
  static String describe(KafkaSource source, Throwable failure) {
    List<String> messages = new ArrayList<>();
    for (Throwable each = failure; each != null; each = each.getCause()) {
      messages.add(Objects.toString(each.getMessage(), each.toString()));
    }
    String text = String.join(": ", messages);
    List<String> hidden = new ArrayList<>();
    source
        .properties()
        .forEach(
            (name, value) -> {
              ConfigDef.ConfigKey key = ConsumerConfig.configDef().configKeys().get(name);
              if (key == null || key.type == ConfigDef.Type.PASSWORD) {
                WORD.matcher(JAAS_FRAME.matcher(value).replaceAll(" "))
                    .results()
                    .map(MatchResult::group)
                    .forEach(hidden::add);
              }
              hidden.add(value.strip());
            });
    String any =
        hidden.stream()
            .filter(value -> !value.isEmpty() && text.contains(value))
            .sorted(Comparator.comparingInt(String::length).reversed())
            .map(Pattern::quote)
            .collect(joining("|"));
    return any.isEmpty()
        ? text
        : text.replaceAll("(?<![\\p{L}\\p{N}])(" + any + ")(?![\\p{L}\\p{N}])", "[hidden]");
  }
}
