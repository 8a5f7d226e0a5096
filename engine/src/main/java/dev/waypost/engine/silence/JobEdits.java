package dev.waypost.engine.silence;

import static dev.waypost.engine.tick.Limits.SECOND;
import static dev.waypost.geo.zone.Revisions.NONE;

import dev.waypost.engine.state.DeviceTable;
import dev.waypost.engine.state.World;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.model.Provision;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntConsumer;

/// Works out which of a shard's devices some edits of job zones concern, and at which dates. The
/// work grows with the revisions and their devices, however long one zone's schedule is.
final class JobEdits {
  private final World world;
  private final Revisions revisions;
  private final JobSweep.Roster roster;
  private final IntSet concerned = new IntOpenHashSet();

  /// For the revisions of one version, the earlier one that each takes over from. Those between the
  /// two never come into force after it, and their devices have been noted.
  private final Int2IntMap takesOverFrom = new Int2IntOpenHashMap();

  /// See [#devicesOfAllPending]. It has only the latest revision of a zone.
  private final Int2ObjectMap<IntSet> devicesUpTo = new Int2ObjectOpenHashMap<>();

  JobEdits(World world, JobSweep.Roster roster) {
    this.world = world;
    this.roster = roster;
    revisions = world.revisions;
  }

  /// Notes the dates of a device that has just been heard of, from the revisions that name it.
  void noteEarlier(int device, byte[] key, int[] named) {
    if (!world.has(Provision.JOB_DATES_BY_DEVICE)) {
      world.catalog.jobs().concerning(key, world.version).forEach(each -> noteDate(device, each));
      return;
    }
    int end = revisions.endOf(world.version);
    // For a revision that names the device, the first of it and all later ones to take effect.
    Int2IntMap firstFrom = new Int2IntOpenHashMap();
    for (int i = named.length - 1; i >= 0; i--) {
      int ending = NONE;
      for (int each = revisions.next(named[i]);
          each != NONE && each < end;
          each = firstFrom.containsKey(each) ? NONE : revisions.next(each)) {
        ending = sooner(firstFrom.getOrDefault(each, each), ending);
      }
      firstFrom.put(named[i], sooner(named[i], ending));
      noteDate(device, named[i]);
      if (ending != NONE) {
        noteDate(device, ending);
      }
    }
  }

  private int sooner(int revision, int other) {
    return other == NONE || revisions.effectiveMillis(revision) < revisions.effectiveMillis(other)
        ? revision
        : other;
  }

  /// Notes the revisions that one version made.
  void note(long version) {
    long editMillis = world.catalog.editTimeMillis(version);
    int first = revisions.firstOf(version);
    int end = revisions.endOf(version);
    for (int each = first; each < end; each++) {
      if (revisions.isPrivate(each) || revisions.namesDevices(each)) {
        noteRevision(each, first, end, editMillis);
      }
    }
  }

  /// Gives the number of each device whose zones have changed, in no order.
  void forEachConcerned(IntConsumer action) {
    concerned.forEach(action);
  }

  /// For its own devices, and those of the revisions that it may take over from.
  private void noteRevision(int revision, int first, int end, long editMillis) {
    boolean narrow = world.has(Provision.JOB_DATES_BY_DEVICE);
    long fromMillis =
        Math.min(revisions.fromMillis(revision), narrow ? Long.MAX_VALUE : editMillis);
    int before = revisions.previous(revision);
    while (before != NONE && revisions.effectiveMillis(before) > fromMillis) {
      addDevices(before, concerned);
      int previous = revisions.previous(before);
      before = before >= first ? takesOverFrom.getOrDefault(before, previous) : previous;
    }
    if (before != revisions.previous(revision)) {
      takesOverFrom.put(revision, before);
    }

    IntSet changed = new IntOpenHashSet();
    addDevices(revision, changed);
    addDevices(before, changed);
    concerned.addAll(changed);
    if (revisions.effectiveMillis(revision) > world.wallMillis) {
      IntSet dated = narrow ? changed : devicesOfAllPending(revision, end, editMillis);
      dated.forEach(index -> noteDate(index, revision));
    }
  }

  /// The devices of a revision, and of all back to the one that was in force at its edit.
  private IntSet devicesOfAllPending(int revision, int end, long editMillis) {
    long fromMillis = Math.min(revisions.fromMillis(revision), editMillis);
    IntSet devices = devicesUpTo.remove(revisions.previous(revision));
    if (devices == null || fromMillis < editMillis) {
      devices = new IntOpenHashSet();
      int each = revision;
      do {
        each = revisions.previous(each);
        addDevices(each, devices);
      } while (each != NONE && revisions.effectiveMillis(each) > fromMillis);
    }
    addDevices(revision, devices);
    int next = revisions.next(revision);
    if (next != NONE && next < end && revisions.effectiveMillis(revision) > editMillis) {
      devicesUpTo.put(revision, devices);
    }
    return devices;
  }

  private void addDevices(int revision, IntSet devices) {
    if (revision != NONE) {
      for (byte[] key : revisions.deviceKeys(revision)) {
        int device = roster.find(key);
        if (device != DeviceTable.NONE) {
          devices.add(device);
        }
      }
    }
  }

  private void noteDate(int device, int revision) {
    long millis = revisions.effectiveMillis(revision);
    if (millis > world.wallMillis) {
      roster.addDate(device, Math.ceilDiv(millis, SECOND) * SECOND);
    }
  }
}
