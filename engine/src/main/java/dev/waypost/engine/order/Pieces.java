package dev.waypost.engine.order;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.sequence.Runs;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.storage.Spill;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/// Held runs taken apart into single positions, which can be put back in another order.
final class Pieces {
  final List<Run> positions = new ArrayList<>();
  private final IdentityHashMap<Run, Run> origins = new IdentityHashMap<>();
  private final Runs home;
  private final Spill spill;

  /// The runs themselves stay as they are until [#putBack].
  Pieces(Device device, Runs home, Spill spill) {
    this.home = home;
    this.spill = spill;
    for (Run run : home.all()) {
      requireNonNull(run.rows)
          .copy(spill)
          .release(
              () -> false,
              fix -> {
                positions.add(of(device, run, fix, spill));
                positions.getLast().hiddenGapAt = Math.min(run.hiddenGapAt, fix.arrivedAt);
                origins.put(positions.getLast(), run);
              },
              spill);
    }
  }

  /// One position of a run, as a run of its own.
  static Run of(Device device, Run run, Fix fix, Spill spill) {
    Run position = Front.runOf(device, fix, fix.serial);
    position.epoch = run.epoch;
    position.seen = run.seen;
    position.contradicts = run.contradicts;
    position.loose = run.loose;
    position.reported = run.reported;
    position.lookedUp = run.lookedUp;
    position.floor = run.floor;
    position.gap = run.gap;
    position.within = run.within;
    position.keep(fix.copy(), spill);
    return position;
  }

  /// Cuts the runs wherever a line of their positions leaves them, and returns that line's runs.
  /// Those are known to be no copies.
  List<Run> putBack(List<Run> line, Rhythm rhythm) {
    home.all().forEach(home::remove);
    join(positions.stream().filter(position -> !line.contains(position)).toList(), rhythm);
    List<Run> runs = join(line, rhythm);
    runs.forEach(run -> run.seen = false);
    return runs;
  }

  private List<Run> join(List<Run> inOrder, Rhythm rhythm) {
    List<Run> runs = new ArrayList<>();
    for (Run position : inOrder) {
      Run last = runs.isEmpty() ? null : runs.getLast();
      if (last != null
          && originOf(last) == originOf(position)
          && last.lastSeq <= position.firstSeq) {
        last.absorb(position, rhythm.intervalMillis(), spill);
      } else {
        runs.add(position);
      }
    }
    // Callers may be holding a run that has come out whole.
    runs.replaceAll(run -> run.size == originOf(run).size ? originOf(run) : run);
    runs.forEach(home::add);
    return runs;
  }

  private Run originOf(Run position) {
    return requireNonNull(origins.get(position));
  }
}
