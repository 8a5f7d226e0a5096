package dev.waypost.cluster.erasure;

import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.Command;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.upkeep.KeptAmendments;
import dev.waypost.store.Erased;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/// Gets erased history out of this node's replicas. Checkpoints do all of it: they replace segments
/// and the engine's state, and trim the log. So a replica asks its owner for one after another
/// until it is clean. Safe for any thread.
final class Shedding {
  private static final String ASK = "erasure.checkpoint/1";
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /// A replica that gets no checkpoint asks again after so many rounds.
  private static final int ROUNDS_BETWEEN_ASKS = 10;

  private record Subject(String group, String erasure) {}

  private record Ask(long savedStamp, long round) {}

  private final Shards shards;
  private final RaftHost raft;

  /// No later entry of that replica's log holds anything of that erasure.
  private final Map<Subject, Long> lastEntries = new ConcurrentHashMap<>();

  /// A replica that is rid of an erasure stays so while it takes later checkpoints. Otherwise it
  /// would ask for another during each, and all would seldom be seen clean at once.
  private final Set<Subject> rid = ConcurrentHashMap.newKeySet();

  private final Set<String> wanted = ConcurrentHashMap.newKeySet();
  private final Map<String, Ask> asked = new HashMap<>();
  private long round;

  Shedding(Shards shards, RaftHost raft) {
    this.shards = shards;
    this.raft = raft;
    shards.serve(
        ASK,
        Shards.Freshness.COMMITTED,
        (shard, _) -> {
          wanted.add(shard.group());
          return new byte[0];
        });
  }

  /// Does not wait for any checkpoint.
  synchronized void round(List<String> open) throws IOException {
    round++;
    lastEntries.keySet().removeIf(subject -> !open.contains(subject.erasure));
    rid.retainAll(lastEntries.keySet());
    for (Shard shard : shards.local()) {
      if (wanted.remove(shard.group()) && shard.history().damaged().isEmpty()) {
        var _ = shard.checkpoint();
      }
      if (shard.isOwner()
          && round % ROUNDS_BETWEEN_ASKS == 0
          && hasEndedStaysSince(shard.history())) {
        var _ = shard.log(new Command.Checkpoint(true, false));
      }
      if (!heldBy(shard.group(), open).isEmpty() && isTimeToAsk(shard)) {
        var _ = shards.ask(shard.slots().from(), ASK, new byte[0], TIMEOUT);
      }
    }
  }

  /// For each of these erasures that a replica here may still hold something of, that replica.
  Map<String, String> held(List<String> ids) throws IOException {
    Map<String, String> groups = new HashMap<>();
    for (String group : raft.stored().stream().filter(GroupPlacement::isShard).toList()) {
      heldBy(group, ids).forEach(id -> groups.putIfAbsent(id, group));
    }
    return groups;
  }

  /// Why a replica is among those that are [#held].
  String reasonOf(String group) {
    return Optional.ofNullable(shards.local(group))
        .filter(Shard::isOwner)
        .flatMap(shard -> shard.history().archiving().awaitedRepair())
        .orElse("its replica of " + group + " has yet to be rewritten");
  }

  /// Their enters may lie in a head, which must be cut, and their erasure may be done already.
  private static boolean hasEndedStaysSince(ShardHistory history) {
    return history.erased().all().stream()
        .anyMatch(
            each ->
                each.isHidden() && each.reachStamp() > each.stamp() && !history.hasPurged(each));
  }

  private boolean isTimeToAsk(Shard shard) {
    Ask last = asked.get(shard.group());
    long savedStamp = shard.history().savedStamp();
    boolean isTime =
        last == null || last.savedStamp != savedStamp || round - last.round >= ROUNDS_BETWEEN_ASKS;
    if (isTime) {
      asked.put(shard.group(), new Ask(savedStamp, round));
    }
    return isTime;
  }

  private List<String> heldBy(String name, List<String> ids) throws IOException {
    Shard shard = shards.local(name);
    RaftGroup group = raft.group(name);
    List<String> held = new ArrayList<>();
    for (String id : ids) {
      if (shard == null || group == null || !isRidOf(shard, group, id)) {
        held.add(id);
      }
    }
    return held;
  }

  private boolean isRidOf(Shard shard, RaftGroup group, String id) throws IOException {
    var subject = new Subject(shard.group(), id);
    Erased.Logged erasure = shard.history().erased().withId(id);
    if (erasure == null
        || !shard.history().hasPurged(erasure)
        || !KeptAmendments.erasedBy(shard, erasure).isEmpty()) {
      lastEntries.remove(subject);
      rid.remove(subject);
      return false;
    }
    long applied = group.appliedIndex();
    if (!rid.contains(subject)
        && applied >= 0
        && group.shedThrough(lastEntries.computeIfAbsent(subject, _ -> applied))
        && shard.history().isRidOf(erasure)) {
      rid.add(subject);
    }
    return rid.contains(subject);
  }
}
