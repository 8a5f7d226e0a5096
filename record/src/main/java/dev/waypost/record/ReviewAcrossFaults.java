package dev.waypost.record;

import dev.waypost.store.Correction;
import dev.waypost.store.Selection;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// Corrects the stays that a fault of the clock keeps a [Review] from judging.
///
/// An engine meets the fault as the live one did if it gets the positions as they came. A second
/// gets the late ones in their turn. What that changes is published only if the first has given
/// just the published visits there, or if an [ArrivalClock] has given the late ones their turns.
final class ReviewAcrossFaults {
  private ReviewAcrossFaults() {}

  /// Empty if that cannot be done.
  ///
  /// @param defer see [Review#of]
  static Optional<ReviewVerdict> of(Archive archive, Present present, BooleanSupplier defer)
      throws IOException {
    if (present.dossier().latecomers().equals(Latecomers.NONE)) {
      return Optional.empty();
    }
    // The engine would log some of the new visits a second time.
    return present.awaitsBacklog() && defer.getAsBoolean()
        ? Optional.of(ReviewVerdict.of(present.dossier(), List.of()))
        : Optional.ofNullable(widening(archive, present));
  }

  private static @Nullable ReviewVerdict widening(Archive archive, Present present)
      throws IOException {
    Dossier dossier = present.dossier();
    Selection device = Selection.of(dossier.operator()).withDevice(dossier.device());
    try {
      for (long reach = Review.WARM_UP_MILLIS; ; reach *= Review.REACH_GROWTH) {
        Selection period = device.between(dossier.fromMillis() - reach, Long.MAX_VALUE);
        Window window = Window.read(archive, period, present.leadMillis());
        var rows = new Redelivery(archive, window, present.nowMillis());
        List<SavedRow> late = rows.came().stream().filter(row -> isLate(row, dossier)).toList();
        // The engine may report positions again that a review has dealt with while it held them.
        boolean isRepeat =
            rows.came().stream()
                .anyMatch(row -> rows.hasPlaceFor(row) && dossier.latecomers().spans(row));
        if ((late.isEmpty() && !isRepeat) || !late.stream().allMatch(rows::hasPlaceFor)) {
          return null;
        }
        boolean isWarm =
            rows.came().stream().filter(row -> row.timeMillis() < dossier.fromMillis()).count()
                > Review.REMEMBERED_POSITIONS;
        ReviewVerdict verdict =
            isWarm || window.isLongest() ? verdict(archive, present, window, rows) : null;
        if (verdict != null && rows.guessesTheClockOf(late)) {
          return verdict.leaving(dossier.fromMillis(), dossier.toMillis(), Unjudged.Cause.CLOCK);
        }
        if (verdict != null || window.isLongest()) {
          return verdict;
        }
      }
    } catch (UnreviewableException tooMuch) {
      return null;
    }
  }

  private static boolean isLate(SavedRow row, Dossier dossier) {
    return row.hasFix() && dossier.cameLate(row) && row.timeMillis() >= dossier.fromMillis();
  }

  private static @Nullable ReviewVerdict verdict(
      Archive archive, Present present, Window window, Redelivery rows)
      throws IOException, UnreviewableException {
    Dossier dossier = present.dossier();
    var runs = new ReviewRuns(archive, present, window, present.ending());
    List<Correction> versions = Review.versions(archive, present, window);
    List<Visit> published = Review.published(archive, present, window.period(), versions);
    var control =
        new Control(
            runs.asTheyCame(rows.with(_ -> false)),
            runs.asTheyCame(
                rows.with(
                    row ->
                        dossier.cameLate(row)
                            || row.arrivalMillis() >= dossier.latecomers().firstCameMillis())),
            published,
            versions);
    var findings = new Findings(present, versions);
    if (!control.confirm(
            dossier.fromMillis(), dossier.toMillis(), rows.isTimedByOurClock(), findings)
        || Dossier.diverge(findings.stays())
        || window.period().fromMillis() > dossier.fromMillis()) {
      return null;
    }
    List<Visit> changed = findings.differences().stream().map(Difference::visit).toList();
    return ErasedStretches.in(archive, window.period()).without(changed).equals(changed)
            && !runs.isRecomputedAfter(dossier.fromMillis())
        ? ReviewVerdict.of(
            dossier.withStays(dossier.stamp(), findings.stays()).done(), findings.corrections())
        : null;
  }
}
