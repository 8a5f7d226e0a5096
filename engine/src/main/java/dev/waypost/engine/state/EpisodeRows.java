package dev.waypost.engine.state;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Provision;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Every device's open [Episodes], by its number. Nearly all devices have a few at most. Theirs lie
/// in a cell of one array, encoded as a snapshot has them, so that they are no objects for the
/// collector, are read in one cache line, and are saved and loaded by copying.
///
/// ```
/// cell: u8 length, 0 for none or 255 for an object | u8 open episodes | their encoding
/// ```
///
/// One device's cell at a time is decoded, always into the same object. So what [#read] and
/// [#change] return is good only until either is called for another device.
public final class EpisodeRows {
  private static final int CELL_BYTES = 64;
  private static final int HEAD_BYTES = 2;
  private static final int ROOM_BYTES = CELL_BYTES - HEAD_BYTES;
  private static final byte OBJECT = -1;
  private static final int NONE = -1;

  /// With the array's header, starts each cell on a cache line.
  private static final int PADDING_BYTES = 48;

  /// Some devices' episodes as they were at one moment, to be written on any thread.
  public static final class Page {
    private final byte[] cells;
    private final @Nullable Episodes[] objects;

    private Page(byte[] cells, @Nullable Episodes[] objects) {
      this.cells = cells;
      this.objects = objects;
    }

    public void write(int number, StateWriter out) {
      int at = number * CELL_BYTES;
      out.bytes.bool(cells[at] != 0);
      if (cells[at] == OBJECT) {
        requireNonNull(objects[number]).writeTo(out);
      } else if (cells[at] != 0) {
        out.bytes.blob(cells, at + HEAD_BYTES, cells[at]);
      }
    }
  }

  private final EpisodeCache cache;
  private final Predicate<Provision> rules;
  private final OpeningOrder order = new OpeningOrder();
  private final ByteReader reader = new ByteReader();
  private final ByteWriter writer = new ByteWriter();
  private byte[] cells = new byte[0];

  /// Those that do not fit their cells. A snapshot may share them.
  private @Nullable Episodes[] objects = new Episodes[0];

  /// Rises with each snapshot. Objects of an earlier generation are copied before a change.
  private int generation;

  private Episodes decoded = new Episodes(0);
  private int decodedDevice = NONE;

  /// Whether [#decoded] may be newer than its cell.
  private boolean changed;

  /// @param own false if the objects are all borrowed from other rows, and must never be changed
  EpisodeRows(Spill spill, boolean own, Predicate<Provision> rules) {
    this.rules = rules;
    cache = new EpisodeCache(spill);
    generation = own ? 0 : -1;
  }

  private @Nullable OpeningOrder order() {
    return rules.test(Provision.STATE_HAS_ONE_FORM) ? order : null;
  }

  private static int offset(int device) {
    return PADDING_BYTES + device * CELL_BYTES;
  }

  void reserve(int devices) {
    cells = Arrays.copyOf(cells, PADDING_BYTES + Math.multiplyExact(devices, CELL_BYTES));
    objects = Arrays.copyOf(objects, devices);
  }

  int count(int device) {
    int at = offset(device);
    if (device == decodedDevice) {
      return decoded.size();
    }
    return cells[at] == OBJECT ? requireNonNull(objects[device]).size() : cells[at + 1];
  }

  /// For reading only. A change may leave an empty object, which no snapshot has, so that too is
  /// null.
  @Nullable Episodes read(int device) {
    Episodes kept = kept(device);
    return kept != null && kept.size() == 0 && rules.test(Provision.THE_LOG_ALONE_DECIDES)
        ? null
        : kept;
  }

  /// The same, but it may be empty.
  @Nullable Episodes kept(int device) {
    if (device == decodedDevice) {
      return decoded;
    }
    int at = offset(device);
    if (cells[at] == 0) {
      return null;
    }
    if (cells[at] == OBJECT) {
      return object(device);
    }
    putAway();
    decodedDevice = device;
    return EpisodeCodec.decode(reader.wrap(cells, at + HEAD_BYTES, cells[at]), decoded);
  }

  Episodes change(int device) {
    Episodes episodes = kept(device);
    if (episodes == null) {
      putAway();
      decodedDevice = device;
      episodes = decoded.clear();
    }
    if (device == decodedDevice) {
      changed = true;
    } else if (episodes.generation != generation) {
      episodes = episodes.copy(generation);
      objects[device] = episodes;
    }
    return episodes;
  }

  private Episodes object(int device) {
    Episodes episodes = requireNonNull(objects[device]);
    if (episodes.isPacked()) {
      cache.trim(objects, order());
      episodes = episodes.unpacked();
      objects[device] = episodes;
      cache.note(device, episodes);
    }
    return episodes;
  }

  /// Lets go of the decoded device.
  private void putAway() {
    if (changed && !encode(decoded, decodedDevice)) {
      setObject(decodedDevice, decoded.copy(generation));
      decoded = new Episodes(0);
    }
    changed = false;
    decodedDevice = NONE;
  }

  /// Returns whether the episodes fit the device's cell.
  private boolean encode(Episodes episodes, int device) {
    if (episodes.size() > ROOM_BYTES) {
      return false;
    }
    writer.clear();
    EpisodeCodec.encode(episodes, order(), writer);
    return setCell(device, episodes.size(), writer.array(), 0, writer.size());
  }

  private boolean setCell(int device, int count, byte[] encoded, int offset, int length) {
    if (length > ROOM_BYTES) {
      return false;
    }
    int at = offset(device);
    cells[at] = (byte) length;
    cells[at + 1] = (byte) count;
    System.arraycopy(encoded, offset, cells, at + HEAD_BYTES, length);
    return true;
  }

  private void setObject(int device, Episodes episodes) {
    cells[offset(device)] = OBJECT;
    objects[device] = episodes;
    cache.note(device, episodes);
  }

  void drop(int device) {
    int at = offset(device);
    if (cells[at] == OBJECT) {
      objects[device] = null;
    }
    cells[at] = 0;
    cells[at + 1] = 0;
    if (device == decodedDevice) {
      decodedDevice = NONE;
      changed = false;
    }
  }

  /// Notes that a device's episodes may have grown, and keeps the heap within its room. No caller
  /// may be in the middle of changing any.
  public void settle(int device) {
    if (cells[offset(device)] == OBJECT) {
      cache.note(device, requireNonNull(objects[device]));
    }
    cache.trim(objects, order());
  }

  /// Gives a device that has none the episodes of another, with which it then shares an object.
  void copy(EpisodeRows from, int fromDevice, int device) {
    if (fromDevice == from.decodedDevice && from.changed) {
      if (!encode(from.decoded, device)) {
        setObject(device, from.decoded.copy(generation));
      }
    } else if (from.cells[offset(fromDevice)] == OBJECT) {
      setObject(device, requireNonNull(from.objects[fromDevice]));
    } else {
      System.arraycopy(from.cells, offset(fromDevice), cells, offset(device), CELL_BYTES);
    }
  }

  /// Gives a device a copy of some episodes in place of its own.
  void replace(int device, Episodes episodes) {
    drop(device);
    if (!encode(episodes, device)) {
      setObject(device, episodes.copy(generation));
    }
  }

  /// Starts a snapshot, whose pages follow.
  public void beginSnapshot() {
    putAway();
    generation++;
  }

  public Page page(int first, int end) {
    for (int device = first; device < end; device++) {
      Episodes open = objects[device];
      if (open != null && open.canPack()) {
        objects[device] = open.packed(); // They have not changed since the last snapshot.
      }
    }
    return new Page(
        Arrays.copyOfRange(cells, offset(first), offset(end)),
        Arrays.copyOfRange(objects, first, end));
  }

  /// Writes a device's episodes for a snapshot that has begun.
  void save(int device, StateWriter out) {
    int at = offset(device);
    int length = cells[at];
    if (length == OBJECT) {
      saveObject(device, out);
    } else if (cells[at + 1] == 0) {
      out.bytes.bool(false);
    } else {
      out.bytes.bool(true).blob(cells, at + HEAD_BYTES, length);
    }
  }

  private void saveObject(int device, StateWriter out) {
    Episodes open = requireNonNull(objects[device]);
    if (open.canPack()) {
      open = open.packed(); // They have not changed since the last snapshot.
      objects[device] = open;
    }
    out.bytes.bool(open.size() > 0);
    if (open.size() > 0) {
      open.save(order, out);
    }
  }

  /// Leaves nothing of the bytes that earlier rules made, as those differ between replicas.
  public void encodeAfresh(int devices) {
    putAway();
    for (int device = 0; device < devices; device++) {
      Episodes open = read(device);
      if (open != null) {
        replace(device, open);
        settle(device);
      }
    }
  }

  /// Writes a device's episodes as they are, whether or not they have been put away.
  void write(int device, StateWriter out) {
    Episodes open = read(device);
    out.bytes.bool(open != null);
    if (open != null) {
      writer.clear();
      EpisodeCodec.encode(open, order(), writer);
      out.bytes.blob(writer.array(), 0, writer.size());
    }
  }

  /// Reads what that, [#save] or [Page#write] wrote.
  public void readFrom(int device, StateReader state) {
    ByteReader in = state.bytes();
    drop(device);
    if (!in.bool()) {
      return;
    }
    int start = in.position();
    int length = in.count();
    if (length > Episodes.IN_BLOCK && length <= ROOM_BYTES) {
      int from = in.skip(length);
      setCell(
          device,
          EpisodeCodec.countIn(reader.wrap(in.array(), from, length)),
          in.array(),
          from,
          length);
      return;
    }
    in.position(start);
    Episodes episodes = Episodes.readFrom(in, () -> state.spill().keep(state.blocks().next()), 0);
    if (episodes.isPacked() || !encode(episodes, device)) {
      setObject(device, episodes);
    }
  }

  /// See `ReadAhead`. It spoils `devices`.
  public long touch(int[] devices, int count) {
    long sum = 0;
    int large = 0;
    for (int i = 0; i < count; i++) {
      int device = devices[i];
      int length = cells[offset(device)];
      devices[large] = device;
      large += length >>> 31;
      sum += length;
    }
    for (int i = 0; i < large; i++) {
      sum += requireNonNull(objects[devices[i]]).size();
    }
    for (int i = 0; i < large; i++) {
      sum += requireNonNull(objects[devices[i]]).touch();
    }
    return sum;
  }
}
