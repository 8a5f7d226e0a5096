package dev.waypost.server.tracker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;

/// Decides whether a client that asks to resume its session is told that it is present.
/// Thread-safe.
///
/// A node keeps nothing of a session, so any node can resume any. It must say so: a client that
/// hears "not present" discards what was never acknowledged. But a client with no session of its
/// own may hang up on "present", as MQTT 5 tells it to, so one that does hears otherwise next time.
final class MqttResumptions {
  /// A bad link can pass for a refusal, so one that gives no reason must come this many times.
  private static final int SILENT_REFUSALS = 3;

  record Client(String keyId, String id) {}

  private final Cache<Client, Integer> refusals =
      Caffeine.newBuilder().maximumSize(10_000).expireAfterWrite(Duration.ofMinutes(5)).build();

  boolean isPresent(Client client) {
    return !refusals.asMap().remove(client, SILENT_REFUSALS);
  }

  void accepted(Client client) {
    refusals.invalidate(client);
  }

  /// @param explicit whether it named an error, and did not just hang up
  void refused(Client client, boolean explicit) {
    refusals
        .asMap()
        .merge(client, explicit ? SILENT_REFUSALS : 1, (a, b) -> Math.min(SILENT_REFUSALS, a + b));
  }
}
