package dev.waypost.store;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.MalformedException;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A shard's history as of the entry with `stamp`: the part that it plays in a checkpoint.
///
/// @param alertsDroppedStamp no later entry has dropped an alert
/// @param lengths by name, those of the files that may be [Pack]s. A pack that is cut after its
///   first part passes every checksum
public record Manifest(
    SlotRange slots,
    long stamp,
    Series positions,
    Series alerts,
    long alertsDroppedStamp,
    Purge.Progress purged,
    Map<String, Long> lengths) {
  private static final int FORMAT = 1;

  /// One kind of history.
  ///
  /// @param segments oldest first
  /// @param headAfterStamp where the head began. A segment that begins there is a copy of the head.
  public record Series(List<SegmentId> segments, long headAfterStamp) {
    private void writeTo(ByteWriter out) {
      out.varint(segments.size());
      String place = "";
      for (SegmentId segment : segments) {
        segment.writeTo(out, place);
        place = segment.isArchived() ? segment.object().place() : place;
      }
      out.varint(headAfterStamp);
    }

    private static Series readFrom(ByteReader in) {
      List<SegmentId> segments = new ArrayList<>();
      String place = "";
      for (int left = in.count(); left > 0; left--) {
        SegmentId segment = SegmentId.readFrom(in, place);
        segments.add(segment);
        place = segment.isArchived() ? segment.object().place() : place;
      }
      return new Series(List.copyOf(segments), in.varint());
    }

    private Series withObjectsOf(Series later) {
      List<SegmentId> all = new ArrayList<>(segments);
      List<SegmentId> objects =
          later.segments.stream()
              .dropWhile(id -> !id.isArchived())
              .takeWhile(id -> id.isArchived() && id.lastStamp() <= headAfterStamp)
              .dropWhile(id -> !hasBoundaryAt(id.afterStamp()))
              .toList()
              .reversed()
              .stream()
              .dropWhile(id -> !hasBoundaryAt(id.lastStamp()))
              .toList()
              .reversed();
      if (!objects.isEmpty()) {
        all.removeIf(
            id -> id.overlaps(objects.getFirst().afterStamp(), objects.getLast().lastStamp()));
        all.addAll(objects);
        all.sort(Comparator.comparingLong(SegmentId::afterStamp));
      }
      return new Series(List.copyOf(all), headAfterStamp);
    }

    private boolean hasBoundaryAt(long stamp) {
      return segments.stream().anyMatch(id -> id.afterStamp() == stamp || id.lastStamp() == stamp);
    }

    private Series withArchiveAt(@Nullable String place) {
      return new Series(
          segments.stream()
              .map(
                  id ->
                      id.with(id.isArchived() && place != null ? id.object().movedTo(place) : null))
              .toList(),
          headAfterStamp);
    }
  }

  public static Manifest empty(SlotRange slots) {
    var nothing = new Series(List.of(), 0);
    return new Manifest(slots, 0, nothing, nothing, 0, Purge.Progress.NONE, Map.of());
  }

  /// The same history in other files, which are in the folder.
  Manifest withFiles(
      Series newPositions, Series newAlerts, Purge.Progress progress, SegmentFolder folder) {
    return new Manifest(
        slots,
        stamp,
        newPositions,
        newAlerts,
        alertsDroppedStamp,
        progress,
        folder.lengthsOf(newPositions, newAlerts));
  }

  /// The same history, once its archived segments have been copied to another place, or to the disk
  /// if that is null.
  public Manifest withArchiveAt(@Nullable String place) {
    Map<String, Long> all = new HashMap<>(lengths);
    if (place == null) {
      archived().forEach(id -> all.put(id.fileName(), id.object().sizeBytes()));
    }
    return new Manifest(
        slots,
        stamp,
        positions.withArchiveAt(place),
        alerts.withArchiveAt(place),
        alertsDroppedStamp,
        purged,
        all);
  }

  /// The same history, with a later checkpoint's objects in place of the finished segments that
  /// hold the same entries.
  public Manifest withObjectsOf(Manifest later) {
    return new Manifest(
        slots,
        stamp,
        positions.withObjectsOf(later.positions),
        alerts.withObjectsOf(later.alerts),
        alertsDroppedStamp,
        purged,
        lengths);
  }

  /// Whether a file may be a [Pack] that was cut short, with no length here to show it.
  public boolean lacksLengthOf(String fileName) {
    long madeStamp = SegmentId.madeStampOf(fileName);
    return !lengths.containsKey(fileName)
        && local().stream()
            .anyMatch(
                id ->
                    id.madeStamp() == madeStamp
                        && id.isRepacked()
                        && id.fileName().equals(fileName));
  }

  public List<SegmentId> archived() {
    return segments().stream().filter(SegmentId::isArchived).toList();
  }

  /// The segments of which every replica has a file.
  public List<SegmentId> local() {
    return segments().stream().filter(id -> !id.isArchived()).toList();
  }

  public List<SegmentId> segments() {
    return segmentsOf(positions, alerts);
  }

  static List<SegmentId> segmentsOf(Series positions, Series alerts) {
    return Stream.concat(positions.segments().stream(), alerts.segments().stream()).toList();
  }

  public byte[] toBytes() {
    var out = new ByteWriter().u8(FORMAT);
    slots.writeTo(out);
    positions.writeTo(out.varint(stamp));
    alerts.writeTo(out);
    out.varint(alertsDroppedStamp).varint(purged.throughStamp()).varint(purged.rewroteStamp());
    segments().forEach(segment -> out.varint(lengths.getOrDefault(segment.fileName(), 0L)));
    return out.toByteArray();
  }

  public static Manifest fromBytes(byte[] bytes) {
    var in = new ByteReader(bytes);
    if (in.u8() != FORMAT) {
      throw new MalformedException("the list of segments is of an unknown format");
    }
    SlotRange slots = SlotRange.readFrom(in);
    long stamp = in.varint();
    Series positions = Series.readFrom(in);
    Series alerts = Series.readFrom(in);
    // Checkpoints of release 0.3.0 and before end with the alerts.
    long droppedStamp = in.hasMore() ? in.varint() : stamp;
    var purged = in.hasMore() ? new Purge.Progress(in.varint(), in.varint()) : Purge.Progress.NONE;
    Map<String, Long> lengths = new HashMap<>();
    for (SegmentId segment : segmentsOf(positions, alerts)) {
      long length = in.hasMore() ? in.varint() : 0;
      if (length > 0) {
        lengths.put(segment.fileName(), length);
      }
    }
    return new Manifest(slots, stamp, positions, alerts, droppedStamp, purged, lengths);
  }
}
