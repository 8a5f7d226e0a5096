package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Gap;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Outage;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.sequence.Runs;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.World;
import dev.waypost.model.Provision;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/// Where no counter shows each gap, positions that come in disorder are chained into runs that lie
/// among each other. That is no sign of two clocks. This makes one run of them, however many
/// positions they have, unless those contradict each other.
record Weave(World world, Device device) {
  /// For the held runs, if all lie ahead of a [SoundPast]. Returns whether any were joined.
  boolean joinHeld(Ledger ledger, Rhythm rhythm) {
    int count = ledger.held.count();
    SoundPast sound = count > 1 ? SoundPast.of(ledger, rhythm) : null;
    if (sound != null && SoundPast.precedes(sound.front(), ledger.held.first())) {
      join(ledger.held, rhythm);
    }
    return ledger.held.count() < count;
  }

  /// For a late backlog that is about to be read.
  void joinLate(Outage outage) {
    if (world.has(Provision.A_FAULT_NEEDS_A_CONTRADICTION)) {
      join(outage.late, Habits.rhythm(device));
    }
  }

  private void join(Runs runs, Rhythm rhythm) {
    List<Run> all = runs.all();
    world.meter.chargeWork(device, all.size() / Runs.FEW);
    for (int from = 0, to = 1; from < all.size(); from = to++) {
      Run host = all.get(from);
      long lastSeq = host.lastSeq;
      for (; to < all.size() && all.get(to).firstSeq <= lastSeq; to++) {
        lastSeq = Math.max(lastSeq, all.get(to).lastSeq);
      }
      if (to - from > 1 && areOneTrack(all.subList(from, to), rhythm)) {
        for (Run run : all.subList(from + 1, to)) {
          runs.remove(run);
          run.loose = true;
          run.within = Gap.longerOf(run.within, run.gap);
          runs.extend(host, run, rhythm.intervalMillis(), world.spill);
        }
      }
    }
  }

  /// Whether their numbers and times rise together but for exact copies, and with no `seq` make a
  /// track that can be driven.
  private boolean areOneTrack(List<Run> runs, Rhythm rhythm) {
    Run first = runs.getFirst();
    if (runs.stream()
        .anyMatch(run -> run.isBlind() || run.contradicts || run.epoch != first.epoch)) {
      return false;
    }
    List<Run> positions =
        runs.stream()
            .flatMap(run -> StatedOrder.positionsOf(run).stream())
            .sorted(Comparator.comparingLong(run -> run.firstSeq))
            .toList();
    world.meter.chargeWork(device, (long) Effort.OF_TAKING_APART * positions.size());
    List<Run> track = new ArrayList<>();
    for (Run position : positions) {
      if (track.isEmpty() || SoundPast.precedes(track.getLast(), position)) {
        track.add(position);
      } else if (!track.getLast().endsWith(position)) {
        return false;
      }
    }
    return !first.byTime || StatedOrder.canBeDriven(track, rhythm.at(0));
  }
}
