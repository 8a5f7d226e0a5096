package dev.waypost.cluster.route;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Origin;
import dev.waypost.model.SlotRange;

/// A batch on its way between nodes.
///
/// @param group the shard that the sending node takes to have `slots`
/// @param onward whether the receiver is only a carrier, and should find the owner itself
record Parcel(
    String group,
    boolean onward,
    SlotRange slots,
    long stream,
    long batch,
    Origin origin,
    byte[] rows) {
  /// `heldMillis` is how long this node has kept it.
  void writeTo(ByteWriter out, long heldMillis) {
    slots.writeTo(out.text(group).bool(onward));
    int ageMillis = Math.clamp(origin.ageMillis() + heldMillis, 0, Integer.MAX_VALUE);
    origin.aged(ageMillis).writeTo(out.i64(stream).varint(batch)).blob(rows);
  }

  static Parcel readFrom(ByteReader in) {
    return new Parcel(
        in.text(),
        in.bool(),
        SlotRange.readFrom(in),
        in.i64(),
        in.varint(),
        Origin.readFrom(in),
        in.blob());
  }
}
