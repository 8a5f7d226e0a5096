package dev.waypost.engine;

import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.DeviceRow;
import dev.waypost.engine.state.EpisodeRows;
import dev.waypost.engine.state.Extras;
import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.RowCodec;
import dev.waypost.engine.state.Rows;
import dev.waypost.engine.state.Watches;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.InlineKey;
import dev.waypost.engine.storage.Sealed;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.MalformedException;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/// An engine's state at one moment. Taking it copies the rows and encodes the extras; large
/// episodes and held blocks are shared. It can be written out on any thread while the engine goes
/// on.
///
/// ```
/// snapshot: u8 rules | chunk of shared state | a chunk of devices and one of extras for each page
/// chunk:    i32 length, bytes | i32 count, then that many blocks, each as bytes
/// device:   its row, by RowCodec | u8 length - 1, device id | optional episodes
/// ```
public final class Snapshot implements ShardEngine.Saved {
  private static final int PAGE_DEVICES = 1_024;

  /// `rows` starts with a row of zeros, for the first device's to be compared with.
  private record PageCopy(
      int devices, long[] rows, byte[][] longKeys, EpisodeRows.Page episodes, StateWriter extras) {}

  private final Rules rules;
  private final StateWriter shared;
  private final List<PageCopy> pages = new ArrayList<>();

  Snapshot(Pipeline pipeline) {
    World world = pipeline.world;
    int size = pipeline.table.size();
    rules = world.rules;
    shared = new StateWriter();
    world.rows.episodes.beginSnapshot();

    shared.bytes.varint(size).varint(world.clock).signed(world.wallMillis).varint(world.version);
    shared.bytes.i64(pipeline.digest.value).varint(pipeline.digest.cursor);
    shared.bytes.varint(pipeline.sweep.cursor);
    world.operators.writeTo(shared, rules);
    pipeline.sweep.writeTo(shared);
    pipeline.jobSweep.writeTo(shared);
    pipeline.rollCall.writeTo(shared.bytes);
    world.watches.writeTo(shared.bytes);
    for (int first = 0; first < size; first += PAGE_DEVICES) {
      pages.add(copyPage(world, first, Math.min(size, first + PAGE_DEVICES)));
    }
  }

  private PageCopy copyPage(World world, int first, int end) {
    Rows rows = world.rows;
    StateWriter extras = new StateWriter();
    Fix suspect = new Fix();
    Fix previous = new Fix();
    rows.touchExtrasOfAll(first, end);
    for (int index = first; index < end; index++) {
      Extras each = rows.extras[index];
      if (each != null) {
        each.writeTo(extras);
      }
      int suspects = rows.suspects.count(index);
      if (suspects > 0) {
        extras.bytes.varint(suspects);
      }
      for (int i = 0; i < suspects; i++) {
        rows.suspects.read(index, i, suspect).writeAfter(previous, extras.bytes);
        previous.set(suspect);
      }
      rows.tentatives.write(index, extras.bytes);
    }
    long[] words = new long[(end - first + 1) * DeviceRow.WORDS];
    System.arraycopy(
        rows.words, Rows.offset(first), words, DeviceRow.WORDS, words.length - DeviceRow.WORDS);
    return new PageCopy(
        end - first,
        words,
        Arrays.copyOfRange(rows.longKeys, first, end),
        rows.episodes.page(first, end),
        extras);
  }

  @Override
  public void writeTo(OutputStream stream) throws IOException {
    DataOutputStream out = new DataOutputStream(stream);
    out.writeByte(rules.number());
    writeChunk(shared, out);
    StateWriter devices = new StateWriter();
    RowCodec codec = new RowCodec();
    byte[] inlineKey = new byte[InlineKey.BYTES];
    for (PageCopy page : pages) {
      devices.bytes.clear();
      devices.blocks.clear();
      for (int i = 0; i < page.devices; i++) {
        int at = (i + 1) * DeviceRow.WORDS;
        codec.write(page.rows, at, devices.bytes);
        byte[] longKey = page.longKeys[i];
        byte[] key = longKey.length > 0 ? longKey : InlineKey.read(page.rows, at, inlineKey);
        int idLength = DeviceKey.deviceLength(key, 0);
        devices.bytes.u8(idLength - 1).raw(key, DeviceKey.deviceOffset(key, 0), idLength);
        page.episodes.write(i, devices);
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
    for (Sealed block : chunk.blocks) {
      out.writeInt(block.size());
      out.write(block.open());
    }
  }

  /// Its blocks may be too many for the heap, so each is read only when it is taken.
  private static StateReader readChunk(DataInputStream in, Spill spill) throws IOException {
    ByteReader bytes = new ByteReader(readBytes(in));
    Iterator<byte[]> blocks =
        IntStream.range(0, in.readInt()).mapToObj(_ -> readBlock(in)).iterator();
    return new StateReader(bytes, blocks, spill);
  }

  private static byte[] readBlock(DataInputStream in) {
    try {
      return readBytes(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
    try {
      readAll(new DataInputStream(stream), keep, pipeline);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static void readAll(DataInputStream in, SlotRange keep, Pipeline pipeline)
      throws IOException {
    World world = pipeline.world;
    world.rules = Rules.of(in.readUnsignedByte());
    if (world.rules.isBeforeV4()) {
      throw new MalformedException("the state is that of another release's engine");
    }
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
    world.operators.readFrom(shared, world.rules);
    pipeline.sweep.readFrom(shared);
    pipeline.jobSweep.readFrom(shared);
    pipeline.rollCall.readFrom(head);
    Watches watches = Watches.readFrom(head);

    pipeline.table.reserve(size + size / 8);
    PageReader page = new PageReader(world.aside());
    Device target = new Device(world);
    boolean keepsFirstDevice = false;
    for (int first = 0; first < size; first += PAGE_DEVICES) {
      int count = Math.min(size - first, PAGE_DEVICES);
      ByteReader devices = new ByteReader(readBytes(in));
      List<MemorySegment> episodes = new ArrayList<>();
      for (int left = in.readInt(); left > 0; left--) {
        episodes.add(world.spill.keep(readBytes(in)));
      }
      page.read(devices, episodes.iterator(), readChunk(in, world.spill), count);
      pipeline.table.touch(page.tableHashes, count);
      for (int i = 0; i < count; i++) {
        if (keep.contains(page.slots[i])) {
          int kept =
              page.isVacant(i)
                  ? pipeline.table.addVacant()
                  : pipeline.table.add(page.tableHashes[i]);
          world.rows.copy(page.rows, i + 1, kept);
          world.watches.take(watches, first + i, kept);
          if (!page.isVacant(i)) {
            pipeline.adopt(target.moveTo(kept));
          }
          pipeline.digest.cursor += first + i < digestCursor ? 1 : 0;
          pipeline.sweep.cursor += first + i < sweepCursor ? 1 : 0;
          keepsFirstDevice |= first + i == 0;
        }
      }
    }
    for (Operator operator : world.operators.select(null)) {
      operator.arrears.narrow(keep);
      operator.retired.narrow(keep);
    }
    world.meter.restore();
    if (pipeline.rollCall.isUnderWay() && pipeline.table.size() < size) {
      pipeline.rollCall.start(); // The rows have new numbers.
    }
    if (!keepsFirstDevice) {
      // After a split, only one of the parts goes on with the counts, so that their sum stays
      // right.
      world.operators.select(null).forEach(operator -> operator.reclassified.clear());
    }
  }

  /// Reads pages of devices into rows of its own, from number 1 on.
  private static final class PageReader {
    final Rows rows;
    final int[] slots = new int[PAGE_DEVICES];
    final long[] tableHashes = new long[PAGE_DEVICES];

    private final Device device;
    private final RowCodec codec;
    private final ByteWriter key = new ByteWriter();

    PageReader(World aside) {
      codec = new RowCodec();
      rows = aside.rows;
      rows.reserve(PAGE_DEVICES + 1);
      device = new Device(aside);
    }

    boolean isVacant(int number) {
      return device.moveTo(number + 1).has(Device.VACANT);
    }

    void read(ByteReader bytes, Iterator<MemorySegment> episodes, StateReader extras, int count) {
      Fix suspect = new Fix();
      for (int i = 0; i < count; i++) {
        int index = i + 1;
        codec.read(bytes, rows.words, Rows.offset(index));
        device.moveTo(index);
        int idLength = bytes.u8() + 1;
        key.clear();
        DeviceKey.write(
            key, device.operator().nameBytes, bytes.array(), bytes.skip(idLength), idLength);
        rows.longKeys[index] = Rows.NO_KEY;
        device.setKey(key.array(), 0);
        slots[i] = DeviceKey.slot(DeviceKey.hash(key.array(), 0));
        tableHashes[i] = DeviceKey.tableHash(key.array(), 0);
        rows.episodes.readFrom(index, bytes, episodes);
        rows.extras[index] = device.has(Device.EXTRAS) ? Extras.readFrom(extras) : null;
        rows.suspects.drop(index);
        for (int left = device.has(Device.SUSPECTS) ? extras.bytes().count() : 0;
            left > 0;
            left--) {
          suspect = Fix.readAfter(suspect, extras.bytes());
          device.addSuspect(suspect);
        }
        rows.tentatives.drop(index);
        if (device.has(Device.TENTATIVE)) {
          rows.tentatives.read(index, extras.bytes());
        }
      }
    }
  }
}
