package dev.waypost.cluster.shard;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;

/// What a shard knows of its own log, after some entry.
///
/// @param stamp rises with every entry: the owner's clock in microseconds, or the last stamp plus
///   1. Its time is by the [dev.waypost.store.StampClock]
/// @param session the last entry's, as is `number`
public record LogTally(
    SlotRange slots, long stamp, long catalogVersion, long session, long number) {
  static LogTally empty(SlotRange slots) {
    return new LogTally(slots, 0, 0, 0, 0);
  }

  /// Whether the shard has had no entry yet.
  public boolean isEmpty() {
    return stamp == 0;
  }

  boolean accepts(Entry entry) {
    return entry.slots().equals(slots)
        && (entry.number() == 0 || (entry.session() == session && entry.number() == number + 1));
  }

  LogTally narrowedTo(SlotRange part) {
    return new LogTally(part, stamp, catalogVersion, session, number);
  }

  void writeTo(ByteWriter out) {
    slots.writeTo(out);
    out.varint(stamp).varint(catalogVersion).i64(session).varint(number);
  }

  static LogTally readFrom(ByteReader in) {
    return new LogTally(SlotRange.readFrom(in), in.varint(), in.varint(), in.i64(), in.varint());
  }
}
