package dev.waypost.server.sink;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.feed.FeedCursor;
import dev.waypost.store.Selection;
import org.jspecify.annotations.Nullable;

/// Where one operator's alerts go. It has a `webhook` or a `kafka`, not both.
///
/// @param operator [Selection#ALL_OPERATORS] for everyone's
/// @param includesZone whether alerts go with their [ZoneDetails]
/// @param from the feed cursor at which delivery began
/// @param generation rises with each redelivery, which makes all earlier progress void
/// @param pausedBecause why nothing is being sent, or null. A paused sink misses nothing.
record Sink(
    String id,
    String operator,
    @Nullable Webhook webhook,
    @Nullable Kafka kafka,
    AlertFilter filter,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean includesZone,
    String from,
    int generation,
    @Nullable String pausedBecause) {
  static final Table<Sink> TABLE = new Table<>("sinks", Sink.class);

  static final String LOST_ALERTS =
      "it fell more than a spool behind, and retention dropped alerts that it had not had";

  /// @param ca PEM certificates to trust, in place of the JVM's
  /// @param sasl `PLAIN`, `SCRAM-SHA-256` or `SCRAM-SHA-512`, with `username` and `password`
  /// @param compression `gzip` or `none`, and else LZ4
  record Kafka(
      String brokers,
      String topic,
      boolean tls,
      @Nullable String ca,
      @Nullable String sasl,
      @Nullable String username,
      @Nullable String password,
      @Nullable String compression) {}

  /// Null if it is for all operators.
  @Nullable String onlyOperator() {
    return operator.equals(Selection.ALL_OPERATORS) ? null : operator;
  }

  Sink paused(@Nullable String because) {
    return new Sink(id, operator, webhook, kafka, filter, includesZone, from, generation, because);
  }

  /// Goes on from where it is, without the alerts that it has been paused for losing.
  Sink resumedAfterLoss(FeedCursor end) {
    String knowing = FeedCursor.parse(from).knowingOfLossesBy(end).toString();
    return new Sink(id, operator, webhook, kafka, filter, includesZone, knowing, generation, null);
  }

  Sink with(Webhook changed) {
    return new Sink(
        id, operator, changed, kafka, filter, includesZone, from, generation, pausedBecause);
  }

  Sink redeliveredFrom(String cursor) {
    return new Sink(
        id, operator, webhook, kafka, filter, includesZone, cursor, generation + 1, null);
  }
}
