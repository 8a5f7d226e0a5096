package dev.waypost.engine.order;

import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.sequence.Runs;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Hundreds of held runs whose stated order nothing bears out: not a second field, not the order in
/// which they came, and not their places. Any order of them would be a guess, and one that changes
/// with each interruption of the search, so none is looked for.
final class Garbled {
  /// So many runs show it.
  static final int RUNS = 256;

  private Garbled() {}

  /// Those of more than [#RUNS] held runs that are garbled, which is none or nearly all.
  static List<Run> in(Ledger ledger, Costs costs) {
    Runs held = ledger.held;
    if (held.last().isTimed() && !held.last().byTime) {
      return List.of();
    }
    List<Run> stated =
        Stream.iterate(held.last(), Objects::nonNull, held::before).limit(RUNS).toList().reversed();
    boolean shuffled =
        isCommon(stated, (before, run) -> run.firstTurn < before.firstTurn)
            && isCommon(stated, (before, run) -> run.firstTurn > before.firstTurn);
    boolean garbled =
        shuffled
            && (ledger.ignoresCounter
                || isCommon(stated, (before, run) -> isBeyondReach(before, run, costs)))
            && meters(stated) > RUNS * Trail.NOISE_METERS
            && meters(stated)
                > 0.8 * meters(stated.stream().sorted(Procession.BY_ARRIVAL).toList());
    if (!garbled) {
      return List.of();
    }
    Set<Run> sound = Set.copyOf(soundAmong(held.all(), costs));
    return held.all().stream().filter(run -> !sound.contains(run)).toList();
  }

  /// The runs that came whole, and simply follow the front and each other.
  private static List<Run> soundAmong(List<Run> runs, Costs costs) {
    List<Run> sound = new ArrayList<>();
    Run before = costs.front();
    for (Run run :
        runs.stream().filter(Garbled::cameWhole).sorted(Procession.BY_ARRIVAL).toList()) {
      if (Past.arePlain(before, List.of(run), costs)
          && (before == null || before.byTime == run.byTime)) {
        sound.add(run);
        before = run;
      }
    }
    return sound;
  }

  /// Whether it holds for a quarter of the steps.
  private static boolean isCommon(List<Run> runs, BiPredicate<Run, Run> step) {
    return IntStream.range(1, runs.size())
            .filter(i -> step.test(runs.get(i - 1), runs.get(i)))
            .count()
        >= runs.size() / 4;
  }

  private static boolean isBeyondReach(Run before, Run run, Costs costs) {
    return run.isTimed()
        && before.isTimed()
        && before.metersTo(run)
            > Trail.NOISE_METERS
                + Trail.ordinaryMeters(costs.rhythm().at(run.fromMillis - before.toMillis));
  }

  private static double meters(List<Run> runs) {
    double meters = 0;
    for (int i = 1; i < runs.size(); i++) {
      meters += Math.max(0, runs.get(i - 1).metersTo(runs.get(i)));
    }
    return meters;
  }

  /// Whether its positions came one after another, and are too many to be in order by chance.
  private static boolean cameWhole(Run run) {
    return run.size >= Patience.RELAPSE_POSITIONS && run.lastTurn - run.firstTurn < run.size;
  }
}
