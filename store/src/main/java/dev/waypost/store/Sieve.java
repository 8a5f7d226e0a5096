package dev.waypost.store;

import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashSet;
import java.util.Set;

/// Finds what some erasures cover in a segment, and copies the rest. For one thread.
final class Sieve {
  /// What it takes to find one device's track.
  private static final long LOOK_UP_BYTES = 16 << 10;

  private final SegmentReads reads;
  private final Erased pending;
  private final SlotRange slots;
  private long spentBytes;

  /// @param slots the shard's own
  Sieve(SegmentReads reads, Erased pending, SlotRange slots) {
    this.slots = slots;
    this.reads = reads;
    this.pending = pending;
  }

  SlotRange slots() {
    return slots;
  }

  /// About how much it has read to tell whether segments are clean.
  long spentBytes() {
    return spentBytes;
  }

  boolean isClean(SegmentId segment) throws IOException {
    return reads.forEachPart(segment, part -> isClean(segment.kind(), part));
  }

  boolean isClean(SegmentId.Kind kind, Pack.Part part) throws IOException {
    Set<String> operators = new HashSet<>();
    for (Erased.Logged each : pending.all()) {
      if (part.afterStamp() >= (kind == SegmentId.Kind.ALERTS ? each.reachStamp() : each.stamp())) {
        continue;
      }
      String operator = each.order().operator();
      if (kind == SegmentId.Kind.POSITIONS) {
        spentBytes += LOOK_UP_BYTES;
        if (!new TrackPurge(part, pending).leavesAlone(each.order())) {
          return false;
        }
      } else if (operators.add(operator)) {
        UnerasedRecords records = alertsOf(part);
        spentBytes += LOOK_UP_BYTES + records.weight(operator);
        if (!records.leavesAlone(operator, slots)) {
          return false;
        }
      }
    }
    return true;
  }

  /// The copy has only the shard's own slots, as the other half of a split makes one too.
  void writeRest(SegmentId old, OutputStream out) throws IOException {
    boolean isPack = !reads.forEachPart(old, part -> part.lastStamp() == old.lastStamp());
    var pack = new Pack(out);
    reads.forEachPart(
        old,
        part -> {
          pack.add(
              part,
              pages -> {
                switch (old.kind()) {
                  case POSITIONS -> new TrackPurge(part, pending).writeTo(slots, pages);
                  case ALERTS -> AlertHead.copy(alertsOf(part), slots, pages);
                }
              });
          return true;
        });
    if (isPack) {
      pack.finish();
    }
  }

  private UnerasedRecords alertsOf(Pack.Part part) throws IOException {
    return new UnerasedRecords(new AlertSegment(part.pages(), part.afterStamp()), pending);
  }
}
