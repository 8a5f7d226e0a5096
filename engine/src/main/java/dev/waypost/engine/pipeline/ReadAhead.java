package dev.waypost.engine.pipeline;

import dev.waypost.engine.judge.Judge;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.DeviceTable;
import dev.waypost.engine.state.Timers;
import dev.waypost.engine.state.World;
import dev.waypost.geo.grid.Clearance;

/// Brings into the processor's cache what a group of devices is about to need. It changes nothing.
///
/// Devices report in no useful order, so nearly every look-up waits for memory, and a wait on its
/// own costs some twenty times one that overlaps with others. Java has no prefetch instruction. So
/// each step here reads one thing for the whole group, in a loop short enough that the processor
/// has many of those reads in flight at once.
final class ReadAhead {
  static final int GROUP = DeviceTable.GROUP;

  private final World world;
  private final Judge judge;
  private final Device other;
  private final int[] due = new int[128];
  private final int[] flagged = new int[GROUP];
  private final int[] withExtras = new int[GROUP];
  private final int[] withSuspects = new int[GROUP];
  private final int[] stepping = new int[GROUP];
  private final int[] withTentatives = new int[GROUP];
  private int tentatives;
  private int extras;
  private int suspects;
  private int steps;

  /// Keeps the reads from being optimised away.
  long sum;

  ReadAhead(Pipeline pipeline) {
    world = pipeline.world;
    judge = pipeline.judge;
    other = new Device(world);
  }

  /// Reads what the [ShortWay] needs of some devices' operators.
  void summaries(int[] devices, int count) {
    long read = 0;
    for (int i = 0; i < count; i++) {
      read += world.operators.summaries.touch(other.moveTo(devices[i]));
    }
    sum += read;
  }

  /// Reads the operators of those from `from` on that have a bit in `lanes`.
  void operators(int[] devices, int from, long lanes) {
    long read = 0;
    for (long rest = lanes; rest != 0; rest &= rest - 1) {
      read += other.moveTo(devices[from + Long.numberOfTrailingZeros(rest)]).operator().touch();
    }
    sum += read;
  }

  /// Reads the outages that some devices' next positions will be added to.
  void outages(int[] devices, int count) {
    sum += world.rows.touchExtras(flagged, select(devices, count, Device.WATCHED), true);
  }

  /// Fills [#flagged] with the devices that have any of some flags, and returns how many.
  private int select(int[] devices, int count, int flags) {
    int selected = 0;
    for (int i = 0; i < count; i++) {
      flagged[selected] = devices[i];
      selected += -(other.moveTo(devices[i]).flags() & flags) >>> 31;
    }
    return selected;
  }

  /// Announces a position that has yet to be put in sequence and filtered.
  void position(Device device, Fix fix) {
    withExtras[extras] = device.index();
    extras += device.has(Device.EXTRAS) ? 1 : 0;
    withSuspects[suspects] = device.index();
    suspects += device.has(Device.SUSPECTS) ? 1 : 0;
    if (device.has(Device.GAPS) && fix.seq != device.seq() + 1) {
      return; // It will be held.
    }
    if (!device.isClear(fix.latE7, fix.lonE7)
        || device.has(Device.IN_MARGIN)
        || (device.operator().isAheadOf(device) && judge.mayMeetEdit(device))) {
      step(device, fix.latE7, fix.lonE7);
    }
  }

  /// Announces that a device will gain a suspect.
  void suspect(Device device) {
    withSuspects[suspects++] = device.index();
  }

  /// Announces that a device will be judged at a place, and returns the number that
  /// [ZoneProbe#prefetch] gave the step.
  int step(Device device, int latE7, int lonE7) {
    stepping[steps++] = device.index();
    withTentatives[tentatives] = device.index();
    tentatives += device.has(Device.TENTATIVE) ? 1 : 0;
    boolean placed = device.has(Device.PLACED);
    return world.probe.prefetch(
        device.operator().zones,
        placed ? device.placeLonE7() : lonE7,
        placed ? device.placeLatE7() : latE7,
        lonE7,
        latE7,
        device.coarseClearance());
  }

  /// Reads all that was announced.
  void load() {
    long read = world.rows.touchExtras(withExtras, extras, false);
    read += world.rows.suspects.touch(withSuspects, suspects);
    read += world.rows.tentatives.touch(withTentatives, tentatives);
    world.probe.loadAnnounced();
    int eventful = 0;
    for (int step = 0; step < steps; step++) {
      stepping[eventful] = stepping[step];
      eventful += world.probe.clearanceAfter(step) == Clearance.NONE ? 1 : 0;
    }
    sum += read + world.rows.episodes.touch(stepping, eventful);
    extras = 0;
    suspects = 0;
    tentatives = 0;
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
    read += world.rows.touchExtras(flagged, select(due, count, Device.EXTRAS), false);
    int holding = select(due, count, Device.GAPS);
    read += world.rows.lonePositions.touch(flagged, holding);
    sum += read + world.rows.episodes.touch(flagged, holding);
    return count;
  }
}
