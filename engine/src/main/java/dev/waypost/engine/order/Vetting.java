package dev.waypost.engine.order;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.recall.LookUp;
import dev.waypost.engine.recall.Recall;
import dev.waypost.engine.recall.Sighting;
import dev.waypost.engine.recall.Verdict;
import dev.waypost.engine.sequence.Doubted;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Recent;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A position that lies inside a judged run is nearly always a copy. But while a device's counter
/// or clock is going wrong, a new one can land there too. It is then set aside and looked up, and
/// comes again with a [Verdict]. Later positions queue behind it, so that it does not matter how
/// long the answer takes. At all other times a repeat costs no look-up.
final class Vetting {
  /// So many of the latest judged runs are searched for a fault.
  private static final int LATEST_RUNS = 8;

  /// A new count shows by one of so many, since the very first may be lost.
  private static final int FIRST_POSITIONS = 32;

  /// An ordinary retry goes no further back.
  private static final int RETRIED_POSITIONS = 32;

  private final World world;

  Vetting(World world) {
    this.world = world;
  }

  /// Whether a position that may be a copy from `source` is to be looked up.
  boolean doubts(Device device, Run position, Run source, Costs costs) {
    Ledger ledger = device.ledger();
    if (position.timeless) {
      return mayProveCount(ledger, position, costs);
    }
    if (!canBeLookedUp(position)
        || Copies.isDue(ledger, position, costs)
        || source.endsWith(position)) {
      return false;
    }
    if (mayStartAfresh(ledger, source, position, costs) || costs.isNextInTurn(position)) {
      return true;
    }
    Run front = requireNonNull(ledger.front());
    boolean mayBeBacklog =
        LateVisits.isComing(device)
            || (source != front && endsSilence(position, costs))
            || mayCoverHole(source, costs);
    return (mayBeBacklog && hasHadFault(ledger, costs)) || holdsFault(ledger, costs);
  }

  /// Whether a position with no time would join a new count, or be the last that one needs. A
  /// receiver that holds its place has the same one again, so that shows no copy.
  private boolean mayProveCount(Ledger ledger, Run position, Costs costs) {
    return world.has(Provision.COPIES_PROVE_NO_COUNT)
        && world.askers.answered
        && Run.isKnown(position.fromPlace)
        && position.fromPlace != ledger.judged.getLast().toPlace
        && (holdsFault(ledger, costs)
            || (!ledger.unheard.fixes.isEmpty()
                && ledger.unheard.alone == Patience.RELAPSE_POSITIONS - 1));
  }

  /// Whether a position that fits a former count is timed just after the front, and so is to be
  /// looked up. Coming at its turn would show it to be new, but a stall takes that away.
  boolean mayBeNext(Ledger ledger, Run position, Costs costs) {
    Run front = ledger.front();
    return front != null
        && ledger.replayed == null
        && canBeLookedUp(position)
        && position.fromMillis > front.toMillis
        && position.fromMillis <= front.toMillis + costs.rhythm().reachMillis();
  }

  /// Whether a counted position would pass for new, though a run has its number and its time
  /// between its ends. It keeps the front's rhythm, or is off the beat of that late run.
  boolean mayBeRetry(Device device, Run position, Costs costs) {
    if (position.byTime || !canBeLookedUp(position) || costs.isCurrent(position)) {
      return false;
    }
    Ledger ledger = device.ledger();
    return (costs.keepsRhythm(position)
            && !costs.rhythm().adjoins(ledger.judged.getLast(), position)
            && Copies.source(ledger, position) != null)
        || Past.isOffBeatOfLate(device, position, costs.rhythm());
  }

  /// Whether a young count after a hole spans more time than its positions took. With a wild first
  /// time, it takes in the times of that hole.
  private static boolean mayCoverHole(Run run, Costs costs) {
    long steps = run.lastSeq - run.firstSeq;
    return run.outage != 0
        && !run.byTime
        && steps < Recent.MOST
        && run.toMillis - run.fromMillis
            > steps * costs.rhythm().intervalMillis() + costs.rhythm().reachMillis();
  }

  /// Some trackers start their counter and their clock from the same values each time.
  private static boolean mayStartAfresh(Ledger ledger, Run source, Run position, Costs costs) {
    if (source.beginsWith(position)) {
      return !source.startsAt(position);
    }
    return ledger.replayed == null
        && position.firstSeq <= FIRST_POSITIONS
        && source.lastSeq - position.firstSeq > RETRIED_POSITIONS
        && endsSilence(position, costs);
  }

  /// A link repeats one of the last few positions, and soon.
  static boolean isUnusualRepeat(Run position, Costs costs) {
    long behind = requireNonNull(costs.front()).lastSeq - position.firstSeq;
    return !position.byTime
        && (behind > Limits.SMALL_GAP_POSITIONS || endsSilence(position, costs));
  }

  private static boolean endsSilence(Run position, Costs costs) {
    return position.cameAfterMillis(requireNonNull(costs.front())) > costs.rhythm().reachMillis();
  }

  /// Notes a position that was taken for a copy, because it fits a judged run.
  void noteDismissed(Ledger ledger, Fix fix, Run position, Costs costs) {
    if ((canBeLookedUp(position) || mayCountAgain(ledger, position))
        && isUnusualRepeat(position, costs)
        && !holdsFault(ledger, costs)
        && position.arrivedAt >= ledger.retriesUntil) {
      // Its own hash has been noted, and would make it a known copy.
      ledger.dismissed.add(Doubted.Entry.of(fix, ~Recent.hash(fix)));
    }
  }

  /// Whether a position with no time may be of a count that has gone back to used numbers. The
  /// first of those is within reach of the last place.
  private boolean mayCountAgain(Ledger ledger, Run position) {
    Run front = requireNonNull(ledger.front());
    return canBeLookedUpByNumber(position)
        && front.timeless
        && position.fromPlace != front.toPlace
        && (!ledger.dismissed.isEmpty()
            || Trail.isInReach(front, position, position.cameAfterMillis(front)));
  }

  private boolean canBeLookedUpByNumber(Run position) {
    return position.timeless
        && world.has(Provision.A_FAULT_NEEDS_A_CONTRADICTION)
        && world.askers.answered
        && Run.isKnown(position.fromPlace);
  }

  /// The same for a run that was held in case the first number of a new count came with it.
  void noteDismissed(Device device, Ledger ledger, Run run, Costs costs) {
    if (canBeLookedUpByNumber(run)) {
      run.fixes().forEach(fix -> noteDismissed(ledger, fix, Front.runOf(device, fix, 0), costs));
    }
  }

  /// Forgets those if a position shows that the device has not restarted. Sets them aside, and says
  /// so, if it would take the count on without having shown that.
  boolean questionsDismissed(Device device, Ledger ledger, Run position, Costs costs) {
    Run front = ledger.front();
    if (front == null
        || position.byTime
        || !(canBeLookedUp(position) || canBeLookedUpByNumber(position))) {
      return false;
    }
    if (position.firstSeq < front.lastSeq) {
      return false;
    }
    List<Doubted.Entry> dismissed = ledger.dismissed;
    boolean isLast = front.tiesWith(position) && front.toPlace == position.toPlace;
    if (!isLast && !dismissed.isEmpty() && mayHaveRestarted(ledger, position)) {
      setAsideDismissed(device, ledger);
      return true;
    }
    boolean retryGoesOn =
        isLast
            && (dismissed.isEmpty()
                ? endsSilence(position, costs)
                : dismissed.getLast().fix().seq < front.lastSeq - Limits.SMALL_GAP_POSITIONS - 1);
    ledger.retriesUntil =
        retryGoesOn ? position.arrivedAt + Limits.OUTAGE_WAIT_MILLIS : Limits.LONG_AGO;
    dismissed.clear();
    return false;
  }

  /// Whether a position has the last number at another place, or its clock has fallen behind ours.
  private static boolean mayHaveRestarted(Ledger ledger, Run position) {
    Run front = requireNonNull(ledger.front());
    long lostMillis = position.beatAfterMillis(front) - (position.fromMillis - front.toMillis);
    return position.firstSeq == front.lastSeq
        || (!position.timeless
            && lostMillis > Limits.CLOCK_TOLERANCE_MILLIS
            && ledger.dismissed.size() >= Patience.RELAPSE_POSITIONS);
  }

  /// Sets those aside if a fault has shown since, or nothing has cleared them in time.
  void reviewDismissed(Device device, Ledger ledger) {
    if (ledger.dismissed.isEmpty()) {
      return;
    }
    long cameAt = ledger.dismissed.getLast().fix().arrivedAt;
    boolean wentOn =
        requireNonNull(ledger.front()).arrivedAt > cameAt + Limits.SMALL_GAP_WAIT_MILLIS;
    if ((!wentOn && dismissedEnd(ledger) <= device.now())
        || holdsFault(ledger, Costs.of(world, device, ledger))) {
      setAsideDismissed(device, ledger);
    } else if (wentOn) {
      ledger.dismissed.clear();
    }
  }

  private void setAsideDismissed(Device device, Ledger ledger) {
    ledger.dismissed.forEach(entry -> setAside(device, ledger, entry));
    ledger.dismissed.clear();
  }

  /// When those are looked up if the device has not gone on.
  static long dismissedEnd(Ledger ledger) {
    List<Doubted.Entry> dismissed = ledger.dismissed;
    if (dismissed.size() < Patience.RELAPSE_POSITIONS) {
      return Limits.NEVER;
    }
    Fix first = dismissed.getFirst().fix();
    // With no times, nothing else shows a device to be live whose positions keep coming.
    boolean keepComing =
        !first.ownTime
            && dismissed.getLast().fix().arrivedAt - first.arrivedAt > Limits.SMALL_GAP_WAIT_MILLIS;
    return dismissed.size() < LookUp.MOST_POSITIONS && !keepComing
        ? first.arrivedAt + Limits.OUTAGE_WAIT_MILLIS
        : Limits.LONG_AGO;
  }

  static boolean wasDismissed(Fix fix, long hash) {
    return hash == ~Recent.hash(fix);
  }

  private boolean canBeLookedUp(Run position) {
    return world.askers.answered && position.isTimed() && Run.isKnown(position.fromPlace);
  }

  private static boolean holdsFault(Ledger ledger, Costs costs) {
    return !ledger.held.isEmpty()
        && ledger.nearest().stream().anyMatch(run -> showsFault(ledger, run, costs));
  }

  /// Whether a held run is more than a sound device's news, backlog or repeat.
  private static boolean showsFault(Ledger ledger, Run run, Costs costs) {
    return !run.seen
        && !costs.goesOn(requireNonNull(ledger.front()), run)
        && (hasHadFault(ledger, costs)
            || !(Past.liesInHole(ledger, run, costs)
                || costs.goesOn(run, ledger.judged.getFirst())));
  }

  void setAside(Device device, Ledger ledger, Doubted.Entry entry) {
    Doubted doubted = ledger.doubted == null ? new Doubted() : ledger.doubted;
    ledger.doubted = doubted;
    doubted.add(entry, world.spill);
    world.askers.add(Inquiries.askerOf(device));
  }

  /// Whether a verdict shows that a position is not from `source`. One that is not saved is not, if
  /// that run [would be][#wouldBeSaved]. With no times, it takes another place under the same
  /// number, among positions that the device has not gone on without.
  boolean clears(@Nullable Verdict verdict, @Nullable Run source, Run position, boolean dismissed) {
    if (position.timeless && world.has(Provision.COPIES_PROVE_NO_COUNT)) {
      return dismissed && verdict == Verdict.NEW;
    }
    return verdict == Verdict.NEW
        || (verdict == Verdict.ABSENT
            && source != null
            && wouldBeSaved(source, position.arrivedAt));
  }

  /// Whether a run lost no position, and is young. The look-up tells if it has been dropped even
  /// so.
  private static boolean wouldBeSaved(Run run, long now) {
    return !run.loose && run.firstTurn > 0 && now - run.firstArrivedAt < Limits.HOUR;
  }

  /// By our clock, when the first such run began to come that has the times of some positions.
  private static long originalsSinceMillis(Device device, Fix first, List<Sighting> asked) {
    if (!device.follows(Provision.DROPPED_TRACKS_CLEAR_NO_POSITION)) {
      return Limits.NEVER;
    }
    Ledger ledger = device.ledger();
    return Stream.concat(ledger.judged.stream(), ledger.spent.stream())
        .filter(run -> wouldBeSaved(run, first.arrivedAt))
        .filter(run -> run.fromMillis <= asked.getLast().timeMillis())
        .filter(run -> run.toMillis >= asked.getFirst().timeMillis())
        .mapToLong(run -> first.wallMillis - (first.arrivedAt - run.firstArrivedAt))
        .min()
        .orElse(Limits.NEVER);
  }

  static boolean hasHadFault(Ledger ledger, Costs costs) {
    List<Run> runs = ledger.judged;
    for (int i = Math.max(1, runs.size() - LATEST_RUNS); i < runs.size(); i++) {
      if (!costs.goesOn(runs.get(i - 1), runs.get(i))) {
        return true;
      }
    }
    return false;
  }

  static boolean isAwaited(Ledger ledger) {
    return ledger.doubted != null && ledger.doubted.areAsked();
  }

  /// When the first that is set aside comes again, with an answer or without.
  static long deadline(Doubted doubted) {
    return doubted.areAsked()
        ? doubted.first().arrivedAt + Limits.LONGEST_WAIT_MILLIS
        : Limits.LONG_AGO;
  }

  static LookUp lookUpOf(Device device) {
    Doubted doubted = requireNonNull(device.ledger().doubted);
    boolean byNumber = isByNumber(device, doubted.first());
    List<Sighting> asked = byTime(first(device, doubted, LookUp.MOST_POSITIONS));
    return new LookUp(
        device.operator().name,
        device.name(),
        doubted.first().wallMillis,
        byNumber
            ? doubted.first().wallMillis - Limits.LATE_BACKLOG_MILLIS
            : originalsSinceMillis(device, doubted.first(), asked),
        ~doubted.gone,
        asked.size(),
        byNumber ? Math.max(1, device.ledger().stride()) : device.usualIntervalMillis(),
        byNumber,
        doubted.first().byTime && SoundPast.of(device.ledger(), Habits.rhythm(device)) != null,
        asked);
  }

  private static boolean isByNumber(Device device, Fix fix) {
    return !fix.ownTime && device.follows(Provision.COPIES_PROVE_NO_COUNT);
  }

  /// Up to so many that can be looked up together.
  private static Stream<Sighting> first(Device device, Doubted doubted, int count) {
    boolean byNumber = isByNumber(device, doubted.first());
    return doubted
        .entries()
        .limit(count)
        .map(Doubted.Entry::fix)
        .takeWhile(fix -> isByNumber(device, fix) == byNumber)
        .map(
            fix ->
                byNumber
                    ? new Sighting(fix.seq, fix.latE7, fix.lonE7, fix.wallMillis)
                    : sightingOf(device, fix));
  }

  private static Sighting sightingOf(Device device, Fix fix) {
    boolean counts = !fix.byTime && device.follows(Provision.A_FAULT_NEEDS_A_CONTRADICTION);
    return new Sighting(
        fix.timeMillis,
        fix.latE7,
        fix.lonE7,
        fix.wallMillis,
        counts ? Sighting.countOf(fix.seq) : Sighting.UNCOUNTED);
  }

  private static List<Sighting> byTime(Stream<Sighting> sightings) {
    return sightings.sorted(Comparator.comparingLong(Sighting::timeMillis)).toList();
  }

  /// Takes an answer, unless the device no longer waits for that one.
  void take(Device device, Recall recall) {
    Doubted doubted = device.ledger().doubted;
    if (doubted == null
        || !doubted.areAsked()
        || recall.run() != ~doubted.gone
        || recall.sinceMillis() != doubted.first().wallMillis) {
      return;
    }
    List<Sighting> asked = byTime(first(device, doubted, recall.size()));
    Map<Sighting, Verdict> verdicts = new HashMap<>();
    for (int i = 0; i < asked.size(); i++) {
      verdicts.put(asked.get(i), recall.verdicts().get(i));
    }
    first(device, doubted, recall.size()).map(verdicts::get).forEach(doubted.verdicts::add);
    Inquiries.strikeOff(world.askers, device);
    world.meter.putOff(device);
  }

  /// Lets those come again whose time it is by `now`, while the operator's credit lasts.
  void release(Device device, Ledger ledger, long now, BiConsumer<Doubted.Entry, Verdict> arrival) {
    while (ledger.doubted != null && deadline(ledger.doubted) <= now) {
      Doubted doubted = ledger.doubted;
      Doubted.Entry entry = doubted.removeFirst();
      Verdict verdict = doubted.verdicts.isEmpty() ? Verdict.UNKNOWN : doubted.verdicts.remove();
      doubted.gone++;
      ledger.doubted = doubted.size() == 0 ? null : doubted;
      world.meter.chargeHeld(device);
      arrival.accept(entry, verdict);
      if (now != Sequencer.END_OF_TIME && world.meter.isSpent(device.operator())) {
        world.meter.putOff(device);
        break;
      }
    }
    if (isAwaited(ledger)) {
      world.askers.add(Inquiries.askerOf(device));
    }
  }
}
