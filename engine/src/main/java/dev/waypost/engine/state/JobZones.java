package dev.waypost.engine.state;

import static dev.waypost.geo.shape.Ground.HALF_TURN_E7;

import dev.waypost.geo.memory.IntList;
import dev.waypost.geo.search.ZoneProbe;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.zone.Revisions;
import dev.waypost.geo.zone.ZoneView;
import dev.waypost.model.Provision;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/// Finds a device's zones that have `only_devices`. They are looked up by the device and not by
/// place, so for a device without [Device#JOBS] each question costs the test of that flag.
///
/// To a device that it does not name, such a revision is a deletion.
public final class JobZones {
  /// With any of these, a zone that does not hold the device's place may concern it.
  private static final int UNSETTLED =
      Device.IN_MARGIN
          | Device.PINS
          | Device.SUSPECTS
          | Device.TENTATIVE
          | Device.GAPS
          | Device.LEAP;

  /// Comparing a position with up to this many costs its operator no work.
  private static final int FEW = 256;

  private final World world;
  private final Revisions revisions;
  private final ZoneProbe probe;
  private final ZoneView own = new ZoneView();
  private final ZoneView present = new ZoneView();
  private final IntList near = new IntList();

  /// How many of those are over for the device.
  private int overNear;

  /// How many revisions have been fetched for devices so far. It is no state.
  public long fetched;

  JobZones(World world) {
    this.world = world;
    revisions = world.revisions;
    probe = world.probe;
  }

  /// Whether a revision is a shape that applies to the device. False for [Revisions#NONE].
  public boolean appliesTo(Device device, int revision) {
    return revision != Revisions.NONE
        && !revisions.deleted(revision)
        && (!revisions.namesDevices(revision)
            || (device.has(Device.JOBS) && revisions.placeOf(revision, device.key()) >= 0));
  }

  /// Notes that a revision up to the world's version names a device.
  public void noteNamed(Device device) {
    device.set(Device.JOBS, true);
    JobList list = device.rows.jobs[device.index()];
    if (list != null) {
      update(device, list);
    }
  }

  /// The [Meter]'s work for a position at this place. It counts only revisions that every replica's
  /// list has.
  public int workOfStep(Device device, int latE7, int lonE7) {
    if (!device.has(Device.JOBS)
        || list(device, device.view(own)).size() <= FEW
        || !world.has(Provision.JOB_ZONES_ARE_METERED)) {
      return 0;
    }
    int count = concerning(device, latE7, lonE7).size() - overNear;
    return count > FEW ? count : 0;
  }

  public void chargeStep(Device device, int latE7, int lonE7) {
    int work = world.aside ? 0 : workOfStep(device, latE7, lonE7);
    if (work > 0) {
      world.meter.chargeWork(device, work);
    }
  }

  /// Fills [#near] with those that may concern the device on its way to a place.
  private IntList concerning(Device device, int latE7, int lonE7) {
    device.view(own);
    return device.has(UNSETTLED)
        ? near(
            device, own, Integer.MIN_VALUE, Integer.MIN_VALUE, Integer.MAX_VALUE, Integer.MAX_VALUE)
        : nearStep(device, own, latE7, lonE7);
  }

  /// False if the step from the device's place to this one is plainly clear of them all.
  public boolean mayMeetStep(Device device, int latE7, int lonE7) {
    return device.has(Device.JOBS) && !nearStep(device, device.view(own), latE7, lonE7).isEmpty();
  }

  /// The same for all that lies within some metres of a place.
  public boolean mayBeWithin(Device device, double meters, int latE7, int lonE7) {
    return device.has(Device.JOBS)
        && !near(device, device.view(own), new Bounds(lonE7, latE7, lonE7, latE7).widened(meters))
            .isEmpty();
  }

  /// Adds to the answer of [ZoneProbe#locate].
  public void locate(Device device, ZoneView view, int latE7, int lonE7, IntList holding) {
    if (device.has(Device.JOBS)) {
      near(device, view, lonE7, latE7, lonE7, latE7);
      addNear(holding, view, revision -> probe.contains(revision, lonE7, latE7));
    }
  }

  /// Adds to the answers of [ZoneProbe#move], for a step from the device's place.
  public void move(
      Device device, ZoneView view, int latE7, int lonE7, IntList entered, IntList left) {
    if (device.has(Device.JOBS) && !nearStep(device, view, latE7, lonE7).isEmpty()) {
      IntPredicate was = each -> probe.contains(each, device.placeLonE7(), device.placeLatE7());
      IntPredicate is = each -> probe.contains(each, lonE7, latE7);
      addNear(entered, view, is.and(was.negate()));
      addNear(left, view, was.and(is.negate()));
    }
  }

  /// Adds to the answer of [ZoneProbe#crossings], for the same step.
  public void crossings(Device device, ZoneView view, int latE7, int lonE7, IntList crossed) {
    if (device.has(Device.JOBS) && !nearStep(device, view, latE7, lonE7).isEmpty()) {
      addNear(
          crossed,
          view,
          each -> probe.isCrossed(each, device.placeLonE7(), device.placeLatE7(), lonE7, latE7));
    }
  }

  /// Adds to the answer of a search for the zones in a box.
  public int[] withThoseIn(Bounds box, Device device, ZoneView view, int[] found) {
    if (!device.has(Device.JOBS)) {
      return found;
    }
    IntStream jobs = Arrays.stream(near(device, view, box).toArray());
    return IntStream.concat(
            Arrays.stream(found), jobs.filter(each -> revisions.governs(each, view)))
        .toArray();
  }

  /// Whether one that holds the device's place governs only one of its own view and a later one.
  public boolean differHere(Device device, ZoneView view) {
    if (!device.has(Device.JOBS)) {
      return false;
    }
    int latE7 = device.placeLatE7();
    int lonE7 = device.placeLonE7();
    near(device, device.view(own), lonE7, latE7, lonE7, latE7);
    for (int i = 0; i < near.size(); i++) {
      if (differs(near.get(i), view) && probe.contains(near.get(i), lonE7, latE7)) {
        return true;
      }
    }
    return false;
  }

  /// Whether one that may concern the device where it stands has begun or ended between its own
  /// view and a later one.
  public boolean areRevised(Device device, ZoneView view) {
    if (!device.has(Device.JOBS)) {
      return false;
    }
    concerning(device, device.placeLatE7(), device.placeLonE7());
    for (int i = 0; i < near.size(); i++) {
      int revision = near.get(i);
      if (differs(revision, view) || (device.has(Device.PINS) && begins(revision, view))) {
        return true;
      }
    }
    return false;
  }

  /// As [#areRevised], for what is in force by our clock.
  boolean areAheadOf(Device device) {
    long millis = Math.max(world.realWallMillis(), device.viewTimeMillis());
    return areRevised(device, present.set(world.version, world.undatedBy(world.version), millis));
  }

  private boolean differs(int revision, ZoneView view) {
    return revisions.governs(revision, own) != revisions.governs(revision, view);
  }

  /// It may have ended too, which matters if the sweep has taken the pair to it.
  private boolean begins(int revision, ZoneView view) {
    return revisions.applies(revision, view)
        && revisions.governing(revisions.zone(revision), own) < revision;
  }

  /// The latest date up to `millis` that any of them had by a version, or `Long.MIN_VALUE`.
  long lastDate(Device device, long version, long millis) {
    return device.has(Device.JOBS)
        ? world
            .catalog
            .jobs()
            .concerning(device.key(), version)
            .mapToLong(revisions::effectiveMillis)
            .filter(date -> date <= millis)
            .max()
            .orElse(Long.MIN_VALUE)
        : Long.MIN_VALUE;
  }

  private void addNear(IntList found, ZoneView view, IntPredicate test) {
    int before = found.size();
    for (int i = 0; i < near.size(); i++) {
      if (revisions.governs(near.get(i), view) && test.test(near.get(i))) {
        found.add(near.get(i));
      }
    }
    if (found.size() > before) {
      found.sort();
    }
  }

  private IntList nearStep(Device device, ZoneView view, int latE7, int lonE7) {
    boolean wraps = Math.abs((long) lonE7 - device.placeLonE7()) > HALF_TURN_E7;
    return near(
        device,
        view,
        wraps ? -HALF_TURN_E7 : Math.min(lonE7, device.placeLonE7()),
        Math.min(latE7, device.placeLatE7()),
        wraps ? HALF_TURN_E7 : Math.max(lonE7, device.placeLonE7()),
        Math.max(latE7, device.placeLatE7()));
  }

  private IntList near(Device device, ZoneView view, Bounds box) {
    return near(device, view, box.westE7(), box.southE7(), box.eastE7(), box.northE7());
  }

  /// Fills [#near] with the revisions whose bounds meet a box, and which may govern a view or a
  /// later one. It may add some that cannot.
  private IntList near(Device device, ZoneView view, int west, int south, int east, int north) {
    JobList list = list(device, view);
    list.meeting(west, south, east, north, near);
    overNear = 0;
    for (int i = 0; i < near.size(); i++) {
      overNear +=
          JobList.successor(near.get(i), device.view(own), revisions) == Revisions.NONE ? 0 : 1;
    }
    if (overNear > 0) {
      keep(device, list, overNear);
    }
    return near;
  }

  private JobList list(Device device, ZoneView view) {
    JobList list = device.rows.jobs[device.index()];
    if (list == null || !list.serves(view)) {
      return update(device, JobList.EMPTY);
    }
    // Nothing tells a copy of a device of its new zones.
    return world.aside && list.version < world.version ? update(device, list) : list;
  }

  /// Returns the list with all that is new, and keeps what the device still needs of that.
  private JobList update(Device device, JobList list) {
    int[] newer = world.catalog.jobs().between(device.key(), list.version, world.version);
    fetched += newer.length;
    JobList whole = list.with(newer, world.version, revisions);
    keep(device, whole, newer.length + 1);
    return whole;
  }

  private void keep(Device device, JobList list, int perhapsOver) {
    JobList kept = list.isStaleAfter(perhapsOver) ? list.from(device.view(own), revisions) : list;
    long bytesBefore = heapBytes(device);
    device.rows.jobs[device.index()] = kept;
    if (!world.aside) {
      device.operator().tally.countJobs(kept.heapBytes() - bytesBefore);
    }
  }

  static long heapBytes(Device device) {
    JobList list = device.rows.jobs[device.index()];
    return list == null ? 0 : list.heapBytes();
  }
}
