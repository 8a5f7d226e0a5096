package dev.waypost.store;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;

/// What a manifest knows of a segment that lies in a bucket and on no replica's disk.
///
/// @param place the URL under which its cluster keeps objects
/// @param upload tells its object from any other copy of the segment, so that a name which has once
///   been given up is never needed again
/// @param times they cover its positions, or the visits that it closes or corrects
/// @param amends whether it holds any [Amendment]
public record Archived(String place, long upload, long sizeBytes, Hours times, boolean amends) {
  public Archived movedTo(String otherPlace) {
    return new Archived(otherPlace, upload, sizeBytes, times, amends);
  }

  /// The place is left out if it is that of the segment before.
  void writeTo(ByteWriter out, String lastPlace) {
    out.text(place.equals(lastPlace) ? "" : place).varint(upload).varint(sizeBytes);
    times.writeTo(out);
    out.bool(amends);
  }

  static Archived readFrom(ByteReader in, String lastPlace) {
    String place = in.text();
    return new Archived(
        place.isEmpty() ? lastPlace : place,
        in.varint(),
        in.varint(),
        Hours.readFrom(in),
        in.bool());
  }
}
