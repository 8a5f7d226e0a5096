package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.model.Provision;
import java.util.List;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/// With no `seq`, a clock that was set back over an outage has that outage's times again. Where the
/// device also stands where it stood, a row of the backlog equals a judged one in every field. Only
/// the rows that it came with tell it from a copy.
final class EqualRows {
  private EqualRows() {}

  /// Whether a position that seems a copy is the next of a backlog that is just coming, and has a
  /// time that both a hole and a judged run have.
  static boolean isNextOfBacklog(Device device, Ledger ledger, Run position, Costs costs) {
    if (!position.byTime
        || !device.has(Device.OUTAGES)
        || !device.follows(Provision.A_BACKLOG_KEEPS_ITS_EQUAL_ROWS)
        || ledger.judged.stream().noneMatch(run -> run.spans(position))
        || !isTimedInHole(ledger.judged, position)) {
      return false;
    }
    Rhythm rhythm = costs.rhythm();
    List<Outage> outages = device.outages().active;
    return Stream.concat(Stream.of(ledger.held), outages.stream().map(outage -> outage.late))
        .flatMap(runs -> StreamSupport.stream(runs.near(position).spliterator(), false))
        .anyMatch(
            run ->
                run.lastTurn == ledger.turns
                    && position.arrivedAt - run.arrivedAt < Rhythm.BURST_MILLIS
                    && !run.spans(position)
                    && (rhythm.adjoins(run, position) || rhythm.adjoins(position, run)));
  }

  private static boolean isTimedInHole(List<Run> judged, Run position) {
    for (int i = 1; i < judged.size(); i++) {
      if (judged.get(i).outage != 0
          && judged.get(i - 1).toMillis < position.fromMillis
          && position.toMillis < judged.get(i).fromMillis) {
        return true;
      }
    }
    return false;
  }
}
