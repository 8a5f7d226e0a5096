package dev.waypost.server.api;

import dev.waypost.cluster.query.Completeness;
import dev.waypost.cluster.query.Page;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.server.http.Call;
import dev.waypost.server.problem.Problem;
import dev.waypost.store.SegmentId.Kind;
import dev.waypost.store.Selection;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;

/// Keeps one answer from passing for whole if retention has cut into its period.
final class WholePeriod {
  private final Call call;
  private final Completeness completeness;
  private final Kind kind;
  private final Selection selection;
  private final boolean mustBeWhole;
  private final boolean hasChains;
  private final LongAccumulator reachMillis = new LongAccumulator(Math::min, Long.MAX_VALUE);
  private boolean begun;
  private @Nullable String completeFrom;

  /// @param hasChains whether its rows may [#reachBack]
  WholePeriod(
      Call call, Completeness completeness, Kind kind, Selection selection, boolean hasChains) {
    this.hasChains = hasChains;
    this.call = call;
    this.completeness = completeness;
    this.kind = kind;
    this.selection = selection;
    boolean hasPeriod =
        selection.fromMillis() != Long.MIN_VALUE || selection.toMillis() != Long.MAX_VALUE;
    mustBeWhole = !call.flag("partial") && hasPeriod;
  }

  /// The same query, checked after each step, since retention goes on while it is read.
  <T> Pager.Query<T> guarding(Pager.Query<T> query) {
    return (cursor, limit) -> {
      Page<T> page = query.page(cursor, limit);
      if (mustBeWhole || !begun) {
        check();
      }
      return page;
    };
  }

  /// Says that a row of the step under way is right only if the history is whole from that time.
  void reachBack(long millis) {
    reachMillis.accumulate(millis);
  }

  /// From when on nothing has been dropped, or null if the answer is whole.
  @Nullable String completeFrom() {
    return completeFrom;
  }

  private void check() {
    OptionalLong wholeFrom = completeness.fromMillis(kind, selection);
    // An answer that may be partial says so before it begins, when its later rows are not known.
    long chainsMillis = hasChains && !mustBeWhole ? Long.MIN_VALUE : reachMillis.get();
    if (wholeFrom.isPresent()
        && Math.min(selection.fromMillis(), chainsMillis) < wholeFrom.getAsLong()) {
      String time = TimeReader.format(wholeFrom.getAsLong());
      if (mustBeWhole) {
        String cause =
            selection.fromMillis() < wholeFrom.getAsLong()
                ? "retention has dropped some of this period, and the history is complete only from %s; begin there, or"
                : "retention may have dropped the start of a joined stay, since the history is complete only from %s; begin later, or";
        throw new Problem(
                410, cause.formatted(time) + " ask for what is left with partial=true (--partial)")
            .with("complete_from", time);
      }
      call.header("Complete-From", time);
      completeFrom = time;
    }
    begun = true;
  }
}
