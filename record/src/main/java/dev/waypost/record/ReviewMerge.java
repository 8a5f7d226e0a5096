package dev.waypost.record;

import dev.waypost.model.FilterState;
import dev.waypost.record.Merge.Side;
import dev.waypost.record.Merge.Trust;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/// Decides whether a [Review] needs a [Merge], and how far its run is to be trusted.
///
/// @param lacksPast whether the live filter remembered positions from before the track
/// @param state the one from which the runs go on in that case, if any was saved
/// @param hasOtherRules whether a run may judge the same input otherwise than the live engine did
/// @param published the visits that stand
record ReviewMerge(
    Archive archive,
    Present present,
    SavedTrack track,
    ErasedStretches erased,
    boolean lacksPast,
    @Nullable FilterState state,
    boolean hasOtherRules,
    List<Visit> published) {
  /// Whether the run may differ from a timely engine after a time.
  boolean isNeededAfter(long millis) {
    int first = track.countBefore(millis) - Review.REMEMBERED_POSITIONS;
    return lacksPast
        || hasOtherRules
        || erased.holes().stream().anyMatch(hole -> track.countBefore(hole.endMillis()) > first);
  }

  /// @param found what the erasures leave of the run's visits
  Merge of(List<Visit> found, List<Visit> earlier, List<Visit> control)
      throws IOException, UnreviewableException {
    Trust trust = hasOtherRules || (lacksPast && state == null) ? Trust.NONE : trust();
    Trust spared = Trust.over(erased.holes().isEmpty() ? List.of() : spared(found));
    return new Merge(
        Map.of(
            Side.PUBLISHED,
            published,
            Side.FOUND,
            found,
            Side.EARLIER,
            erased.restOf(earlier, published, archive, present),
            Side.CONTROL,
            erased.restOf(control, published, archive, present)),
        track.rows().getFirst().timeMillis(),
        (from, to) -> trust.covers(from, to) || spared.covers(from, to),
        new UnobservedTime(archive, present));
  }

  /// The run is exact up to a hole. After that, it still knows better than the live engine beside
  /// the positions which that one lacked.
  private Trust trust() {
    long exactMillis = state == null ? Long.MIN_VALUE : state.timeMillis();
    long holeMillis =
        erased.holes().stream()
            .filter(hole -> hole.endMillis() > exactMillis)
            .mapToLong(ErasedStretches.Hole::fromMillis)
            .reduce(Long.MAX_VALUE, Math::min);
    SavedTrack heard = track.asHeard();
    LongUnaryOperator unheard = millis -> track.countBefore(millis) - heard.countBefore(millis);
    return (from, to) ->
        from > exactMillis
            && (from < holeMillis
                || unheard.applyAsLong(track.millisBeside(to, Merge.BESIDE) + 1)
                    > unheard.applyAsLong(track.millisBeside(from, -Merge.BESIDE)));
  }

  /// The visits that an erasure has taken only for their earlier versions. The stretch then begins
  /// or ends just as one of them does. See [Dossiers#reviewAfter].
  private List<Visit> spared(List<Visit> found) {
    long from = present.dossier().fromMillis();
    long to = present.dossier().toMillis();
    List<Visit> missing =
        found.stream()
            .filter(visit -> visit.enteredAtMillis() >= from && visit.endMillis() <= to)
            .filter(visit -> Merge.isNew(visit, published))
            .toList();
    boolean isAskedFor =
        missing.stream().anyMatch(each -> each.enteredAtMillis() == from || each.endMillis() == to);
    return isAskedFor ? missing : List.of();
  }
}
