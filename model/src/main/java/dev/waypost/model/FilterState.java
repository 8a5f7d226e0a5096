package dev.waypost.model;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/// All that the track filter knew of a device just after it had believed a position. A review goes
/// on from there if the positions before it are gone.
///
/// @param timeMillis that position's
/// @param words as the engine packs them
public record FilterState(long timeMillis, List<Long> words) {
  public static FilterState of(long timeMillis, long[] row, int at, int length) {
    return new FilterState(timeMillis, Arrays.stream(row, at, at + length).boxed().toList());
  }

  public void copyTo(long[] row, int at) {
    for (int i = 0; i < words.size(); i++) {
      row[at + i] = words.get(i);
    }
  }

  public void writeTo(ByteWriter out) {
    out.signed(timeMillis).varint(words.size());
    words.forEach(out::i64);
  }

  public static FilterState readFrom(ByteReader in) {
    return new FilterState(in.signed(), Stream.generate(in::i64).limit(in.count()).toList());
  }
}
