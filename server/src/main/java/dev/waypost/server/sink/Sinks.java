package dev.waypost.server.sink;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import dev.waypost.cluster.Node;
import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ControlUnavailableException;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.CountedRows;
import dev.waypost.cluster.group.DeviceGroups;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.HeapPlan;
import dev.waypost.server.problem.Problem;
import dev.waypost.server.sink.SavedPlaces.Standing;
import dev.waypost.server.sink.ShardDelivery.Owned;
import dev.waypost.store.Selection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs every sink for the shards that this node owns, following the control tables and ownership.
public final class Sinks implements AutoCloseable {
  public static final String TABLE_NAME = Sink.TABLE.name();

  private static final Logger LOG = LoggerFactory.getLogger(Sinks.class);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

  /// For each sink, since all may be behind, and their lags are then read from the alert logs.
  private static final Duration STATUS_TIME_EACH = Duration.ofNanos(250_000);

  /// @param controlVersion the answer must hold for every sink that the control tables have by then
  record Question(@Nullable String operator, long controlVersion) {}

  private static final Method<Question, Statuses> STATUS =
      new Method<>("sinks.status/1", Question.class, Statuses.class);

  private final Node node;
  private final WebhookClients clients = new WebhookClients();
  private final LaneStarts starts;
  private final SinkNetworks networks;
  private final PageRoom room = new PageRoom(HeapPlan.HERE.bytes(HeapPlan.Part.SINK_PAGES));
  private final Semaphore spareBatches =
      KafkaWindow.spareOf(HeapPlan.HERE.bytes(HeapPlan.Part.KAFKA_BATCHES));
  private final ZoneTags tags;
  private final ZoneDetails details;
  private final ZoneHours hours;
  private final Map<String, Outlet> outlets = new HashMap<>();
  private final Map<Owned, ShardDelivery> deliveries = new ConcurrentHashMap<>();
  private ControlView followed = ControlView.EMPTY;
  private boolean closed;

  public Sinks(Node node, SinkNetworks networks, ZoneDetails details, ZoneHours hours) {
    this.details = details;
    this.hours = hours;
    this.node = node;
    int cores = Runtime.getRuntime().availableProcessors();
    starts =
        new LaneStarts(
            new GivingWay(node.shards()::isLiveLate, clients::requests, cores)::nanosToWait);
    this.networks = networks;
    tags = new ZoneTags(ZoneHistories.in(node));
    node.peers().register(STATUS, this::answer);
    node.control().watch(_ -> reconcile());
    node.shards().watch(this::reconcile);
  }

  /// For each operator with a sink, the first stamp in this shard that one has yet to receive.
  public Map<String, Long> undelivered(Shard shard) throws IOException {
    Map<String, Long> first = new HashMap<>();
    var saved = new SavedPlaces(shard.notes(), shard.slots());
    for (Standing standing : standingsIn(shard)) {
      Sink sink = standing.sink();
      // A sink for all operators takes any drop past its place for a loss, under its next owner
      // too.
      long stamp =
          sink.onlyOperator() == null
              ? saved.of(sink).place().oldestStamp()
              : SinkLane.firstToKeep(standing, shard);
      first.merge(sink.operator(), stamp, Math::min);
    }
    return first;
  }

  /// The rows of the sinks' table as a backup keeps them.
  public static Map<String, ?> pausedForBackup(ControlView view) {
    return view.list(Sink.TABLE).values().stream()
        .collect(toMap(Sink::id, sink -> sink.paused("restored from a backup")));
  }

  public static void removeAllOf(String operator, ControlView view, Change change) {
    view.ofOperator(Sink.TABLE, operator).forEach(sink -> change.delete(Sink.TABLE, sink.id()));
  }

  /// See [CountedRows].
  static String setOf(String operator) {
    return "sinks of " + operator;
  }

  /// Refuses to let a group go that a sink uses, and has the change fail if one comes to.
  public static void requireNoneUses(DeviceGroups groups, String name, Change change) {
    for (Sink sink : groups.view().ofOperator(Sink.TABLE, groups.operator())) {
      if (sink.filter().groups().contains(name)) {
        throw new Problem(
            409, "sink '%s' uses group '%s'; remove the sink first".formatted(sink.id(), name));
      }
    }
    CountedRows.expectNoneAdded(groups.view(), setOf(groups.operator()), change);
  }

  /// Has an operator's sinks drop the pages in hand and read them again, if they have an alert of
  /// this device.
  ///
  /// @param device null for any
  public synchronized void readAgain(String operator, @Nullable String device) {
    reconcile();
    List<String> holding = new ArrayList<>();
    List<Sink> all = new ArrayList<>(followed.ofOperator(Sink.TABLE, operator));
    all.addAll(followed.ofOperator(Sink.TABLE, Selection.ALL_OPERATORS));
    for (Sink sink : all) {
      if (device == null
          || deliveries.values().stream().anyMatch(each -> !each.disown(sink.id(), device))) {
        holding.add(sink.id());
      }
    }
    reopen(holding, followed);
  }

  /// By the majority of the nodes' clocks.
  long nowMillis() {
    return node.catalog().likelyMillis();
  }

  /// The statuses of an operator's sinks, or of all, from the nodes that answer.
  Statuses statuses(@Nullable String operator) {
    ControlView view = node.control().view();
    var question = new Question(operator, view.version());
    Duration timeout =
        STATUS_TIMEOUT.plus(
            STATUS_TIME_EACH.multipliedBy(view.ofOperator(Sink.TABLE, operator).size()));
    List<CompletableFuture<Statuses>> asked =
        view.members().stream()
            .map(
                member ->
                    node.peers()
                        .call(member.id(), STATUS, question, timeout)
                        .exceptionally(_ -> Statuses.NONE))
            .toList();
    return asked.stream().map(CompletableFuture::join).reduce(Statuses.NONE, Statuses::plus);
  }

  private Statuses answer(Question question) {
    long wanted = question.controlVersion();
    if (node.control().view().version() < wanted && node.control().refresh().version() < wanted) {
      return Statuses.NONE;
    }
    reconcile();
    return localStatuses(question.operator());
  }

  private Statuses localStatuses(@Nullable String operator) {
    long nowMillis = nowMillis();
    return deliveries.values().stream()
        .map(delivery -> delivery.statuses(operator, nowMillis))
        .reduce(Statuses.NONE, Statuses::plus);
  }

  /// The series of all sinks, in Prometheus's text format.
  public String metrics() {
    List<Outlet> all;
    synchronized (this) {
      all = List.copyOf(outlets.values());
    }
    return SinkMetrics.of(all, localStatuses(null));
  }

  /// Of every sink that there is. In a shard that is not owned here, by their saved places.
  private List<Standing> standingsIn(Shard shard) throws IOException {
    ControlView view;
    Optional<ShardDelivery> delivery;
    synchronized (this) {
      if (closed) {
        throw new IOException("this node is stopping, and no longer follows the sinks");
      }
      reconcile();
      view = followed;
      delivery = owned(shard).map(deliveries::get);
    }
    var saved = new SavedPlaces(shard.notes(), shard.slots());
    return delivery
        .map(ShardDelivery::standings)
        .orElseGet(
            () ->
                view.list(Sink.TABLE).values().stream()
                    .map(sink -> new Standing(sink, saved.of(sink).place(), 0, true))
                    .toList());
  }

  private static Optional<Owned> owned(Shard shard) {
    return Optional.ofNullable(shard.owner()).map(owner -> new Owned(shard, shard.slots(), owner));
  }

  private synchronized void reconcile() {
    List<Shard> local = closed ? List.of() : List.copyOf(node.shards().local());
    Set<Owned> owned = local.stream().flatMap(shard -> owned(shard).stream()).collect(toSet());
    deliveries.forEach(
        (shard, delivery) -> {
          if (!owned.contains(shard)) {
            delivery.stop();
            deliveries.remove(shard);
          }
        });
    ControlView before = followed;
    ControlView view = closed ? ControlView.EMPTY : node.control().view();
    reopen(
        view.keysThatDifferFrom(before, Sink.TABLE).stream()
            .filter(id -> !view.get(Sink.TABLE, id).equals(before.get(Sink.TABLE, id)))
            .toList(),
        view);
    followed = view;
    for (Owned shard : owned) {
      deliveries.computeIfAbsent(
          shard,
          _ -> new ShardDelivery(shard, leaseOn(shard), starts, outlets.values(), view.version()));
    }
  }

  private OwnerLease leaseOn(Owned owned) {
    Shard shard = owned.shard();
    return new OwnerLease(
        () ->
            node.shards()
                .confirmOwner(shard)
                .thenApply(leads -> leads && owned.owner().equals(shard.owner())),
        System::nanoTime);
  }

  /// Closes these sinks' outlets, and opens those that a view has.
  private void reopen(List<String> ids, ControlView view) {
    List<Outlet> opened = new ArrayList<>();
    List<String> removed = new ArrayList<>();
    for (String id : ids) {
      deliveries.values().forEach(delivery -> delivery.stop(id));
      Optional.ofNullable(outlets.remove(id)).ifPresent(Outlet::close);
      Sink sink = view.get(Sink.TABLE, id).orElse(null);
      if (sink == null) {
        removed.add(id);
      } else {
        opened.add(outlets.computeIfAbsent(id, _ -> open(sink)));
      }
    }
    deliveries.values().forEach(delivery -> delivery.follow(opened, removed, view.version()));
  }

  private Outlet open(Sink sink) {
    ZoneDetails wanted = sink.includesZone() ? details : ZoneDetails.NONE;
    Destination destination =
        sink.webhook() != null
            ? new WebhookDestination(sink.webhook(), networks, clients, this::nowMillis, wanted)
            : new KafkaDestination(
                Objects.requireNonNull(sink.kafka()), wanted, new KafkaWindow(spareBatches));
    return new Outlet(
        sink,
        sink.includesZone() ? new InPortions(destination, wanted) : destination,
        tags,
        hours::mark,
        wanted,
        room,
        because -> pause(sink, because));
  }

  private void pause(Sink sink, String because) {
    try {
      node.control()
          .update(
              Sink.TABLE,
              sink.id(),
              row -> row.map(now -> now.equals(sink) ? now.paused(because) : now));
    } catch (ControlUnavailableException e) {
      LOG.info("Sink {} cannot be paused yet: {}", sink.id(), e.getMessage());
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    reconcile();
    starts.close();
    clients.close();
  }
}
