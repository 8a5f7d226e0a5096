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
    older(heldMillis).writeTo(out.i64(stream).varint(batch)).blob(rows);
  }

  Parcel aged(long heldMillis) {
    return new Parcel(group, onward, slots, stream, batch, older(heldMillis), rows);
  }

  /// The same batch for the shard and the way that this node knows.
  Parcel addressed(String shard, boolean carried) {
    return new Parcel(shard, carried, slots, stream, batch, origin, rows);
  }

  private Origin older(long millis) {
    return origin.aged(Math.clamp(origin.ageMillis() + millis, 0, Integer.MAX_VALUE));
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
