package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.HOUR;

import dev.waypost.engine.Rerun;
import dev.waypost.store.Selection;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/// Counts the time in which a device was not heard, by having an engine follow its saved track. The
/// track may be longer than a [Window] holds.
final class UnobservedTime {
  /// @param isSure false if retention has dropped some of the period, or a clock fault lies in it
  record Count(long millis, boolean isSure) {}

  /// In so long the engine learns the device's usual interval.
  private static final long WARM_UP_MILLIS = 4 * HOUR;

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
      count = toMillis <= fromMillis ? new Count(0, true) : count(fromMillis, toMillis);
      known.put(period, count);
    }
    return count;
  }

  private Count count(long fromMillis, long toMillis) throws IOException, UnreviewableException {
    Count all = withWarmUp(fromMillis, toMillis + 1);
    long before = withWarmUp(fromMillis, fromMillis + 1).millis;
    return new Count(Math.max(0, all.millis - before), all.isSure);
  }

  private Count withWarmUp(long fromMillis, long endMillis)
      throws IOException, UnreviewableException {
    String operator = present.dossier().operator();
    String device = present.dossier().device();
    var run = new Rerun(archive.edits(), operator, device, archive.hasTrueClock());
    long startMillis = fromMillis - WARM_UP_MILLIS;
    long spanMillis = endMillis - startMillis;
    boolean isSure = true;
    for (long from = startMillis; from < endMillis; ) {
      long to = Math.min(endMillis, from + spanMillis);
      Selection period = Selection.of(operator).withDevice(device).between(from, to);
      try {
        Window window = Window.read(archive, period, present.leadMillis());
        isSure &=
            window.period().fromMillis() <= Math.max(from, fromMillis)
                && SoundStretches.of(archive, window, null).getLast().soundFromMillis()
                    < fromMillis;
        follow(SoundStretches.despiteFaults(window), period, to == endMillis, run);
        from = to;
      } catch (UnreviewableException.TooLong e) {
        spanMillis /= 2;
        if (spanMillis < HOUR) {
          throw e;
        }
      }
    }
    run.engine().finish(run.alerts());
    return new Count(run.unobservedMillis(), isSure);
  }

  /// Only the last period is sure to hold the positions that overtook its late ones.
  private void follow(SavedTrack track, Selection period, boolean isLast, Rerun run) {
    SavedTrack heard = isLast ? track.withoutOvertaken(unheard) : track.only(unheard.negate());
    for (SavedRow row : heard.rows()) {
      if (row.isIn(period)) {
        run.add(
            row.numbered(row.position().epoch(), row.seq()),
            row.timeMillis(),
            present.catalogVersion());
        run.alerts().clear();
      }
    }
  }
}
