package dev.waypost.cluster.shard;

import static java.util.Comparator.comparing;

import dev.waypost.cluster.raft.Follower;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.Voter;
import dev.waypost.cluster.shard.Roles.Need;
import dev.waypost.cluster.shard.Roles.Seen;
import dev.waypost.cluster.shard.ShardMachine.Progress;
import dev.waypost.model.SlotRange;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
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

  /// A follower hears of a commit with the next entry, and tells of it with the one after.
  private static final Duration IN_STEP = Duration.ofMillis(600);

  /// A lone keeper loads an engine only after this, when a restart or a failover would be over.
  private static final Duration OUTAGE = Duration.ofSeconds(10);

  private final ShardMachine machine;
  private final Shard shard;
  private final Surroundings node;
  private final Voter self;
  private final Takeover takeover;
  private final HeadStart headStart;
  private final long startNanos;

  /// When each follower last had no more to do than a takeover has time for.
  private final Map<Voter, Long> readyNanos = new HashMap<>();

  private final Shipping shipping = new Shipping();
  private final Set<Voter> spared = new HashSet<>();
  private Progress progress;
  private CompletableFuture<Void> ordering = CompletableFuture.completedFuture(null);
  private DigestCheck digests = new DigestCheck();
  private DigestCheck.Verdict verdict = new DigestCheck.Agreed();
  private long couldFailOverNanos;
  private long lookedNanos;
  private long repeatedNanos;

  /// A vote failed here. Followers judge again once they have a later checkpoint of the owner's.
  private long restartStamp = -1;

  private boolean standbyKeepsUp = true;
  private @Nullable SplitRunUp runUp;

  /// The shard's, when that began.
  private SlotRange runUpSlots = SlotRange.ALL;

  public Followers(ShardMachine machine, Shard shard, Surroundings node, Voter self, long now) {
    this.machine = machine;
    this.shard = shard;
    this.node = node;
    this.self = self;
    progress = machine.progress();
    startNanos = now;
    headStart = new HeadStart(now);
    takeover = new Takeover(node.cores().speed(), progress, now);
    couldFailOverNanos = now;
    lookedNanos = now;
    repeatedNanos = now;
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

  /// Completes once a split would be quick, or is not worth waiting for. It fails if the owner
  /// stops.
  public synchronized CompletableFuture<Void> prepareToSplit(long now) {
    if (shard.devices() < Shard.LARGE_DEVICES) {
      return CompletableFuture.completedFuture(null);
    }
    if (runUp == null || runUp.isStale(now) || !runUpSlots.equals(shard.slots())) {
      runUpSlots = shard.slots();
      runUp = new SplitRunUp(progress.stamp(), now);
    }
    return runUp.ready();
  }

  /// The owner has stopped.
  public synchronized void stop(Exception why) {
    if (runUp != null) {
      runUp.ready().completeExceptionally(why);
    }
  }

  private void endRunUp() {
    if (runUp != null) {
      runUp.ready().complete(null);
      runUp = null;
    }
  }

  /// To be called several times a second. It does not block.
  public synchronized void look(Crew crew, long now) {
    if (now - lookedNanos < INTERVAL.toNanos()) {
      return;
    }
    lookedNanos = now;
    RaftGroup group = machine.group();
    List<Follower> present = present(group, crew.voters());
    Checkpoints checkpoints = machine.checkpoints();
    if (!runUpSlots.equals(shard.slots()) && !checkpoints.hasUnsavedSplit()) {
      endRunUp(); // The witnesses may go.
    }
    boolean splitsSoon = runUp != null && !runUp.ready().isDone();
    shipping.follow(
        checkpoints.savedStamp(),
        splitsSoon ? checkpoints.savedStamp() : checkpoints.neededStamp(),
        progress.checkpointBytes(),
        now);
    List<Seen> seen = present.stream().map(follower -> see(follower, now)).toList();
    boolean canFailOver = Roles.canFailOver(seen.size(), crew.voters().size());
    couldFailOverNanos = canFailOver ? now : couldFailOverNanos;
    standbyKeepsUp =
        !canFailOver || crew.answering().stream().noneMatch(follower -> holdsBack(follower, now));
    if (runUp != null) {
      boolean isCalm =
          !node.cores().isLiveLate()
              && present.stream().noneMatch(each -> Report.of(each).overloaded());
      runUp.look(shipping.savedStamp(), seen, isCalm, splitsSoon && isSettled(crew, now), now);
    }
    orderCheckpoint(present, seen, now);
    if (now - repeatedNanos >= REPEAT.toNanos()) {
      repeatedNanos = now;
      compareDigests(group, crew.voters());
      assignRoles(present, seen, canFailOver, now);
      shipCheckpoint(group, present, seen, now);
      // The witnesses have just been told what they are, and so write the segment too.
      if (runUp != null && runUp.wantsCut() && ordering.isDone()) {
        runUp.onCutOrdered(now);
        ordering = shard.log(new Command.Cut());
      }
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
    boolean ready = report.judges() && takeover.isWithinLimit(report);
    if (ready) {
      readyNanos.put(follower.voter(), now);
    }
    boolean warm =
        ready && report.stamp() >= 0 && takeover.lagNanos(report, now) <= LEFT_BEHIND.toNanos();
    boolean precedes =
        node.roles().preference(shard.group()).compare(follower.voter().node(), self.node()) < 0;
    return new Seen(
        follower.voter(),
        precedes,
        report.judges(),
        warm,
        report.savedStamp() >= shipping.savedStamp());
  }

  /// Whether a standby has only lately got more to do than it may.
  private boolean holdsBack(Follower follower, long now) {
    Long ready = readyNanos.get(follower.voter());
    return ready != null
        && ready != now
        && now - ready <= LEFT_BEHIND.toNanos()
        && Report.of(follower).judges();
  }

  /// See [SplitRunUp#look].
  private boolean isSettled(Crew crew, long now) {
    long written = ordering.isDone() ? SplitRunUp.writtenStamp(shard.history()) : 0;
    return written > 0
        && crew.allKeepUp(machine.group().appliedIndex())
        && crew.answering().stream()
            .filter(Crew::holdsEngine)
            .map(Report::of)
            .allMatch(
                each ->
                    each.writtenStamp() >= written
                        && takeover.lagNanos(each, now) <= IN_STEP.toNanos());
  }

  /// An heir that has not begun gets none while either node keeps positions waiting.
  private boolean wantsHeadStart(List<Follower> present, List<Seen> seen, long now) {
    Seen heir = seen.stream().filter(Seen::precedes).max(comparing(Seen::judges)).orElse(null);
    if (heir == null) {
      return headStart.isWanted(-1, false, now);
    }
    Report report = Report.of(present.get(seen.indexOf(heir)));
    long from = Math.max(report.reachedStamp(), shipping.savedStamp());
    boolean needless =
        takeover.isWithinLimit(report)
            || (!heir.judges()
                && (takeover.loadsQuickly(report)
                    || report.overloaded()
                    || node.cores().isLiveLate()));
    return headStart.isWanted(
        needless ? 0 : Math.max(0, progress.stamp() - from), heir.judges(), now);
  }

  private boolean awaitsHeadStart(Seen follower, long now) {
    return follower.precedes()
        && !follower.judges()
        && headStart.isOnItsWay(shipping.savedStamp(), now);
  }

  private void orderCheckpoint(List<Follower> present, List<Seen> seen, long now) {
    boolean forHeir = wantsHeadStart(present, seen, now);
    Checkpoints checkpoints = machine.checkpoints();
    boolean beforeSplit = runUp != null && runUp.wantsCheckpoint(checkpoints.savedStamp());
    CheckpointTurns turns = node.cores().checkpoints();
    boolean writes = !ordering.isDone() || checkpoints.isOwed();
    turns.note(shard.group(), writes, now);
    if (!writes
        && (shipping.savedStamp() <= restartStamp
            || forHeir
            || ((beforeSplit || checkpoints.isWanted() || trailsFollower(present))
                && turns.mayBegin(shard.group(), node.cores().isLiveLate(), now)))) {
      if (forHeir) {
        headStart.onOrdered(progress.stamp(), now);
      }
      boolean audit = seen.stream().anyMatch(Seen::judges);
      ordering = shard.log(new Command.Checkpoint(beforeSplit || checkpoints.cuts(), audit));
    }
  }

  /// Whether a follower has a later checkpoint than this owner, as one does that has handed over
  /// before it could send its own.
  private boolean trailsFollower(List<Follower> present) {
    long own = machine.checkpoints().savedStamp();
    return present.stream()
        .mapToLong(each -> Report.of(each).savedStamp())
        .anyMatch(stamp -> stamp > own && stamp <= progress.stamp());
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
    } else {
      need = Need.STANDBY;
    }
    boolean splitsSoon = runUp != null && runUp.wantsJudge(now);
    for (int i = 0; i < present.size(); i++) {
      Report report = Report.of(present.get(i));
      boolean mayBegin = seen.get(i).hasCheckpoint() || report.judges();
      Need own = splitsSoon && mayBegin ? Need.EVERY_JUDGE : need;
      Role role =
          report.savedStamp() > restartStamp ? Roles.roleOf(seen.get(i), seen, own) : Role.KEEPER;
      if (role != (report.judges() ? Role.STANDBY : Role.KEEPER)
          && !(role == Role.HEIR && awaitsHeadStart(seen.get(i), now))) {
        double coreShare =
            Math.max(
                takeover.coreShare(now),
                takeover.loadsQuickly(report) ? 0 : Admission.LIGHT_CORE_SHARE);
        node.roles()
            .send(
                present.get(i).voter().node(),
                shard.group(),
                new Admission.Order(role, coreShare),
                shard.footprint().bytes());
      }
    }
  }

  /// Whether a follower that could not be elected judges all the same, so that a wrong owner is
  /// noticed. The survivors have more to do as it is, so the shard must be light. It may then grow
  /// to twice that.
  private boolean checksAlone(Follower follower, long now) {
    Report report = Report.of(follower);
    return (report.judges() || now - couldFailOverNanos > OUTAGE.toNanos())
        && !report.overloaded()
        && !node.cores().hasSurplus()
        && takeover.loadsQuickly(report)
        && takeover.coreShare(now) < (report.judges() ? 2 : 1) * Admission.LIGHT_CORE_SHARE;
  }

  /// A keeper that took a wrong checkpoint would side with the owner that wrote it.
  private void shipCheckpoint(RaftGroup group, List<Follower> present, List<Seen> seen, long now) {
    long savedStamp = shipping.savedStamp();
    List<Report> reports = present.stream().map(Report::of).toList();
    shard.history().setSharedStamp(shipping.sharedStamp());
    boolean doubted =
        verdict instanceof DigestCheck.Undecided
            || (verdict instanceof DigestCheck.OddOneOut(Voter odd, long _) && odd.equals(self));
    boolean confirmed =
        digests.agreedStamp() >= savedStamp
            || reports.stream().noneMatch(each -> each.judges() && each.savedStamp() < savedStamp);
    if (doubted || (!confirmed && now - shipping.savedNanos() <= LEFT_BEHIND.toNanos())) {
      return;
    }
    for (int i = 0; i < present.size(); i++) {
      boolean stays =
          i > 0 && !seen.get(i).precedes() && reports.get(i).savedStamp() > restartStamp;
      if (shipping.isFor(reports.get(i), stays, reports, now)
          && !awaitsHeadStart(seen.get(i), now)) {
        group.offerCheckpoint(present.get(i).voter());
      }
    }
  }
}
