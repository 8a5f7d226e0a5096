package dev.waypost.record;

import dev.waypost.engine.tick.Limits;
import dev.waypost.store.Visit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Decides which true visit to a zone each published one is, and so whose episode it keeps.
final class Pairing {
  /// With no `published` the visit is added, and with no `truth` it is removed.
  record Pair(@Nullable Visit published, @Nullable Visit truth) {}

  private final List<Visit> published;
  private final List<Visit> truth;
  private final List<Pair> pairs = new ArrayList<>();

  private Pairing(List<Visit> published, List<Visit> truth) {
    this.published = new ArrayList<>(published);
    this.truth = new ArrayList<>(truth);
  }

  /// A stay that goes on keeps the engine's episode, which its exit will have. Of the parts of a
  /// closed visit that is split, the first keeps the episode, as does the first of several that are
  /// joined. A closed visit never opens again.
  static List<Pair> of(List<Visit> published, List<Visit> truth, Predicate<Visit> isTheEngines) {
    var all = new Pairing(published, truth);
    all.pair(true, (theirs, _) -> isTheEngines.test(theirs));
    all.pair(true, (theirs, _) -> isOpen(theirs));
    all.pair(false, (theirs, ours) -> theirs.enteredAtMillis() == ours.enteredAtMillis());
    all.pair(false, (theirs, ours) -> apartMillis(theirs, ours) <= 0);
    // A crossing is dated between two positions, and so may have missed its visit.
    all.pair(false, (theirs, ours) -> apartMillis(theirs, ours) <= Limits.CROSSING_SPAN_MILLIS);
    all.published.forEach(theirs -> all.pairs.add(new Pair(theirs, null)));
    all.truth.forEach(ours -> all.pairs.add(new Pair(null, ours)));
    return all.pairs;
  }

  /// Pairs the true visits that are open, or those that are not.
  private void pair(boolean open, BiPredicate<Visit, Visit> match) {
    truth.removeIf(
        ours -> {
          for (int i = 0; isOpen(ours) == open && i < published.size(); i++) {
            if (match.test(published.get(i), ours)) {
              return pairs.add(new Pair(published.remove(i), ours));
            }
          }
          return false;
        });
  }

  private static boolean isOpen(Visit visit) {
    return visit.exitedAtMillis() == null;
  }

  /// For visits of which one at least is closed. It is below 0 if they overlap.
  private static long apartMillis(Visit a, Visit b) {
    return Math.max(a.enteredAtMillis(), b.enteredAtMillis())
        - Math.min(a.endMillis(), b.endMillis());
  }
}
