package dev.waypost.fleet.sim;

import dev.waypost.fleet.world.Device;
import java.util.ArrayList;
import java.util.List;

/// What one of the storm's devices took before the storm. It stores nothing: each upload is
/// simulated when it is due, from the beginning again if the device replays newest first.
final class Backlog {
  private final Device device;
  private final Link link;
  private Tracker tracker;

  /// Upload 0 holds the few positions from before the outage. The rest are the backlog's parts.
  private int upload;

  private long dueMillis;

  Backlog(Device device, Link link) {
    this.device = device;
    this.link = link;
    tracker = new Tracker(device);
    dueMillis = device.phaseMillis();
  }

  long dueMillis() {
    return dueMillis;
  }

  /// Whether an upload is still to come in a run that ends at the given time.
  boolean hasNext(long endMillis) {
    return upload == 0 || (upload <= Link.BACKLOG_PARTS && device.releaseMillis() < endMillis);
  }

  List<Fix> next() {
    List<Fix> fixes = takeUpload();
    dueMillis = link.partDueMillis(upload++);
    return fixes;
  }

  private List<Fix> takeUpload() {
    if (upload == 0) {
      return take(1, link.firstSeqOfPart(0));
    }
    int part = link.inReplayOrder(upload - 1);
    List<Fix> fixes = take(link.firstSeqOfPart(part), link.firstSeqOfPart(part + 1));
    return link.replay() == Link.Replay.NEWEST_FIRST ? fixes.reversed() : fixes;
  }

  private List<Fix> take(int fromSeq, int toSeq) {
    if (tracker.seq() >= fromSeq) {
      tracker = new Tracker(device);
    }
    tracker.advanceTo(fromSeq - 1);
    List<Fix> fixes = new ArrayList<>(toSeq - fromSeq);
    for (int seq = fromSeq; seq < toSeq && seq <= link.lastBufferedSeq(); seq++) {
      Fix fix = tracker.next();
      if (fix != null && link.dueMillis(seq) != Link.NEVER) {
        fixes.add(fix);
      }
    }
    return fixes;
  }
}
