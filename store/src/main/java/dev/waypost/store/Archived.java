package dev.waypost.store;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;

/// What a manifest knows of a segment that lies in a bucket and on no replica's disk.
///
/// @param place the URL under which its cluster keeps objects
/// @param upload tells its object from any other copy of the segment, so that a name which has once
///   been given up is never needed again
/// @param times they cover its positions, or the visits that it closes or corrects
/// @param corrected they cover every version of the visits that it corrects
/// @param amends whether it holds any [Amendment]
public record Archived(
    String place, long upload, long sizeBytes, Hours times, Hours corrected, boolean amends) {
  private static final int AMENDS = 1;

  /// Release 0.5.0 cannot read this flag.
  private static final int HAS_CORRECTED = 2;

  /// For an object that may correct any visit of its times.
  public Archived(String place, long upload, long sizeBytes, Hours times, boolean amends) {
    this(place, upload, sizeBytes, times, times, amends);
  }

  public Archived movedTo(String otherPlace) {
    return new Archived(otherPlace, upload, sizeBytes, times, corrected, amends);
  }

  /// The place is left out if it is that of the segment before.
  void writeTo(ByteWriter out, String lastPlace) {
    out.text(place.equals(lastPlace) ? "" : place).varint(upload).varint(sizeBytes);
    times.writeTo(out);
    boolean hasCorrected = !corrected.equals(times);
    out.u8((amends ? AMENDS : 0) | (hasCorrected ? HAS_CORRECTED : 0));
    if (hasCorrected) {
      corrected.writeTo(out);
    }
  }

  static Archived readFrom(ByteReader in, String lastPlace) {
    String place = in.text();
    long upload = in.varint();
    long sizeBytes = in.varint();
    Hours times = Hours.readFrom(in);
    int flags = in.u8();
    Hours corrected = (flags & HAS_CORRECTED) == 0 ? times : Hours.readFrom(in);
    return new Archived(
        place.isEmpty() ? lastPlace : place,
        upload,
        sizeBytes,
        times,
        corrected,
        (flags & AMENDS) != 0);
  }
}
