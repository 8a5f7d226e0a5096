package dev.waypost.server.source;

import dev.waypost.cluster.control.Table;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// A Kafka topic that the cluster reads positions from.
///
/// @param operator whose positions it holds; null if its rows name their own
/// @param group the consumer group, whose committed offsets are our only record of progress
/// @param consumers how many nodes read it
/// @param properties more settings for Kafka's consumer, such as those of SASL and TLS
/// @param ignoresOperator whether an `operator` in its records means something else
public record KafkaSource(
    String name,
    @Nullable String operator,
    String bootstrapServers,
    String topic,
    MessageFormat format,
    String group,
    int consumers,
    Map<String, String> properties,
    boolean ignoresOperator) {
  static final Table<KafkaSource> TABLE = new Table<>("sources", KafkaSource.class);

  /// The settings that decide which rows a record gives, and whose they are.
  String reading() {
    String how = ignoresOperator ? format.name() + "!" : format.name();
    return operator == null ? how : how + " " + operator;
  }

  /// What last went wrong with a source, by the source's name.
  ///
  /// @param malformed the place and cause of a recent record that was passed over
  public record Trouble(@Nullable String malformed) {
    static final Table<Trouble> TABLE = new Table<>("source-trouble", Trouble.class);
    static final Trouble NONE = new Trouble(null);
  }
}
