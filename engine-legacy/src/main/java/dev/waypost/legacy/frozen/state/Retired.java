package dev.waypost.legacy.frozen.state;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.legacy.frozen.sequence.Mark;
import dev.waypost.legacy.frozen.storage.StateReader;
import dev.waypost.legacy.frozen.storage.StateWriter;
import dev.waypost.legacy.frozen.tick.Limits;
import dev.waypost.model.ByteReader;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// An operator's retired devices: a hash of each one's key, and where its sequence stood.
public final class Retired {
  /// The flags, and the parts of the extras, that tell an old position from a new one.
  public static final int SEQUENCE_EXTRAS = Device.EPOCHS | Device.FORMER_TIMES | Device.REPEATS;

  private static final int SEQUENCE_FLAGS =
      Device.STARTED | Device.BY_TIME | Device.STEADY | Device.KEEPS_TIME | SEQUENCE_EXTRAS;

  /// `traits`, `intervals` and `heardAt` are the words of its row that `Repeats` goes by.
  public record End(
      Mark last,
      long viewTimeMillis,
      int flags,
      @Nullable Extras extras,
      long traits,
      long intervals,
      long heardAt,
      long undatedVersion) {
    long extraBytes() {
      return extras == null ? 0 : extras.heapBytes();
    }
  }

  private static final int END_BYTES = 160;

  /// Senders can choose these hashes, and this kind of map stays fast when they collide.
  public final Map<Long, End> ends = new HashMap<>();

  /// What the extras of the [#ends] take.
  private long extraBytes;

  /// An estimate.
  long heapBytes() {
    return (long) ends.size() * END_BYTES + extraBytes;
  }

  private void put(long hash, End end) {
    End replaced = ends.put(hash, end);
    extraBytes += end.extraBytes() - (replaced == null ? 0 : replaced.extraBytes());
  }

  /// Remembers a device that has no extras but [#SEQUENCE_EXTRAS] and its [PairTimes].
  public void add(Device device) {
    if (device.has(Device.REPEATS)) {
      device.repeats().forgetPlaces(!device.isBeforeV3());
    }
    if (!device.isBeforeV3() && device.believedSeq() == device.seq()) {
      Trait.TOP_PLACE.set(device, Fingerprint.placeHash(device.latE7(), device.lonE7()));
    }
    keep(device);
  }

  /// The same for one that was resumed and has sent nothing new. It may have strays too.
  void keep(Device device) {
    boolean whole = !device.isBeforeV3();
    if (device.has(Device.STARTED)) {
      put(
          DeviceKey.hash(device.key(), 0),
          new End(
              device.lastMark(),
              device.viewTimeMillis(),
              device.flags() & (SEQUENCE_FLAGS | Device.STRAYS | Device.BLIND | Device.PINS),
              device.rows.extras[device.index()],
              whole ? device.traits() : 0,
              whole ? device.intervals() : 0,
              whole ? device.heardAt() : Limits.LONG_AGO,
              whole ? device.viewUndatedVersion() : 0));
    }
  }

  /// Whether a position is taken, before rules V3, for one that a retired device had sent.
  boolean isReplay(byte[] key, int offset, long epoch, long seq, long timeMillis) {
    End end = ends.isEmpty() ? null : ends.get(DeviceKey.hash(key, offset));
    return end != null
        && (epoch == ABSENT || epoch <= end.last.epoch())
        && (seq == ABSENT ? timeMillis : seq) <= end.last.seq()
        && (timeMillis == ABSENT || timeMillis <= end.last.timeMillis());
  }

  /// Has a new row go on from the retired device of its name, and returns whether there is one.
  boolean resume(Device device) {
    End end = ends.isEmpty() ? null : ends.remove(DeviceKey.hash(device.key(), 0));
    if (end != null) {
      extraBytes -= end.extraBytes();
      device.set(end.flags & ~Device.PINS, true);
      device.setEpoch(end.last.epoch());
      device.setSeq(end.last.seq());
      device.setTimeMillis(end.last.timeMillis());
      device.rows.extras[device.index()] = end.extras;
      device.setTraits(end.traits);
      device.setIntervals(end.intervals);
      device.setHeardAt(end.heardAt);
      device.setView(0, end.undatedVersion, end.viewTimeMillis);
      device.unplace();
      // It has times but no pins, so its view need not move on to our present.
      device.set(end.flags & Device.PINS, true);
    }
    return end != null;
  }

  public void narrow(SlotRange keep) {
    ends.keySet().removeIf(hash -> !keep.contains(DeviceKey.slot(hash)));
    extraBytes = ends.values().stream().mapToLong(End::extraBytes).sum();
  }

  void writeTo(StateWriter out) {
    out.each(
        ends.entrySet(),
        entry -> {
          End end = entry.getValue();
          end.last.writeTo(out.bytes.i64(entry.getKey()).varint(end.flags));
          out.bytes.signed(end.viewTimeMillis);
          out.optional(end.extras, extras -> extras.writeTo(out));
          if (!out.isBeforeV3()) {
            out.bytes.i64(end.traits).i64(end.intervals).signed(end.heardAt);
            out.bytes.varint(end.undatedVersion);
          }
        });
  }

  void readFrom(StateReader in) {
    ByteReader bytes = in.bytes();
    in.each(
        () -> {
          long hash = bytes.i64();
          int flags = bytes.count();
          put(
              hash,
              new End(
                  Mark.readFrom(bytes),
                  bytes.signed(),
                  flags,
                  in.optional(() -> Extras.readFrom(in)),
                  in.isBeforeV3() ? 0 : bytes.i64(),
                  in.isBeforeV3() ? 0 : bytes.i64(),
                  in.isBeforeV3() ? Limits.LONG_AGO : bytes.signed(),
                  in.isBeforeV3() ? 0 : bytes.varint()));
        });
  }
}
