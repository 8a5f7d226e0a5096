package dev.waypost.server.tracker;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.server.ingest.Credit;
import dev.waypost.server.ingest.Ingest;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/// Runs this node's share of the Kafka sources.
///
/// A few nodes read each source, as one consumer group, so Kafka shares out the partitions and
/// moves those of a node that dies. Nothing here waits for the control group.
public final class KafkaSources implements AutoCloseable {
  private final Control control;
  private final NodeId self;
  private final Ingest ingest;
  private final WayIn way;
  private final Map<KafkaSource, KafkaReader> running = new HashMap<>();
  private final Chore watching;
  private boolean closed;

  private KafkaSources(
      Control control, NodeId self, Ingest ingest, BooleanSupplier outage, MeterRegistry registry) {
    this.control = control;
    this.self = self;
    this.ingest = ingest;
    way = new WayIn("kafka", registry);
    var outages =
        new KafkaOutages(outage, source -> ingest.holdUp(source.operator(), false, Duration.ZERO));
    watching =
        new Chore(
            "stand waits for unread partitions",
            Credit.TICK,
            () -> outages.look(control.view().list(KafkaSource.TABLE).values(), System.nanoTime()));
  }

  /// `outage` tells whether some node of the cluster may be out just now.
  public static KafkaSources start(
      Control control, NodeId self, Ingest ingest, BooleanSupplier outage, MeterRegistry registry) {
    var sources = new KafkaSources(control, self, ingest, outage, registry);
    control.watch(sources::follow);
    return sources;
  }

  /// Leaves the consumer groups, so that other nodes take over at once.
  @Override
  public synchronized void close() {
    closed = true;
    watching.close();
    running.values().forEach(KafkaReader::stop);
    running.values().forEach(KafkaReader::awaitStopped);
    running.clear();
  }

  private synchronized void follow(ControlView view) {
    if (closed) {
      return;
    }
    Set<KafkaSource> wanted = new HashSet<>(view.list(KafkaSource.TABLE).values());
    wanted.removeIf(source -> !isMine(source, view));
    running.forEach(
        (source, reader) -> {
          if (!wanted.contains(source)) {
            reader.stop();
          }
        });
    running.keySet().retainAll(wanted);
    for (KafkaSource source : wanted) {
      running.computeIfAbsent(source, _ -> KafkaReader.start(source, control, ingest, way));
    }
  }

  /// Each source ranks the nodes its own way, so a change of members moves few consumers.
  private boolean isMine(KafkaSource source, ControlView view) {
    return view.members().stream()
        .filter(member -> member.state() == Member.State.ACTIVE)
        .map(Member::id)
        .sorted(
            Comparator.comparingLong(
                id -> new SplittableRandom((source.name() + id).hashCode()).nextLong()))
        .limit(source.consumers())
        .anyMatch(self::equals);
  }
}
