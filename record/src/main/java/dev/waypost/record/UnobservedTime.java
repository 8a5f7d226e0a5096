package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.HOUR;

import dev.waypost.engine.Rerun;
import dev.waypost.model.Position;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Counts the time in which a device was not heard, by having an engine follow its saved track. The
/// track may be longer than a [Window] holds.
final class UnobservedTime {
  /// @param doubt says if retention has dropped some of the period, or a clock fault lies in it
  record Count(long millis, Unjudged.@Nullable Cause doubt) {
    boolean isSure() {
      return doubt == null;
    }
  }

  /// In so long the engine learns the device's usual interval.
  private static final long WARM_UP_MILLIS = 4 * HOUR;

  private static final int WARM_UP_ROWS = 8;
  private static final long LONGEST_SLEEP_MILLIS = 100 * HOUR;

  private final Archive archive;
  private final Present present;
  private final Predicate<SavedRow> unheard;

  /// By the period's two ends, which the stays in zones that overlap often share.
  private final Map<List<Long>, Count> known = new HashMap<>();

  UnobservedTime(Archive archive, Present present) {
    this(archive, present, _ -> false);
  }

  private UnobservedTime(Archive archive, Present present, Predicate<SavedRow> unheard) {
    this.archive = archive;
    this.present = present;
    this.unheard = unheard;
  }

  /// As it was before some positions came.
  UnobservedTime without(Predicate<SavedRow> late) {
    return new UnobservedTime(archive, present, late);
  }

  Count between(long fromMillis, long toMillis) throws IOException, UnreviewableException {
    List<Long> period = List.of(fromMillis, toMillis);
    Count count = known.get(period);
    if (count == null) {
      count = toMillis <= fromMillis ? new Count(0, null) : count(fromMillis, toMillis);
      known.put(period, count);
    }
    return count;
  }

  /// What a true visit has once its ends are those of its graft, if that can be counted.
  OptionalLong of(Splice.Graft graft) throws IOException, UnreviewableException {
    Visit visit = graft.visit();
    Count head = signed(graft.start().enteredAtMillis(), visit.enteredAtMillis());
    Count tail = signed(Joinery.lastMillis(visit), Joinery.lastMillis(graft.end()));
    return head.isSure() && tail.isSure()
        ? OptionalLong.of(Math.max(0, head.millis + visit.unobservedMillis() + tail.millis))
        : OptionalLong.empty();
  }

  /// What a published visit has once it ends as another does, if the difference can be counted.
  OptionalLong withEndOf(Visit published, Visit other) throws IOException, UnreviewableException {
    Count tail = signed(Joinery.lastMillis(published), Joinery.lastMillis(other));
    return tail.isSure()
        ? OptionalLong.of(Math.max(0, published.unobservedMillis() + tail.millis))
        : OptionalLong.empty();
  }

  private Count signed(long fromMillis, long toMillis) throws IOException, UnreviewableException {
    Count count = between(Math.min(fromMillis, toMillis), Math.max(fromMillis, toMillis));
    return fromMillis <= toMillis ? count : new Count(-count.millis, count.doubt);
  }

  /// An edit can begin or end a stay between two positions. It then has its part of that step.
  private Count count(long fromMillis, long toMillis) throws IOException, UnreviewableException {
    Pass all = follow(fromMillis, toMillis);
    long firstMillis = Math.min(all.firstMillis, toMillis);
    long millis = 0;
    if (all.firstMillis <= toMillis) {
      millis = Math.max(0, all.millis - follow(fromMillis, firstMillis).millis);
      millis += partOfStep(all.lastMillis, toMillis);
    }
    return new Count(millis + partOfStep(fromMillis, firstMillis), all.doubt);
  }

  /// For a period within which no position lies.
  private long partOfStep(long fromMillis, long toMillis)
      throws IOException, UnreviewableException {
    if (toMillis <= fromMillis) {
      return 0;
    }
    Pass before = follow(fromMillis, fromMillis);
    long nextMillis = follow(toMillis, toMillis + WARM_UP_MILLIS).firstMillis;
    boolean isSleep = before.lastMillis == Long.MIN_VALUE || nextMillis == Long.MAX_VALUE;
    return isSleep
        ? toMillis - fromMillis
        : Math.clamp(
            follow(fromMillis, nextMillis).millis - before.millis, 0, toMillis - fromMillis);
  }

  /// Follows a period, with both its ends, after a warm-up. That may have to reach beyond a sleep.
  private Pass follow(long fromMillis, long toMillis) throws IOException, UnreviewableException {
    for (long warmUp = WARM_UP_MILLIS; ; warmUp *= Review.REACH_GROWTH) {
      Pass pass = follow(fromMillis, toMillis, warmUp);
      if (pass.warmUpRows >= WARM_UP_ROWS || pass.isFromOldest || warmUp > LONGEST_SLEEP_MILLIS) {
        return pass;
      }
    }
  }

  private Pass follow(long fromMillis, long toMillis, long warmUpMillis)
      throws IOException, UnreviewableException {
    var pass = new Pass(fromMillis);
    Selection all =
        Selection.of(present.dossier().operator()).withDevice(present.dossier().device());
    long endMillis = toMillis + 1;
    long startMillis = fromMillis - warmUpMillis;
    long spanMillis = endMillis - startMillis;
    for (long from = startMillis; from < endMillis; ) {
      long to = Math.min(endMillis, from + spanMillis);
      try {
        pass.take(all.between(from, to), to == endMillis);
        from = to;
      } catch (UnreviewableException.TooLong e) {
        spanMillis /= 2;
        if (spanMillis < HOUR) {
          throw e;
        }
      }
    }
    pass.run.engine().finish(pass.run.alerts());
    pass.millis = pass.run.allUnobservedMillis();
    return pass;
  }

  /// An engine's way along the track.
  private final class Pass {
    final Rerun run =
        new Rerun(
            archive.edits(),
            present.dossier().operator(),
            present.dossier().device(),
            archive.hasTrueClock());
    final Numbering numbering = new Numbering();
    final long fromMillis;

    /// The time of the first position after the warm-up.
    long firstMillis = Long.MAX_VALUE;

    long lastMillis = Long.MIN_VALUE;
    long millis;
    int warmUpRows;
    boolean isFromOldest;
    Unjudged.@Nullable Cause doubt;

    Pass(long fromMillis) {
      this.fromMillis = fromMillis;
    }

    /// Only the last period is sure to hold the positions that overtook its late ones.
    void take(Selection period, boolean isLast) throws IOException, UnreviewableException {
      Window window = Window.read(archive, period, present.leadMillis());
      isFromOldest |= window.isLongest();
      boolean isSound =
          SoundStretches.of(archive, window, null).getLast().soundFromMillis() < fromMillis;
      if (window.period().fromMillis() > Math.max(period.fromMillis(), fromMillis)) {
        doubt = Unjudged.Cause.NOT_KEPT;
      } else if (!isSound) {
        doubt = Unjudged.Cause.CLOCK;
      }
      if (!isSound && window.positions(true).isEmpty()) {
        // Sorted by a wrong clock, the track would have holes that it never had.
        new Redelivery(archive, window, Long.MAX_VALUE)
            .with(unheard).stream()
                .filter(row -> row.isPosition() && row.isIn(period))
                .forEach(row -> add(row.position(), row.timeMillis(), row.arrivalMillis()));
        return;
      }
      SavedTrack track = SoundStretches.despiteFaults(archive, window);
      SavedTrack heard = isLast ? track.withoutOvertaken(unheard) : track.only(unheard.negate());
      List<SavedRow> rows = heard.only(row -> row.isIn(period)).rows();
      for (int i = 0; i < rows.size(); i++) {
        add(numbering.of(rows, i), rows.get(i).timeMillis(), rows.get(i).timeMillis());
      }
    }

    private void add(Position position, long takenMillis, long cameMillis) {
      lastMillis = Math.max(lastMillis, takenMillis);
      warmUpRows += takenMillis < fromMillis ? 1 : 0;
      firstMillis = takenMillis < fromMillis ? firstMillis : Math.min(firstMillis, takenMillis);
      run.add(position, cameMillis, present.catalogVersion());
      run.alerts().clear();
    }
  }
}
