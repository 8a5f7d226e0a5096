package dev.waypost.engine;

/// Brings into the processor's cache what a group of devices is about to need. It changes nothing.
///
/// Devices report in no useful order, so nearly every look-up waits for memory, and a wait on its
/// own costs some twenty times one that overlaps with others. Java has no prefetch instruction. So
/// each step here reads one thing for the whole group, in a loop short enough that the processor
/// has many of those reads in flight at once.
final class ReadAhead {
  static final int GROUP = 128;

  private final World world;
  private final DeviceTable table;
  private final Device device;
  private final int[] devices = new int[GROUP];
  private final int[] withExtras = new int[GROUP];
  private final int[] withSuspects = new int[GROUP];
  private final int[] withEpisodes = new int[GROUP];

  /// Keeps the reads from being optimised away.
  long sum;

  ReadAhead(World world, DeviceTable table) {
    this.world = world;
    this.table = table;
    device = new Device(world);
  }

  /// For positions that are about to arrive. Returns each one's [DeviceTable#guess].
  int[] positions(long[] hashes, Fix[] fixes, int count) {
    long read = 0;
    for (int i = 0; i < count; i++) {
      read += table.touchSlot(hashes[i]);
    }
    for (int i = 0; i < count; i++) {
      devices[i] = table.guess(hashes[i]);
    }
    for (int i = 0; i < count; i++) {
      read += devices[i] == DeviceTable.NONE ? 0 : world.rows.touchRow(devices[i]);
    }
    int extras = 0;
    int suspects = 0;
    int episodes = 0;
    for (int i = 0; i < count; i++) {
      if (devices[i] != DeviceTable.NONE) {
        device.moveTo(devices[i]);
        withExtras[extras] = devices[i];
        extras += device.has(Device.EXTRAS | Device.LONG_KEY) ? 1 : 0;
        withSuspects[suspects] = devices[i];
        suspects += device.has(Device.SUSPECTS) ? 1 : 0;
        withEpisodes[episodes] = devices[i];
        episodes += announce(fixes[i].latE7, fixes[i].lonE7) && device.has(Device.INSIDE) ? 1 : 0;
      }
    }
    for (int i = 0; i < extras; i++) {
      read += world.rows.touchExtras(withExtras[i]);
    }
    for (int i = 0; i < suspects; i++) {
      read += world.rows.touchSuspects(withSuspects[i]);
    }
    for (int i = 0; i < episodes; i++) {
      read += world.rows.touchEpisodes(withEpisodes[i]);
    }
    sum += read;
    world.probe.loadAnnounced();
    return devices;
  }

  /// Tells the zone index what judging a position will probably read, and returns whether it will.
  private boolean announce(int latE7, int lonE7) {
    Operator operator = device.operator();
    if (!device.has(Device.PLACED)) {
      world.probe.prefetch(operator.zones, lonE7, latE7);
      return true;
    }
    if (device.isClear(latE7, lonE7)
        && !device.has(Device.IN_MARGIN)
        && device.viewUndatedVersion() >= operator.lastUndatedVersion) {
      return false;
    }
    world.probe.prefetch(
        operator.zones,
        device.placeLonE7(),
        device.placeLatE7(),
        lonE7,
        latE7,
        device.coarseLeftE7(latE7, lonE7));
    return true;
  }

  /// For the timers that are about to fire. Returns how many it covered.
  int timers(Timers timers, long clock) {
    int count = timers.dueBy(clock, devices);
    long read = 0;
    for (int i = 0; i < count; i++) {
      read += world.rows.touchRow(devices[i]);
    }
    sum += read;
    return count;
  }
}
