package dev.waypost.engine.pipeline;

import dev.waypost.engine.judge.Judge;
import dev.waypost.engine.judge.Place;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.DeviceTable;
import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.Timers;
import dev.waypost.engine.state.World;
import dev.waypost.geo.grid.Clearance;
import dev.waypost.geo.search.ZoneProbe;
import dev.waypost.model.PositionBatch;

/// Brings into the processor's cache what a group of devices is about to need. It changes nothing.
///
/// Devices report in no useful order, so nearly every look-up waits for memory, and a wait on its
/// own costs some twenty times one that overlaps with others. Java has no prefetch instruction. So
/// each step here reads one thing for the whole group, in a loop short enough that the processor
/// has many of those reads in flight at once.
final class ReadAhead {
  static final int GROUP = DeviceTable.GROUP;
  static final int MOST_TIMERS = 128;

  /// What so many devices have fits in a core's cache beside their rows.
  private static final int MOST_UPLOADS = 48;

  private final World world;
  private final DeviceTable table;
  private final Judge judge;
  private final Device other;
  private final int[] due = new int[MOST_TIMERS];
  private final int[] flagged = new int[GROUP];
  private final int[] left = new int[GROUP];
  private final int[] stepping = new int[GROUP];
  private final int[] revisions = new int[GROUP];
  private final Fix suspect = new Fix();
  private final int[] staying = new int[GROUP];
  private final long[] uploadHashes = new long[MOST_UPLOADS];
  private int leftCount;
  private int stayingCount;
  private int steps;

  /// Keeps the reads from being optimised away.
  long sum;

  ReadAhead(Pipeline pipeline) {
    world = pipeline.world;
    table = pipeline.table;
    judge = pipeline.judge;
    other = new Device(world);
  }

  /// Reads all that the devices of the next uploads have, from a row on, and returns the row after
  /// them. A group has too few for their waits to overlap.
  int uploads(PositionBatch batch, int first) {
    int count = 0;
    int row = first;
    for (; row < batch.size(); row++) {
      if (count == 0 || batch.tableHash(row) != uploadHashes[count - 1]) {
        if (count == MOST_UPLOADS) {
          break;
        }
        uploadHashes[count++] = batch.tableHash(row);
      }
    }
    int known = table.touchKnown(uploadHashes, count, left);
    leftCount = known;
    devices();
    sum += world.rows.notes.touch(flagged, select(left, known, Device.WATCHED));
    sum += world.rows.extras.touchHeld(flagged, select(left, known, Device.GAPS));
    sum += world.rows.episodes.touch(left, known);
    return row;
  }

  /// Reads the operators of the devices from `from` on that have a bit in `lanes`.
  void operators(int[] devices, int from, long lanes) {
    int count = 0;
    for (long rest = lanes; rest != 0; rest &= rest - 1) {
      flagged[count++] =
          other.moveTo(devices[from + Long.numberOfTrailingZeros(rest)]).operatorIndex();
    }
    long read = 0;
    for (int i = 0; i < count; i++) {
      read += world.operators.get(flagged[i]).touch();
    }
    sum += read;
  }

  /// Reads the outages that some devices' next positions will be added to.
  void outages(int[] devices, int count) {
    int watched = select(devices, count, Device.WATCHED);
    sum += world.rows.notes.touch(flagged, watched);
    sum += world.rows.extras.touch(flagged, select(flagged, watched, Device.OUTAGES), true);
  }

  /// Fills [#flagged] with the devices that have any of some flags, and returns how many.
  private int select(int[] devices, int count, int flags) {
    int selected = 0;
    for (int i = 0; i < count; i++) {
      int device = devices[i];
      flagged[selected] = device;
      selected += -(other.moveTo(device).flags() & flags) >>> 31;
    }
    return selected;
  }

  /// Notes a device that the second pass will take up. [#devices] must follow.
  void device(Device device) {
    left[leftCount++] = device.index();
  }

  /// Reads what those devices have besides their rows, as far as announcing their steps needs it.
  void devices() {
    long read = 0;
    for (int i = 0; i < leftCount; i++) {
      read += other.moveTo(left[i]).operator().zones.number();
    }
    read +=
        world.rows.suspects.touch(
            left, leftCount, flagged, select(left, leftCount, Device.SUSPECTS));
    read += world.rows.extras.touch(flagged, select(left, leftCount, Device.EXTRAS), false);
    int tentative = select(left, leftCount, Device.TENTATIVE);
    read += world.rows.tentatives.touch(flagged, tentative);
    for (int i = 0; i < tentative; i++) {
      revisions[i] = world.rows.tentatives.revision(world.rows.tentatives.first(flagged[i]));
    }
    read += world.revisions.touchShapes(revisions, tentative);
    sum += read + world.rows.episodes.touch(flagged, tentative);
    leftCount = 0;
  }

  /// Announces a position that has yet to be put in sequence and filtered. Returns the number of
  /// its step, or of the step to its device's first suspect, or [ZoneProbe#NO_STEP].
  int position(Device device, Fix fix) {
    if (device.has(Device.GAPS) ? fix.seq != device.seq() + 1 : isRepeatOrEarly(device, fix)) {
      return ZoneProbe.NO_STEP;
    }
    Fix next = device.has(Device.SUSPECTS) ? device.suspect(0, suspect) : fix;
    if (!device.isClear(next.latE7, next.lonE7)) {
      return step(device, next.latE7, next.lonE7);
    }
    return !device.isClear(fix.latE7, fix.lonE7)
            || device.has(Device.IN_MARGIN)
            || (device.operator().isAheadOf(device) && judge.mayMeetEdit(device))
        ? step(device, fix.latE7, fix.lonE7)
        : ZoneProbe.NO_STEP;
  }

  /// Such a position is as a rule dropped or held.
  private static boolean isRepeatOrEarly(Device device, Fix fix) {
    return device.has(Device.STEADY) && (fix.seq == device.seq() || fix.seq > device.seq() + 1);
  }

  /// Announces that a device will be judged at a place. Returns the number of its step, or
  /// [ZoneProbe#NO_STEP] if only its own episodes are likely to be in question.
  int place(Device device, Place place) {
    boolean stays =
        place.latE7 == device.placeLatE7()
            && place.lonE7 == device.placeLonE7()
            && place.noiseMeters >= device.marginMeters();
    if (device.has(Device.PLACED)
        && !place.looksAround
        && (stays || device.isClear(place.latE7, place.lonE7))
        && !device.operator().isAheadOf(device)) {
      staying[stayingCount++] = device.index();
      return ZoneProbe.NO_STEP;
    }
    return step(device, place.latE7, place.lonE7);
  }

  private int step(Device device, int latE7, int lonE7) {
    stepping[steps++] = device.index();
    boolean placed = device.has(Device.PLACED);
    return world.probe.prefetch(
        device.operator().zones,
        placed ? device.placeLonE7() : lonE7,
        placed ? device.placeLatE7() : latE7,
        lonE7,
        latE7,
        device.coarseClearance());
  }

  /// Reads what the steps that were announced will need.
  void steps() {
    world.probe.loadAnnounced();
    int eventful = 0;
    for (int step = 0; step < steps; step++) {
      stepping[eventful] = stepping[step];
      eventful += world.probe.clearanceAfter(step) == Clearance.NONE ? 1 : 0;
    }
    System.arraycopy(staying, 0, stepping, eventful, stayingCount);
    sum += world.rows.episodes.touch(stepping, eventful + stayingCount);
    stayingCount = 0;
    steps = 0;
  }

  /// Reads whether the zones have changed where some devices are.
  void edits(int[] devices, int count) {
    long read = 0;
    for (int i = 0; i < count; i++) {
      other.moveTo(devices[i]);
      read +=
          world.probe.touchEdits(other.operator().zones, other.placeLonE7(), other.placeLatE7());
    }
    sum += read;
  }

  /// For the timers that are about to fire. Returns how many it covered.
  int timers(Timers timers, long clock) {
    int count = timers.dueBy(clock, due);
    long read = 0;
    for (int i = 0; i < count; i++) {
      read += world.rows.touchRow(due[i]);
    }
    for (int i = 0; i < count; i++) {
      Operator operator = other.moveTo(due[i]).operator();
      read += operator.touch() + operator.arrears.credit;
    }
    read += world.rows.extras.touch(flagged, select(due, count, Device.EXTRAS), false);
    read += world.rows.suspects.touch(flagged, select(due, count, Device.SUSPECTS));
    int holding = select(due, count, Device.GAPS);
    read +=
        world.rows.lonePositions.touch(flagged, holding) + world.rows.notes.touch(flagged, holding);
    for (int i = 0; i < holding; i++) {
      read +=
          other.moveTo(flagged[i]).operator().tally.devices
              + world.rows.suspects.count(flagged[i])
              + world.rows.tentatives.first(flagged[i]);
    }
    read += world.rows.extras.touchHeld(flagged, holding);
    sum += read + world.rows.episodes.touch(flagged, holding);
    return count;
  }
}
