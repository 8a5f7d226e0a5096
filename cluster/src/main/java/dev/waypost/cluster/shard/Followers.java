package dev.waypost.cluster.shard;

import static java.util.Comparator.comparing;

import dev.waypost.cluster.raft.Follower;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.Voter;
import dev.waypost.cluster.shard.Roles.Need;
import dev.waypost.cluster.shard.Roles.Seen;
import dev.waypost.cluster.shard.ShardMachine.Progress;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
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

  /// A lone keeper loads an engine only after this, when a restart or a failover would be over.
  private static final Duration OUTAGE = Duration.ofSeconds(10);

  /// It begins on a shard that takes less of a core than this, and goes on up to twice as much.
  private static final double SPARE_CORE_SHARE = 0.05;

  /// With [Rest#ALWAYS], the standby trails by this much, however little work that is.
  private static final Duration FORCED_TRAIL = Duration.ofSeconds(1);

  private final ShardMachine machine;
  private final Shard shard;
  private final Surroundings node;
  private final Voter self;
  private final Rounds rounds;
  private final Takeover takeover;
  private final HandOffs handOffs;
  private final long startNanos;

  /// When each follower last had no more to do than a takeover has time for.
  private final Map<Voter, Long> readyNanos = new HashMap<>();

  private final Set<Voter> spared = new HashSet<>();
  private Progress progress;
  private CompletableFuture<Void> ordering = CompletableFuture.completedFuture(null);
  private DigestCheck digests = new DigestCheck();
  private DigestCheck.Verdict verdict = new DigestCheck.Agreed();
  private long couldFailOverNanos;
  private long lookedNanos;
  private long repeatedNanos;
  private long savedStamp = -1;
  private long savedNanos;
  private long orderedNanos;

  /// A vote failed here. Followers judge again once they have a later checkpoint of the owner's.
  private long restartStamp = -1;

  private boolean standbyKeepsUp = true;

  public Followers(ShardMachine machine, Shard shard, Surroundings node, Voter self, long now) {
    this.machine = machine;
    this.shard = shard;
    this.node = node;
    this.self = self;
    progress = machine.progress();
    rounds = new Rounds(node.rest(), progress.load(), now, new SplittableRandom());
    startNanos = now;
    takeover = new Takeover(node.cores().speed(), progress, now);
    handOffs = new HandOffs(node.rest(), takeover, now);
    couldFailOverNanos = now;
    lookedNanos = now;
    repeatedNanos = now;
    orderedNanos = now;
    digests.add(self, progress.stamp(), progress.digest());
  }

  /// The owner's own replica has applied an entry.
  public synchronized void onApplied(Progress next) {
    digests.add(self, next.stamp(), next.digest());
    takeover.onApplied(next, System.nanoTime());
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
    List<Follower> present = present(group, crew.voters());
    if (savedStamp != machine.checkpoints().savedStamp()) {
      savedStamp = machine.checkpoints().savedStamp();
      savedNanos = now;
    }
    List<Seen> seen = present.stream().map(follower -> see(follower, now)).toList();
    boolean canFailOver = Roles.canFailOver(seen.size(), crew.voters().size());
    couldFailOverNanos = canFailOver ? now : couldFailOverNanos;
    standbyKeepsUp =
        !canFailOver || crew.answering().stream().noneMatch(follower -> holdsBack(follower, now));
    orderCheckpoint(present, seen, canFailOver, now);
    machine
        .sender()
        .forgetThrough(canFailOver ? Report.of(present.getFirst()).savedStamp() : savedStamp);
    if (canFailOver) {
      handOffIfDue(present.getFirst(), now);
    }
    if (now - repeatedNanos >= REPEAT.toNanos()) {
      repeatedNanos = now;
      compareDigests(group, crew.voters());
      assignRoles(present, seen, canFailOver, now);
      shipCheckpoint(group, present, now);
    }
  }

  /// Those heard lately, in the order in which they should stand by.
  private List<Follower> present(RaftGroup group, List<Voter> voters) {
    List<Follower> present =
        group.followers().stream()
            .filter(each -> each.heardWithin(ABSENCE) && voters.contains(each.voter()))
            .toList();
    double fastest =
        present.stream().mapToDouble(each -> Report.of(each).nanosPerByte()).min().orElse(1);
    for (Follower follower : present) {
      Report report = Report.of(follower);
      Voter voter = follower.voter();
      if (Roles.isSpared(
          spared.contains(voter), report.overloaded(), report.nanosPerByte() / fastest)) {
        spared.add(voter);
      } else {
        spared.remove(voter);
      }
    }
    return present.stream()
        .sorted(
            comparing((Follower each) -> spared.contains(each.voter()))
                .thenComparing(each -> each.voter().node(), node.roles().preference(group.name())))
        .toList();
  }

  private Seen see(Follower follower, long now) {
    Report report = Report.of(follower);
    if (report.stamp() >= 0 && report.savedStamp() > restartStamp) {
      digests.add(follower.voter(), report.stamp(), report.digest());
    }
    boolean ready = report.mark() != RoleOrders.NO_ENTRY && takeover.isWithinLimit(report);
    if (ready) {
      readyNanos.put(follower.voter(), now);
    }
    boolean warm =
        ready && report.stamp() >= 0 && takeover.lagNanos(report, now) <= LEFT_BEHIND.toNanos();
    return new Seen(follower.voter(), report.judges(), warm, report.savedStamp() >= savedStamp);
  }

  /// Whether a standby has only lately got more to do than it may.
  private boolean holdsBack(Follower follower, long now) {
    Long ready = readyNanos.get(follower.voter());
    return ready != null
        && ready != now
        && now - ready <= LEFT_BEHIND.toNanos()
        && Report.of(follower).mark() != RoleOrders.NO_ENTRY;
  }

  private void orderCheckpoint(
      List<Follower> present, List<Seen> seen, boolean canFailOver, long now) {
    Checkpoints checkpoints = machine.checkpoints();
    boolean sound = canFailOver && verdict instanceof DigestCheck.Agreed;
    boolean confirmed = sound && seen.stream().anyMatch(each -> each.judges() && each.warm());
    boolean full =
        rounds.isFull(progress.load(), now)
            && (confirmed || (sound && rounds.standbyRests()))
            && takeover.isWorthResting(Report.of(present.getFirst()))
            && seen.stream().allMatch(Seen::hasCheckpoint);
    if (ordering.isDone()
        && !checkpoints.isOwed()
        && (full || checkpoints.isWanted() || savedStamp <= restartStamp)) {
      boolean audit = seen.stream().anyMatch(Seen::judges);
      ordering = shard.log(new Command.Checkpoint(full || checkpoints.cuts(), audit));
      orderedNanos = now;
      rounds.onEnd(progress.load(), confirmed, now);
    }
  }

  private void handOffIfDue(Follower standby, long now) {
    Report report = Report.of(standby);
    boolean isFar = node.roles().areInDifferentRacks(node.self(), standby.voter().node());
    handOffs.look(report, isFar, now);
    if (verdict instanceof DigestCheck.Agreed && rests(standby, now)) {
      handOffs.sendIfDue(
          report, now, () -> machine.sender().send(standby.voter().node(), report.reachedStamp()));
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
    } else if (verdict instanceof DigestCheck.NoMajority) {
      LOG.error("No majority of {} agrees, so all go on from the owner's state", group.name());
      restartStamp = progress.stamp();
      digests = new DigestCheck();
      verdict = new DigestCheck.Agreed();
    }
  }

  private void assignRoles(List<Follower> present, List<Seen> seen, boolean canFailOver, long now) {
    Need need;
    if (verdict instanceof DigestCheck.Undecided) {
      need = Need.EVERY_JUDGE;
    } else if (!canFailOver && now - startNanos < ABSENCE.toNanos()) {
      return; // The others may not have answered a new owner yet.
    } else if (!canFailOver) {
      need =
          !present.isEmpty() && checksAlone(present.getFirst(), now) ? Need.STANDBY : Need.NO_JUDGE;
    } else if (rests(present.getFirst(), now)) {
      need = Need.NO_JUDGE;
    } else {
      need = (node.cores().hasSurplus() && spared.isEmpty()) ? Need.ANY_STANDBY : Need.STANDBY;
    }
    for (int i = 0; i < present.size(); i++) {
      Report report = Report.of(present.get(i));
      long mark;
      if (report.savedStamp() <= restartStamp) {
        mark = RoleOrders.NO_ENTRY;
      } else if (Roles.shouldJudge(seen.get(i), seen, need)) {
        mark = RoleOrders.EVERY_ENTRY;
      } else if (i == 0 && canFailOver && takeover.workNanos(report) < Long.MAX_VALUE) {
        mark =
            node.rest() == Rest.ALWAYS
                ? takeover.stampBefore(FORCED_TRAIL, now)
                : handOffs.isUnderWay() ? 0 : takeover.mark(report, now);
      } else {
        mark = RoleOrders.NO_ENTRY;
      }
      if (mark != report.mark()) {
        node.roles().send(present.get(i).voter().node(), shard.group(), mark);
      }
    }
  }

  /// Whether a follower that could not be elected judges all the same, so that a wrong owner is
  /// noticed. The survivors have more to do as it is, so it must cost them little.
  private boolean checksAlone(Follower follower, long now) {
    Report report = Report.of(follower);
    return (report.judges() || now - couldFailOverNanos > OUTAGE.toNanos())
        && !report.overloaded()
        && !node.cores().hasSurplus()
        && takeover.isWorthResting(report)
        && takeover.coreShare(now) < (report.judges() ? 2 : 1) * SPARE_CORE_SHARE;
  }

  /// A round that is judged in full begins for the standby once it has the checkpoint.
  private boolean rests(Follower standby, long now) {
    Report report = Report.of(standby);
    boolean awaitsCheckpoint =
        report.rests()
            && now - orderedNanos < ABSENCE.toNanos()
            && (!ordering.isDone() || machine.checkpoints().isOwed());
    return (rounds.standbyRests() || awaitsCheckpoint)
        && (takeover.isWorthResting(report) || handOffs.pay(report, now));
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
            || lacking.stream().noneMatch(each -> Report.of(each).judges());
    if (!doubted && (confirmed || now - savedNanos > LEFT_BEHIND.toNanos())) {
      lacking.forEach(follower -> group.offerCheckpoint(follower.voter()));
    }
  }
}
