package dev.waypost.server.mqtt;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/// What a node knows of its MQTT clients beyond one connection. Thread-safe.
///
/// It keeps nothing of a session, so any node can resume any. It must say so: a client that hears
/// "not present" discards what was never acknowledged. But MQTT 5 has a client with no session of
/// its own reject "present". One that does so in words hears otherwise, once. One that only hangs
/// up looks like a client on a bad link, and never does.
final class MqttClients {
  /// Ids are each key's own, so that no sender can close another's connection.
  record Client(String keyId, String id) {}

  private final Map<Client, Runnable> connected = new ConcurrentHashMap<>();
  private final Cache<Client, Boolean> sessionless =
      Caffeine.newBuilder().maximumSize(100_000).expireAfterWrite(Duration.ofMinutes(15)).build();

  /// Ends the client's earlier connection, if it has one. `takenOver` ends this one in its turn.
  void connect(Client client, Runnable takenOver) {
    Runnable earlier = connected.put(client, takenOver);
    if (earlier != null) {
      earlier.run();
    }
  }

  void disconnect(Client client, Runnable takenOver) {
    connected.remove(client, takenOver);
  }

  /// It has called the answer "present" a protocol error.
  void rejectedSession(Client client) {
    sessionless.put(client, true);
  }

  boolean isSessionPresent(Client client) {
    return sessionless.asMap().remove(client) == null;
  }
}
