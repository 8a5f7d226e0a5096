package dev.waypost.fleet.sim;

import dev.waypost.fleet.world.Dice;
import dev.waypost.fleet.world.Quirk;
import dev.waypost.fleet.world.Vehicle;
import dev.waypost.model.Position;

/// Acts out a tracker's [Quirk]: what it makes of each reporting time, and how it numbers and dates
/// it. This depends on the route and the seed alone, so the truth can know it too.
public final class Firmware {
  private static final long SLEEPS_AFTER_MILLIS = 60_000;
  private static final double AIRLINER_MPS = 350;

  /// What is sent at a reporting time.
  public enum Report {
    TRUE,
    NOTHING,
    /// The place last sent as true, again.
    FROZEN,
    /// The place sent as the spell began, between true ones.
    STALE,
    SPOOFED;

    /// Whether nobody can know for a while where the device is.
    public boolean isBlind() {
      return this != TRUE && this != STALE;
    }
  }

  private final Quirk quirk;
  private final Dice dice;
  private final int counterStep;
  private final double wakesAfterMeters;
  private final long clockAheadMillis;
  private final long correctedMillis;

  private long counter;
  private long movedMillis;
  private boolean asleep;
  private double asleepX;
  private double asleepY;

  private long spellFromMillis;
  private long spellToMillis;
  private int inSpell;
  private double spoofX;
  private double spoofY;

  public Firmware(Vehicle device) {
    quirk = device.quirk();
    dice = new Dice(device.seed(Vehicle.Trait.FIRMWARE));
    counterStep = quirk == Quirk.COUNTS_IN_STEPS ? dice.chance(0.5) ? 6 : 10 : 1;
    wakesAfterMeters = dice.logBetween(10, 300);
    clockAheadMillis = quirk.stepsItsClock() ? dice.nextLong(8, 13) * 3_600_000 : 0;
    correctedMillis = device.firstMillis() + (long) dice.logBetween(60_000, 2_400_000);
    movedMillis = device.firstMillis();
    planSpell(device.firstMillis());
  }

  /// Moves on to the next reporting time, to which the route has been advanced.
  public Report next(long timeMillis, Route route) {
    if (quirk.sleeps() && sleepsAt(timeMillis, route)) {
      return Report.NOTHING;
    }
    boolean heartbeats = quirk == Quirk.COUNTS_HEARTBEATS && dice.chance(0.4);
    counter += heartbeats ? dice.nextInt(2, 8) : counterStep;
    if (timeMillis >= spellToMillis) {
      planSpell(timeMillis);
    }
    if (timeMillis < spellFromMillis) {
      return Report.TRUE;
    }
    inSpell++;
    return switch (quirk) {
      case FREEZES -> Report.FROZEN;
      case RESENDS_AN_OLD_FIX -> inSpell % 2 == 0 ? Report.STALE : Report.TRUE;
      case SPOOFED -> Report.SPOOFED;
      default -> Report.TRUE;
    };
  }

  /// The true time that a time in one of this device's alerts stands for.
  public long trueMillis(long statedMillis) {
    long ifAhead = statedMillis - clockAheadMillis;
    return ifAhead >= 0 && ifAhead < correctedMillis + 3_600_000 ? ifAhead : statedMillis;
  }

  long statedMillis(long timeMillis) {
    return timeMillis < correctedMillis ? timeMillis + clockAheadMillis : timeMillis;
  }

  /// The last report's `seq`, or [Position#ABSENT].
  long seq() {
    return switch (quirk) {
      case NO_COUNTER, SLEEPS_WITH_NO_COUNTER, CLOCK_STEPS_WITH_NO_COUNTER -> Position.ABSENT;
      case STUCK_COUNTER -> 0;
      case FORGETS_ITS_COUNT -> counter - 1;
      default -> counter;
    };
  }

  /// Whether the last report is the one that a later [Report#FROZEN] or [Report#STALE] would
  /// repeat.
  boolean isRemembered() {
    return inSpell == 0;
  }

  double spoofX() {
    return spoofX;
  }

  double spoofY() {
    return spoofY;
  }

  private boolean sleepsAt(long timeMillis, Route route) {
    if (asleep) {
      asleep = Math.hypot(route.x() - asleepX, route.y() - asleepY) < wakesAfterMeters;
      movedMillis = timeMillis;
      counter = quirk == Quirk.FORGETS_ITS_COUNT ? 0 : counter;
    } else if (route.speedMps() > 0) {
      movedMillis = timeMillis;
    } else if (timeMillis - movedMillis > SLEEPS_AFTER_MILLIS) {
      asleep = true;
      asleepX = route.x();
      asleepY = route.y();
    }
    return asleep;
  }

  /// A spell of false places lasts 1.5 to 8 minutes, and comes 2 to 30 minutes after the last.
  private void planSpell(long afterMillis) {
    spellFromMillis = afterMillis + (long) dice.between(120_000, 1_800_000);
    long lengthMillis = (long) dice.logBetween(90_000, 480_000);
    spellToMillis = spellFromMillis + lengthMillis;
    inSpell = 0;
    double meters = AIRLINER_MPS * (lengthMillis / 1000.0 + 120) * dice.between(1.2, 2);
    double angle = dice.between(0, Math.TAU);
    spoofX = meters * StrictMath.cos(angle);
    spoofY = meters * StrictMath.sin(angle);
  }
}
