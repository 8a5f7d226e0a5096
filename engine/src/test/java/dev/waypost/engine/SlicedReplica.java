package dev.waypost.engine;

import dev.waypost.engine.slice.SlicedEngine;
import dev.waypost.engine.slice.Workers;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/// A shard's engine that halves every slice with more than one device, and its log.
final class SlicedReplica {
  /// Each task has a thread of its own, and the last starts first.
  static final Workers THREADS =
      (count, task) ->
          IntStream.range(0, count)
              .mapToObj(
                  i ->
                      CompletableFuture.runAsync(
                          () -> task.accept(count - 1 - i), Thread::startVirtualThread))
              .toList()
              .forEach(CompletableFuture::join);

  final AlertWriter log = new AlertWriter();
  SlicedEngine engine;
  SlotRange slots;
  private final Workers workers;

  SlicedReplica(Engine whole, Workers workers) {
    this(SlicedEngine.of(whole, SlotRange.ALL, workers), SlotRange.ALL, workers);
  }

  private SlicedReplica(SlicedEngine engine, SlotRange slots, Workers workers) {
    this.engine = engine.halvingAbove(1);
    this.slots = slots;
    this.workers = workers;
  }

  /// Leaves out the positions of other slots.
  void apply(Tick tick, List<Position> positions) {
    var rows = new PositionWriter();
    positions.stream()
        .filter(each -> slots.contains(DeviceKey.slot(each.operator(), each.device())))
        .forEach(rows::add);
    engine.apply(tick, new PositionBatch().decode(rows.array(), 0, rows.size()), log);
    engine.takeOutcome().orThrowFault();
  }

  byte[] saved() throws IOException {
    var bytes = new ByteArrayOutputStream();
    engine.capture().writeTo(bytes);
    return bytes.toByteArray();
  }

  void restore(ZoneCatalog zones, Spill spill, byte[] saved, SlotRange keep) throws IOException {
    slots = keep;
    engine =
        SlicedEngine.restore(zones, spill, new ByteArrayInputStream(saved), keep, workers)
            .halvingAbove(1);
  }

  /// Returns the upper part, with an empty log.
  SlicedReplica splitAt(int slot) throws IOException {
    var upper =
        new SlicedReplica(engine.splitAt(slot, _ -> {}), new SlotRange(slot, slots.to()), workers);
    slots = slots.endingBy(slot);
    return upper;
  }

  void compact(Compaction compaction) throws IOException {
    engine.prepareMove(compaction.survivors(), log);
    engine.takeOutcome().orThrowFault();
    engine = engine.moveTo(compaction.next().catalog(), compaction.survivors());
  }

  List<Alert> alerts() {
    return log.cursor().drain();
  }

  List<Alert> finish() {
    engine.finish(log);
    engine.takeOutcome().orThrowFault();
    return alerts();
  }
}
