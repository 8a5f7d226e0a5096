package dev.waypost.cluster.limit;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.doubt.DoubtedErasures;
import dev.waypost.model.HeapPlan;

/// All that shares one node out among its operators.
public record Shares(
    OperatorLimits limits,
    MemoryBudget memory,
    Verdicts verdicts,
    ReadTurns turns,
    Readers readers) {
  /// For this process's heap and cores.
  public static Shares of(Control control) {
    Runtime runtime = Runtime.getRuntime();
    var limits = new OperatorLimits(control);
    var memory = new MemoryBudget(HeapPlan.HERE.heapBytes());
    var turns = new ReadTurns(runtime.availableProcessors());
    return new Shares(
        limits,
        memory,
        new Verdicts(memory),
        turns,
        new Readers(limits, memory, turns, new DoubtedErasures(control)));
  }
}
