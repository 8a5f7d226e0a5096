package dev.waypost.engine.state;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.storage.Slabs;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.model.ByteReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Every device's [Extras], by its number. Most are a short past that nothing is waiting on, and
/// may lie unused for a day. Those are packed into [Slabs], as a snapshot has them, so they are no
/// objects for the collector, and are saved and loaded by copying. Replicas may differ in which
/// those are: it never affects an alert.
///
/// ```
/// packed:        until when they rest | their bytes
/// in a snapshot: bool whether they could be packed | that as a blob, or else their bytes
/// ```
public final class ExtrasRows {
  private static final int DEPTH = 5;
  private static final int HELD_DEPTH = 4;

  private final Slabs packed = new Slabs();
  private final ByteReader reader = new ByteReader();
  private final StateWriter scratch = StateWriter.canonical();
  private @Nullable Extras[] objects = new Extras[0];

  /// A bit for each device whose extras have not been opened since its operator's [Tally] counted
  /// them.
  private long[] counted = new long[0];

  void reserve(int devices) {
    objects = Arrays.copyOf(objects, devices);
    counted = Arrays.copyOf(counted, devices / Long.SIZE + 1);
    packed.reserve(devices);
  }

  /// Null if the device has none, or they are packed.
  public @Nullable Extras object(int device) {
    return objects[device];
  }

  /// Replaces whatever the device had.
  public void set(int device, @Nullable Extras extras) {
    packed.drop(device);
    objects[device] = extras;
    noteOpened(device);
  }

  void drop(int device) {
    set(device, null);
  }

  boolean isPacked(int device) {
    return packed.has(device);
  }

  /// See [Extras#restsUntil]. It unpacks nothing.
  long restsUntil(int device) {
    Extras extras = objects[device];
    return extras != null ? extras.restsUntil() : packed.read(device, reader).signed();
  }

  /// What a device's take if they are packed, and otherwise 0.
  int packedBytes(int device) {
    return packed.heapBytes(device);
  }

  /// Packs a device's extras if that can be done, and returns whether it was.
  boolean pack(int device) {
    Extras extras = objects[device];
    if (extras == null || !extras.isAtRest() || !encodesShort(extras)) {
      return false;
    }
    packed.put(device, scratch.bytes.array(), 0, scratch.bytes.size());
    objects[device] = null;
    return true;
  }

  /// Leaves their bytes in [#scratch].
  private boolean encodesShort(Extras extras) {
    scratch.clear();
    scratch.bytes.signed(extras.restsUntil());
    extras.writeTo(scratch);
    return scratch.blocks.isEmpty() && scratch.bytes.size() <= Slabs.MOST_BYTES;
  }

  /// Makes an object of extras that are packed.
  Extras unpack(int device) {
    packed.read(device, reader).signed();
    Extras extras = Extras.readFrom(StateReader.of(reader));
    set(device, extras);
    return extras;
  }

  void trim() {
    packed.trim();
  }

  void copy(ExtrasRows from, int fromDevice, int device) {
    if (from.isPacked(fromDevice)) {
      from.packed.read(fromDevice, reader);
      packed.put(device, reader.array(), reader.position(), reader.remaining());
    } else {
      objects[device] = from.objects[fromDevice];
    }
  }

  void write(int device, StateWriter out) {
    if (isPacked(device)) {
      packed.read(device, reader);
      out.bytes.bool(true).blob(reader.array(), reader.position(), reader.remaining());
      return;
    }
    Extras extras = requireNonNull(objects[device]);
    if (extras.isAtRest() && encodesShort(extras)) {
      out.bytes.bool(true).blob(scratch.bytes.array(), 0, scratch.bytes.size());
    } else {
      out.bytes.bool(false);
      extras.writeTo(out);
    }
  }

  void read(int device, StateReader in) {
    ByteReader bytes = in.bytes();
    if (bytes.bool()) {
      int length = bytes.count();
      packed.put(device, bytes.array(), bytes.skip(length), length);
    } else {
      set(device, Extras.readFrom(in));
    }
  }

  void noteOpened(int device) {
    counted[device / Long.SIZE] &= ~(1L << device);
  }

  /// A device's object, if it has been opened since this was last asked.
  @Nullable Extras takeIfOpened(int device) {
    long bit = counted[device / Long.SIZE] & 1L << device;
    counted[device / Long.SIZE] |= 1L << device;
    return bit == 0 ? objects[device] : null;
  }

  long touchPacked(int first, int end) {
    long read = 0;
    for (int device = first; device < end; device++) {
      read += packed.heapBytes(device);
    }
    return read;
  }

  /// Reads the objects of some devices, one step down their references at a time. See `ReadAhead`.
  public long touch(int[] devices, int count, boolean onlyOutages) {
    long read = 0;
    for (int depth = 0; depth < DEPTH; depth++) {
      for (int i = 0; i < count; i++) {
        Extras more = objects[devices[i]];
        read += more == null ? 0 : onlyOutages ? more.touchOutages(depth) : more.touch(depth);
      }
    }
    return read;
  }

  /// The same for the positions that they hold, after [#touch].
  public long touchHeld(int[] devices, int count) {
    long read = 0;
    for (int depth = 0; depth < HELD_DEPTH; depth++) {
      for (int i = 0; i < count; i++) {
        Extras more = objects[devices[i]];
        read += more == null || more.ledger == null ? 0 : more.ledger.held.touch(depth);
      }
    }
    return read;
  }
}
