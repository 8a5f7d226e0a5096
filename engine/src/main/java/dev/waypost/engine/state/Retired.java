package dev.waypost.engine.state;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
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

  private record End(Mark last, long viewTimeMillis, int flags, @Nullable Extras extras) {}

  /// Senders can choose these hashes, and this kind of map stays fast when they collide.
  private final Map<Long, End> ends = new HashMap<>();

  int size() {
    return ends.size();
  }

  /// Remembers a device that has no extras but [#SEQUENCE_EXTRAS].
  public void add(Device device) {
    if (device.has(Device.REPEATS)) {
      device.repeats().forgetPlaces();
    }
    if (device.has(Device.STARTED)) {
      ends.put(
          DeviceKey.hash(device.key(), 0),
          new End(
              device.lastMark(),
              device.viewTimeMillis(),
              device.flags() & SEQUENCE_FLAGS,
              device.rows.extras[device.index()]));
    }
  }

  /// Whether a position is plainly one that a retired device had sent before.
  boolean isReplay(byte[] key, int offset, long epoch, long seq, long timeMillis) {
    End end = ends.isEmpty() ? null : ends.get(DeviceKey.hash(key, offset));
    return end != null
        && (epoch == ABSENT || epoch <= end.last.epoch())
        && (seq == ABSENT ? timeMillis : seq) <= end.last.seq()
        && (timeMillis == ABSENT || timeMillis <= end.last.timeMillis());
  }

  /// Has a new row go on from the retired device of its name, if there is one.
  void resume(Device device) {
    End end = ends.isEmpty() ? null : ends.remove(DeviceKey.hash(device.key(), 0));
    if (end != null) {
      device.set(end.flags, true);
      device.setEpoch(end.last.epoch());
      device.setSeq(end.last.seq());
      device.setTimeMillis(end.last.timeMillis());
      device.rows.extras[device.index()] = end.extras;
      device.setView(0, 0, end.viewTimeMillis);
      device.unplace();
    }
  }

  public void narrow(SlotRange keep) {
    ends.keySet().removeIf(hash -> !keep.contains(DeviceKey.slot(hash)));
  }

  void writeTo(StateWriter out) {
    out.each(
        ends.entrySet(),
        entry -> {
          End end = entry.getValue();
          end.last.writeTo(out.bytes.i64(entry.getKey()).varint(end.flags));
          out.bytes.signed(end.viewTimeMillis);
          out.optional(end.extras, extras -> extras.writeTo(out));
        });
  }

  void readFrom(StateReader in) {
    ByteReader bytes = in.bytes();
    in.each(
        () -> {
          long hash = bytes.i64();
          int flags = bytes.count();
          ends.put(
              hash,
              new End(
                  Mark.readFrom(bytes),
                  bytes.signed(),
                  flags,
                  in.optional(() -> Extras.readFrom(in))));
        });
  }
}
