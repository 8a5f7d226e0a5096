package dev.waypost.store;

import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import java.io.IOException;

/// Sends a segment's file to a bucket. It checks every page on the way, and notes what queries need
/// to know to pass over the object.
final class SegmentUpload {
  private final Hours.Builder times = new Hours.Builder();
  private final Hours.Builder corrected = new Hours.Builder();
  private boolean amends;

  /// Such a segment shows that no node of release 0.5.0 is left to read the manifest.
  private boolean isIndexed;

  private SegmentUpload() {}

  /// The id that the segment will have in the archive.
  static SegmentId describe(SegmentId segment, PageReader file, String place, long upload)
      throws IOException {
    var notes = new SegmentUpload();
    Pack.forEach(
        segment,
        file,
        segment.kind() == SegmentId.Kind.POSITIONS ? notes::addPositions : notes::addAlerts);
    Hours times = notes.times.build(segment.lastStamp() / 1000);
    Hours corrected = notes.isIndexed ? notes.corrected.build(segment.lastStamp() / 1000) : times;
    long sizeBytes = file.pageCount() * PageReader.PAGE_BYTES;
    return segment.with(new Archived(place, upload, sizeBytes, times, corrected, notes.amends));
  }

  /// @param segment as [#describe] gave it
  static void send(SegmentId segment, PageReader file, Buckets buckets) throws IOException {
    buckets.write(
        segment.object().place(),
        segment.objectName(),
        out -> {
          var pack = new Pack(out);
          Pack.forEach(
              segment,
              file,
              part -> {
                pack.add(part);
                return true;
              });
          if (file.isPack()) {
            pack.finish();
          }
        });
  }

  private boolean addPositions(Pack.Part part) throws IOException {
    var codec = new TrackCodec(part.afterStamp());
    var rows = new PositionWriter(256);
    for (String operator : SegmentDirectory.readAll(part.pages()).keySet()) {
      PositionSegment.forEach(
          part.pages(),
          operator,
          0,
          CodedTrack.RANKS,
          track -> codec.decode(track, rows, () -> drain(rows)));
    }
    return true;
  }

  private boolean drain(PositionWriter rows) {
    for (PositionCursor row = rows.cursor(); row.next(); ) {
      long millis = PositionArchive.takenAtMillis(row);
      times.add(millis, millis);
    }
    rows.clear();
    return true;
  }

  private boolean addAlerts(Pack.Part part) throws IOException {
    var records = new AlertSegment(part.pages(), part.afterStamp());
    records.addVisitTimesTo(times, _ -> true);
    records.addVisitTimesTo(corrected, list -> list.startsWith(AlertRecords.correctionsOf("")));
    isIndexed |= records.isIndexed();
    amends |= !records.amendedOperators().isEmpty();
    return true;
  }
}
