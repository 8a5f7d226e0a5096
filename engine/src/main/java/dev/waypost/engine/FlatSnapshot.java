package dev.waypost.engine;

import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Digest;
import dev.waypost.engine.state.Part;
import dev.waypost.engine.state.RowCodec;
import dev.waypost.engine.state.Rows;
import dev.waypost.engine.storage.Chunk;
import dev.waypost.engine.storage.InlineKey;
import dev.waypost.engine.storage.Sealed;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.engine.storage.Tape;
import dev.waypost.model.Checksums;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import dev.waypost.model.UnknownFormatException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/// A [Snapshot] that is packed in one pass as it is taken. Replicas with equal state pack equal
/// bytes, so a hash of them is a digest that leaves nothing out. Long episodes, long pasts and held
/// positions are blocks, which it shares with the engine.
///
/// ```
/// snapshot: a chunk of SharedState | a chunk of devices for each page
/// device:   its row and its id, by RowCodec | each Part that it has
/// ```
final class FlatSnapshot implements Snapshot {
  private static final int FORMAT = 1;

  /// A page's rows and their bytes fit the processor's cache.
  private static final int PAGE_DEVICES = 512;

  private final Rules rules;
  private final Tape pages;
  private final Chunk shared;

  /// @param audits whether all the state goes into the digest, which the snapshot then has too
  FlatSnapshot(Pipeline pipeline, boolean audits) {
    rules = pipeline.world.rules;
    pages = new Tape(pipeline.world.spill);
    var writer = new PageWriter(pipeline);
    long hash = pipeline.digest.value;
    while (writer.hasNext()) {
      StateWriter page = writer.next();
      hash = audits ? mix(hash, page) : hash;
      pages.add(page);
    }
    StateWriter rest = writer.shared();
    if (audits) {
      pipeline.digest.value = mix(hash, rest);
      SharedState.patchDigest(pipeline, rest);
    }
    shared = Chunk.of(rest);
  }

  private static long mix(long hash, StateWriter state) {
    long mixed = Digest.mix(hash, Checksums.of(state.bytes.array(), 0, state.bytes.size()));
    for (Sealed block : state.blocks) {
      mixed = Digest.mix(mixed, block.checksum());
    }
    return mixed;
  }

  @Override
  public void writeTo(OutputStream stream) throws IOException {
    var out = new DataOutputStream(stream);
    out.writeByte(FORMAT_MARK + FORMAT);
    out.writeByte(rules.number());
    shared.writeTo(out);
    pages.writeTo(out);
    out.flush();
  }

  @Override
  public void release() {
    pages.release();
  }

  /// See [Snapshot#move]. The rows stay where they are, and only their parts are written and read.
  static void move(Pipeline from, Pipeline to) {
    to.world.rules = from.world.rules;
    var writer = new PageWriter(from);
    var state = new SharedState(writer.shared().open(to.world.spill), to);
    to.world.rows.takeOver(from.world.rows);
    to.table.reserve(state.size);
    var page = new PageReader(state, SlotRange.ALL, to);
    for (int first = 0; first < state.size; first += PAGE_DEVICES) {
      page.readParts(writer.nextParts().open(to.world.spill), first);
    }
    state.finish(SlotRange.ALL);
  }

  static void read(int format, DataInputStream in, SlotRange keep, Pipeline pipeline)
      throws IOException {
    UnknownFormatException.unlessEqual("an engine's state", format, FORMAT);
    pipeline.world.rules = Rules.of(in.readUnsignedByte());
    var state = new SharedState(Chunk.read(in, pipeline.world.spill), pipeline).withRoom();
    var page = new PageReader(state, keep, pipeline);
    for (int first = 0; first < state.size; first += PAGE_DEVICES) {
      page.read(Chunk.read(in, pipeline.world.spill), first);
    }
    state.finish(keep);
  }

  /// What it returns is good until its next call.
  private static final class PageWriter {
    private final Pipeline pipeline;
    private final Device device;
    private final RowCodec codec = new RowCodec();
    private final StateWriter out = StateWriter.canonical();
    private final byte[] inlineKey = new byte[InlineKey.BYTES];
    private int first;

    PageWriter(Pipeline pipeline) {
      this.pipeline = pipeline;
      device = new Device(pipeline.world);
      pipeline.world.rows.episodes.beginSnapshot();
      pipeline.world.putPinsAway();
    }

    StateWriter shared() {
      out.clear();
      SharedState.write(pipeline, out);
      return out;
    }

    boolean hasNext() {
      return first < pipeline.table.size();
    }

    StateWriter next() {
      int end = beginPage();
      while (first < end) {
        writeBlock(Math.min(end - first, RowCodec.BLOCK_ROWS));
      }
      return out;
    }

    /// The next page without its rows and ids.
    StateWriter nextParts() {
      int end = beginPage();
      while (first < end) {
        Part.writeAll(device.moveTo(first++), out);
      }
      return out;
    }

    private int beginPage() {
      int end = Math.min(pipeline.table.size(), first + PAGE_DEVICES);
      out.clear();
      device.rows.touchParts(first, end);
      return end;
    }

    private void writeBlock(int count) {
      codec.takeUp(device.rows.words, Rows.offset(first), count);
      for (int row = 0; row < count; row++) {
        codec.write(row, device.moveTo(first++).key(inlineKey), out.bytes);
        Part.writeAll(device, out);
      }
    }
  }

  /// Reads each device into the next free row, and empties that again if it is of other slots.
  private static final class PageReader {
    private final SharedState state;
    private final SlotRange keep;
    private final Pipeline pipeline;
    private final Device device;
    private final RowCodec codec = new RowCodec();
    private final byte[] inlineKey = new byte[InlineKey.BYTES];
    private final int[] numbers = new int[PAGE_DEVICES];
    private final long[] tableHashes = new long[PAGE_DEVICES];

    PageReader(SharedState state, SlotRange keep, Pipeline pipeline) {
      this.state = state;
      this.keep = keep;
      this.pipeline = pipeline;
      device = new Device(pipeline.world);
    }

    void read(StateReader in, int first) {
      int end = Math.min(state.size, first + PAGE_DEVICES);
      boolean keepsAll = keep.equals(SlotRange.ALL);
      int kept = 0;
      for (int number = first; number < end; number++) {
        byte[] key = codec.read(in.bytes(), device.moveTo(pipeline.table.size() + kept));
        Part.readAll(device, in);
        if (keepsAll || keep.contains(DeviceKey.slot(DeviceKey.hash(key, 0)))) {
          numbers[kept] = number;
          tableHashes[kept++] = DeviceKey.tableHash(key, 0);
        } else {
          device.rows.clear(device.index());
        }
      }
      keep(kept);
    }

    /// For a page whose rows are there already, with what they knew of another catalog.
    void readParts(StateReader in, int first) {
      int count = Math.min(state.size - first, PAGE_DEVICES);
      for (int i = 0; i < count; i++) {
        device.moveTo(first + i).dropClearance();
        Part.readAll(device, in);
        numbers[i] = first + i;
        tableHashes[i] = DeviceKey.tableHash(device.key(inlineKey), 0);
      }
      keep(count);
    }

    private void keep(int kept) {
      pipeline.table.touch(tableHashes, kept);
      for (int i = 0; i < kept; i++) {
        state.keep(numbers[i], tableHashes[i]);
      }
    }
  }
}
