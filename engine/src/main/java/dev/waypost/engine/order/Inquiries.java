package dev.waypost.engine.order;

import static dev.waypost.engine.recall.LookUp.MOST_POSITIONS;
import static java.util.Objects.requireNonNull;

import dev.waypost.engine.recall.Askers;
import dev.waypost.engine.recall.Askers.Asker;
import dev.waypost.engine.recall.LookUp;
import dev.waypost.engine.recall.Recall;
import dev.waypost.engine.recall.Sighting;
import dev.waypost.engine.sequence.Backlog;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Inquiry;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Pace;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// With no `seq`, a replay and a clock that was set back both bring times that have been judged.
/// Only the places of the first time round tell them apart, and the engine keeps none. So a device
/// has such a run looked up, one at a time, and its held positions wait for the answer.
public final class Inquiries {
  /// A long run is looked up in parts, which share so many positions.
  private static final int OVERLAP = 64;

  private final World world;
  private final Askers askers;

  public Inquiries(World world) {
    this.world = world;
    askers = world.askers;
  }

  /// Notes a position that has just had its turn, and is not known to be a copy.
  void note(Device device, Ledger ledger, Fix fix, Run position) {
    Run front = ledger.front();
    if (position.byTime
        && askers.answered
        && front != null
        && (position.seen || position.fromMillis < front.toMillis)
        && (ledger.inquiry == null || front.lastTurn >= ledger.inquiry.sinceTurn)) {
      withdraw(device, ledger);
      ledger.inquiry = new Inquiry(device.wallAt(fix), position.firstTurn);
    }
  }

  /// Whether it is for a look-up to say if a position is new. A replay too can drive on from the
  /// last place, where a device goes the same way twice.
  boolean mayBeCopy(Ledger ledger, Fix fix) {
    return fix.byTime
        && askers.answered
        && ledger.judged.stream().anyMatch(run -> run.spans(Run.of(fix, true)));
  }

  /// Whether a run that may be copies is to be looked up before it is let go of. It has grown by
  /// enough to show a new clock, or seemed live until the front went on or a silence began.
  static boolean isUnexamined(Ledger ledger, Run run) {
    if (ledger.inquiry == null || !run.seen || !isInQuestion(ledger.inquiry, run)) {
      return false;
    }
    Run front = requireNonNull(ledger.front());
    boolean overtaken = Pace.arrivals(run.pace) > 1 && run.lastTurn < front.lastTurn;
    // Each look-up reads the run from its start, so a very long one is looked up less often.
    boolean grown =
        run.size >= run.lookedUp + Patience.RELAPSE_POSITIONS + run.lookedUp / MOST_POSITIONS;
    return ((run.lookedUp == 0 && (overtaken || beganSilence(ledger, run))) || grown)
        && front.arrivedAt - run.arrivedAt < Limits.LONGEST_WAIT_MILLIS / 2;
  }

  /// Whether a run that may be copies has stopped coming, and could be taken for a part of a
  /// backlog.
  static boolean mayMislead(Ledger ledger, Run run) {
    return ledger.inquiry != null
        && run.seen
        && run.lookedUp == 0
        && isInQuestion(ledger.inquiry, run)
        && ledger.unsettledAt == Limits.NEVER
        && ledger.held.areFew()
        && Strays.isWithinJudged(ledger, run)
        && (ledger.held.count() > 1
            || endsBatch(ledger.judged.getLast(), run)
            || (!Strays.mayBeOne(ledger, run)
                && ledger.judged.stream().anyMatch(judged -> judged.outage != 0)));
  }

  /// It may then be the start of a new clock, of which only the next batch will bring more.
  private static boolean endsBatch(Run front, Run run) {
    return run.firstTurn > front.lastTurn && run.arrivedAt == front.arrivedAt;
  }

  /// Whether a run was the last that was heard of a live device before a silence that has ended.
  private static boolean beganSilence(Ledger ledger, Run run) {
    Run front = requireNonNull(ledger.front());
    Run next = ledger.held.last();
    return Pace.isLive(front.pace)
        && run.cameAfterMillis(front) >= Rhythm.BURST_MILLIS
        && !next.seen
        && next.cameAfterMillis(run) > Limits.SMALL_GAP_SPAN_MILLIS;
  }

  /// Asks about such a run, unless it is waiting for another answer.
  void review(Device device, Ledger ledger) {
    Inquiry inquiry = ledger.inquiry;
    if (inquiry == null || asked(ledger) != null) {
      return;
    }
    withdraw(device, ledger);
    for (Run run : ledger.nearest()) {
      if (isUnexamined(ledger, run)
          || (world.has(Provision.STATED_ORDER_IS_KEPT) && mayMislead(ledger, run))) {
        ask(device, inquiry, run);
        return;
      }
    }
    ledger.inquiry = ledger.held.isEmpty() ? null : inquiry;
  }

  /// Until when a run that is about to be judged waits for an answer. If it needs another clock and
  /// has not been looked up, it is now.
  long deadline(Device device, Ledger ledger, Run next, Costs costs) {
    Inquiry inquiry = ledger.inquiry;
    if (inquiry == null) {
      return Limits.LONG_AGO;
    }
    if (next.lookedUp == 0
        && isInQuestion(inquiry, next)
        && inquiry.run != next.firstTurn
        && !costs.goesOn(requireNonNull(ledger.front()), next)
        && (next.seen || ledger.judged.stream().anyMatch(run -> overlap(run, next)))) {
      ask(device, inquiry, next);
    }
    review(device, ledger);
    return inquiry.run == 0
        ? DroppedTrack.deadline(ledger, next, costs)
        : inquiry.askedAt + Limits.LONGEST_WAIT_MILLIS;
  }

  private static boolean isInQuestion(Inquiry inquiry, Run run) {
    return run.byTime && run.lastTurn >= inquiry.sinceTurn;
  }

  private static boolean overlap(Run one, Run other) {
    return one.fromMillis <= other.toMillis && other.fromMillis <= one.toMillis;
  }

  private void ask(Device device, Inquiry inquiry, Run run) {
    inquiry.run = run.firstTurn;
    inquiry.askedAt = device.now();
    askers.add(askerOf(device));
  }

  private void withdraw(Device device, Ledger ledger) {
    if (ledger.inquiry != null && ledger.inquiry.run != 0) {
      ledger.inquiry.run = 0;
      strikeOff(askers, device);
    }
  }

  /// Takes a device off the list, unless it has another question.
  static void strikeOff(Askers askers, Device device) {
    if (!isAwaited(device)) {
      askers.remove(askerOf(device));
    }
  }

  static Sighting sightingOf(Fix fix) {
    return new Sighting(fix.timeMillis, fix.latE7, fix.lonE7, fix.wallMillis);
  }

  static Asker askerOf(Device device) {
    return new Asker(device.operator().name, device.name());
  }

  /// Whether a device waits for an answer.
  public static boolean isAwaited(Device device) {
    return device.has(Device.BUSY)
        && (asked(device.ledger()) != null || Vetting.isAwaited(device.ledger()));
  }

  private static @Nullable Run asked(Ledger ledger) {
    Inquiry inquiry = ledger.inquiry;
    return inquiry == null || inquiry.run == 0
        ? null
        : ledger.nearest().stream()
            .filter(run -> run.firstTurn == inquiry.run)
            .findFirst()
            .orElse(null);
  }

  /// Lists a device whose state has been filled in from elsewhere, if it waits.
  public void adopt(Device device) {
    if (isAwaited(device)) {
      askers.add(askerOf(device));
    }
  }

  /// What a device that [waits][#isAwaited] asks.
  public LookUp lookUpOf(Device device) {
    if (Vetting.isAwaited(device.ledger())) {
      return Vetting.lookUpOf(device);
    }
    Inquiry inquiry = requireNonNull(device.ledger().inquiry);
    Run run = requireNonNull(asked(device.ledger()));
    int from =
        run.size <= MOST_POSITIONS ? 0 : Math.clamp(run.lookedUp - OVERLAP, 0, run.size - OVERLAP);
    List<Fix> fixes = part(run, from);
    // Any that came before the inquiry would be taken for their own copies.
    List<Fix> since = fixes.stream().filter(fix -> fix.serial >= inquiry.sinceTurn).toList();
    List<Sighting> held =
        (since.isEmpty() ? fixes : since).stream().map(Inquiries::sightingOf).toList();
    return new LookUp(
        device.operator().name,
        device.name(),
        inquiry.sinceMillis,
        Limits.NEVER,
        inquiry.run,
        from + fixes.size(),
        device.usualIntervalMillis(),
        false,
        SoundPast.of(device.ledger(), Habits.rhythm(device)) != null,
        held);
  }

  private static List<Fix> part(Run run, int from) {
    List<Fix> fixes = new ArrayList<>();
    Backlog rows = requireNonNull(run.rows).copy(Spill.HEAP);
    rows.release(() -> rows.size() == run.size - from, _ -> {}, Spill.HEAP);
    rows.release(() -> fixes.size() == MOST_POSITIONS, fixes::add, Spill.HEAP);
    return fixes;
  }

  /// Takes an answer, unless the device no longer waits for that one. The device goes on when its
  /// operator next has credit.
  public void take(Device device, Recall recall) {
    Ledger ledger = device.ledger();
    if (!recall.verdicts().isEmpty()) {
      new Vetting(world).take(device, recall);
      return;
    }
    Inquiry inquiry = ledger.inquiry;
    if (inquiry == null
        || inquiry.run != recall.run()
        || inquiry.sinceMillis != recall.sinceMillis()) {
      return;
    }
    Run run = requireNonNull(asked(ledger));
    withdraw(device, ledger);
    ledger.held.remove(run);
    int old = recall.oldThroughMillis() == Recall.NONE_OLD ? 0 : dropOld(device, run, recall);
    if (old == 0) {
      run.lookedUp = recall.size();
      run.untracked =
          recall.oldThroughMillis() == Recall.NONE_KEPT
              && world.has(Provision.STRAYS_BEGIN_NO_EPOCH);
      run.contradicts |= recall.elsewhere() && world.has(Provision.A_FAULT_NEEDS_A_CONTRADICTION);
      run.seen &= !recall.elsewhere() || isPartOfBacklog(device, ledger, run);
    }
    if (run.size > 0) {
      ledger.held.add(run);
    }
    ledger.deadline = Limits.LONG_AGO;
    world.meter.charge(device, old);
    world.meter.putOff(device);
  }

  /// Whether a run came with other positions, and begins away from the front. To call it new could
  /// then make it the present.
  private boolean isPartOfBacklog(Device device, Ledger ledger, Run run) {
    Run front = requireNonNull(ledger.front());
    Costs costs = Costs.of(world, device, ledger);
    return ledger.turns - front.lastTurn > run.size
        && !Costs.isStepFrom(front, run)
        && !costs.isCurrent(run);
  }

  /// Takes a replay off the start of a run, and returns how long it was. Its positions are reported
  /// as late, since some may have been lost the first time.
  private int dropOld(Device device, Run run, Recall recall) {
    Backlog rows = requireNonNull(run.rows);
    List<Fix> kept = new ArrayList<>();
    Backlog rest = rows.copy(Spill.HEAP);
    rest.release(
        () -> !kept.isEmpty(),
        fix -> {
          if (fix.timeMillis > recall.oldThroughMillis()) {
            kept.add(fix);
          }
        },
        Spill.HEAP);
    int old = run.size - rest.size() - kept.size();
    run.size -= old;
    run.lookedUp = 0;
    rows.release(
        () -> rows.size() == run.size,
        fix -> {
          world.late.add(device, fix);
          device.ledger().unheard.endAtCopy(fix);
        },
        world.spill);
    if (run.size > 0) {
      Run head = Front.runOf(device, kept.getFirst(), 0);
      run.firstSeq = head.firstSeq;
      run.fromSeq = head.fromSeq;
      run.fromMillis = head.fromMillis;
      run.fromPlace = head.fromPlace;
    }
    world.count(Counter.DUPLICATES, old);
    return old;
  }
}
