package dev.waypost.engine.silence;

import static dev.waypost.engine.tick.Limits.NEVER;

import dev.waypost.engine.judge.Tracker;
import dev.waypost.engine.order.LiveOrder;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.Meter;
import dev.waypost.engine.state.Pulse;
import dev.waypost.engine.state.SideTable;
import dev.waypost.engine.state.Timers;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertIds;
import dev.waypost.model.Guess;
import dev.waypost.model.Notice;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.Provision;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Raises `silent` for a device that shows no [Sign] of life for too long, and `resumed` at the
/// next.
///
/// An ordinary position only notes itself in the device's [Pulse]. The timer stays where it is, and
/// is set again from the pulse when it fires.
public final class Vigil {
  private static final int MOST_ZONES_LISTED = 1_000;

  /// Where the log does not tell outages from delays, waits that stand for so long count as one.
  private static final long OUR_OUTAGE_MILLIS = Limits.SECOND;

  /// What a device gets to connect again after an outage or a refusal, besides its usual interval.
  private static final long RECONNECT_MILLIS = 10 * Limits.SECOND;

  /// A clock that was set back is believed within so many.
  private static final int PROOF_POSITIONS = 5;

  private final World world;
  private final Timers timers;
  private final SideTable<Pulse> pulses;
  private final Fix sent = new Fix();
  private final ZoneView present = new ZoneView();

  public Vigil(World world, Timers timers) {
    this.world = world;
    this.timers = timers;
    pulses = world.watches.pulses;
  }

  /// Does what [#hear] does if that needs no alert and no timer, and returns whether it did.
  public boolean hearIfUneventful(Device device, PositionBatch batch, int row) {
    if (!device.operator().watched) {
      return true;
    }
    Pulse pulse = pulses.get(device.index());
    if (pulse == null || pulse.alarm != null) {
      return false;
    }
    note(device, pulse, read(device, pulse, batch, row));
    return true;
  }

  /// Differs after a position that may have changed the device's limit, or that follows a fault.
  public long standing(Device device) {
    Episodes open = device.operator().hasSilenceLimits ? device.episodes() : null;
    return (open == null ? 0 : open.digest()) + (device.has(Device.PLACED) ? 1 : 0);
  }

  /// Takes in a position that the other stages have just had. Replicas differ in which positions
  /// come here and which to [#hearIfUneventful], so for those the two must do the same.
  ///
  /// @param before the device's [#standing] before the position
  public void hear(Device device, PositionBatch batch, int row, long before) {
    if (!device.operator().watched) {
      return;
    }
    Pulse pulse = pulses.get(device.index());
    Sign sign = read(device, pulse, batch, row);
    boolean eventful = pulse == null || pulse.alarm != null || standing(device) != before;
    if (pulse == null) {
      if (sign != Sign.LIFE) {
        return;
      }
      pulse = new Pulse();
      pulses.set(device.index(), pulse);
    }
    note(device, pulse, sign);
    if (sign == Sign.LIFE && pulse.alarm != null) {
      resume(device, pulse, pulse.alarm);
    }
    long limit = eventful && pulse.alarm == null ? limitMillis(device) : NEVER;
    if (limit != NEVER) {
      timers.wakeBy(device, world.clock + Math.max(0, dueAt(device, pulse, limit) - device.now()));
    }
  }

  private Sign read(Device device, @Nullable Pulse pulse, PositionBatch batch, int row) {
    sent.read(batch, row, world.wallMillis);
    sent.arrivedAt = device.arrivalAt();
    return Sign.of(world, device, pulse, sent);
  }

  private void note(Device device, Pulse pulse, Sign sign) {
    pulse.since = sign == Sign.LIFE ? 0 : pulse.since + 1;
    if (sign == Sign.LIFE) {
      pulse.aliveAt = Math.max(pulse.aliveAt, sent.arrivedAt);
      pulse.seq = sent.seq;
      pulse.timeMillis = sent.timeMillis;
      pulse.ownTime = sent.ownTime;
      pulse.latE7 = sent.latE7;
      pulse.lonE7 = sent.lonE7;
      pulse.behindMillis = behindMillis(device);
      pulse.doubted = false;
    } else if (sign == Sign.DOUBT || sign == Sign.LIKELY || sign == Sign.OLD) {
      long limit = sign == Sign.LIKELY ? limitMillis(device) : NEVER;
      if (limit != NEVER) {
        pulse.reprieveEndsAt = Math.max(pulse.reprieveEndsAt, sent.arrivedAt + limit);
      }
      pulse.unsureAt = sent.arrivedAt;
      pulse.unsureMillis = sent.timeMillis;
      pulse.doubted = sign != Sign.OLD;
    } else if (sign == Sign.NO_FIX) {
      pulse.noFixAt = sent.arrivedAt;
      pulse.noFixSeq = sent.seq;
      if (pulse.since == 1 && !Tracker.isUnusable(device, sent)) {
        // One new place in 4,000 passes for an old one, so the next position has its turn first.
        pulse.reprieveEndsAt =
            Math.max(pulse.reprieveEndsAt, sent.arrivedAt + device.usualIntervalMillis() * 3 / 2);
      }
    }
  }

  private long behindMillis(Device device) {
    return world.wallMillis - device.now();
  }

  /// Raises a `silent` that is due, or returns when one will be, by the operator's clock.
  long attend(Device device) {
    Pulse pulse = device.operator().watched && world.raisesNotices ? pulseOf(device) : null;
    if (pulse == null || pulse.alarm != null) {
      return NEVER;
    }
    long limit = limitMillis(device);
    long dueAt = limit == NEVER ? NEVER : dueAt(device, pulse, limit);
    if (dueAt > device.now()) {
      return dueAt;
    }
    long sureAt = doubtEndsAt(device, pulse, limit);
    if (sureAt > device.now()) {
      return sureAt;
    }
    long liveUntil = LiveOrder.heardAt(world, device) + limit;
    if (liveUntil > device.now()) {
      pulse.reprieveEndsAt = liveUntil;
      return liveUntil;
    }
    if (!world.has(Provision.OUR_DELAYS_CHANGE_NO_ALERT)
        && behindMillis(device) - pulse.behindMillis >= OUR_OUTAGE_MILLIS) {
      pulse.behindMillis = behindMillis(device);
      pulse.reprieveEndsAt = device.now() + reprieveMillis(device, limit);
      return pulse.reprieveEndsAt;
    }
    if (mayHaveBeenAlive(device, pulse, limit)) {
      world.guesses.name(device, pulse.unsureMillis, pulse.timeMillis, Guess.Cause.LEFT_OUT);
    }
    sound(device, pulse, limit);
    return NEVER;
  }

  /// With no `seq`, a few positions with times of long ago may be repeats, or too few to prove a
  /// clock that was set back.
  private static boolean mayHaveBeenAlive(Device device, Pulse pulse, long limit) {
    return pulse.doubted
        && device.has(Device.BY_TIME)
        && pulse.since < PROOF_POSITIONS
        && pulse.unsureAt > pulse.aliveAt + limit / 2
        && pulse.timeMillis - pulse.unsureMillis > Limits.LONGEST_WAIT_MILLIS;
  }

  /// A position that may have been live counts while it is held, and once it is judged. One that is
  /// held can prove to be a copy at any time, so it is looked at again soon.
  private static long doubtEndsAt(Device device, Pulse pulse, long limit) {
    if (!pulse.doubted) {
      return Limits.LONG_AGO;
    }
    boolean unmeasured =
        device.usualIntervalMillis() == 0 && device.follows(Provision.ANY_STEADY_CLOCK_SHOWS_LIFE);
    long stepMillis = unmeasured ? limit : device.usualIntervalMillis();
    long provenAt = pulse.aliveAt + limit + PROOF_POSITIONS * stepMillis;
    long endsAt = Math.min(pulse.unsureAt, provenAt) + limit;
    if (device.heardAt() >= pulse.unsureAt) {
      return endsAt;
    }
    return device.has(Device.BUSY) && device.ledger().heldPositions() > 0
        ? Math.min(endsAt, device.now() + Limits.SMALL_GAP_WAIT_MILLIS)
        : Limits.LONG_AGO;
  }

  /// A device that was last heard before its operator was watched starts from its row.
  private @Nullable Pulse pulseOf(Device device) {
    Pulse pulse = pulses.get(device.index());
    if (pulse == null && device.has(Device.PLACED)) {
      pulse = believed(device);
      pulse.aliveAt = device.has(Device.GAPS) ? device.now() : device.heardAt();
      pulse.ownTime = true;
      pulse.behindMillis = behindMillis(device);

      if (device.has(Device.BLIND)) {
        pulse.noFixAt = device.now();
      }
      pulses.set(device.index(), pulse);
    }
    return pulse;
  }

  private static Pulse believed(Device device) {
    Pulse pulse = new Pulse();
    pulse.seq = device.believedSeq();
    pulse.timeMillis = device.believedTimeMillis();
    pulse.latE7 = device.latE7();
    pulse.lonE7 = device.lonE7();
    return pulse;
  }

  /// While we keep backlog waiting, a live position may be behind it. While we are out or refuse
  /// positions, none can show that the device is alive.
  private static long dueAt(Device device, Pulse pulse, long limit) {
    long refusedAt =
        Math.max(device.operator().clock.backlogRefusedAt, device.operator().clock.refusedAt);
    long sureAt = refusedAt + reprieveMillis(device, limit);
    return Math.max(pulse.aliveAt + limit, Math.max(pulse.reprieveEndsAt, sureAt));
  }

  private static long reprieveMillis(Device device, long limit) {
    return Math.min(limit, device.usualIntervalMillis()) + RECONNECT_MILLIS;
  }

  /// The shortest that the device's zones have as they are now, or else its operator's.
  private long limitMillis(Device device) {
    long shortest = -1;
    Episodes open = device.operator().hasSilenceLimits ? device.episodes() : null;
    if (open != null) {
      world.meter.chargeWork(device, open.size() / Meter.PAIRS_A_STEP);
      present.set(world.version, world.version, world.wallMillis);
      for (int pair = open.next(Episodes.NONE); pair != Episodes.NONE; pair = open.next(pair)) {
        int revision = newest(open, pair);
        long own = world.revisions.silentAfterMillis(revision);
        if (own >= 0 && world.jobs.appliesTo(device, revision)) {
          shortest = shortest < 0 ? orNever(own) : Math.min(shortest, orNever(own));
        }
      }
    }
    return shortest < 0 ? orNever(device.operator().silentAfterMillis) : shortest;
  }

  /// The revision of an open pair's zone that is in force in [#present].
  private int newest(Episodes open, int pair) {
    return Math.max(open.revision(pair), world.revisions.governing(open.zone(pair), present));
  }

  private static long orNever(long millis) {
    return millis == 0 ? NEVER : millis;
  }

  private void sound(Device device, Pulse pulse, long limit) {
    Pulse last = pulse;
    if (pulse.ownTime
        && device.has(Device.PLACED)
        && device.believedTimeMillis() > pulse.timeMillis) {
      last = believed(device); // Backlog is no sign of life, but it does tell the last place.
    }
    // A position that is held has no epoch yet, so its time tells it from others with its seq.
    long era = pulse.ownTime ? last.timeMillis : device.epoch();
    String episode =
        AlertIds.episode(
            device.operator().name,
            device.name(),
            "",
            pulse.tieBreak(era, last.seq),
            era,
            last.seq);
    boolean noFix = pulse.noFixAt >= pulse.aliveAt + limit / 2;
    var silence = new Notice.Silence(false, last.timeMillis, noFix, openZones(device));
    setAlarm(device, pulse, new Pulse.Alarm(episode, last.timeMillis + limit, silence));
    log(device, last, episode, last.timeMillis + limit, silence, Map.of());
  }

  private void resume(Device device, Pulse pulse, Pulse.Alarm alarm) {
    setAlarm(device, pulse, null);
    boolean sameClock = pulse.timeMillis >= alarm.silence().sinceMillis();
    long millis = sameClock ? Math.max(pulse.timeMillis, alarm.timeMillis()) : pulse.timeMillis;
    log(device, pulse, alarm.episode(), millis, alarm.silence().ended(), alarm.droppedZones());
  }

  private static void setAlarm(Device device, Pulse pulse, Pulse.@Nullable Alarm alarm) {
    device.operator().tally.countWatches(device, -1);
    pulse.alarm = alarm;
    device.operator().tally.countWatches(device, 1);
  }

  private List<Notice.OpenZone> openZones(Device device) {
    Episodes open = device.episodes();
    if (open == null) {
      return List.of();
    }
    world.meter.chargeWork(device, open.size());
    Revisions revisions = world.revisions;
    present.set(world.version, world.version, world.wallMillis);
    return Arrays.stream(open.zones())
        .map(zone -> describing(device, open, open.find(zone)))
        .mapToObj(each -> new Notice.OpenZone(revisions.id(each), revisions.number(each)))
        .sorted(Comparator.comparing(Notice.OpenZone::id))
        .limit(MOST_ZONES_LISTED)
        .toList();
  }

  /// The revision that its limit is taken from, unless that has ended the zone for the device.
  private int describing(Device device, Episodes open, int pair) {
    int newest = newest(open, pair);
    return world.has(Provision.SILENCE_NAMES_PRESENT_REVISIONS)
            && world.jobs.appliesTo(device, newest)
        ? newest
        : open.revision(pair);
  }

  private void log(
      Device device,
      Pulse at,
      String episode,
      long millis,
      Notice notice,
      Map<Notice.OpenZone, byte[]> droppedZones) {
    world.alerts.beginGroup(
        device.key(), 0, device.epoch(), at.seq, at.seq, millis, at.latE7, at.lonE7);
    world.alerts.notice("", 0, episode, Alert.PRESUMED, notice);
    world.alerts.setDroppedZones(droppedZones);
    world.alerts.endGroup();
  }
}
