package dev.waypost.engine.episode;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Outages;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.DoubtfulSteps;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.GapNotes;
import dev.waypost.engine.state.PairTimes;
import dev.waypost.engine.state.Retraces;
import dev.waypost.engine.state.Tentatives;
import dev.waypost.engine.state.Unobserved;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.InlineKey;
import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.zone.Label;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertIds;
import dev.waypost.model.Amendment;
import dev.waypost.model.Notice;
import dev.waypost.model.Provision;
import java.util.Arrays;

/// The only place where episodes open, linger and close, each with its alert. [#at] says which
/// position the next ones belong to, and [#end] completes them.
///
/// No alert is dated before its pair's last one. See [PairTimes]. If that was a presumed linger,
/// the visit gets its true times by an [Amendment].
public final class Transitions {
  /// With more, a device's lingers are read through [Lingers].
  private static final int FEW_EPISODES = 8;

  private final World world;
  private final Revisions revisions;
  private final byte[] key = new byte[InlineKey.BYTES];
  private final Lingers lingers;
  private final Label label = new Label();
  private int[] due = new int[16];

  private long epoch;
  private long seq;
  private long decidedSeq;
  private long timeMillis;
  private int latE7;
  private int lonE7;
  private int unobservedDs;
  private int unobservedRest;
  private float noiseMeters;
  private int flags;
  private boolean untrusted;
  private boolean groupOpen;

  public Transitions(World world) {
    this.world = world;
    this.revisions = world.revisions;
    this.lingers = new Lingers(revisions);
  }

  /// What follows happened at a position.
  public void at(Fix fix, float deviceNoiseMeters, long decidingSeq, int alertFlags) {
    end();
    epoch = fix.epoch;
    seq = fix.seq;
    decidedSeq = decidingSeq;
    timeMillis = fix.timeMillis;
    untrusted = fix.ownTime && !fix.trusted;
    latE7 = fix.latE7;
    lonE7 = fix.lonE7;
    unobservedDs = fix.unobservedDs;
    unobservedRest = fix.unobservedRest;
    noiseMeters = deviceNoiseMeters;
    flags = alertFlags;
  }

  /// The same for a position before the present one, whose alerts may come in several calls.
  public void atEarlier(Fix fix, float deviceNoiseMeters, long decidingSeq, int alertFlags) {
    if (!groupOpen || seq != fix.seq || epoch != fix.epoch) {
      at(fix, deviceNoiseMeters, decidingSeq, alertFlags);
    }
  }

  /// What follows happened where the device was last believed to be, at `millis`.
  /// `unobservedSinceDs` of the time since then fell in a gap.
  public void atLastPlace(
      Device device, long millis, int unobservedSinceDs, long decidingSeq, int alertFlags) {
    if (groupOpen && millis == timeMillis && flags == alertFlags && seq == device.believedSeq()) {
      return;
    }
    end();
    epoch = device.believedEpoch();
    seq = device.believedSeq();
    decidedSeq = decidingSeq;
    timeMillis = millis;
    untrusted = false;
    latE7 = device.latE7();
    lonE7 = device.lonE7();
    unobservedDs = device.believedUnobservedDs() + unobservedSinceDs;
    unobservedRest = Unobserved.restOf(device, unobservedDs);
    noiseMeters = device.marginMeters();
    flags = alertFlags;
  }

  /// What follows happened in a gap, `millis` before the device's total reached `totalDs`.
  public void inGap(Device device, int totalDs, long millis) {
    long before = millis - Unobserved.restOf(device, totalDs);
    unobservedDs = totalDs - Unobserved.tenths(before);
    unobservedRest = (int) (100L * Unobserved.tenths(before) - before);
  }

  public void end() {
    if (groupOpen) {
      world.alerts.endGroup();
      groupOpen = false;
    }
  }

  /// Opens an episode under a revision, and returns its pair.
  public int enter(Device device, Episodes episodes, int revision, int moreFlags) {
    int pair = enterUnlessOpen(device, episodes, revision, moreFlags);
    if (pair == Episodes.NONE) {
      throw new IllegalStateException("entered " + revisions.id(revision) + " twice");
    }
    return pair;
  }

  /// The same, but does nothing and returns [Episodes#NONE] if the zone has an episode.
  public int enterUnlessOpen(Device device, Episodes episodes, int revision, int moreFlags) {
    int zone = device.has(Device.PINS) ? revisions.zone(revision) : Revisions.NONE;
    if (zone == Revisions.NONE || !isTooEarly(device, zone)) {
      return open(device, episodes, revision, moreFlags);
    }
    long ownMillis = moveTo(PairTimes.lastMillis(device, zone));
    int pair = open(device, episodes, revision, moreFlags);
    long trueMillis = Math.max(ownMillis, PairTimes.editMillis(device, zone));
    if (pair != Episodes.NONE && trueMillis < timeMillis) {
      amend(device, episodes, pair, trueMillis, ABSENT, ABSENT, 0);
    }
    moveTo(ownMillis);
    return pair;
  }

  private boolean isTooEarly(Device device, int zone) {
    return timeMillis < PairTimes.lastMillis(device, zone);
  }

  /// Gives the alerts that follow another time, and returns the one that they had.
  private long moveTo(long millis) {
    long former = timeMillis;
    end();
    timeMillis = millis;
    return former;
  }

  private void amend(
      Device device,
      Episodes episodes,
      int pair,
      long enteredAtMillis,
      long exitedAtMillis,
      long lastInsideMillis,
      long unobservedMillis) {
    if (!world.aside) {
      world.amendments.add(
          new Amendment(
              device.operator().name,
              device.name(),
              revisions.id(episodes.revision(pair)),
              episode(device, episodes, pair),
              episodes.enteredAtMillis(pair),
              enteredAtMillis,
              exitedAtMillis,
              lastInsideMillis,
              unobservedMillis));
    }
  }

  private int open(Device device, Episodes episodes, int revision, int moreFlags) {
    revisions.label(revision, label);
    int pair =
        episodes.open(
            label.zone,
            revision,
            label.number,
            epoch,
            seq,
            timeMillis,
            unobservedDs,
            unobservedRest);
    if (pair == Episodes.NONE) {
      return pair;
    }
    begin(device);
    device.noteAlertUnder(revision);
    world.meter.pairsOpened++;
    world.alerts.enter(label.id, 0, label.idLength, label.number, flags | moreFlags);
    if (label.lingers) {
      expectLinger(device, episodes, pair);
    }
    if (device.has(Device.OUTAGES | Device.WATCHED)) {
      tellOutages(device, episodes.zone(pair));
    }
    return pair;
  }

  /// Closes an episode under a revision.
  public void exit(Device device, Episodes episodes, int pair, int revision, int moreFlags) {
    exit(device, episodes, pair, revision, moreFlags, device.believedTimeMillis());
  }

  /// The same, for a device that was last inside before its last position.
  public void exit(
      Device device, Episodes episodes, int pair, int revision, int moreFlags, long insideMillis) {
    int zone = episodes.zone(pair);
    if (!isTooEarly(device, zone)) {
      close(device, episodes, pair, revision, moreFlags, insideMillis);
      return;
    }
    long ownMillis = moveTo(PairTimes.lastMillis(device, zone));
    long editMillis = PairTimes.editMillis(device, zone);
    long trueMillis = Math.max(ownMillis, editMillis);
    if (trueMillis < timeMillis) {
      long lastInside =
          (moreFlags & Alert.CROSSED) != 0
              ? trueMillis
              : Math.clamp(insideMillis, editMillis, trueMillis);
      long unobserved = Unobserved.since(episodes, pair, unobservedDs, unobservedRest);
      long inLastStep = Math.clamp(unobserved, 0, timeMillis - lastInside);
      amend(device, episodes, pair, ABSENT, trueMillis, lastInside, inLastStep);
    }
    close(device, episodes, pair, revision, moreFlags, insideMillis);
    moveTo(ownMillis);
  }

  private void close(
      Device device, Episodes episodes, int pair, int revision, int moreFlags, long insideMillis) {
    long lastInside = Math.min(timeMillis, Math.max(insideMillis, episodes.enteredAtMillis(pair)));
    stay(Alert.Type.EXIT, device, episodes, pair, revision, moreFlags, lastInside);
    world.zonesLeft.addExit(device, label, timeMillis); // The label is still that of the exit.
    if (!device.operator().openings.isEmpty()) {
      carryOpening(
          device, new Notice.OpenZone(revisions.id(revision), episodes.openingNumber(pair)));
    }
    if (device.has(Device.OUTAGES | Device.WATCHED)) {
      tellOutages(device, episodes.zone(pair));
    }
    episodes.close(pair);
    world.meter.pairsOpened--;
  }

  private void carryOpening(Device device, Notice.OpenZone opening) {
    byte[] state = device.operator().openings.stateOf(opening);
    if (state != null) {
      world.alerts.addDroppedZone(opening, state);
    }
  }

  public void linger(Device device, Episodes episodes, int pair, long lastInsideMillis) {
    // An edit enters a parked device later than its last position.
    long lastInside =
        Math.max(lastInsideMillis, Math.min(timeMillis, episodes.enteredAtMillis(pair)));
    stay(Alert.Type.LINGER, device, episodes, pair, episodes.revision(pair), 0, lastInside);
    episodes.setLingered(pair);
  }

  /// Logs a notice about an open episode.
  public void notice(Device device, Episodes episodes, int pair, Notice notice) {
    int revision = episodes.revision(pair);
    long ownMillis =
        moveTo(Math.max(timeMillis, PairTimes.lastMillis(device, episodes.zone(pair))));
    begin(device);
    device.noteAlertUnder(revision);
    world.alerts.notice(
        revisions.id(revision),
        revisions.number(revision),
        episode(device, episodes, pair),
        flags,
        notice);
    moveTo(ownMillis);
  }

  /// When a pair's linger falls due by the device's clock, if it is still to fire.
  public long lingerDueMillis(Episodes episodes, int pair) {
    return lingerDueMillis(episodes, pair, episodes.revision(pair));
  }

  /// The same under another revision.
  public long lingerDueMillis(Episodes episodes, int pair, int revision) {
    return dueMillis(episodes, pair, revisions.lingerMillis(revision));
  }

  /// Fires a linger that a wait has held back, if the last position proves it.
  public void lingerAtLastPlace(Device device, int zone, long decidingSeq, int alertFlags) {
    Episodes episodes = device.episodesToChange();
    int pair = episodes.find(zone);
    long millis = device.believedTimeMillis();
    if (lingerDueMillis(episodes, pair) <= millis) {
      atLastPlace(device, millis, 0, decidingSeq, alertFlags);
      linger(device, episodes, pair, millis);
    }
  }

  private static long dueMillis(Episodes episodes, int pair, long lingerMillis) {
    return lingerMillis < 0 || episodes.lingered(pair)
        ? Limits.NEVER
        : episodes.enteredAtMillis(pair) + lingerMillis;
  }

  /// Makes sure that a new or revised pair's linger is looked at in time.
  public void expectLinger(Device device, Episodes episodes, int pair) {
    long dueMillis = lingerDueMillis(episodes, pair);
    if (dueMillis != Limits.NEVER) {
      device.setNextLingerMillis(Math.min(device.nextLingerMillis(), dueMillis));
      if (revisions.lingerWhenSilent(episodes.revision(pair))) {
        device.set(Device.SILENT_LINGER, true);
      }
    }
  }

  /// Fires the lingers that the present position proves. Those of zones that the device may have
  /// left stay due.
  public void lingerByEvidence(Device device, Episodes open) {
    long next = Limits.NEVER;
    int count = 0;
    for (int pair = open.next(Episodes.NONE); pair != Episodes.NONE; pair = open.next(pair)) {
      long dueMillis =
          open.size() > FEW_EPISODES
              ? dueMillis(open, pair, lingers.millis(open.revision(pair)))
              : lingerDueMillis(open, pair);
      if (dueMillis > timeMillis || isLeaving(device, open.zone(pair))) {
        next = Math.min(next, dueMillis);
      } else {
        due = count < due.length ? due : Arrays.copyOf(due, count * 2);
        due[count++] = open.zone(pair);
      }
    }
    device.setNextLingerMillis(next);
    for (int i = 0; i < count; i++) {
      Episodes episodes = device.episodesToChange();
      linger(device, episodes, episodes.find(due[i]), timeMillis);
    }
  }

  /// Whether the device has driven out of a zone, and its exit is yet to be made sure of.
  public boolean isLeaving(Device device, int zone) {
    Tentatives all = world.rows.tentatives;
    for (int node = all.first(device.index()); node != Tentatives.NONE; node = all.next(node)) {
      if (all.kind(node) == Tentatives.Kind.EXIT && revisions.zone(all.revision(node)) == zone) {
        return true;
      }
    }
    return false;
  }

  private void stay(
      Alert.Type type,
      Device device,
      Episodes episodes,
      int pair,
      int revision,
      int moreFlags,
      long lastInsideMillis) {
    long enteredAt = Math.min(episodes.enteredAtMillis(pair), timeMillis);
    long silent =
        (flags & Alert.PRESUMED) != 0 && timeMillis > device.timeMillis()
            ? Unobserved.ofPresentSilence(device, enteredAt, timeMillis)
            : 0;
    long unobserved = Unobserved.since(episodes, pair, unobservedDs, unobservedRest + silent);
    revisions.label(revision, label);
    begin(device);
    device.noteAlertUnder(revision);
    world.alerts.stay(
        type,
        label.id,
        0,
        label.idLength,
        label.number,
        flags | moreFlags,
        episodes.openingNumber(pair),
        episodes.openingEpoch(pair),
        episodes.openingSeq(pair),
        episodes.enteredAtMillis(pair),
        lastInsideMillis,
        Math.clamp(unobserved, 0, timeMillis - enteredAt));
    world.alerts.setDoubtful(DoubtfulSteps.millisIn(device, episodes, pair, epoch, seq));
  }

  private void begin(Device device) {
    if (!groupOpen) {
      world.alerts.beginGroup(device.key(key), 0, epoch, seq, decidedSeq, timeMillis, latE7, lonE7);
      world.alerts.setNoise(noiseMeters);
      // Unless its time is an estimate, the newest position has made a leap that none bears out.
      if (untrusted && seq == device.seq() && !device.has(Device.DOUBT)) {
        world.alerts.doubtTime();
      }
      if ((flags & Alert.PRESUMED) != 0
          && !world.aside
          && world.has(Provision.PRESUMING_ENDS_A_RETRACE)) {
        Retraces.breakOff(device);
      }
      groupOpen = true;
    }
  }

  private void tellOutages(Device device, int zone) {
    if (GapNotes.has(device)) {
      device.rows.notes.visit(device, zone);
    }
    if (!device.has(Device.OUTAGES)) {
      return;
    }
    Outages outages = device.outages();
    if (outages.isEmpty()) {
      outages.forgetAll();
    } else {
      outages.visited(zone, world.spill);
    }
  }

  public String episode(Device device, Episodes episodes, int pair) {
    return AlertIds.episode(
        device.operator().name,
        device.name(),
        revisions.id(episodes.revision(pair)),
        episodes.openingNumber(pair),
        episodes.openingEpoch(pair),
        episodes.openingSeq(pair));
  }
}
