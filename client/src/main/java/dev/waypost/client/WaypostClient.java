package dev.waypost.client;

import dev.waypost.client.protocol.Message;
import dev.waypost.model.SlotRange;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// The way into a cluster. Everything it hands out rides through node failures by itself.
///
/// ```java
/// try (var client = WaypostClient.connect(ClientOptions.of(urls, key));
///     var sender = client.newSender()) {
///   sender.send(position);
///   sender.flush();
/// }
/// ```
public final class WaypostClient implements AutoCloseable {
  private final ClientOptions options;
  private final HttpApi http;

  private WaypostClient(ClientOptions options) {
    this.options = options;
    this.http = new HttpApi(options);
  }

  /// Returns a client. Connections are opened on first use.
  public static WaypostClient connect(ClientOptions options) {
    return new WaypostClient(options);
  }

  /// Asks which operator the key belongs to. The admin key belongs to none.
  public Optional<String> operator() {
    try (var nodes = new Nodes(options)) {
      return Optional.ofNullable(nodes.welcome().operator());
    }
  }

  /// Opens an ordered stream of positions with its own connections. The caller closes it.
  public PositionSender newSender() {
    return new PositionSender(options, null);
  }

  /// The same for many operators, of which one that stays at a limit is never to stop the others.
  public PositionSender newSender(RefusedRows refusedRows) {
    return new PositionSender(options, refusedRows);
  }

  /// Opens the alert log. The caller closes it.
  ///
  /// @param operator whose alerts; null for the key's own, which for the admin key means all
  /// @param cursor from an earlier page; null for the oldest alert kept, `now` for new ones only
  public AlertFeed alerts(@Nullable String operator, @Nullable String cursor) {
    return alerts(operator, cursor, SlotRange.ALL);
  }

  /// Opens the alerts of the devices in `slots`, so that several readers can share out a log. The
  /// cursor is good for those slots only.
  public AlertFeed alerts(@Nullable String operator, @Nullable String cursor, SlotRange slots) {
    return new AlertFeed(options, operator, slots, cursor);
  }

  /// Returns `slots`, cut wherever a shard ends today. A feed of one part is read straight from its
  /// shard's owner, and stays right when the shard splits or moves.
  public List<SlotRange> shards(SlotRange slots) {
    try (var nodes = new Nodes(options)) {
      return nodes.layout().shards().stream()
          .map(Message.Shard::slots)
          .filter(slots::overlaps)
          .map(slots::shared)
          .toList();
    }
  }

  /// Returns the HTTP API, for zones, keys and questions.
  public HttpApi http() {
    return http;
  }

  @Override
  public void close() {
    http.close();
  }
}
