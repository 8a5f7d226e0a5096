package dev.waypost.engine;

import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.DeviceRow;
import dev.waypost.engine.state.EpisodeRows;
import dev.waypost.engine.state.Extras;
import dev.waypost.engine.state.RowCodec;
import dev.waypost.engine.state.Rows;
import dev.waypost.engine.state.Watches;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.Chunk;
import dev.waypost.engine.storage.InlineKey;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// A [Snapshot] as releases 0.4.0 and 0.5.0 wrote it. Taking it copies the rows and encodes the
/// extras; large episodes and held blocks are shared.
///
/// ```
/// snapshot: u8 rules | chunk of shared state | a chunk of devices and one of extras for each page
/// device:   its row and its id, by RowCodec | optional episodes
/// ```
final class FormerSnapshot implements Snapshot {
  private static final int PAGE_DEVICES = 1_024;

  private record PageCopy(
      int devices, long[] rows, byte[][] longKeys, EpisodeRows.Page episodes, StateWriter extras) {}

  private final Rules rules;
  private final StateWriter shared;
  private final List<PageCopy> pages = new ArrayList<>();

  FormerSnapshot(Pipeline pipeline) {
    World world = pipeline.world;
    int size = pipeline.table.size();
    rules = world.rules;
    shared = new StateWriter();
    world.rows.episodes.beginSnapshot();

    SharedState.write(pipeline, shared);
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
    rows.touchParts(first, end);
    for (int index = first; index < end; index++) {
      Extras each = rows.extras.object(index);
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
    return new PageCopy(
        end - first,
        Arrays.copyOfRange(rows.words, Rows.offset(first), Rows.offset(end)),
        Arrays.copyOfRange(rows.longKeys, first, end),
        rows.episodes.page(first, end),
        extras);
  }

  @Override
  public void writeTo(OutputStream stream) throws IOException {
    DataOutputStream out = new DataOutputStream(stream);
    out.writeByte(rules.number());
    Chunk.of(shared).writeTo(out);
    StateWriter devices = new StateWriter();
    byte[] inlineKey = new byte[InlineKey.BYTES];
    for (PageCopy page : pages) {
      devices.clear();
      RowCodec codec = new RowCodec();
      for (int i = 0; i < page.devices; i++) {
        int at = i * DeviceRow.WORDS;
        byte[] longKey = page.longKeys[i];
        byte[] key = longKey.length > 0 ? longKey : InlineKey.read(page.rows, at, inlineKey);
        codec.takeUp(page.rows, at, 1);
        codec.write(0, key, devices.bytes);
        page.episodes.write(i, devices);
      }
      Chunk.of(devices).writeTo(out);
      Chunk.of(page.extras).writeTo(out);
    }
    out.flush();
  }

  static void read(Rules rules, DataInputStream in, SlotRange keep, Pipeline pipeline)
      throws IOException {
    World world = pipeline.world;
    world.rules = rules;
    StateReader head = Chunk.read(in, world.spill);
    var shared = new SharedState(head, pipeline).withRoom();
    Watches watches = Watches.readFrom(head.bytes());
    World page = world.aside();
    page.rows.reserve(PAGE_DEVICES);
    Device device = new Device(page);
    for (int first = 0; first < shared.size; first += PAGE_DEVICES) {
      int count = Math.min(shared.size - first, PAGE_DEVICES);
      readRows(Chunk.read(in, world.spill), count, device);
      readExtras(Chunk.read(in, world.spill), count, device);
      for (int i = 0; i < count; i++) {
        byte[] key = device.moveTo(i).key();
        if (keep.contains(DeviceKey.slot(DeviceKey.hash(key, 0)))) {
          world.rows.copy(page.rows, i, pipeline.table.size());
          world.watches.take(watches, first + i, pipeline.table.size());
          shared.keep(first + i, DeviceKey.tableHash(key, 0));
        }
      }
    }
    shared.finish(keep);
  }

  private static void readRows(StateReader in, int count, Device device) {
    RowCodec codec = new RowCodec();
    for (int index = 0; index < count; index++) {
      device.rows.clear(index);
      codec.read(in.bytes(), device.moveTo(index));
      device.rows.episodes.readFrom(index, in);
    }
  }

  private static void readExtras(StateReader in, int count, Device device) {
    Fix suspect = new Fix();
    for (int index = 0; index < count; index++) {
      if (device.moveTo(index).has(Device.EXTRAS)) {
        device.rows.extras.set(index, Extras.readFrom(in));
      }
      for (int left = device.has(Device.SUSPECTS) ? in.bytes().count() : 0; left > 0; left--) {
        suspect = Fix.readAfter(suspect, in.bytes());
        device.addSuspect(suspect);
      }
      if (device.has(Device.TENTATIVE)) {
        device.rows.tentatives.read(index, in.bytes());
      }
    }
  }
}
