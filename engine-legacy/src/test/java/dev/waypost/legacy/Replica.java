package dev.waypost.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Engine;
import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.storage.Spill;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;

/// An engine that follows a [Recital], with its own copy of the zones and its own log of alerts.
final class Replica {
  final AlertWriter log = new AlertWriter();
  ShardEngine engine;

  private final Recital recital;
  private final Recital.Zones zones;
  private int next;

  Replica(Recital recital) {
    this.recital = recital;
    zones = recital.new Zones();
    engine = new LegacyEngine(zones.at(0), Spill.HEAP);
  }

  /// Goes on from a checkpoint that was taken before a tick.
  Replica restore(byte[] checkpoint, int tick) throws IOException {
    next = tick;
    var in = new ByteArrayInputStream(checkpoint);
    engine = LegacyEngine.restoreAny(zones.at(tick), Spill.HEAP, in, SlotRange.ALL);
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
        var _ = ((Engine) engine).forget(entry.erasure(), false);
      }
      engine.apply(
          entry.tick(), new PositionBatch().decode(entry.rows(), 0, entry.rows().length), log);
      assertThat(engine.takeFaults()).isEmpty();
    }
    return this;
  }

  List<Alert> finish() {
    engine.finish(log);
    assertThat(engine.takeFaults()).isEmpty();
    assertThat(engine.queries().waiting(null)).isZero();
    return log.cursor().drain();
  }
}
