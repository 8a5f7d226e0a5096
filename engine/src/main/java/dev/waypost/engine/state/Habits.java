package dev.waypost.engine.state;

import static dev.waypost.engine.tick.Limits.SMALL_GAP_POSITIONS;
import static dev.waypost.engine.tick.Limits.SMALL_GAP_SPAN_MILLIS;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Intervals;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;
import java.util.List;

/// What a device's gaps have taught: whether a skipped number means a missing position, and whether
/// an outage is worth waiting for.
public final class Habits {
  public static final int HABITUAL_SKIPS = 3;
  private static final int HABITUALLY_UNFILLED = 2;

  private Habits() {}

  /// What the judged positions have shown.
  public static Rhythm rhythm(Device device) {
    return rhythm(device, 0, false, Long.MIN_VALUE);
  }

  /// The same with what the held ones show, which may change waits but no alert.
  public static Rhythm rhythm(Device device, Ledger ledger) {
    return rhythm(
        device, ledger.heldIntervalMillis, ledger.skips == HABITUAL_SKIPS, ledger.reachedSeq());
  }

  private static Rhythm rhythm(Device device, long heldMillis, boolean skipping, long reachedSeq) {
    long usualMillis = device.usualIntervalMillis();
    usualMillis = usualMillis > 0 ? usualMillis : heldMillis;
    boolean skips = skipping || skips(device);
    return new Rhythm(
        usualMillis > 0 ? usualMillis : Intervals.likelyMillis(device.intervals()),
        usualMillis > 0,
        device.has(Device.STEADY),
        skips,
        !skips ? 1 : device.has(Device.LEDGER) ? device.ledger().stride() : 0,
        device.has(Device.BUSY) && (device.ledger().ignoresCounter || device.ledger().rises > 0),
        (skips || device.has(Device.BY_TIME)) && hasRested(device)
            ? device.timeMillis()
            : Run.NO_TIME,
        reachedSeq,
        device.rules());
  }

  /// Whether its usual interval may be that of a rest: it stands, or has only just begun to hurry.
  public static boolean hasRested(Device device) {
    long usualMillis = device.usualIntervalMillis();
    return 3 * usualMillis / 2 >= SMALL_GAP_SPAN_MILLIS
        && device.follows(Provision.HIDDEN_GAPS_ARE_AWAITED)
        && (!device.has(Device.MOVING)
            || hasJustSetOff(device)
            || Limits.QUIET_INTERVALS * Intervals.newestMillis(device.intervals(), true)
                < usualMillis);
  }

  /// Whether its last position was the first that it took on the move after a rest.
  private static boolean hasJustSetOff(Device device) {
    List<Run> runs = device.has(Device.LEDGER) ? device.ledger().judged : List.of();
    if (runs.size() < 2) {
      return false;
    }
    Run before = runs.get(runs.size() - 2);
    return runs.getLast().outage != 0
        && runs.getLast().fromMillis == device.timeMillis()
        && (before.fromMillis < before.toMillis
            || runs.get(Math.max(0, runs.size() - 3)).metersTo(before) <= Rhythm.REST_METERS)
        && isTimely(device, device.timeMillis() - before.toMillis);
  }

  private static long missingIn(Device device, long spanMillis) {
    return Intervals.missingIn(Intervals.likelyMillis(device.intervals()), spanMillis);
  }

  /// Whether its counter skips by habit, so that its gaps are measured by time.
  public static boolean skips(Device device) {
    return Trait.SKIPS.of(device) == HABITUAL_SKIPS;
  }

  /// Whether it skips unevenly. Each of its steps then counts as an interval, or one that seemed to
  /// be a gap could never become the usual one.
  public static boolean measuresGapsByTime(Device device) {
    return skips(device)
        && device.follows(Provision.HIDDEN_GAPS_ARE_AWAITED)
        && !(device.has(Device.LEDGER) && device.ledger().stride() > 0);
  }

  /// Whether an outage of which nothing has come gets an outage's wait. With no counter, a silence
  /// is as likely a sleep.
  public static boolean expectsBacklog(Device device) {
    return Trait.UNFILLED.of(device) < HABITUALLY_UNFILLED
        && (!device.has(Device.BY_TIME) || Trait.FILLS.of(device) == 1);
  }

  /// Notes a step over some numbers between two positions that are judged one after the other. This
  /// changes what is unobserved, so it must not depend on how they arrived.
  public static void noteSkip(Device device, long skipped, long spanMillis) {
    if (Intervals.likelyMillis(device.intervals()) > 0
        && missingIn(device, spanMillis) == skipped
        && !mayAgreeByChance(device, skipped, spanMillis)) {
      forgetSkips(device); // Each number had its position.
      return;
    }
    forgetSkipsIfSteady(device);
    if (skips(device)) {
      return;
    }
    boolean again = isTimely(device, spanMillis) || Missed.lastStepSkipped(device);
    Trait.SKIPS.set(device, again ? Trait.SKIPS.of(device) + 1 : 0);
    if (skips(device)) {
      expectNoBacklog(device);
    }
  }

  /// With uneven or coarse times, a step of a counter that skips often has time for each number.
  private static boolean mayAgreeByChance(Device device, long skipped, long spanMillis) {
    long beatMillis = Intervals.likelyMillis(device.intervals());
    return device.follows(Provision.HIDDEN_GAPS_ARE_AWAITED)
        && skips(device)
        && Math.abs(spanMillis - (skipped + 1.0) * beatMillis) > spanMillis / 50.0;
  }

  /// A counter whose last 32 numbers all came has no habit of skipping.
  public static void forgetSkipsIfSteady(Device device) {
    if (device.missed() == 0) {
      forgetSkips(device);
    }
  }

  private static void forgetSkips(Device device) {
    Trait.UNFILLED.set(device, skips(device) ? 0 : Trait.UNFILLED.of(device));
    Trait.SKIPS.set(device, 0);
  }

  /// Whether the device is known to take no position between two so far apart.
  public static boolean isTimely(Device device, long spanMillis) {
    return device.usualIntervalMillis() > 0 && missingIn(device, spanMillis) == 0;
  }

  /// Notes an unusable position that has no place in the order, but shows that its device was
  /// heard. If its time does not go on from the last, its arrival stands in for it.
  public static void noteNoFix(Device device, Fix fix) {
    if (!device.has(Device.BY_TIME) || !expectsBacklog(device)) {
      return;
    }
    long top = device.newestMillis();
    long millis =
        wasHeardUntil(device, top, fix.timeMillis) || device.has(Device.GAPS)
            ? fix.timeMillis
            : top + fix.arrivedAt - device.heardAt();
    if (wasHeardUntil(device, top, millis)) {
      device.extras(Device.FORMER_TIMES).noFixUntilMillis = millis;
    }
  }

  /// Whether positions with no fix cover the time between two others. Their times are rough, so
  /// they may go a little beyond.
  public static boolean hadNoFixBetween(Device device, long afterMillis, long beforeMillis) {
    long untilMillis = noFixUntilMillis(device, afterMillis);
    return untilMillis > afterMillis
        && (Math.abs(beforeMillis - untilMillis) < SMALL_GAP_SPAN_MILLIS
            || wasHeardUntil(device, afterMillis, beforeMillis));
  }

  /// Whether no outage lies between a position and a later time, counting those with no fix.
  private static boolean wasHeardUntil(Device device, long afterMillis, long millis) {
    long spanMillis = millis - noFixUntilMillis(device, afterMillis);
    return spanMillis > 0
        && (spanMillis < SMALL_GAP_SPAN_MILLIS
            || (device.usualIntervalMillis() > 0
                && missingIn(device, spanMillis) <= SMALL_GAP_POSITIONS));
  }

  /// The time of the last in a row of positions with no fix after `after`, or else its own.
  private static long noFixUntilMillis(Device device, long afterMillis) {
    long millis =
        device.has(Device.FORMER_TIMES) ? device.extras(Device.FORMER_TIMES).noFixUntilMillis : 0;
    return millis == 0 ? afterMillis : Math.max(afterMillis, millis);
  }

  /// For a device whose counter is about to be ignored, so that its outages keep their wait.
  public static void keepExpectingBacklog(Device device) {
    if (expectsBacklog(device)) {
      Trait.FILLS.set(device, 1);
    }
  }

  public static void expectNoBacklog(Device device) {
    Trait.UNFILLED.set(device, HABITUALLY_UNFILLED);
  }

  /// Notes a position that was missing, and came this far behind the newest. With no counter, one
  /// that is only just older is no backlog: the two were swapped on the way.
  public static void noteFill(Device device, long behindMillis, boolean ofOutage) {

    boolean old =
        behindMillis >= SMALL_GAP_SPAN_MILLIS
            && behindMillis > SMALL_GAP_POSITIONS * device.usualIntervalMillis();
    if (device.has(Device.BY_TIME) ? old : ofOutage) {
      Trait.FILLS.set(device, 1);
      Trait.UNFILLED.set(device, 0);
    }
  }

  public static void noteUnfilled(Device device) {
    Trait.UNFILLED.set(device, Math.min(HABITUALLY_UNFILLED, Trait.UNFILLED.of(device) + 1));
  }
}
