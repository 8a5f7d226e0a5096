package dev.waypost.client;

import dev.waypost.client.protocol.Message;
import dev.waypost.model.SlotRange;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/// Reads the alert log in pages: every alert once, each device's in order, across failovers.
///
/// One thread reads. Another may close the feed to end its wait.
public final class AlertFeed implements AutoCloseable {
  private final ClientOptions options;
  private final @Nullable String operator;
  private final SlotRange slots;
  private final Nodes nodes;
  private @Nullable Connection connection;
  private @Nullable String cursor;

  AlertFeed(
      ClientOptions options, @Nullable String operator, SlotRange slots, @Nullable String cursor) {
    this.slots = slots;
    this.options = options;
    this.operator = operator;
    this.cursor = cursor;
    this.nodes = new Nodes(options);
  }

  /// Returns the alerts after the last page, or an empty page if none comes within `wait`. A node
  /// waits a minute at most.
  ///
  /// @throws WaypostException with status 410 if retention has passed the cursor
  public AlertPage next(Duration wait) {
    var request =
        new Message.ReadAlerts(
            operator, slots, cursor, Math.clamp(wait.toMillis(), 0, Integer.MAX_VALUE));
    Message.Alerts alerts = Retries.run(options, () -> read(request));
    cursor = alerts.cursor();
    return new AlertPage(alerts.groups(), alerts.cursor(), alerts.caughtUp());
  }

  @Override
  public void close() {
    nodes.close();
  }

  /// Stays with a node for as long as it answers.
  private Message.Alerts read(Message.ReadAlerts request) {
    Connection node = connection != null ? connection : nodes.next();
    connection = null;
    var answer = node.request(request, Message.Alerts.class);
    node.flush();
    Message.Alerts alerts = Retries.await(answer);
    connection = node;
    return alerts;
  }
}
