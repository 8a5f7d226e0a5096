package dev.waypost.store;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// An order to forget old history. A shard's owner decides it and logs it, so that every replica
/// forgets the same segments.
///
/// @param positionsThroughStamp position segments that end at or before this stamp go
/// @param alertsThroughStamp the same for alert segments
/// @param cutBeforeStamp a head that began before this stamp becomes a segment, so that a quiet
///   shard's history also comes of age
/// @param undelivered for each operator with a sink, the first stamp that some sink has yet to
///   receive. That operator's alerts from there on stay, whatever their age.
public record Retention(
    long positionsThroughStamp,
    long alertsThroughStamp,
    long cutBeforeStamp,
    Map<String, Long> undelivered) {

  public long throughStamp(SegmentId.Kind kind) {
    return kind == SegmentId.Kind.POSITIONS ? positionsThroughStamp : alertsThroughStamp;
  }

  boolean changes(SegmentId segment) {
    return segment.kind() == SegmentId.Kind.POSITIONS
        ? segment.lastStamp() <= positionsThroughStamp
        : segment.lastStamp() <= alertsThroughStamp
            && (segment.spooled().isEmpty() || !awaiting(segment).equals(segment.spooled()));
  }

  /// The operators, in order, whose alerts in this segment must stay.
  List<String> awaiting(SegmentId segment) {
    return undelivered.entrySet().stream()
        .filter(first -> first.getValue() <= segment.lastStamp() && segment.keeps(first.getKey()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  public byte[] toBytes() {
    var out =
        new ByteWriter()
            .varint(positionsThroughStamp)
            .varint(alertsThroughStamp)
            .varint(cutBeforeStamp);
    undelivered.forEach((operator, stamp) -> out.text(operator).varint(stamp));
    return out.toByteArray();
  }

  public static Retention fromBytes(byte[] bytes) {
    var in = new ByteReader(bytes);
    long positionsThrough = in.varint();
    long alertsThrough = in.varint();
    long cutBefore = in.varint();
    Map<String, Long> undelivered = new HashMap<>();
    while (in.hasMore()) {
      undelivered.put(in.text(), in.varint());
    }
    return new Retention(positionsThrough, alertsThrough, cutBefore, undelivered);
  }
}
