package dev.waypost.server.source;

import dev.waypost.server.ingest.Credit;
import java.time.Duration;
import java.util.Collection;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.jspecify.annotations.Nullable;

/// Stands the waits of each source's operators after an outage. The node that is out may have been
/// a consumer, and nobody reads its partitions until the brokers have given up its session.
///
/// For one thread. Times are by [System#nanoTime].
final class KafkaOutages {
  /// Where the brokers decide it, this is their default.
  private static final Duration BROKERS_SESSION = Duration.ofSeconds(45);

  private final BooleanSupplier outage;
  private final Function<KafkaSource, Credit.Grant> holdUp;
  private @Nullable Long outageNanos;

  KafkaOutages(BooleanSupplier outage, Function<KafkaSource, Credit.Grant> holdUp) {
    this.outage = outage;
    this.holdUp = holdUp;
  }

  /// To be called several times a second.
  void look(Collection<KafkaSource> sources, long nowNanos) {
    if (outage.getAsBoolean()) {
      outageNanos = nowNanos;
    }
    for (KafkaSource source : sources) {
      if (outageNanos != null && nowNanos - outageNanos < session(source).toNanos()) {
        holdUp.apply(source).refused();
      }
    }
  }

  private static Duration session(KafkaSource source) {
    Object millis = KafkaSettings.ofConsumer(source).get(ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG);
    return millis == null
        ? BROKERS_SESSION
        : Duration.ofMillis(Long.parseLong(millis.toString().strip()));
  }
}
