package dev.waypost.fleet.sim;

import dev.waypost.fleet.world.Vehicle;
import java.util.ArrayList;
import java.util.List;

/// What one of the storm's devices took before the storm. It stores nothing: each upload is
/// simulated when it is due, from the beginning again if the device replays newest first.
final class StoredTrip {
  private final Vehicle device;
  private final RadioLink link;
  private SimulatedTracker tracker;

  /// Upload 0 holds the few positions from before the outage. The rest are the backlog's parts.
  private int upload;

  private long dueMillis;

  StoredTrip(Vehicle device, RadioLink link) {
    this.device = device;
    this.link = link;
    tracker = new SimulatedTracker(device);
    dueMillis = device.phaseMillis();
  }

  long dueMillis() {
    return dueMillis;
  }

  /// Whether an upload is still to come in a run that ends at the given time.
  boolean hasNext(long endMillis) {
    return upload == 0 || (upload <= RadioLink.BACKLOG_PARTS && device.releaseMillis() < endMillis);
  }

  List<TakenPosition> next() {
    List<TakenPosition> fixes = takeUpload();
    dueMillis = link.partDueMillis(upload++);
    return fixes;
  }

  private List<TakenPosition> takeUpload() {
    if (upload == 0) {
      return take(1, link.firstSeqOfPart(0));
    }
    int part = link.inReplayOrder(upload - 1);
    List<TakenPosition> fixes = take(link.firstSeqOfPart(part), link.firstSeqOfPart(part + 1));
    return link.replay() == RadioLink.Replay.NEWEST_FIRST ? fixes.reversed() : fixes;
  }

  private List<TakenPosition> take(int fromSeq, int toSeq) {
    if (tracker.seq() >= fromSeq) {
      tracker = new SimulatedTracker(device);
    }
    tracker.advanceTo(fromSeq - 1);
    List<TakenPosition> fixes = new ArrayList<>(toSeq - fromSeq);
    for (int seq = fromSeq; seq < toSeq && seq <= link.lastBufferedSeq(); seq++) {
      TakenPosition fix = tracker.next();
      if (fix != null && link.dueMillis(seq) != RadioLink.NEVER) {
        fixes.add(fix);
      }
    }
    return fixes;
  }
}
