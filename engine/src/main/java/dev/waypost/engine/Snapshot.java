package dev.waypost.engine;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.MalformedException;
import dev.waypost.model.SlotRange;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// An engine's state at one moment. Taking it copies the rows and encodes the extras; the episodes
/// and held blocks are shared. It can be written out on any thread while the engine goes on.
///
/// ```
/// snapshot: u8 format | chunk of shared state | a chunk of devices and one of extras for each page
/// chunk:    i32 length, bytes | i32 count, then that many blocks of held positions, each as bytes
/// device:   each word of its row less the previous row's | long key | episodes
/// ```
public final class Snapshot {
  private static final int FORMAT = 1;
  private static final int PAGE_DEVICES = 1_024;

  private record PageCopy(
      int devices,
      long[] rows,
      byte[][] longKeys,
      @Nullable Episodes[] episodes,
      StateWriter extras) {}

  private final StateWriter shared = new StateWriter();
  private final List<PageCopy> pages = new ArrayList<>();

  Snapshot(Pipeline pipeline) {
    World world = pipeline.world;
    int size = pipeline.table.size();
    world.generation++;
    shared.bytes.varint(size).varint(world.clock).signed(world.wallMillis).varint(world.version);
    shared.bytes.i64(pipeline.digest.value).varint(pipeline.digest.cursor);
    shared.bytes.varint(pipeline.sweep.cursor);
    world.operators.writeTo(shared);
    pipeline.sweep.writeTo(shared);
    for (int first = 0; first < size; first += PAGE_DEVICES) {
      Rows rows = world.rows;
      int end = Math.min(size, first + PAGE_DEVICES);
      StateWriter extras = new StateWriter();
      for (int index = first; index < end; index++) {
        Extras each = rows.extras[index];
        if (each != null) {
          each.writeTo(extras);
        }
        if (rows.hasSuspects(index)) {
          rows.suspects(index).writeTo(extras.bytes);
        }
      }
      pages.add(
          new PageCopy(
              end - first,
              Arrays.copyOfRange(rows.words, Rows.offset(first), Rows.offset(end)),
              Arrays.copyOfRange(rows.longKeys, first, end),
              Arrays.copyOfRange(rows.episodes, first, end),
              extras));
    }
  }

  /// Writes the state, and flushes the stream.
  public void writeTo(OutputStream stream) throws IOException {
    DataOutputStream out = new DataOutputStream(stream);
    out.writeByte(FORMAT);
    writeChunk(shared, out);
    StateWriter devices = new StateWriter();
    for (PageCopy page : pages) {
      devices.bytes.clear();
      for (int i = 0; i < page.devices; i++) {
        int at = i * Device.WORDS;
        for (int word = at; word < at + Device.STATE_WORDS; word++) {
          devices.bytes.signed(page.rows[word] - (i == 0 ? 0 : page.rows[word - Device.WORDS]));
        }
        if (page.longKeys[i].length > 0) {
          devices.bytes.blob(page.longKeys[i]);
        }
        devices.optional(page.episodes[i], episodes -> episodes.writeTo(devices.bytes));
      }
      writeChunk(devices, out);
      writeChunk(page.extras, out);
    }
    out.flush();
  }

  private static void writeChunk(StateWriter chunk, DataOutputStream out) throws IOException {
    ByteWriter bytes = chunk.bytes;
    out.writeInt(bytes.size());
    out.write(bytes.array(), 0, bytes.size());
    out.writeInt(chunk.blocks.size());
    for (MemorySegment block : chunk.blocks) {
      out.writeInt((int) block.byteSize());
      out.write(block.toArray(ValueLayout.JAVA_BYTE));
    }
  }

  private static StateReader readChunk(DataInputStream in, Spill spill) throws IOException {
    ByteReader bytes = new ByteReader(readBytes(in));
    List<byte[]> blocks = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      blocks.add(readBytes(in));
    }
    return new StateReader(bytes, blocks.iterator(), spill);
  }

  private static byte[] readBytes(DataInputStream in) throws IOException {
    int length = in.readInt();
    byte[] bytes = in.readNBytes(Math.max(0, length));
    if (bytes.length != length) {
      throw new MalformedException("the engine's state is cut short");
    }
    return bytes;
  }

  /// Fills a new pipeline with the state of the devices in `keep`.
  static void read(InputStream stream, SlotRange keep, Pipeline pipeline) throws IOException {
    DataInputStream in = new DataInputStream(stream);
    int format = in.readUnsignedByte();
    if (format != FORMAT) {
      throw new MalformedException("the engine's state has format " + format + ", not " + FORMAT);
    }
    World world = pipeline.world;
    StateReader shared = readChunk(in, world.spill);
    ByteReader head = shared.bytes();
    int size = head.count();
    world.clock = head.varint();
    world.wallMillis = head.signed();
    world.version = head.varint();
    pipeline.digest.value = head.i64();
    int digestCursor = head.count();
    int sweepCursor = head.count();
    world.operators.configure(world.version);
    world.operators.readFrom(shared);
    pipeline.sweep.readFrom(shared);

    World aside = world.aside();
    Rows one = aside.rows;
    Device source = new Device(aside).moveTo(0);
    Device target = new Device(world);
    boolean keepsFirstDevice = false;
    for (int first = 0; first < size; first += PAGE_DEVICES) {
      StateReader devices = readChunk(in, world.spill);
      StateReader extras = readChunk(in, world.spill);
      one.clear(0);
      for (int index = first; index < Math.min(size, first + PAGE_DEVICES); index++) {
        readDevice(devices, extras, one, source);
        byte[] key = source.key();
        if (keep.contains(DeviceKey.slot(DeviceKey.hash(key, 0)))) {
          int kept = pipeline.table.add(DeviceKey.tableHash(key, 0));
          world.rows.copy(one, 0, kept);
          adopt(pipeline, target.moveTo(kept));
          pipeline.digest.cursor += index < digestCursor ? 1 : 0;
          pipeline.sweep.cursor += index < sweepCursor ? 1 : 0;
          keepsFirstDevice |= index == 0;
        }
      }
    }
    if (!keepsFirstDevice) {
      // After a split, only one of the parts goes on with the counts, so that their sum stays
      // right.
      world.operators.select(null).forEach(operator -> operator.reclassified.clear());
    }
  }

  private static void readDevice(StateReader devices, StateReader extras, Rows one, Device device) {
    ByteReader bytes = devices.bytes();
    for (int word = 0; word < Device.STATE_WORDS; word++) {
      one.words[Rows.offset(0) + word] += bytes.signed();
    }
    one.longKeys[0] = device.has(Device.LONG_KEY) ? bytes.blob() : Rows.NO_KEY;
    one.episodes[0] = devices.optional(() -> Episodes.readFrom(bytes, 0));
    one.extras[0] = device.has(Device.EXTRAS) ? Extras.readFrom(extras) : null;
    one.dropSuspects(0);
    if (device.has(Device.SUSPECTS)) {
      device.suspects().readFrom(extras.bytes());
    }
  }

  private static void adopt(Pipeline pipeline, Device device) {
    World world = pipeline.world;

    if (device.wakeAt() != Limits.NEVER) {
      pipeline.timers.add(device.wakeAt(), device.index());
    }
    device.set(Device.WAITING, false);
    pipeline.waits.countWaiting(device);
    world.count(Counter.DEVICES);
    world.count(Counter.DEVICES_SET_ASIDE, device.has(Device.SET_ASIDE) ? 1 : 0);
    world.count(Counter.HELD, device.has(Device.GAPS) ? device.gaps().held.size() : 0);
  }
}
