package dev.waypost.engine;

import dev.waypost.model.ByteReader;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The outages of one device that a late backlog may still fill, oldest first, and the zones that
/// it has been in since they began.
final class Outages {
  final List<Outage> all = new ArrayList<>(1);

  /// For each zone, the last outage since whose start the device has had an episode there.
  private final Int2IntMap visitedSince = new Int2IntOpenHashMap(0);

  /// For each zone, the number of the revision that its last late visit ended under.
  final Int2IntMap lateRevisions = new Int2IntOpenHashMap(0);

  private int serials;

  /// Whether some backlog is yet to be looked through, and the earliest deadline. See [#refresh].
  boolean unread;

  long deadline;

  int nextSerial() {
    return ++serials;
  }

  /// Notes an episode that began or ended after every outage so far.
  void visited(int zone) {
    visitedSince.put(zone, serials);
  }

  /// Notes an episode during an outage, and so since the start of every earlier one.
  void visitedDuring(Outage outage, int zone) {
    if (outage.serial - 1 > visitedSince.get(zone)) {
      visitedSince.put(zone, outage.serial - 1);
    }
  }

  boolean hasVisitedSince(Outage outage, int zone) {
    return visitedSince.get(zone) >= outage.serial;
  }

  /// The last outage, if it ended after one position and no later than another.
  @Nullable Outage endingBetween(Mark after, Mark upTo) {
    Outage last = all.isEmpty() ? null : all.getLast();
    return last != null && last.next.compareTo(after) > 0 && last.next.compareTo(upTo) <= 0
        ? last
        : null;
  }

  /// To be called after any change to an outage.
  void refresh() {
    unread = false;
    deadline = Limits.NEVER;
    for (Outage outage : all) {
      unread |= outage.hasUnread();
      deadline = Math.min(deadline, outage.deadline());
    }
  }

  /// Forgets the episodes that matter to no remaining outage.
  void trim() {
    int oldest = all.getFirst().serial;
    visitedSince.values().removeIf((int serial) -> serial < oldest);
  }

  void writeTo(StateWriter out) {
    out.bytes.varint(serials);
    for (Int2IntMap byZone : List.of(visitedSince, lateRevisions)) {
      out.each(
          byZone.int2IntEntrySet(), e -> out.bytes.varint(e.getIntKey()).varint(e.getIntValue()));
    }
    out.each(all, outage -> outage.writeTo(out));
  }

  static Outages readFrom(StateReader in) {
    ByteReader bytes = in.bytes();
    Outages outages = new Outages();
    outages.serials = bytes.count();
    in.each(() -> outages.visitedSince.put(bytes.count(), bytes.count()));
    in.each(() -> outages.lateRevisions.put(bytes.count(), bytes.count()));
    in.each(() -> outages.all.add(Outage.readFrom(in)));
    outages.refresh();
    return outages;
  }
}
