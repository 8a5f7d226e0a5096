package dev.waypost.engine.order;

import dev.waypost.engine.clock.Timeline;
import dev.waypost.engine.episode.Transitions;
import dev.waypost.engine.judge.Borderline;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.sequence.Outages;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Episodes;
import dev.waypost.engine.state.Tentatives;
import dev.waypost.engine.state.Trait;
import dev.waypost.engine.state.Unobserved;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.track.TrackFilter;
import dev.waypost.engine.track.Undecided;
import dev.waypost.geo.zone.Survivors;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.Alert;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.Arrays;

/// How a device stood when an outage began, so that a twin can judge the backlog as the device
/// would have in time.
///
/// ```
/// outset: undated version | the track filter's words | optional stand
/// stand:  version | place | margin | unobserved, at the believed position and in all
///         | what rounding has left of that | flags
///         | each open stay's revision, whether it is in the margin, its start and whether it has
///           lingered | tentatives, if flagged | possible glitches, unless they follow a long leap
/// ```
///
/// A device in very many zones, or one that an edit has reached ahead of its positions, has no
/// stand. Its twin is located afresh at the believed position, as is that of a device which has
/// since given up a revision that it met early.
final class Outset {
  private static final int MOST_EPISODES = 32;
  private static final int FLAGS = Device.MOVING | Device.WITHHELD | Device.TENTATIVE;

  // What follows the filter's words. Release 0.3.0 kept no starts, rounding or suspects.
  private static final int NO_STAND = 0;
  private static final int STAND_WITH_STARTS = 2;

  private final World aside;
  private final Timeline timeline;
  private final Transitions transitions;

  Outset(World aside, Timeline timeline, Transitions transitions) {
    this.aside = aside;
    this.timeline = timeline;
    this.transitions = transitions;
  }

  static byte[] of(Device device) {
    ByteWriter out = device.rows.scratch().bytes;
    out.varint(device.viewUndatedVersion());
    for (int i = 0; i < TrackFilter.LONGS; i++) {
      out.signed(device.row()[device.filterAt() + i]);
    }
    boolean hasStand =
        device.has(Device.PLACED)
            && (!device.has(Device.PINS) || device.pins().isEmpty())
            && device.episodeCount() <= MOST_EPISODES;
    out.u8(hasStand ? STAND_WITH_STARTS : NO_STAND);
    if (hasStand) {
      writeStand(device, out);
    }
    return out.toByteArray();
  }

  private static void writeStand(Device device, ByteWriter out) {
    out.varint(device.viewVersion()).i32(device.placeLatE7()).i32(device.placeLonE7());
    out.i32(Float.floatToRawIntBits(device.marginMeters()));
    out.signed(device.believedUnobservedDs()).signed(device.unobservedDs());
    out.u8((int) Trait.UNOBSERVED_REST.of(device));
    out.varint(device.flags() & FLAGS).varint(device.episodeCount());
    Episodes open = device.episodes();
    if (open != null) {
      for (int pair = open.next(Episodes.NONE); pair != Episodes.NONE; pair = open.next(pair)) {
        int revision = open.revision(pair);
        out.varint(revision).bool(Borderline.isInMargin(open, revision));
        out.signed(device.believedTimeMillis() - open.enteredAtMillis(pair))
            .bool(open.lingered(pair));
      }
    }
    device.rows.tentatives.write(device.index(), out);
    int held = device.has(Device.SUSPECTS) ? device.suspectCount() : 0;
    int suspects = held <= Undecided.CAPACITY ? held : 0;
    out.varint(suspects);
    for (int i = 0; i < suspects; i++) {
      device.suspect(i, new Fix()).writeTo(out);
    }
  }

  /// The last catalog version whose undated revisions the device had met.
  static long undatedVersion(Outage outage) {
    if (outage.outset != null) {
      return new ByteReader(outage.outset).varint();
    }
    return outage.previous == null ? 0 : outage.previous.undatedVersion;
  }

  /// Gives an outage's stand the handles of the catalog's next generation. It is given up if that
  /// generation lacks what it was judged by.
  void renumber(Outage outage, Survivors survivors) {
    if (outage.outset == null) {
      return;
    }
    ByteReader in = new ByteReader(outage.outset);
    long undatedVersion = in.varint();
    for (int i = 0; i < TrackFilter.LONGS; i++) {
      in.signed();
    }
    int standAt = in.position();
    ByteWriter out = new ByteWriter();
    int stand = in.u8();
    if (stand == NO_STAND
        || survivors.horizon().isAfter(ZoneView.at(undatedVersion, outage.viewTimeMillis))
        || !renumberStand(stand == STAND_WITH_STARTS, survivors, in, out)) {
      out.clear();
      out.raw(outage.outset, 0, standAt).u8(NO_STAND);
    }
    outage.outset = out.toByteArray();
  }

  /// Copies all of an outset that has been read up to its stand, unless something is not kept.
  private boolean renumberStand(
      boolean hasStarts, Survivors survivors, ByteReader in, ByteWriter out) {
    out.raw(in.array(), 0, in.position()).varint(in.varint()).raw(in.raw(3 * Integer.BYTES));
    out.signed(in.signed()).signed(in.signed());
    if (hasStarts) {
      out.u8(in.u8());
    }
    int flags = in.count();
    int episodes = in.count();
    out.varint(flags).varint(episodes);
    for (int left = episodes; left > 0; left--) {
      int revision = in.count();
      if (!survivors.keeps(revision)) {
        return false;
      }
      out.varint(survivors.revision(revision)).bool(in.bool());
      if (hasStarts) {
        out.signed(in.signed()).bool(in.bool());
      }
    }
    if ((flags & Device.TENTATIVE) != 0) {
      Tentatives tentatives = aside.rows.tentatives;
      tentatives.drop(0);
      tentatives.read(0, in);
      if (!tentatives.survive(0, survivors)) {
        return false;
      }
      tentatives.renumber(0, survivors);
      tentatives.write(0, out);
    }
    out.raw(in.raw(in.remaining()));
    return true;
  }

  /// Brings a twin with no past to where its device stood. Its episodes open with `first_seen`.
  void restore(Device twin, Fix previous, Outage outage) {
    if (outage.outset == null) {
      timeline.begin(twin, previous.copy());
      return;
    }
    ByteReader in = new ByteReader(outage.outset);
    long undatedVersion = in.varint();
    long[] track = new long[TrackFilter.LONGS];
    Arrays.setAll(track, _ -> in.signed());
    int stand = in.u8();
    if (stand != NO_STAND && !twin.mayMeetDateBy(outage.viewTimeMillis)) {
      twin.setView(in.varint(), undatedVersion, outage.viewTimeMillis);
      readStand(twin, previous.copy(), stand == STAND_WITH_STARTS, in);
    } else {
      timeline.begin(twin, previous.copy());
    }
    System.arraycopy(track, 0, twin.row(), twin.filterAt(), track.length);
    // The positions since the believed one came, but were suspects or of no use.
    twin.setEpoch(outage.after.epoch());
    twin.setSeq(outage.after.seq());
    twin.setTimeMillis(outage.after.timeMillis());
  }

  /// Tells a twin of the visits that earlier backlogs have shown since its believed position, so
  /// that its first step does not cross their zones again.
  static void addLateExits(Device twin, Outages outages, Outage outage) {
    Mark believed = twin.believedMark();
    if (believed.compareTo(outage.after) < 0) {
      outages.lateExits.forEach(
          (zone, note) -> {
            Mark exit = Mark.ofNote(note);
            if (exit.compareTo(believed) > 0 && exit.compareTo(outage.after) <= 0) {
              twin.outages().lateExits.put(zone, Spill.HEAP, note);
              twin.set(Device.OVERTAKEN, true);
            }
          });
    }
  }

  private void readStand(Device twin, Fix believed, boolean hasStarts, ByteReader in) {
    int placeLatE7 = in.i32();
    int placeLonE7 = in.i32();
    float marginMeters = Float.intBitsToFloat(in.i32());
    believed.unobservedDs = (int) in.signed();
    twin.addUnobservedDs((int) in.signed());
    if (hasStarts) {
      Trait.UNOBSERVED_REST.set(twin, in.u8());
    }
    twin.setBelieved(believed, placeLatE7, placeLonE7, marginMeters);
    twin.set(Device.STARTED | Device.PLACED | in.count(), true);
    twin.setMissed(-1);
    Fix opening = believed.copy();
    opening.epoch = 0;
    opening.seq = 0;
    Unobserved.stamp(twin, opening);
    for (int left = in.count(); left > 0; left--) {
      int revision = in.count();
      boolean inMargin = in.bool();
      opening.timeMillis = believed.timeMillis - (hasStarts ? in.signed() : 0);
      transitions.at(opening, marginMeters, 0, Alert.FIRST_SEEN);
      Episodes episodes = twin.episodesToChange();
      int pair = transitions.enter(twin, episodes, revision, 0);
      if (hasStarts && in.bool()) {
        episodes.setLingered(pair);
      }
      if (inMargin) {
        episodes.addInMargin(revision);
      }
      twin.episodesChanged();
      transitions.end();
    }
    if (twin.has(Device.TENTATIVE)) {
      aside.rows.tentatives.read(twin.index(), in);
    }
    for (int left = hasStarts ? in.count() : 0; left > 0; left--) {
      twin.addSuspect(Fix.readFrom(in));
    }
  }
}
