package dev.waypost.cluster.membership.placement;

import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.membership.report.NodeReport;
import dev.waypost.cluster.peer.NodeId;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// The control leader's rolling poll of all members, at a bounded number of calls a second.
///
/// Silence is counted from the first unanswered call, so time in which this node was frozen, or did
/// not lead, is held against nobody. Thread-safe.
public final class Census {
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long NANOS_PER_CALL = Duration.ofMillis(5).toNanos();
  private static final int MAX_CALLS_A_POLL = 100;

  /// A first call needs a TLS handshake. A new leader that made a thousand at once would be too
  /// busy to stay the leader.
  private static final int FIRST_CALL_COST = 4;

  private static final long CRAMPED_NANOS = Duration.ofMinutes(1).toNanos();

  private static final long UP_GRACE_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long STOPPED_GRACE_NANOS = Duration.ofSeconds(10).toNanos();

  /// So many at once is a rack or a switch. Those mostly come back, and rebuilding them all would
  /// load the rest when they can least bear it.
  private static final int OUTAGE_MIN_NODES = 3;

  private static final int OUTAGE_ONE_IN = 10;
  private static final int OUTAGE_PATIENCE_FACTOR = 10;

  private static final class Sighting {
    @Nullable CompletableFuture<Optional<NodeReport>> call;
    @Nullable NodeReport report;
    String rack = "";
    long reportNanos;
    long askedNanos;
    boolean heardBack;
    boolean silent;
    long silentSinceNanos;
    long silentNanos;
    @Nullable Long fullNanos;

    /// Since when it has been unable to write, or had stopped replicas and none that keeps up.
    @Nullable Long stoppedNanos;

    boolean isStoppedFor(long nanos) {
      return stoppedNanos != null && askedNanos - stoppedNanos >= nanos;
    }
  }

  private final Function<NodeId, CompletableFuture<Optional<NodeReport>>> ask;
  private final Duration rebuildAfter;
  private final Map<NodeId, Sighting> sightings = new HashMap<>();

  public Census(
      Function<NodeId, CompletableFuture<Optional<NodeReport>>> ask, Duration rebuildAfter) {
    this.ask = ask;
    this.rebuildAfter = rebuildAfter;
  }

  /// Takes in the answers that have come, and asks those whose turn it is.
  public synchronized void poll(Collection<Member> members, long nowNanos) {
    Set<NodeId> ids = members.stream().map(Member::id).collect(Collectors.toSet());
    sightings.keySet().retainAll(ids);
    long interval = Math.max(MIN_INTERVAL_NANOS, NANOS_PER_CALL * ids.size());
    int allowance = MAX_CALLS_A_POLL;
    members.forEach(m -> sightings.computeIfAbsent(m.id(), _ -> new Sighting()).rack = m.rack());
    for (NodeId node : ids) {
      Sighting sighting = Objects.requireNonNull(sightings.get(node));
      if (sighting.call != null && sighting.call.isDone()) {
        takeIn(sighting, sighting.call.join());
      }
      boolean due = !sighting.heardBack || nowNanos - sighting.askedNanos >= interval;
      if (sighting.call == null && due && allowance > 0) {
        allowance -= sighting.heardBack ? 1 : FIRST_CALL_COST;
        sighting.askedNanos = nowNanos;
        sighting.call = ask.apply(node);
      }
    }
  }

  public synchronized void forget() {
    sightings.clear();
  }

  /// Whether every member has answered, or failed to, at least once.
  public synchronized boolean isComplete() {
    return !sightings.isEmpty() && sightings.values().stream().allMatch(s -> s.heardBack);
  }

  /// The last report of each node that answered the last call.
  public synchronized Map<NodeId, NodeReport> reports() {
    Map<NodeId, NodeReport> reports = new HashMap<>();
    sightings.forEach(
        (node, sighting) -> {
          if (sighting.report != null && !sighting.silent) {
            reports.put(node, sighting.report);
          }
        });
    return reports;
  }

  /// The members that have answered no call that was made after that time.
  public synchronized List<NodeId> unheardSince(long nanos) {
    return sightings.entrySet().stream()
        .filter(
            entry -> entry.getValue().report == null || entry.getValue().reportNanos - nanos < 0)
        .map(Map.Entry::getKey)
        .toList();
  }

  /// @param holders the nodes that hold a replica. Others' silence is no sign of an outage.
  public synchronized Health health(Set<NodeId> holders) {
    List<NodeId> silent =
        sightings.entrySet().stream()
            .filter(entry -> entry.getValue().silent && holders.contains(entry.getKey()))
            .map(Map.Entry::getKey)
            .toList();
    boolean outage = silent.size() >= Math.max(OUTAGE_MIN_NODES, sightings.size() / OUTAGE_ONE_IN);
    Set<String> lostRacks = lostRacks();
    Health health = new Health(new HashSet<>(), new HashSet<>());
    sightings.forEach(
        (node, sighting) -> {
          int factor = outage || lostRacks.contains(sighting.rack) ? OUTAGE_PATIENCE_FACTOR : 1;
          boolean isBroken =
              !sighting.silent
                  && sighting.report != null
                  && sighting.report.unwritable()
                  && !sighting.report.diskFull()
                  && sighting.isStoppedFor(rebuildAfter.toNanos());
          if (isBroken
              || (sighting.silent && sighting.silentNanos >= factor * rebuildAfter.toNanos())) {
            health.dead().add(node);
          } else if (sighting.report != null && sighting.silentNanos < UP_GRACE_NANOS) {
            health.up().add(node);
          }
          if (sighting.isStoppedFor(STOPPED_GRACE_NANOS)
              || (sighting.report != null && sighting.report.diskFull())) {
            health.full().add(node);
            health.cramped().add(node);
          }
          if (sighting.fullNanos != null
              && sighting.askedNanos - sighting.fullNanos < CRAMPED_NANOS) {
            health.cramped().add(node);
          }
        });
    return health.withDevicesOf(reports().values());
  }

  /// The racks of several nodes, of which none answers.
  private Set<String> lostRacks() {
    Map<String, List<Sighting>> racks =
        sightings.values().stream().collect(Collectors.groupingBy(sighting -> sighting.rack));
    racks.remove("");
    racks.values().removeIf(nodes -> nodes.size() < 2 || nodes.stream().anyMatch(n -> !n.silent));
    return racks.keySet();
  }

  private static void takeIn(Sighting sighting, Optional<NodeReport> answer) {
    if (answer.isPresent()) {
      sighting.report = answer.get();
      sighting.reportNanos = sighting.askedNanos;
      if (!sighting.report.unwritable()
          && (sighting.report.stopped().isEmpty()
              || sighting.report.replicas().stream().anyMatch(NodeReport.Replica::current))) {
        sighting.stoppedNanos = null;
      } else if (sighting.stoppedNanos == null) {
        sighting.stoppedNanos = sighting.askedNanos;
      }
      if (sighting.report.diskFull()) {
        sighting.fullNanos = sighting.askedNanos;
      }
    } else if (!sighting.silent) {
      sighting.silentSinceNanos = sighting.askedNanos;
    }
    sighting.silent = answer.isEmpty();
    sighting.silentNanos = sighting.silent ? sighting.askedNanos - sighting.silentSinceNanos : 0;
    sighting.heardBack = true;
    sighting.call = null;
  }
}
