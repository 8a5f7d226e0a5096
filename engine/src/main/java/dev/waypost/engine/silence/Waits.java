package dev.waypost.engine.silence;

import static dev.waypost.engine.tick.Limits.NEVER;

import dev.waypost.engine.clock.Timeline;
import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.order.Inquiries;
import dev.waypost.engine.order.LateVisits;
import dev.waypost.engine.order.Sequencer;
import dev.waypost.engine.sequence.Outages;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.GapNotes;
import dev.waypost.engine.state.Meter;
import dev.waypost.engine.state.Timers;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;

/// Ends a device's waits when their time has come, and sets its timer for the next.
public final class Waits {
  private static final int MAY_WAIT =
      Device.BUSY
          | Device.GAPS
          | Device.LEAP
          | Device.SUSPECTS
          | Device.TENTATIVE
          | Device.WATCHED
          | Device.SILENT_LINGER
          | Device.WAITING;

  private static final int RETRY_MILLIS = 500;

  private final World world;
  private final Timers timers;

  private final Sequencer sequencer;
  private final Timeline timeline;
  private final LateVisits lateVisits;
  private final Silence silence;
  private final Vigil vigil;

  public Waits(
      World world,
      Timers timers,
      Sequencer sequencer,
      Timeline timeline,
      LateVisits lateVisits,
      Silence silence,
      Vigil vigil) {

    this.world = world;
    this.timers = timers;

    this.sequencer = sequencer;
    this.timeline = timeline;
    this.lateVisits = lateVisits;
    this.silence = silence;
    this.vigil = vigil;
  }

  /// Whether [#afterPosition] has anything to do.
  public static boolean mayAwait(Device device) {
    return (device.has(MAY_WAIT) && !isOnlyFollowed(device)) || device.isBehindEdits();
  }

  /// The same after a position that has only made an upload longer.
  public static boolean mayAwaitAmidUpload(Device device) {
    return device.operator().watched
        || (GapNotes.has(device) ? GapNotes.areFull(device) : device.has(Device.WATCHED));
  }

  /// Whether its outages only keep its positions, and its timer is set for their end.
  private static boolean isOnlyFollowed(Device device) {
    if ((device.flags() & MAY_WAIT) != Device.WATCHED) {
      return false;
    }
    if (GapNotes.has(device)) {
      return !GapNotes.areFull(device);
    }
    Outages outages = device.outages();
    return outages.onlyKeepsPositions()
        && (!outages.hasFresh()
            || device.wakeAt() <= outages.deadline + device.operator().clock.pausedMillis());
  }

  public void afterPosition(Device device) {
    if (!mayAwait(device)) {
      return;
    }
    // A heartbeat may be the first row of an upload, whose later ones would show the device gone.
    boolean pauses =
        device.has(Device.SWEEP_SOON)
            && !device.isHeldUp()
            && world.has(Provision.ROWS_WITH_NO_NEWS_CHANGE_NOTHING);
    if (pauses) {
      device.set(Device.SWEEP_SOON, false);
    }
    attend(device);
    if (pauses && device.isBehindEdits()) {
      device.set(Device.SWEEP_SOON, true);
      timers.wakeBy(device, world.clock + Limits.SMALL_GAP_WAIT_MILLIS);
    }
  }

  public void attend(Device device) {

    long now = device.now();
    long next = endWaits(device, now);
    if (device.has(Device.PLACED) && !LateVisits.isInterrupted(device)) {
      boolean undecided = device.has(Device.QUIET);
      next =
          Math.min(next, device.isHeldUp() ? silence.attendHeld(device) : silence.attend(device));
      if (undecided && !device.has(Device.QUIET) && device.has(Device.WATCHED)) {
        next = Math.min(next, endWaits(device, now)); // A late visit may have waited for that.
      }
    }
    next = Math.min(next, vigil.attend(device));
    if (next != NEVER) {
      timers.wakeBy(device, world.clock + next - now);
    } else if (device.wakeAt() != Meter.OVERDUE) {
      device.setWakeAt(NEVER);
    }
  }

  /// Judges all that waits, for a device that will send no more.
  public void endAll(Device device) {
    endWaits(device, Sequencer.END_OF_TIME);
  }

  /// Judges what waits only until `now`, by the operator's clock, and returns the next deadline.
  public long endWaits(Device device, long now) {
    if (device.has(Device.BUSY | Device.GAPS)
        && (Sequencer.deadline(device) <= now || now == Sequencer.END_OF_TIME)) {
      // Positions that were held all through a silence do not end it.
      boolean soon = device.has(Device.SWEEP_SOON);
      sequencer.attend(device, now);
      device.set(Device.SWEEP_SOON, soon || device.has(Device.SWEEP_SOON));
    }
    if (!device.has(Device.GAPS)
        && device.has(Device.LEAP)
        && device.leap().deadline(device) <= now) {
      timeline.endLeap(device, null);
    }
    long next = NEVER;
    if (device.has(Device.LEAP) && !device.has(Device.GAPS)) {
      next = device.leap().deadline(device);
    } else if (device.isHeldUp() && !device.has(Device.GAPS)) {
      next = Tracker.deadline(device) + Sequencer.unprovenMillis(device);
      if (next <= now && hearsRestart(device, now)) {
        return endWaits(device, now);
      } else if (next <= now) {
        next = silence.presumeSuspects(device, now);
      }
    }
    sequencer.openFullNotes(device);
    boolean rests =
        device.has(Device.OUTAGES)
            && (!device.has(Device.WATCHED) || GapNotes.has(device))
            && device.outagesRestUntil() > now;
    if (device.has(Device.OUTAGES) && !rests) {
      lateVisits.attend(device, now);
      next = Math.min(next, LateVisits.quietAt(device, now));
    }
    countWaiting(device);
    long held = Sequencer.deadline(device);
    // If the tick had no room for its backlog, try again, and not all devices at once.
    next = Math.min(next, held > now ? held : now + RETRY_MILLIS + device.index() % RETRY_MILLIS);
    return device.has(Device.OUTAGES)
        ? Math.min(next, rests ? device.outagesRestUntil() : device.outages().deadline)
        : next;
  }

  /// Before a possible glitch is believed for want of later positions, takes up those of a restart
  /// that is yet to be proved. Returns whether there were any.
  private boolean hearsRestart(Device device, long now) {
    return device.has(Device.SUSPECTS)
        && device.heldPositions() > 0
        && silence.wouldPresume(device, now)
        && sequencer.believeRestart(device);
  }

  public void countWaiting(Device device) {
    setWaiting(
        device, device.isHeldUp() || LateVisits.isComing(device) || Inquiries.isAwaited(device));
  }

  public void setWaiting(Device device, boolean waiting) {
    if (waiting != device.has(Device.WAITING)) {
      device.set(Device.WAITING, waiting);
      device.operator().waiting += waiting ? 1 : -1;
      world.count(Counter.DEVICES_WAITING, waiting ? 1 : -1);
    }
  }
}
