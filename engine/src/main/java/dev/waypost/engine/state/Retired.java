package dev.waypost.engine.state;

import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.model.ByteReader;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// An operator's retired devices: a hash of each one's key, and where its sequence stood.
public final class Retired {
  /// The flags, and the parts of the extras, that tell an old position from a new one.
  public static final int SEQUENCE_EXTRAS = Device.LEDGER | Device.FORMER_TIMES | Device.OUTAGES;

  private static final int SEQUENCE_FLAGS =
      Device.STARTED
          | Device.BY_TIME
          | Device.STEADY
          | Device.KEEPS_TIME
          | Device.BUSY
          | Device.WATCHED
          | Device.BLIND
          | SEQUENCE_EXTRAS;

  /// The numbers are those of its row that the order stage goes by.
  private record End(
      Mark last,
      long viewTimeMillis,
      int flags,
      @Nullable Extras extras,
      long traits,
      long intervals,
      long heardAt,
      long undatedVersion,
      int firstSeq,
      int firstPlace,
      int missed) {
    long extraBytes() {
      return extras == null ? 0 : extras.heapBytes();
    }
  }

  private static final int END_BYTES = 176;

  /// Senders can choose these hashes, and this kind of map stays fast when they collide.
  private final Map<Long, End> ends = new HashMap<>();

  /// What the extras of the [#ends] take.
  private long extraBytes;

  boolean isEmpty() {
    return ends.isEmpty();
  }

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
    keep(DeviceKey.hash(device.key(), 0), device);
  }

  /// The same for a row that stands in for the device whose key has this hash.
  public void keep(long hash, Device device) {
    if (device.has(Device.STARTED)) {
      device.stowAsRetired();
      put(
          hash,
          new End(
              device.lastMark(),
              device.viewTimeMillis(),
              device.flags() & (SEQUENCE_FLAGS | Device.PINS),
              device.wholeExtras(),
              device.traits(),
              device.intervals(),
              device.heardAt(),
              device.viewUndatedVersion(),
              device.firstSeq(),
              device.firstPlace(),
              device.missed()));
    }
  }

  /// Remembers of a device that is erased whole only the epoch with which it is to start again, so
  /// that no episode's name is used twice.
  public void addErased(Device device) {
    put(
        DeviceKey.hash(device.key(), 0),
        new End(new Mark(device.epoch() + 1, 0, 0), 0, 0, null, 0, 0, 0, 0, 0, 0, 0));
  }

  boolean has(byte[] key) {
    return ends.containsKey(DeviceKey.hash(key, 0));
  }

  /// Has a new row go on from the retired device of its name, and returns whether there is one.
  boolean resume(Device device) {
    End end = ends.isEmpty() ? null : ends.remove(DeviceKey.hash(device.key(), 0));
    if (end != null && (end.flags & Device.STARTED) == 0) {
      device.setEpoch(end.last.epoch());
      return false;
    }
    if (end != null) {
      extraBytes -= end.extraBytes();
      device.set(end.flags & ~Device.PINS, true);
      device.setEpoch(end.last.epoch());
      device.setSeq(end.last.seq());
      device.setTimeMillis(end.last.timeMillis());
      device.rows.extras.set(device.index(), end.extras);
      device.setTraits(end.traits);
      device.setIntervals(end.intervals);
      device.setHeardAt(end.heardAt);
      device.setFirst(end.firstSeq, end.firstPlace);
      device.setMissed(end.missed);
      device.setView(0, end.undatedVersion, end.viewTimeMillis);
      device.unplace();
      // It has times but no pins, so its view need not move on to our present.
      device.set(end.flags & Device.PINS, true);
    }
    return end != null;
  }

  /// Has `change` work on the extras of each in turn, in a row that `fresh` gives it for that.
  public void changeExtras(Supplier<Device> fresh, Consumer<Device> change) {
    for (End end : ends.values()) {
      if (end.extras != null) {
        Device standIn = fresh.get();
        standIn.set(end.flags, true);
        standIn.setTraits(end.traits);
        standIn.setIntervals(end.intervals);
        standIn.rows.extras.set(standIn.index(), end.extras);
        extraBytes -= end.extraBytes();
        change.accept(standIn);
        standIn.stowAsRetired();
        extraBytes += end.extraBytes();
      }
    }
  }

  /// See [PastCache#encodeAfresh].
  void encodeAfresh(PastCache pasts) {
    for (End end : ends.values()) {
      if (end.extras != null) {
        extraBytes -= end.extraBytes();
        pasts.encodeAfresh(end.extras);
        extraBytes += end.extraBytes();
      }
    }
  }

  public void narrow(SlotRange keep) {
    forget(hash -> !keep.contains(DeviceKey.slot(hash)));
  }

  /// By the hashes of their keys.
  public void forget(Predicate<Long> unwanted) {
    ends.keySet().removeIf(unwanted);
    extraBytes = ends.values().stream().mapToLong(End::extraBytes).sum();
  }

  void writeTo(StateWriter out) {
    out.eachUnordered(
        ends.entrySet(),
        Map.Entry.comparingByKey(),
        entry -> {
          End end = entry.getValue();
          end.last.writeTo(out.bytes.i64(entry.getKey()).varint(end.flags));
          out.bytes.signed(end.viewTimeMillis);
          out.optional(end.extras, extras -> extras.writeTo(out));

          out.bytes.i64(end.traits).i64(end.intervals).signed(end.heardAt);
          out.bytes
              .varint(end.undatedVersion)
              .varint(end.firstSeq)
              .varint(end.firstPlace)
              .i32(end.missed);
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
                  bytes.i64(),
                  bytes.i64(),
                  bytes.signed(),
                  bytes.varint(),
                  bytes.count(),
                  bytes.count(),
                  bytes.i32()));
        });
  }
}
