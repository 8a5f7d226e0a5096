package dev.waypost.server.mqtt;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.function.LongSupplier;

/// Decides whether an MQTT 5 client that asks to resume its session is told that it is present.
/// Thread-safe.
///
/// A node keeps nothing of a session, so any node can resume any. It must say so: a client that
/// hears "not present" discards what was never acknowledged. But MQTT 5 has a client with no
/// session of its own hang up on "present", so one that has shown this hears otherwise, once.
final class MqttResumptions {
  /// A bad link can pass for a refusal. One that gives no reason must therefore come at every
  /// connection, this often and for this long.
  private static final int SILENT_REFUSALS = 10;

  private static final Duration SILENT_FOR = Duration.ofMinutes(2);

  record Client(String keyId, String id) {}

  /// Those in a row, with no other outcome between them.
  private record Refusals(int count, long firstNanos, boolean convincing) {}

  private final LongSupplier clock;
  private final Cache<Client, Refusals> refusals;

  /// `clock` gives nanoseconds.
  MqttResumptions(LongSupplier clock) {
    this.clock = clock;
    refusals =
        Caffeine.newBuilder()
            .ticker(clock::getAsLong)
            .maximumSize(100_000)
            .expireAfterWrite(Duration.ofMinutes(15))
            .build();
  }

  boolean isPresent(Client client) {
    Refusals known = refusals.getIfPresent(client);
    return known == null || !known.convincing() || !refusals.asMap().remove(client, known);
  }

  /// It has sent a packet, or has stayed connected.
  void accepted(Client client) {
    refusals.invalidate(client);
  }

  /// @param explicit whether it called our answer a protocol error, and did not just hang up
  void refused(Client client, boolean explicit) {
    long nowNanos = clock.getAsLong();
    refusals
        .asMap()
        .merge(
            client,
            new Refusals(1, nowNanos, explicit),
            (before, _) ->
                new Refusals(
                    before.count() + 1,
                    before.firstNanos(),
                    explicit
                        || (before.count() + 1 >= SILENT_REFUSALS
                            && nowNanos - before.firstNanos() >= SILENT_FOR.toNanos())));
  }
}
