package dev.waypost.legacy;

import dev.waypost.legacy.frozen.storage.Spill;
import dev.waypost.legacy.frozen.tick.Allowance;
import dev.waypost.legacy.frozen.tick.Delay;
import dev.waypost.legacy.frozen.tick.Rules;
import dev.waypost.legacy.frozen.tick.Tick;
import java.lang.foreign.MemorySegment;
import java.util.LinkedHashMap;
import java.util.Map;

/// What an engine is given, in the frozen engine's own types.
final class Inputs {
  private Inputs() {}

  static Tick tick(dev.waypost.engine.tick.Tick tick, dev.waypost.model.Rules rules) {
    Map<String, Delay> delays = new LinkedHashMap<>();
    tick.delays()
        .forEach(
            (operator, delay) ->
                delays.put(
                    operator,
                    new Delay(delay.stoodMillis(), delay.lagMillis(), delay.leadMillis())));
    var allowance = tick.allowance();
    return new Tick(
        tick.wallMillis(),
        tick.elapsedMillis(),
        tick.catalogVersion(),
        delays,
        tick.backlogPausedOperators(),
        new Tick.Portion(tick.backlog().rowBytes(), tick.backlog().heldPositions()),
        Rules.of(rules.number()),
        new Allowance(
            allowance.work(), allowance.prices(), allowance.overfull(), allowance.pricedPercent()));
  }

  static Spill spill(dev.waypost.engine.storage.Spill spill) {
    return new Spill() {
      @Override
      public MemorySegment keep(byte[] block) {
        return spill.keep(block);
      }

      @Override
      public long heapBytesForEpisodes() {
        return spill.heapBytesForEpisodes();
      }
    };
  }
}
