package dev.waypost.engine;

import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Operator;
import dev.waypost.engine.state.World;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Provision;
import dev.waypost.model.SlotRange;

/// The part of a [Snapshot] that is no device's. An instance fills a new pipeline with it, and then
/// keeps it in step with the devices that are kept.
final class SharedState {
  /// The rows that the snapshot has, vacant ones included.
  final int size;

  private final Pipeline pipeline;
  private final Device device;
  private final int digestCursor;
  private final int sweepCursor;
  private boolean keepsFirstDevice;

  static void write(Pipeline pipeline, StateWriter out) {
    World world = pipeline.world;
    writeCounters(pipeline, out.bytes);
    world.operators.writeTo(out, world.rules);
    pipeline.sweep.writeTo(out);
    pipeline.jobSweep.writeTo(out);
    pipeline.rollCall.writeTo(out.bytes);
    if (world.has(Provision.THE_LOG_ALONE_DECIDES)) {
      out.bytes.bool(world.askers.answered);
    }
  }

  private static void writeCounters(Pipeline pipeline, ByteWriter out) {
    World world = pipeline.world;
    out.varint(pipeline.table.size()).varint(world.clock).signed(world.wallMillis);
    out.varint(world.version).i64(pipeline.digest.value).varint(pipeline.digest.cursor);
    out.varint(pipeline.sweep.cursor);
  }

  /// Brings what [#write] has put in an empty writer up to date, if only the digest has changed.
  static void patchDigest(Pipeline pipeline, StateWriter written) {
    var counters = new ByteWriter();
    writeCounters(pipeline, counters);
    System.arraycopy(counters.array(), 0, written.bytes.array(), 0, counters.size());
  }

  /// The pipeline must have the snapshot's rules.
  SharedState(StateReader in, Pipeline pipeline) {
    this.pipeline = pipeline;
    World world = pipeline.world;
    device = new Device(world);
    ByteReader head = in.bytes();
    size = head.count();
    world.clock = head.varint();
    world.wallMillis = head.signed();
    world.version = head.varint();
    pipeline.digest.value = head.i64();
    digestCursor = head.count();
    sweepCursor = head.count();
    world.operators.configure(world.version);
    world.operators.readFrom(in, world.rules);
    pipeline.sweep.readFrom(in);
    pipeline.jobSweep.readFrom(in);
    pipeline.rollCall.readFrom(head);
    world.askers.answered = world.has(Provision.THE_LOG_ALONE_DECIDES) && head.bool();
  }

  /// Makes room for all the snapshot's devices, and some more.
  SharedState withRoom() {
    pipeline.table.reserve(size + size / 8);
    return this;
  }

  /// Takes up the device that has been put in the table's next row.
  ///
  /// @param number that of its row in the snapshot
  void keep(int number, long tableHash) {
    if (device.moveTo(pipeline.table.size()).has(Device.VACANT)) {
      pipeline.table.addVacant();
    } else {
      pipeline.table.add(tableHash);
      pipeline.adoptSaved(device);
    }
    pipeline.digest.cursor += number < digestCursor ? 1 : 0;
    pipeline.sweep.cursor += number < sweepCursor ? 1 : 0;
    keepsFirstDevice |= number == 0;
  }

  /// To be called once all devices of these slots have been kept.
  void finish(SlotRange keep) {
    World world = pipeline.world;
    for (Operator operator : world.operators.select(null)) {
      operator.arrears.narrow(keep);
      operator.retired.narrow(keep);
    }
    world.meter.restore();
    int kept = pipeline.table.size();
    if (pipeline.rollCall.isUnderWay() && kept < size) {
      pipeline.rollCall.start(); // The rows have new numbers.
    }
    if (!keepsFirstDevice) {
      // After a split, only one of the parts goes on with the counts, so that their sum stays
      // right.
      world.operators.select(null).forEach(operator -> operator.reclassified.clear());
    }
    if (kept < size - size / 4) {
      world.rows.resize(kept + kept / 8 + 1);
    }
  }
}
