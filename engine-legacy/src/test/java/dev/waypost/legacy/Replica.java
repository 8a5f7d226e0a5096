package dev.waypost.legacy;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.CurrentEngine;
import dev.waypost.engine.Engine;
import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.slice.SlicedEngine;
import dev.waypost.engine.slice.Workers;
import dev.waypost.engine.storage.Spill;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.ErasedPeriod;
import dev.waypost.model.Erasure;
import dev.waypost.model.Outcome;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.Provision;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/// An engine that follows a [Recital], with its own copy of the zones and its own log of alerts.
final class Replica {
  /// @param place the number of alerts that came before it
  record Erased(Erasure order, int place, Rules rules) {}

  /// A story has ten devices.
  private static final int DEVICES_IN_SLICE = 2;

  final AlertWriter log = new AlertWriter();
  final Surround surround = new Surround();
  final List<Erased> erasures = new ArrayList<>();
  ShardEngine engine;

  private final Recital recital;
  final Recital.Zones zones;
  private int next;

  Replica(Recital recital) {
    this.recital = recital;
    zones = recital.new Zones();
    engine = new LegacyEngine(zones.at(0), Spill.HEAP);
  }

  /// Starts as a shard does under rules that have slices.
  Replica inSlices(Rules rules) {
    engine =
        SlicedEngine.of(new Engine(zones.at(0), Spill.HEAP, rules), SlotRange.ALL, Workers.ALONE)
            .halvingAbove(DEVICES_IN_SLICE);
    return this;
  }

  /// Goes on from a checkpoint that was taken before a tick.
  Replica restore(byte[] checkpoint, int tick) throws IOException {
    next = tick;
    var in = new ByteArrayInputStream(checkpoint);
    engine = LegacyEngine.restoreAny(zones.at(tick), Spill.HEAP, in, SlotRange.ALL);
    if (engine instanceof SlicedEngine sliced) {
      engine = sliced.halvingAbove(DEVICES_IN_SLICE);
    }
    return this;
  }

  Replica restart() throws IOException {
    return restore(checkpoint(), next);
  }

  byte[] checkpoint() throws IOException {
    var bytes = new ByteArrayOutputStream();
    engine.capture().writeTo(bytes);
    return bytes.toByteArray();
  }

  /// From rules 6 on it covers all the state, as at a shard's checkpoint.
  long lastDigest() {
    if (engine.rules().has(Provision.STATE_HAS_ONE_FORM)) {
      engine.audit().release();
    }
    return engine.digest();
  }

  /// Applies the entries before a tick, as logged for some rules.
  Replica play(int end, Rules rules) {
    for (; next < end; next++) {
      Recital.Entry entry = recital.entry(next);
      var _ = zones.at(next);
      if (entry.reclassifies()) {
        engine.reclassify(null, entry.tick().catalogVersion());
      }
      if (entry.retired() != null) {
        engine.retire(entry.retired().operator(), entry.retired().device());
      }
      engine = engine.under(rules);
      if (entry.erasure() != null) {
        Erasure order = entry.erasure();
        erase(
            order,
            ((CurrentEngine) engine).sliceOf(order.operator(), requireNonNull(order.device())));
      }
      if (recital.hasStorm()) {
        ((CurrentEngine) engine).slices().forEach(slice -> surround.answer(slice, next));
      }
      engine.apply(
          entry.tick(), new PositionBatch().decode(entry.rows(), 0, entry.rows().length), log);
      Outcome outcome = engine.takeOutcome().orThrowFault();
      if (engine instanceof CurrentEngine) {
        surround.take(outcome);
      }
    }
    return this;
  }

  private void erase(Erasure order, Engine current) {
    erasures.add(new Erased(order, log.alerts(), current.rules()));
    if (current.rules().has(Provision.EXACT_ERASURE)) {
      var _ =
          current.erasing().erase(ErasedPeriod.loggedAt(order, order.orderedMillis()), Set.of());
    } else {
      var _ = current.forget(order, false);
    }
  }

  List<Alert> finish() {
    engine.finish(log);
    assertThat(engine.takeOutcome().faults()).isEmpty();
    assertThat(engine.queries().waiting(null)).isZero();
    return log.cursor().drain();
  }
}
