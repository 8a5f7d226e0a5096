package dev.waypost.cluster.upkeep;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.store.SegmentId;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A node's background work on its shards' history: retention, a slow scrub that finds damage in
/// files that nobody reads, and repair from the other replicas.
public final class Upkeep implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);
  private static final Duration EXPIRY_PAUSE = Duration.ofSeconds(1);
  private static final Duration NOTE_PAUSE = Duration.ofMillis(250);
  private static final Duration SCRUB_PAUSE = Duration.ofSeconds(2);
  private static final Duration FIRST_SCRUB = Duration.ofMinutes(10);
  private static final Duration BETWEEN_SCRUBS = Duration.ofDays(1);

  private record Unscrubbed(String group, SegmentId segment) {}

  private final Shards shards;
  private final Control control;
  private final NodeId self;
  private final Expiry expiry;
  private final Counter repaired;
  private final List<Chore> chores;

  /// Each shard has a chore to itself, so one whose entries are slow holds up no other.
  private final Map<Shard, Chore> expiring = new ConcurrentHashMap<>();

  private final Deque<Unscrubbed> unscrubbed = new ArrayDeque<>();
  private final Set<SegmentId> unrepaired = new HashSet<>();
  private volatile boolean closed;
  private long nextScrubNanos = System.nanoTime() + FIRST_SCRUB.toNanos();

  public Upkeep(
      Shards shards,
      Control control,
      SureTime sureTime,
      NodeId self,
      Expiry.Undelivered undelivered,
      MeterRegistry registry) {
    this.shards = shards;
    this.control = control;
    this.self = self;
    expiry = new Expiry(shards, control, sureTime, undelivered);
    var trackers = new TrackerClocks(shards);
    repaired =
        Counter.builder("waypost.history.repairs")
            .description("Damaged segments replaced from another replica")
            .register(registry);
    Gauge.builder(
            "waypost.history.damaged",
            () -> shards.local().stream().mapToInt(shard -> shard.history().damaged().size()).sum())
        .description("Damaged segments that await repair")
        .register(registry);
    for (String kind : List.of("positions", "alerts", "spool")) {
      Gauge.builder("waypost.history.size", () -> sizeBytes(kind))
          .baseUnit("bytes")
          .tag("kind", kind)
          .description("Finished segments on this node")
          .register(registry);
    }
    chores =
        List.of(
            new Chore("weigh history", EXPIRY_PAUSE, this::expire),
            new Chore(
                "note the time",
                NOTE_PAUSE,
                () -> sureTime.keep(ownsFirstShard(), trackers::agreeWith)),
            new Chore("repair segments", Duration.ofMillis(500), this::repair),
            new Chore("scrub segments", SCRUB_PAUSE, this::scrub));
  }

  private boolean ownsFirstShard() {
    return shards.local().stream().anyMatch(shard -> shard.isOwner() && shard.slots().from() == 0);
  }

  private void expire() {
    expiry.refuseOverQuota();
    expiry.tellOfOverflow();
    followShards();
  }

  private void followShards() {
    List<Shard> local = closed ? List.of() : shards.local();
    for (Shard shard : List.copyOf(expiring.keySet())) {
      if (!local.contains(shard)) {
        Objects.requireNonNull(expiring.remove(shard)).stop();
      }
    }
    for (Shard shard : local) {
      expiring.computeIfAbsent(
          shard, _ -> new Chore("apply retention", EXPIRY_PAUSE, () -> expire(shard)));
    }
  }

  private void expire(Shard shard) {
    try {
      if (!closed && shard.isOwner()) {
        expiry.applyTo(shard);
      }
    } catch (IOException | RuntimeException e) {
      LOG.info("Retention in shard {} is put off: {}", shard.slots(), Peers.messageOf(e));
    }
  }

  private void repair() {
    for (Shard shard : shards.local()) {
      shard.history().damaged().forEach(segment -> repair(shard, segment));
    }
  }

  private void repair(Shard shard, SegmentId segment) {
    for (NodeId other : control.view().placement(shard.group()).holders()) {
      try {
        if (!other.equals(self)) {
          shard.history().repair(segment, shards.segmentsOf(other, shard));
          LOG.warn(
              "Segment {} was damaged, and has been replaced from node {}",
              segment.fileName(),
              other);
          repaired.increment();
          unrepaired.remove(segment);
          return;
        }
      } catch (IOException | RuntimeException e) {
        LOG.debug("Node {} cannot give {}", other, segment.fileName(), e);
      }
    }
    if (unrepaired.add(segment)) {
      LOG.warn("Segment {} is damaged, and no other node can give it yet", segment.fileName());
    }
  }

  /// Checks one segment.
  private void scrub() throws IOException {
    if (unscrubbed.isEmpty() && System.nanoTime() - nextScrubNanos >= 0) {
      nextScrubNanos = System.nanoTime() + BETWEEN_SCRUBS.toNanos();
      for (Shard shard : shards.local()) {
        shard
            .history()
            .segments()
            .forEach(segment -> unscrubbed.add(new Unscrubbed(shard.group(), segment)));
      }
    }
    Unscrubbed next = unscrubbed.poll();
    Shard shard = next == null ? null : shards.local(next.group());
    if (next != null && shard != null) {
      shard.history().scrub(next.segment());
    }
  }

  private long sizeBytes(String kind) {
    return shards.local().stream()
        .map(Shard::history)
        .flatMapToLong(
            history ->
                history.segments().stream()
                    .filter(segment -> kindOf(segment).equals(kind))
                    .mapToLong(history::sizeBytes))
        .sum();
  }

  private static String kindOf(SegmentId segment) {
    return segment.spooled().isEmpty() ? segment.kind().name().toLowerCase(Locale.ROOT) : "spool";
  }

  @Override
  public void close() {
    closed = true;
    chores.forEach(Chore::close);
    expiring.values().forEach(Chore::stop);
    expiring.values().forEach(Chore::close);
  }
}
