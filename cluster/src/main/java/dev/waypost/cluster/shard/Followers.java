package dev.waypost.cluster.shard;

import static java.util.Comparator.comparing;

import dev.waypost.cluster.raft.Follower;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.Voter;
import dev.waypost.cluster.shard.Roles.Need;
import dev.waypost.cluster.shard.Roles.Seen;
import dev.waypost.cluster.shard.ShardMachine.Progress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// An owner's care of its followers: it gives them their [Roles], compares their digests with its
/// own, orders checkpoints, and ships each once the standby has confirmed it. Safe for any thread.
/// Times are by [System#nanoTime].
public final class Followers {
  private static final Logger LOG = LoggerFactory.getLogger(Followers.class);
  private static final Duration INTERVAL = Duration.ofMillis(50);

  /// Orders and offers are repeated this often until they have worked.
  private static final Duration REPEAT = Duration.ofMillis(250);

  /// A follower keeps its role through a shorter silence.
  private static final Duration ABSENCE = Duration.ofSeconds(5);

  /// A standby that is this far behind is not waited for, to confirm a checkpoint or to catch up.
  private static final Duration LEFT_BEHIND = Duration.ofSeconds(3);

  private static final int ENTRIES_KEPT = 1024;

  /// @param workNanos all that the owner had done before this entry
  private record Applied(long workNanos, long atNanos) {}

  /// What a replica has yet to apply.
  private record Lag(long workNanos, long ageNanos) {
    static final Lag NONE = new Lag(0, 0);
    static final Lag COLD = new Lag(Long.MAX_VALUE, Long.MAX_VALUE);

    boolean isLeftBehind() {
      return ageNanos > LEFT_BEHIND.toNanos();
    }

    boolean isWithinBudget() {
      return workNanos <= Rounds.BUDGET.toNanos() && !isLeftBehind();
    }
  }

  private final ShardMachine machine;
  private final Shard shard;
  private final Surroundings node;
  private final Voter self;
  private final Rounds rounds;
  private final DigestCheck digests = new DigestCheck();
  private final NavigableMap<Long, Applied> appliedByStamp = new TreeMap<>();
  private final long startNanos;
  private final long startStamp;

  /// Those that have been within the budget, and have not been left behind since.
  private final Set<Voter> warmed = new HashSet<>();

  private Progress progress;
  private CompletableFuture<Void> ordering = CompletableFuture.completedFuture(null);
  private DigestCheck.Verdict verdict = new DigestCheck.Agreed();
  private long lookedNanos;
  private long repeatedNanos;
  private long savedStamp = -1;
  private long savedNanos;
  private boolean standbyKeepsUp = true;

  public Followers(ShardMachine machine, Shard shard, Surroundings node, Voter self, long now) {
    this.machine = machine;
    this.shard = shard;
    this.node = node;
    this.self = self;
    progress = machine.progress();
    rounds = new Rounds(node.rest(), progress.load(), now, new SplittableRandom());
    startNanos = now;
    startStamp = progress.stamp();
    lookedNanos = now;
    repeatedNanos = now;
    digests.add(self, progress.stamp(), progress.digest());
  }

  /// The owner's own replica has applied an entry.
  public synchronized void onApplied(Progress next) {
    digests.add(self, next.stamp(), next.digest());
    appliedByStamp.put(next.stamp(), new Applied(progress.load().workNanos(), System.nanoTime()));
    if (appliedByStamp.size() > ENTRIES_KEPT) {
      appliedByStamp.pollFirstEntry();
    }
    progress = next;
  }

  /// False while more entries would leave the standby too much to do, were it elected. A standby
  /// that is still warming up, or silent, or stuck, holds nothing back.
  public synchronized boolean standbyKeepsUp() {
    return standbyKeepsUp;
  }

  /// To be called several times a second. It does not block.
  public synchronized void look(Crew crew, long now) {
    if (now - lookedNanos < INTERVAL.toNanos()) {
      return;
    }
    lookedNanos = now;
    RaftGroup group = machine.group();
    List<Follower> present =
        group.followers().stream()
            .filter(each -> each.heardWithin(ABSENCE) && crew.voters().contains(each.voter()))
            .sorted(comparing(each -> each.voter().node(), node.roles().preference(group.name())))
            .toList();
    if (savedStamp != machine.checkpoints().savedStamp()) {
      savedStamp = machine.checkpoints().savedStamp();
      savedNanos = now;
    }
    List<Seen> seen = present.stream().map(follower -> see(follower, now)).toList();
    boolean canFailOver = Roles.canFailOver(seen.size(), crew.voters().size());
    standbyKeepsUp =
        !canFailOver
            || (!rounds.isOverBudget(progress.load())
                && crew.answering().stream().noneMatch(follower -> holdsBack(follower, now)));
    orderCheckpoint(seen, canFailOver, now);
    if (now - repeatedNanos >= REPEAT.toNanos()) {
      repeatedNanos = now;
      compareDigests(group, crew.voters());
      assignRoles(seen, canFailOver, now);
      shipCheckpoint(group, present, now);
    }
  }

  private Seen see(Follower follower, long now) {
    Report report = Report.of(follower);
    if (report.stamp() >= 0) {
      digests.add(follower.voter(), report.stamp(), report.digest());
    }
    Lag lag = lagOf(report, now);
    if (lag.isWithinBudget()) {
      warmed.add(follower.voter());
    } else if (lag.isLeftBehind()) {
      warmed.remove(follower.voter());
    }
    return new Seen(
        follower.voter(), report.judges(), lag.isWithinBudget(), report.savedStamp() >= savedStamp);
  }

  private boolean holdsBack(Follower follower, long now) {
    return warmed.contains(follower.voter()) && !lagOf(Report.of(follower), now).isWithinBudget();
  }

  private Lag lagOf(Report report, long now) {
    if (report.stamp() < startStamp) {
      return Lag.COLD;
    }
    Map.Entry<Long, Applied> first = appliedByStamp.higherEntry(report.stamp());
    return first == null
        ? Lag.NONE
        : new Lag(
            progress.load().workNanos() - first.getValue().workNanos(),
            now - first.getValue().atNanos());
  }

  private void orderCheckpoint(List<Seen> seen, boolean canFailOver, long now) {
    Checkpoints checkpoints = machine.checkpoints();
    boolean idle = ordering.isDone() && !checkpoints.isOwed();
    boolean ready =
        idle
            && canFailOver
            && verdict instanceof DigestCheck.Agreed
            && seen.stream().allMatch(Seen::hasCheckpoint)
            && (rounds.standbyCopies() || seen.stream().anyMatch(Seen::warm));
    boolean endsRound = rounds.endsRound(progress.load(), ready, now);
    if (endsRound || (idle && checkpoints.isWanted())) {
      boolean cut = endsRound || checkpoints.isRipe();
      ordering = shard.log(new Command.Checkpoint(cut, seen.stream().anyMatch(Seen::judges)));
    }
  }

  private void compareDigests(RaftGroup group, List<Voter> voters) {
    boolean agreed = verdict instanceof DigestCheck.Agreed;
    verdict = digests.verdict(voters);
    if (agreed && !(verdict instanceof DigestCheck.Agreed)) {
      LOG.error("The replicas of {} differ: {}", group.name(), verdict);
      node.metrics().divergences.increment();
    }
    if (verdict instanceof DigestCheck.OddOneOut(Voter odd, long stamp)) {
      group.setAside(odd, "its state at stamp " + stamp + " differs from that of the others");
    }
  }

  private void assignRoles(List<Seen> seen, boolean canFailOver, long now) {
    Need need;
    if (verdict instanceof DigestCheck.Undecided) {
      need = Need.EVERY_JUDGE;
    } else if (!canFailOver && now - startNanos < ABSENCE.toNanos()) {
      return; // The others may not have answered a new owner yet.
    } else if (!canFailOver || rounds.standbyCopies()) {
      need = Need.NO_JUDGE;
    } else {
      need = node.cores().hasSurplus() ? Need.ANY_STANDBY : Need.STANDBY;
    }
    for (Seen follower : seen) {
      boolean judges = Roles.shouldJudge(follower, seen, need);
      if (judges != follower.judges()) {
        node.roles().send(follower.voter().node(), shard.group(), judges);
      }
    }
  }

  /// A keeper that took a wrong checkpoint would side with the owner that wrote it.
  private void shipCheckpoint(RaftGroup group, List<Follower> present, long now) {
    List<Follower> lacking =
        present.stream().filter(each -> Report.of(each).savedStamp() < savedStamp).toList();
    boolean doubted =
        verdict instanceof DigestCheck.Undecided
            || (verdict instanceof DigestCheck.OddOneOut(Voter odd, long _) && odd.equals(self));
    boolean confirmed =
        digests.agreedStamp() >= savedStamp
            || lacking.stream().allMatch(each -> Report.of(each).stamp() < 0);
    if (!doubted && (confirmed || now - savedNanos > LEFT_BEHIND.toNanos())) {
      lacking.forEach(follower -> group.offerCheckpoint(follower.voter()));
    }
  }
}
