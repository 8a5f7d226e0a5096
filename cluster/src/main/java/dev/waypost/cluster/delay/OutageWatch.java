package dev.waypost.cluster.delay;

import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.RaftGroup;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Reports the outages that this node sees: its own freezes, and shards with no owner. Thread-safe.
/// Times are by [System#nanoTime].
public final class OutageWatch {
  /// A thread that should have run this long ago was frozen.
  static final Duration FROZEN = Duration.ofMillis(600);

  /// No client gives up on a node that hangs for less.
  private static final Duration HICCUP = Duration.ofMillis(1_200);

  /// From when until when a shard was seen to have no owner.
  private record Spell(long fromNanos, long toNanos) {}

  private final NodeId self;
  private final Gossip gossip;
  private final Map<String, Long> ownerlessSinceNanos = new HashMap<>();

  /// These outlast a leader that only hands over.
  private final Map<String, Spell> spells = new ConcurrentHashMap<>();

  private final Set<String> restarted = ConcurrentHashMap.newKeySet();
  private @Nullable Long lookedNanos;

  public OutageWatch(NodeId self, Gossip gossip) {
    this.self = self;
    this.gossip = gossip;
  }

  /// How long senders need after a node has hung for this long.
  static Duration recoveryAfter(long hungNanos) {
    return hungNanos > HICCUP.toNanos() ? Holdup.GRACE : Holdup.BRIEF;
  }

  private void report(Duration recovery, long nowNanos) {
    gossip.report(List.of(Holdup.outage(recovery, nowNanos)));
  }

  /// These shards were on disk when this node started, so they may have been down for long.
  public void onRestart(Collection<String> groups, long startedNanos) {
    restarted.addAll(groups);
    groups.forEach(group -> spells.put(group, new Spell(startedNanos, startedNanos)));
  }

  /// For how long a shard has had no lasting owner, as far as this node has seen.
  public Duration seenOutFor(String group, long nowNanos) {
    Spell spell = spells.get(group);
    return spell == null ? Duration.ZERO : Duration.ofNanos(nowNanos - spell.fromNanos());
  }

  /// This node begins to own a shard whose last entry is so old. If the shard has had no other
  /// owner since this node started, it may have been down for all that time.
  public void onOwning(String group, Duration sinceLastEntry, long nowNanos) {
    if (restarted.contains(group)) {
      gossip.report(
          List.of(Holdup.outage(Holdup.GRACE, nowNanos).longerBy(sinceLastEntry.toNanos())));
    }
  }

  private void noteOut(String group, long sinceNanos, long nowNanos) {
    spells.merge(
        group, new Spell(sinceNanos, nowNanos), (old, _) -> new Spell(old.fromNanos(), nowNanos));
  }

  /// Looks at the shards that this node votes in. For one thread, many times a second.
  public void lookForOwners(
      Collection<RaftGroup> groups, Predicate<String> ownedHere, long nowNanos) {
    if (lookedNanos != null && nowNanos - lookedNanos > FROZEN.toNanos()) {
      report(recoveryAfter(nowNanos - lookedNanos), nowNanos);
    }
    lookedNanos = nowNanos;
    Map<String, Long> before = Map.copyOf(ownerlessSinceNanos);
    ownerlessSinceNanos.clear();
    for (RaftGroup group : groups) {
      String name = group.name();
      NodeId leader = group.leader();
      if (!GroupPlacement.isShard(name)) {
        continue;
      }
      if (leader != null && (!leader.equals(self) || ownedHere.test(name))) {
        if (restarted.remove(name)) {
          noteOut(name, nowNanos, nowNanos);
          if (leader.equals(self)) {
            report(Holdup.GRACE, nowNanos);
          }
        }
        spells.computeIfPresent(
            name, (_, spell) -> nowNanos - spell.toNanos() > Holdup.GRACE.toNanos() ? null : spell);
      } else if (group.voters().contains(self)) {
        long since = before.getOrDefault(name, nowNanos);
        ownerlessSinceNanos.put(name, since);
        noteOut(name, since, nowNanos);
        long outNanos = nowNanos - since;
        if (outNanos > Holdup.PROMPT.toNanos() && outNanos < Holdup.LONGEST.toNanos()) {
          report(outNanos > Holdup.GRACE.toNanos() ? Holdup.GRACE : Holdup.BRIEF, nowNanos);
        }
      }
    }
  }
}
