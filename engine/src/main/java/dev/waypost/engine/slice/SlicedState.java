package dev.waypost.engine.slice;

import dev.waypost.engine.Engine;
import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.state.SharedMeter;
import dev.waypost.engine.storage.Spill;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.MalformedException;
import dev.waypost.model.SlotRange;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/// The saved state of a [SlicedEngine]. Each slice has a [Parcel] of its own, so slices are
/// captured and loaded side by side, and those of other slots are passed over unread.
///
/// ```
/// state: u8 128 | parcel of the head | parcel of the common engine | a parcel for each slice
/// head:  varint ticks | the shared meter | varint slices | the slots of each | varint rest, if any
/// ```
final class SlicedState implements ShardEngine.Saved {
  static final int FORM = 0x80;

  /// What has been loaded.
  record Loaded(long ticks, int rest, Common common) {}

  private final List<ShardEngine.Saved> parts = new ArrayList<>();

  /// @param audits whether all the state goes into the digest first
  SlicedState(long ticks, int rest, Common common, Workers workers, boolean audits) {
    Slices slices = common.current();
    var head = new ByteWriter().varint(ticks);
    common.meter.writeTo(head);
    head.varint(slices.size());
    slices.all().forEach(slice -> slice.slots.writeTo(head));
    if (rest > 0) {
      head.varint(rest);
    }
    parts.add(out -> out.write(head.array(), 0, head.size()));
    var captured = new ShardEngine.Saved[slices.size()];
    workers.atOnce().forEach(slices.size(), i -> captured[i] = take(slices.get(i).engine, audits));
    if (audits) {
      common.digest.addAlerts(head.array(), 0, head.size());
      slices.all().forEach(common::digest);
    }
    parts.add(take(common.engine, audits));
    parts.addAll(List.of(captured));
  }

  private static ShardEngine.Saved take(Engine engine, boolean audits) {
    return audits ? engine.audit() : engine.capture();
  }

  @Override
  public void writeTo(OutputStream stream) throws IOException {
    var out = new DataOutputStream(stream);
    out.writeByte(FORM);
    for (ShardEngine.Saved part : parts) {
      Parcel.write(part, out);
    }
    out.flush();
  }

  @Override
  public void release() {
    parts.forEach(ShardEngine.Saved::release);
  }

  /// Keeps the devices in a range of slots. If that is wider than the state, its outer slices grow.
  static Loaded read(
      ZoneCatalog zones, Spill spill, InputStream stream, SlotRange keep, Workers workers)
      throws IOException {
    var in = new DataInputStream(stream);
    if (in.readUnsignedByte() != FORM) {
      throw new MalformedException("the state is not that of an engine in slices");
    }
    var head = new ByteReader(Parcel.read(in, Spill.HEAP).open().readAllBytes());
    long ticks = head.varint();
    SharedMeter meter = SharedMeter.readFrom(head);
    Queue<SlotRange> saved = new ArrayDeque<>();
    for (int left = head.count(); left > 0; left--) {
      SlotRange own = SlotRange.readFrom(head);
      saved.add(
          new SlotRange(
              saved.isEmpty() ? Math.min(own.from(), keep.from()) : own.from(),
              left == 1 ? Math.max(own.to(), keep.to()) : own.to()));
    }
    int rest = head.hasMore() ? head.count() : 0;
    InputStream shared = Parcel.read(in, Spill.HEAP).open();
    var common = new Common(Engine.restore(zones, Spill.HEAP, shared, SlotRange.ALL), meter);
    var reader = new Reader(in, saved, spill, keep);
    int count = (int) saved.stream().filter(keep::overlaps).count();
    boolean isWhole = saved.stream().allMatch(keep::contains);
    List<Slice> slices = new ArrayList<>(Tasks.map(workers, count, _ -> reader.loadNext(common)));
    slices.sort(Comparator.comparing(slice -> slice.slots));
    common.setSlices(new Slices(slices));
    if (!isWhole) {
      meter.gather();
    }
    return new Loaded(ticks, rest, common);
  }

  /// Threads take turns to read a parcel, and load it while the others read theirs.
  private record Reader(DataInputStream in, Queue<SlotRange> left, Spill spill, SlotRange keep) {
    Slice loadNext(Common common) throws IOException {
      SlotRange saved;
      Parcel parcel;
      synchronized (this) {
        for (saved = left.remove(); !saved.overlaps(keep); saved = left.remove()) {
          Parcel.skip(in);
        }
        parcel = Parcel.read(in, spill);
      }
      Slice slice = Slice.load(saved.shared(keep), parcel, spill, common);
      return keep.contains(saved) ? slice : slice.trimmed();
    }
  }
}
