package dev.waypost.engine.state;

import dev.waypost.geo.memory.IntList;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.geo.zone.Revisions;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Some revisions with their bounds, to be found by place. It never changes.
///
/// A few are simply listed. More are put in an order that keeps neighbours together, and each
/// [#FANOUT] of them get a box one level up.
final class JobBoxes {
  private static final int STRIDE = 5;
  private static final int FANOUT = 32;
  private static final int OBJECT_BYTES = 40;

  /// For each revision, its handle and then west, south, east and north. On a higher level, the
  /// index of the first entry that it covers stands in place of the handle.
  private final int[] entries;

  private final @Nullable JobBoxes below;

  private JobBoxes(int[] entries, @Nullable JobBoxes below) {
    this.entries = entries;
    this.below = below;
  }

  static JobBoxes of(int[] handles, Revisions revisions) {
    int[] entries = new int[handles.length * STRIDE];
    int at = 0;
    for (int revision : handles.length > FANOUT ? byPlace(handles, revisions) : handles) {
      Bounds box = revisions.bounds(revision);
      entries[at++] = revision;
      entries[at++] = box.westE7();
      entries[at++] = box.southE7();
      entries[at++] = box.eastE7();
      entries[at++] = box.northE7();
    }
    var level = new JobBoxes(entries, null);
    while (level.entries.length > FANOUT * STRIDE) {
      level = level.above();
    }
    return level;
  }

  /// Along a Z-order curve through their south-west corners.
  private static int[] byPlace(int[] handles, Revisions revisions) {
    long[] places = new long[handles.length];
    long[] sorted = Arrays.stream(handles).asLongStream().toArray();
    for (int i = 0; i < handles.length; i++) {
      Bounds box = revisions.bounds(handles[i]);
      places[i] =
          Long.expand(box.westE7(), 0x5555_5555_5555_5555L)
              | Long.expand(box.southE7(), 0xaaaa_aaaa_aaaa_aaaaL);
    }
    LongArrays.radixSort(places, sorted);
    return Arrays.stream(sorted).mapToInt(Math::toIntExact).toArray();
  }

  private JobBoxes above() {
    int[] boxes = new int[Math.ceilDiv(entries.length, FANOUT * STRIDE) * STRIDE];
    for (int at = 0; at < entries.length; at += STRIDE) {
      int box = at / (FANOUT * STRIDE) * STRIDE;
      if (at % (FANOUT * STRIDE) == 0) {
        System.arraycopy(entries, at, boxes, box, STRIDE);
        boxes[box] = at;
      }
      boxes[box + 1] = Math.min(boxes[box + 1], entries[at + 1]);
      boxes[box + 2] = Math.min(boxes[box + 2], entries[at + 2]);
      boxes[box + 3] = Math.max(boxes[box + 3], entries[at + 3]);
      boxes[box + 4] = Math.max(boxes[box + 4], entries[at + 4]);
    }
    return new JobBoxes(boxes, this);
  }

  int size() {
    return below == null ? entries.length / STRIDE : below.size();
  }

  IntStream revisions() {
    return below == null
        ? IntStream.range(0, size()).map(i -> entries[i * STRIDE])
        : below.revisions();
  }

  long heapBytes() {
    return OBJECT_BYTES
        + (long) Integer.BYTES * entries.length
        + (below == null ? 0 : below.heapBytes());
  }

  /// Adds the revisions whose bounds meet a box.
  void addMeeting(int west, int south, int east, int north, IntList found) {
    addMeeting(0, west, south, east, north, found);
  }

  private void addMeeting(int from, int west, int south, int east, int north, IntList found) {
    for (int at = from; at < Math.min(entries.length, from + FANOUT * STRIDE); at += STRIDE) {
      if (east >= entries[at + 1]
          && north >= entries[at + 2]
          && west <= entries[at + 3]
          && south <= entries[at + 4]) {
        if (below == null) {
          found.add(entries[at]);
        } else {
          below.addMeeting(entries[at], west, south, east, north, found);
        }
      }
    }
  }
}
