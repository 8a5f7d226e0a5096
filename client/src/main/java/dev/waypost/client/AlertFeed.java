package dev.waypost.client;

import static java.util.Objects.requireNonNullElse;

import dev.waypost.client.protocol.BinaryAddress;
import dev.waypost.client.protocol.Message;
import dev.waypost.client.protocol.Message.Narrowing;
import dev.waypost.model.AlertTypes;
import dev.waypost.model.HourMarks;
import dev.waypost.model.HoursFilter;
import dev.waypost.model.SlotRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Reads the alert log in pages: every alert once, each device's in order, across failovers.
///
/// One thread reads. Another may close the feed to end its wait.
public final class AlertFeed implements AutoCloseable {
  /// How often a feed that reads through another rack looks for a node of its own.
  private static final Duration HOMESICK = Duration.ofSeconds(3);

  private final ClientOptions options;
  private final @Nullable String operator;
  private final SlotRange slots;
  private final Nodes nodes;
  private @Nullable Connection connection;
  private @Nullable String cursor;
  private boolean failed;
  private List<BinaryAddress> best = List.of();
  private long chosenNanos;
  private AlertTypes types = AlertTypes.USUAL;
  private @Nullable Narrowing narrowing;

  AlertFeed(
      ClientOptions options, @Nullable String operator, SlotRange slots, @Nullable String cursor) {
    this.slots = slots;
    this.options = options;
    this.operator = operator;
    this.cursor = cursor;
    this.nodes = new Nodes(options);
  }

  /// Has later pages hold these types, in place of enters, exits and lingers. Returns this feed.
  public AlertFeed only(AlertTypes wanted) {
    types = wanted;
    return this;
  }

  /// Has later alerts say whether they were in their zones' opening hours, and later pages hold
  /// only those that pass. Returns this feed.
  public AlertFeed during(HoursFilter hours) {
    narrowing = new Narrowing(hours, requireNonNullElse(narrowing, Narrowing.NONE).groups());
    return this;
  }

  /// Has later pages hold only the alerts of devices that were in one of these groups when the
  /// alert was logged. With none it holds every device's. Returns this feed.
  public AlertFeed ofGroups(List<String> groups) {
    narrowing =
        new Narrowing(requireNonNullElse(narrowing, Narrowing.NONE).hours(), List.copyOf(groups));
    return this;
  }

  /// Returns the alerts after the last page, or an empty page if none comes within `wait`. A node
  /// waits a minute at most.
  ///
  /// @throws WaypostException with status 404 if the operator or a group is unknown, or 410 if
  ///   retention has passed the cursor or it lies beyond what a restore brought back
  public AlertPage next(Duration wait) {
    if ("now".equals(cursor) && wait.isPositive()) {
      // Another node would take the word for a later moment, so it becomes a place before any wait.
      AlertPage first = next(Duration.ZERO);
      if (first.bytes().length > 0) {
        return first;
      }
    }
    long startNanos = System.nanoTime();
    for (Duration left = wait; ; ) {
      // A retry does not wait: its answer is progress, and a long wait would use up the patience.
      var attempts = new AtomicInteger();
      Duration first = left;
      Message.Alerts alerts =
          Retries.run(options, () -> read(attempts.incrementAndGet() == 1 ? first : Duration.ZERO));
      if (alerts.hours() == null && narrowing != null && !narrowing.groups().isEmpty()) {
        throw new WaypostException(404, "no group exists until every node has been upgraded");
      }
      cursor = alerts.cursor();
      left = wait.minusNanos(System.nanoTime() - startNanos);
      if (attempts.get() == 1 || alerts.groups().length > 0 || !left.isPositive()) {
        return new AlertPage(
            alerts.groups(),
            alerts.cursor(),
            alerts.caughtUp(),
            requireNonNullElse(alerts.hours(), HourMarks.NONE));
      }
    }
  }

  @Override
  public void close() {
    nodes.close();
  }

  /// A feed of some slots goes to the owner of the first, which spreads readers over the cluster.
  /// If it has those of other shards too, a node of the reader's own rack is better still.
  private Connection choose() {
    chosenNanos = System.nanoTime();
    boolean afterFailure = failed;
    failed = true;
    if (afterFailure || (slots.equals(SlotRange.ALL) && options.rack().isEmpty())) {
      return nodes.next();
    }
    best = bestOf(Retries.await(nodes.askLayout()));
    return best.stream()
        .flatMap(node -> Stream.ofNullable(nodes.healthy(node)))
        .findFirst()
        .orElseGet(nodes::next);
  }

  private List<BinaryAddress> bestOf(Message.Layout layout) {
    List<BinaryAddress> owners =
        layout.shards().stream()
            .filter(shard -> shard.slots().overlaps(slots))
            .flatMap(shard -> Stream.ofNullable(shard.owner()))
            .toList();
    if ((owners.size() == 1 && !slots.equals(SlotRange.ALL)) || layout.nearby().isEmpty()) {
      return owners.stream().limit(slots.equals(SlotRange.ALL) ? 0 : 1).toList();
    }
    List<BinaryAddress> nearby = new ArrayList<>(layout.nearby());
    Collections.shuffle(nearby);
    return nearby;
  }

  private boolean isTimeToLeave(Connection node) {
    return !options.rack().isEmpty()
        && !best.contains(node.address)
        && System.nanoTime() - chosenNanos > HOMESICK.toNanos();
  }

  /// Stays with a node for as long as it answers, unless it only stands in for a nearer one.
  private Message.Alerts read(Duration wait) {
    var request =
        new Message.ReadAlerts(
            operator,
            slots,
            cursor,
            Math.clamp(wait.toMillis(), 0, Integer.MAX_VALUE),
            types,
            narrowing);
    Connection node = connection != null && !isTimeToLeave(connection) ? connection : choose();
    connection = null;
    var answer = node.request(request, Message.Alerts.class);
    node.flush();
    Message.Alerts alerts = Retries.await(answer);
    connection = node;
    failed = false;
    return alerts;
  }
}
