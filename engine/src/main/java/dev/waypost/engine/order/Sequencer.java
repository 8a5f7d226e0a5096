package dev.waypost.engine.order;

import static dev.waypost.model.Position.ABSENT;
import static java.util.Objects.requireNonNull;

import dev.waypost.engine.clock.Timeline;
import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.recall.Verdict;
import dev.waypost.engine.sequence.Doubted;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Gap;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Ledger.Awaited;
import dev.waypost.engine.sequence.Link;
import dev.waypost.engine.sequence.Recent;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.GapNotes;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.LonePositions;
import dev.waypost.engine.state.Trait;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.shape.Ground;
import dev.waypost.model.Provision;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Puts each device's positions in order for the [Timeline], once each, whatever its counter and
/// clock do.
///
/// A device's past is a list of runs with holes between them. A position that goes on from the last
/// of them, the front, is judged at once, and one that lies in any of them is a copy. [Intake]
/// chains all others into held runs. Their [Placement] is the one that [Costs] least. Those ahead
/// of the front are judged when [Patience] allows, and the rest go to the [Past].
public final class Sequencer {
  /// Stands for the present when no more positions will come.
  public static final long END_OF_TIME = Limits.NEVER - 1;

  /// Judging so many held positions may be left to a later tick.
  private static final int LONG_BACKLOG = 16;

  private static final int MOST_FAILURES = 2;

  private final World world;
  private final Timeline timeline;
  private final Front front;
  private final Past past;
  private final Intake intake;
  private final Inquiries inquiries;
  private final Vetting vetting;
  private final Upload upload;
  private final InStep inStep;
  private final SteadyUpload steadyUpload;
  private final SmallGaps smallGaps;
  private final LoneGap loneGap;

  public Sequencer(World world, Timeline timeline, LateVisits lateVisits) {
    this.world = world;
    this.timeline = timeline;
    smallGaps = lateVisits.smallGaps;
    front = new Front(world, timeline, lateVisits);
    past = new Past(world, lateVisits);
    intake = new Intake(world, front, past);
    inquiries = new Inquiries(world);
    vetting = new Vetting(world);
    upload = new Upload(world, front);
    inStep = new InStep(world, front);
    loneGap = new LoneGap(world, timeline, smallGaps);
    steadyUpload = new SteadyUpload(world, front);
  }

  /// Whether a position follows the device's last, with nothing unusual in the way.
  public static boolean isNext(Device device, Fix fix) {
    int flags = device.flags() & (Device.BUSY | Device.GAPS | Device.STARTED | Device.BY_TIME);
    boolean follows =
        flags == Device.STARTED
            ? fix.seq == device.seq() + 1
            : flags == (Device.STARTED | Device.BY_TIME) && isNextByTime(device, fix);
    return follows && isOfEpoch(device, fix);
  }

  /// Whether a position's sender gives no other `epoch` than it did for the device's last.
  public static boolean isOfEpoch(Device device, Fix fix) {
    return isOfEpoch(device, fix.epoch);
  }

  public static boolean isOfEpoch(Device device, long epoch) {
    return epoch == ABSENT || Ledgers.tagOf(epoch) == Trait.SENDERS_EPOCH.of(device);
  }

  private static boolean isNextByTime(Device device, Fix fix) {
    long step = fix.seq - device.seq();
    return fix.byTime
        && step > 0
        && step <= Limits.HOUR
        && Habits.isTimely(device, step)
        && !HiddenGaps.mayLieBefore(device, fix, step)
        && !(step >= Limits.SMALL_GAP_SPAN_MILLIS
            && Habits.hasRested(device)
            && Ground.meters(device.lonE7(), device.latE7(), fix.lonE7, fix.latE7)
                > Rhythm.REST_METERS)
        && fix.arrivedAt - device.heardAt() - step <= Limits.SMALL_GAP_SPAN_MILLIS;
  }

  /// Takes a position if it only makes an upload longer, and returns whether it did. The device's
  /// waits are then as they were.
  public boolean goesOn(Device device, Fix fix) {
    return steadyUpload.goesOn(device, fix);
  }

  public void arrive(Device device, Fix fix) {
    if (isNext(device, fix) && timeline.passIfPlain(device, fix)) {
      return;
    }
    if (!device.has(Device.STARTED) && front.beginIfPlain(device, fix)) {
      return;
    }
    if (Mishaps.isRepeat(device, fix)) {
      world.count(Counter.DUPLICATES);
      return;
    }
    steadyUpload.end();
    if ((InStep.mayTake(device, fix) && takeInStep(device, fix)) || upload.goesOn(device, fix)) {
      return;
    }
    upload.end();
    Ledger ledger = openFully(device);
    if (ledger.doubted == null) {
      long turns = ledger.turns;
      take(device, ledger, fix, Recent.hash(fix), null, device.now());
      if (ledger.turns == turns + 1) {
        upload.begin(device, ledger, fix);
      }
    } else {
      vetting.setAside(device, ledger, Doubted.Entry.of(fix, Recent.hash(fix)));
    }
    Ledgers.close(device, ledger);
  }

  private void endUploads() {
    upload.end();
    steadyUpload.end();
  }

  /// The device's ledger, with all that was left out while it was [InStep].
  private Ledger openFully(Device device) {
    Ledger ledger = Ledgers.open(device);
    smallGaps.open(device);
    inStep.catchUpHashes(ledger);
    return ledger;
  }

  private boolean takeInStep(Device device, Fix fix) {
    if (loneGap.take(device, fix)) {
      if (fix.seq == device.seq()) {
        attend(device, device.now());
      }
      return true;
    }
    long seq = fix.seq;
    long timeMillis = fix.timeMillis;
    Gaps.Sent sent = Gaps.Sent.with(fix);
    Ledger ledger = Ledgers.open(device);
    Intake.Taken taken = inStep.take(device, ledger, fix);
    if (taken == null) {
      return false;
    }
    upload.end();
    List<Run> line = ledger.held.all();
    Gaps.note(device, ledger, line, taken, sent, past.costs(device, ledger));
    if (taken.run() != null && seq == line.getLast().lastSeq) {
      device.set(Device.SWEEP_SOON, false);
    }
    advance(device, ledger, line, device.now(), true);
    world.count(Counter.WAITED, taken.run() != null && ledger.waiting > 0 ? 1 : 0);
    ledger.unheard.heardMillis = device.wallAt(fix);
    Ledgers.close(device, ledger);
    steadyUpload.begin(device, ledger, seq, timeMillis);
    return true;
  }

  /// The same as [#arrive] for a straggler that has been judged in its place, and can show no late
  /// visit.
  public void arriveMended(Device device, Fix fix) {
    if (GapNotes.has(device)) {
      smallGaps.fill(device, fix);
      return;
    }
    if (!Mishaps.isSound(device, fix)) {
      arrive(device, fix);
      return;
    }
    endUploads();
    Ledger ledger = openFully(device);
    if (past.fill(device, ledger, Front.runOf(device, fix, ledger.turns + 1))) {
      ledger.turns++;
      ledger.unheard.heardMillis = device.wallAt(fix);
    } else {
      take(device, ledger, fix, Recent.hash(fix), null, device.now());
    }
    Ledgers.close(device, ledger);
  }

  /// Takes a position that was set aside as if its answer had come at once.
  private void takeAgain(Device device, Ledger ledger, Doubted.Entry entry, Verdict verdict) {
    Fix fix = entry.fix();
    fix.floor = entry.floor();
    long then = Math.min(device.now(), fix.arrivedAt);
    if (ledger.deadline <= then) {
      settle(device, ledger, then);
    }
    take(device, ledger, fix, entry.hash(), verdict, then);
    if (!Vetting.wasDismissed(fix, entry.hash())) {
      world.late.dateBack(device, fix);
    }
  }

  private void take(
      Device device, Ledger ledger, Fix fix, long hash, @Nullable Verdict verdict, long now) {
    Floors.dropIfOfOtherCount(device, ledger, fix);
    if (verdict == null) {
      Unnumbered.note(world, device, ledger, fix);
    }
    Gaps.Sent sent = Gaps.Sent.with(fix);
    long epoch = fix.epoch;
    long turns = ledger.turns;
    long late = world.counts[Counter.LATE.ordinal()];
    boolean waited = false;
    boolean repeated = verdict == Verdict.COPY || ledger.recent.contains(hash);
    world.meter.chargeWork(device, Effort.ofTaking(ledger));
    if (!repeated && !world.has(Provision.LIVE_REQUESTS_KEEP_THEIR_ORDER)) {
      endHiddenWaits(device, ledger, fix);
    }
    Intake.Taken taken = intake.take(device, ledger, fix, hash, verdict);
    if (taken.equals(Intake.Taken.SET_ASIDE)) {
      return;
    }
    if (ledger.interrupted == null
        && !ledger.held.isEmpty()
        && (taken.isNew() || sent.floor() != ABSENT)) {
      List<Run> line =
          past.sort(device, ledger, now, taken.run() == null ? ledger.front() : taken.run());
      if (world.has(Provision.STATED_ORDER_IS_KEPT)) {
        taken = taken.foundIn(line, fix.seq);
      }
      Gaps.note(device, ledger, line, taken, sent, past.costs(device, ledger));
      Run run = taken.run();
      waited =
          run != null
              && (line.contains(run)
                  || (taken.isNew() && line.stream().anyMatch(other -> other.lastTurn > turns)));
      if (waited && fix.seq == line.getLast().lastSeq && !Tracker.isUnusable(device, fix)) {
        device.set(Device.SWEEP_SOON, false); // A newest position ends a silence, held or not.
      }
      if (run != null && !past.isPlainlyAhead(device, ledger, run)) {
        past.report(device, fix, run);
      }
      advance(device, ledger, line, now);
      world.count(Counter.WAITED, waited && ledger.waiting > 0 ? 1 : 0);
    } else if (ledger.held.isEmpty()) {
      advance(device, ledger, past.sort(device, ledger, now, null), now);
    }
    fix.epoch = epoch;
    if ((waited && ledger.awaited != Awaited.PROOF)
        || ledger.interrupted != null
        || (verdict == Verdict.COPY && !fix.ownTime && world.has(Provision.COPIES_PROVE_NO_COUNT))
        || world.counts[Counter.LATE.ordinal()] > late) {
      ledger.unheard.fixes.clear();
    } else if (world.hasTrueClock
        && !(repeated
            && (fix.byTime || (fix.ownTime && world.has(Provision.STRAYS_BEGIN_NO_EPOCH))))
        && Hearing.note(
            device, ledger, fix, turns, taken.run() != null && inquiries.mayBeCopy(ledger, fix))) {
      judgeUnheard(device, ledger);
    }
    ledger.unheard.heardMillis = device.wallAt(fix);
    vetting.reviewDismissed(device, ledger);
  }

  /// Judges what waits only for [HiddenGaps], if a position shows a fault. It is sound, and the
  /// search for that one's place must not move it. A [LiveOrder] needs no such haste.
  private void endHiddenWaits(Device device, Ledger ledger, Fix fix) {
    if (ledger.held.isEmpty()
        || !ledger.held.last().mayHideGap()
        || ledger.front() == null
        || ledger.unruly > 0
        || past.costs(device, ledger)
            .goesOn(ledger.judged.getLast(), Front.runOf(device, fix, 0))) {
      return;
    }
    for (Run run : ledger.nearest()) {
      if (ledger.interrupted != null
          || run.seen
          || !ledger.held.contains(run)
          || !HiddenGaps.areAwaited(run, Habits.rhythm(device))
          || !Habits.rhythm(device).adjoins(ledger.judged.getLast(), run)) {
        continue;
      }
      release(device, ledger, List.of(run), false);
    }
  }

  /// Judges the unheard positions as they came, after all that was waiting ahead of them.
  private void judgeUnheard(Device device, Ledger ledger) {
    List<Fix> fixes = List.copyOf(ledger.unheard.fixes);
    ledger.held.all().stream()
        .filter(ledger.unheard::covers)
        .forEach(run -> past.withdraw(device, ledger, run));
    advance(device, ledger, past.sort(device, ledger, END_OF_TIME, null), END_OF_TIME);
    if (ledger.interrupted != null) {
      return;
    }
    // What is still unproven came before them, so it cannot follow them.
    ledger.held.all().forEach(run -> past.drop(device, ledger, run));
    ledger.replayed = null;
    for (Fix fix : fixes) {
      ledger.recent.add(Recent.hash(fix), ++ledger.turns);
      if (ledger.ignoresCounter && fix.ownTime) {
        fix.ignoreCounter();
      }
      Run position = Front.runOf(device, fix, ledger.turns);
      boolean ties = ledger.judged.getLast().tiesWith(position);
      ledger.sticks |= ties;
      front.take(device, ledger, fix, position, ties);
    }
    ledger.wary = Recent.MOST;
    advance(device, ledger, past.sort(device, ledger, device.now(), null), device.now());
  }

  /// When [#attend] has something to do, by the operator's clock.
  public static long deadline(Device device) {
    if (!device.has(Device.BUSY)) {
      return device.has(Device.GAPS) ? LoneGap.deadline(device) : Limits.NEVER;
    }
    Ledger ledger = device.ledger();
    if (ledger.doubted != null) {
      return Vetting.deadline(ledger.doubted);
    }
    return ledger.interrupted != null
        ? Limits.LONG_AGO
        : Math.min(ledger.deadline, Vetting.dismissedEnd(ledger));
  }

  /// For how long after its last judged position a device went on sending some that await proof.
  /// That time is no silence.
  public static long unprovenMillis(Device device) {
    if (!device.has(Device.BUSY)
        || device.ledger().awaited != Awaited.PROOF
        || !device.follows(Provision.UNPROVEN_POSITIONS_ARE_NO_SILENCE)) {
      return 0;
    }
    long last = device.heardAt();
    for (Run run : device.ledger().nearest()) {
      last = Math.max(last, run.arrivedAt);
    }
    return Math.min(last - device.heardAt(), Limits.LONGEST_WAIT_MILLIS);
  }

  /// Does what is due by `now`. At the end of time, no more positions will come.
  public void attend(Device device, long now) {
    endUploads();
    if (lacksOnlyRoom(device, now)) {
      world.lacksRoom = true;
      return;
    }
    if (LonePositions.has(device) && (deadline(device) > now || loneGap.release(device))) {
      return;
    }
    Ledger ledger = Ledgers.open(device);
    List<Run> line = inStep.line(device, ledger);
    if (line == null) {
      attendFully(device, openFully(device), now);
    } else {
      advance(device, ledger, line, now, true);
    }
    Ledgers.close(device, ledger);
  }

  /// Whether all that is due is a long backlog for which this tick has no room. To put that in
  /// order at each try would make a late shard later.
  private boolean lacksOnlyRoom(Device device, long now) {
    if (world.releasable > 0
        || !device.has(Device.BUSY)
        || !world.has(Provision.HELD_POSITIONS_ARE_BOUNDED)) {
      return false;
    }
    Ledger ledger = device.ledger();
    return ledger.doubted == null
        && ledger.interrupted == null
        && ledger.deadline == ledger.waitEnd
        && ledger.waitEnd > dueBy(ledger, now)
        && ledger.waitEnd <= now
        && Math.min(ledger.letGoAt, Vetting.dismissedEnd(ledger)) > now;
  }

  private void attendFully(Device device, Ledger ledger, long now) {
    vetting.reviewDismissed(device, ledger);
    boolean resumes = ledger.doubted != null;
    vetting.release(
        device, ledger, now, (entry, verdict) -> takeAgain(device, ledger, entry, verdict));
    if (ledger.doubted == null && (!resumes || deadline(device) <= now || now == END_OF_TIME)) {
      settle(device, ledger, now);
    }
  }

  private void settle(Device device, Ledger ledger, long now) {
    boolean going = ledger.interrupted == null || front.resume(device, ledger, false);
    intake.reviewCounter(device, ledger);
    List<Run> line = going ? past.sort(device, ledger, now, arriving(ledger, now)) : List.of();
    advance(device, ledger, line, now);
  }

  /// The latest run of a batch that may not have ended. A look-up can be answered in its midst.
  private static @Nullable Run arriving(Ledger ledger, long now) {
    return ledger.unsettledAt == Limits.NEVER || now >= ledger.letGoAt
        ? null
        : ledger.nearest().stream().max(Comparator.comparingLong(run -> run.lastTurn)).orElse(null);
  }

  /// Keeps a device's notes short.
  public void openFullNotes(Device device) {
    if (GapNotes.has(device) && GapNotes.areFull(device)) {
      smallGaps.open(device);
    }
  }

  /// Forgets the holes whose outages have been forgotten.
  public static void tidy(Device device) {
    if (device.has(Device.LEDGER)) {
      Ledgers.close(device, Ledgers.open(device));
    }
  }

  /// Takes up the first few positions of a new count without waiting for more, and returns whether
  /// there were any.
  public boolean believeRestart(Device device) {
    if (!device.has(Device.BUSY)
        || device.ledger().awaited != Awaited.PROOF
        || device.ledger().doubted != null) {
      return false;
    }
    Ledger ledger = device.ledger();
    List<Run> line = past.sort(device, ledger, device.now(), null);
    Run last = requireNonNull(ledger.front());
    Costs costs = past.costs(device, ledger);
    boolean believed =
        !line.isEmpty()
            && new Patience(device, ledger, costs, line)
                .isProven(last, costs.rhythm().link(last, line.getFirst()), true);
    if (believed) {
      ledger.held.remove(line.getFirst());
      ledger.interrupted = line.getFirst();
      ledger.awaited = Awaited.NOTHING;
      attend(device, device.now());
    }
    return believed;
  }

  private void advance(Device device, Ledger ledger, List<Run> line, long now) {
    advance(device, ledger, line, now, false);
  }

  /// Judges the runs ahead of the front for as long as none has to wait.
  ///
  /// @param byNumber whether the line is all that is held, and [InStep] has found it sound
  private void advance(Device device, Ledger ledger, List<Run> first, long now, boolean byNumber) {
    List<Run> line = first;
    boolean sound = byNumber;
    long deadline = Limits.NEVER;
    boolean wasUnproven = ledger.awaited == Awaited.PROOF;
    ledger.awaited = Awaited.NOTHING;
    while (!line.isEmpty() && ledger.interrupted == null) {
      deadline = deadlineOf(device, ledger, line, wasUnproven, now);
      wasUnproven = false;
      boolean unsettled = ledger.unsettledAt != Limits.NEVER;
      Run last = ledger.front();
      if (unsettled
          && (last == null
              || Doubts.awaitRest(ledger, Habits.rhythm(device, ledger))
              || Doubts.isInDoubt(ledger, line.getFirst(), Habits.rhythm(device))
              || !Habits.rhythm(device).adjoins(last, line.getFirst()))) {
        deadline = Math.max(deadline, ledger.letGoAt);
      }
      if (deadline > dueBy(ledger, now)) {
        world.lacksRoom |= deadline <= now;
        break;
      }
      deadline = Limits.NEVER;
      if (sound) {
        List<Run> rest = releaseInStep(device, ledger, line);
        sound = rest != null;
        line = rest != null ? rest : past.sort(device, openFully(device), now, null);
      } else {
        if (unsettled) {
          release(device, ledger, line, false);
        } else {
          releaseDue(device, ledger, line, now);
        }
        ledger.awaited = Awaited.NOTHING;
        line =
            ledger.interrupted == null
                ? past.sort(device, ledger, now, unsettled ? ledger.front() : null)
                : List.of();
      }
    }
    inquiries.review(device, ledger);
    boolean waits =
        deadline != Limits.NEVER || ledger.interrupted != null || ledger.letGoAt == Limits.LONG_AGO;
    ledger.waitEnd = deadline;
    ledger.deadline = Math.min(deadline, ledger.letGoAt);
    countWaiting(device, ledger, waits);
    Bundles.tie(world, device, ledger, now);
    if (ledger.interrupted != null) {
      world.meter.putOff(device);
    }
  }

  /// Judges the first run of a sound line if it is in step with the front. Returns the runs that
  /// may follow it now, or null if they need a search.
  private @Nullable List<Run> releaseInStep(Device device, Ledger ledger, List<Run> line) {
    ledger.awaited = Awaited.NOTHING;
    if (!Trail.areInStep(ledger.judged.getLast(), line.getFirst(), Habits.rhythm(device))) {
      return null;
    }
    release(device, ledger, line, true);
    return ledger.interrupted != null || ledger.held.isEmpty()
        ? List.of()
        : inStep.line(device, ledger);
  }

  private long dueBy(Ledger ledger, long now) {
    return world.releasable <= 0 && ledger.held.positions() > LONG_BACKLOG ? Limits.LONG_AGO : now;
  }

  /// Judges the first run of a line, and those after it that need not wait. Nothing has come since
  /// they were placed, so they keep their places, unless runs were left out between them.
  private void releaseDue(Device device, Ledger ledger, List<Run> line, long now) {
    boolean whole = ledger.held.areFew();
    List<Run> rest = new ArrayList<>(line);
    Run nextByTime;
    do {
      nextByTime = ledger.held.after(rest.getFirst());
      release(device, ledger, rest, false);
      rest.removeIf(run -> !ledger.held.contains(run));
    } while (!rest.isEmpty()
        && ledger.interrupted == null
        && (whole || rest.getFirst() == nextByTime)
        && !Past.isPassed(ledger.front(), rest.getFirst(), past.costs(device, ledger))
        && deadlineOf(device, ledger, rest, false, now) <= dueBy(ledger, now));
  }

  private long deadlineOf(
      Device device, Ledger ledger, List<Run> line, boolean wasUnproven, long now) {
    Run last = ledger.front();
    Run next = line.getFirst();
    Costs costs = past.costs(device, ledger);
    Patience patience = new Patience(device, ledger, costs, line);
    ledger.awaitedSeq = next.firstSeq;
    if (last == null) {
      ledger.awaited = Awaited.EARLIER_POSITIONS;
      return Math.max(patience.firstDeadline(), patience.deadlineWithin());
    }
    Link link = costs.rhythm().link(last, next);
    if (!patience.isProven(last, link, now == END_OF_TIME)) {
      ledger.awaited = Awaited.PROOF;
      return Limits.NEVER;
    }
    next.gap = Gaps.widened(wasUnproven ? next.gap.reopenedAt(device.arrivalAt()) : next.gap, link);
    if (link.hole() != Link.Hole.NONE && costs.rhythm().setsOff(last, next)) {
      next.gap = next.gap.atLeast(Gap.Kind.SILENT);
    }
    ledger.awaited =
        link.hole() == Link.Hole.OUTAGE
                || (next.gap.kind() == Gap.Kind.FILLING && !patience.isLoss(last, link))
            ? Awaited.OUTAGE
            : Awaited.SMALL_GAP;
    return Math.max(
        Math.max(patience.deadline(last, link), patience.deadlineWithin()),
        Math.max(
            inquiries.deadline(device, ledger, next, costs),
            past.latecomers.deadline(device, ledger, line)));
  }

  private void release(Device device, Ledger ledger, List<Run> line, boolean sound) {
    if (past.latecomers.takeUnproven(device, ledger, line)) {
      return;
    }
    Run last = ledger.front();
    Run next = line.getFirst();
    Costs costs = past.costs(device, ledger);
    if (last != null
        && new Patience(device, ledger, costs, line)
            .isUnfilledOutage(last, costs.rhythm().link(last, next))) {
      Habits.noteUnfilled(device);
    }
    DroppedTrack.nameIfUnproven(world, device, ledger, next, costs);
    ledger.held.remove(next);
    for (Run other : next.byTime || next.loose ? ledger.nearest() : List.<Run>of()) {
      if (next.spans(other)
          && (other.isBlind()
              || (other.seen && !line.contains(other) && Copies.source(ledger, other) == null))) {
        ledger.held.remove(other);
        next.absorb(other, costs.rhythm().intervalMillis(), world.spill);
      }
    }
    ledger.interrupted = next;
    front.resume(device, ledger, sound);
  }

  private void countWaiting(Device device, Ledger ledger, boolean waits) {
    int waiting = waits ? ledger.heldPositions() : 0;
    world.count(Counter.HELD, (long) waiting - ledger.waiting);
    ledger.waiting = waiting;
    device.set(Device.GAPS, waits);
  }

  /// After judging a device failed, has it try again. If it keeps failing with none of its held
  /// positions taken, they are given up.
  public void recover(Device device) {
    endUploads();
    if (!device.has(Device.BUSY | Device.GAPS)) {
      return;
    }
    Ledger ledger = Ledgers.open(device);
    ledger.failures = ledger.failedWith == ledger.heldPositions() ? ledger.failures + 1 : 1;
    if (ledger.failures > MOST_FAILURES) {
      ledger.held.all().forEach(ledger.held::remove);
      ledger.interrupted = null;
      ledger.doubted = null;
    }
    ledger.failedWith = ledger.heldPositions();
    ledger.deadline = ledger.failedWith > 0 ? Limits.LONG_AGO : Limits.NEVER;
    countWaiting(device, ledger, ledger.failedWith > 0);
  }
}
