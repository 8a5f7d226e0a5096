package dev.waypost.server.sink;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.model.SlotRange;
import java.net.URI;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// A sink as the API shows it, which is without its headers' values and its password.
///
/// @param oldSecretUntil when the last of its earlier secrets stops signing
@JsonInclude(JsonInclude.Include.NON_EMPTY)
record ShownSink(
    String id,
    String operator,
    @Nullable Boolean allOperators,
    String type,
    @Nullable URI url,
    @Nullable Integer batch,
    @Nullable Integer concurrency,
    @Nullable String secret,
    @Nullable String oldSecretUntil,
    Set<String> headerNames,
    @Nullable String brokers,
    @Nullable String topic,
    Set<String> types,
    Set<String> causes,
    Set<String> zones,
    Set<String> tags,
    Set<String> devices,
    Set<String> groups,
    @Nullable String hours,
    Set<String> include,
    @Nullable String paused,
    @Nullable Status status) {
  /// `partial` is there when some shard's owner did not report.
  record Status(double lagS, @Nullable String error, @Nullable Boolean partial) {}

  static ShownSink of(
      Sink sink, boolean withSecret, Outlet.@Nullable Status status, long nowMillis) {
    Webhook webhook = sink.webhook();
    Sink.Kafka kafka = sink.kafka();
    AlertFilter filter = sink.filter();
    return new ShownSink(
        sink.id(),
        sink.operator(),
        sink.onlyOperator() == null ? true : null,
        webhook != null ? "webhook" : "kafka",
        webhook != null ? webhook.url() : null,
        webhook != null && webhook.batch() > 0 ? webhook.batch() : null,
        webhook != null ? webhook.concurrency() : null,
        webhook != null && withSecret ? webhook.secret() : null,
        webhook != null ? endOfOverlap(webhook, nowMillis) : null,
        webhook != null ? webhook.headers().keySet() : Set.of(),
        kafka != null ? kafka.brokers() : null,
        kafka != null ? kafka.topic() : null,
        filter.types(),
        filter.causes(),
        filter.zones(),
        filter.tags(),
        filter.devices(),
        filter.groups(),
        filter.hours(),
        sink.includesZone() ? Set.of("zone") : Set.of(),
        sink.pausedBecause(),
        status == null
            ? null
            : new Status(
                status.lagSeconds(),
                status.error(),
                status.slots() < SlotRange.SLOTS ? true : null));
  }

  private static @Nullable String endOfOverlap(Webhook webhook, long nowMillis) {
    return webhook
        .stillSigning(nowMillis)
        .map(Webhook.FormerSecret::untilMillis)
        .max(Long::compare)
        .map(TimeReader::format)
        .orElse(null);
  }
}
