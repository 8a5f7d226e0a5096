package dev.waypost.server.source;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.server.ingest.Credit;
import dev.waypost.server.ingest.Ingest;
import dev.waypost.server.malformed.MalformedList;
import dev.waypost.server.message.WayIn;
import dev.waypost.server.source.KafkaReader.Status;
import dev.waypost.server.source.KafkaReaders.Report;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/// Runs this node's share of the Kafka sources.
///
/// A few nodes read each source, as one consumer group, so Kafka shares out the partitions and
/// moves those of a node that dies. Once a source has begun, reading it needs no control group.
public final class KafkaSources implements AutoCloseable {
  private static final Method<String, Report> REPORT =
      new Method<>("sources.report", String.class, Report.class);
  private static final Duration ROUND = Duration.ofMillis(500);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  private final Control control;
  private final Peers peers;
  private final Ingest ingest;
  private final KafkaTrials trials;
  private final KafkaLedgers ledgers;
  private final WayIn way;
  private final KafkaReaders readers;
  private final Map<KafkaSource, KafkaReader> running = new ConcurrentHashMap<>();
  private final List<Chore> chores;
  private volatile boolean closed;

  /// `outage` tells whether some node of the cluster may be out just now.
  public KafkaSources(
      Control control,
      Peers peers,
      Ingest ingest,
      BooleanSupplier outage,
      MalformedList malformed,
      MeterRegistry registry) {
    this.control = control;
    this.peers = peers;
    this.ingest = ingest;
    trials = new KafkaTrials(control, peers, ingest);
    ledgers = new KafkaLedgers(control, peers);
    way = new WayIn("kafka", malformed, registry);
    readers = new KafkaReaders(peers.self().id(), this::ask);
    var outages =
        new KafkaOutages(
            outage, source -> new KafkaIntake(ingest, source).holdUp(false, Duration.ZERO));
    peers.register(REPORT, _ -> report());
    chores =
        List.of(
            new Chore("choose the sources to read", ROUND, this::choose),
            new Chore(
                "stand waits for unread partitions",
                Credit.TICK,
                () ->
                    outages.look(
                        control.view().list(KafkaSource.TABLE).values(), System.nanoTime())),
            new Chore(
                "record a source's malformed record",
                ROUND,
                () -> running.values().forEach(reader -> reader.records().storeFault(control))));
  }

  /// Leaves the consumer groups, so that other nodes take over at once.
  @Override
  public synchronized void close() {
    closed = true;
    chores.forEach(Chore::stop);
    running.values().forEach(KafkaReader::stop);
    running.values().forEach(KafkaReader::awaitStopped);
    running.clear();
  }

  /// Asks the members what keeps them from reading each source, by its name.
  Map<String, String> failures(ControlView view) {
    if (view.list(KafkaSource.TABLE).isEmpty()) {
      return Map.of();
    }
    Map<String, String> failures = new HashMap<>();
    for (Report report : askAll(view)) {
      report
          .sources()
          .forEach((name, status) -> failures.computeIfAbsent(name, _ -> status.failure()));
    }
    return failures;
  }

  private boolean isRead(KafkaSource source) {
    return askAll(control.view()).stream()
        .flatMap(report -> Stream.ofNullable(report.sources().get(source.name())))
        .anyMatch(Status::reading);
  }

  private List<Report> askAll(ControlView view) {
    List<CompletableFuture<Report>> answers =
        view.members().stream()
            .map(member -> ask(member.id()).exceptionally(_ -> new Report(Map.of())))
            .toList();
    return answers.stream().map(CompletableFuture::join).toList();
  }

  private CompletableFuture<Report> ask(NodeId node) {
    return peers.call(node, REPORT, "", CALL_TIMEOUT);
  }

  private Report report() {
    if (closed) {
      throw new IllegalStateException("the node is stopping");
    }
    Map<String, Status> statuses = new HashMap<>();
    running.forEach((source, reader) -> statuses.put(source.name(), reader.status()));
    return new Report(statuses);
  }

  private synchronized void choose() {
    if (closed) {
      return;
    }
    ControlView view = control.view();
    Set<KafkaSource> wanted = readers.mine(view.list(KafkaSource.TABLE).values(), view.members());
    running.forEach(
        (source, reader) -> {
          if (!wanted.contains(source)) {
            reader.stop();
          }
        });
    running.keySet().retainAll(wanted);
    for (KafkaSource source : wanted) {
      running.computeIfAbsent(
          source,
          _ ->
              KafkaReader.start(
                  source, control, ingest, trials, ledgers, way, () -> isRead(source)));
    }
  }
}
