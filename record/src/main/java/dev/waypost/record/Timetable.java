package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.CLOCK_TOLERANCE_MILLIS;
import static dev.waypost.record.SavedRow.JITTER_MILLIS;

import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.model.ClusterEvent;
import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// When each position of a track is played, and which revisions it meets. Whatever the live engine
/// has recorded of that holds. Only a position that came late or was imported needs a rule.
///
/// Positions come at the pace at which they were taken, with the least delay that any of them had.
/// But none comes later than it, or one taken after it, really did. So a clock that leapt ahead
/// looks as it did to the live engine. A recording is played at its own times, so that each dated
/// revision comes into force at its date.
final class Timetable {
  /// So many positions in a row that keep pace with our clock show a slow one to be live.
  private static final int LIVE_POSITIONS = 5;

  /// What a position's time has to do with the moment at which it came.
  enum Source {
    /// Its device reports as it goes, though this position may have been held up.
    LIVE,
    /// It came in a file, which the live engine judged by the zones of that moment.
    RECORDING,
    /// It is from before its device was with us, and no live engine has judged it.
    HISTORY
  }

  /// One position's part in a run.
  ///
  /// @param bound see [SavedTrack#firstArrivals]
  /// @param millis by the run's clock
  /// @param cameMillis when it came, or should have, by the cluster's
  /// @param version it meets the undated revisions up to this
  /// @param knownVersion and the dated ones up to this
  record Turn(
      SavedRow row,
      SavedRow bound,
      long millis,
      long cameMillis,
      long version,
      long knownVersion,
      Source source) {
    boolean isRecorded() {
      return source != Source.LIVE;
    }

    boolean follows(SavedRow event) {
      if (bound.isImported()) {
        return event.arrivalMillis() <= row.timeMillis();
      }
      boolean goesByArrival = isRecorded() || event.event() == ClusterEvent.RETIRED;
      return event.number() < bound.number()
          && ((goesByArrival && cameInOrder()) || event.arrivalMillis() < cameMillis);
    }

    boolean cameInOrder() {
      return !row.isImported() && row.number() == bound.number();
    }
  }

  private final ZoneCatalog catalog;
  private final Timekeeping timekeeping;
  private final long firstZoneMillis;
  private final long leadMillis;

  /// Whether the device was live with a clock that is not ours.
  private final boolean hasOwnClock;

  private @Nullable Turn last;
  private @Nullable Turn lastLive;

  /// @param bounds the [SavedTrack#firstArrivals] of the track's first part
  /// @param keepsTime whether the live engine now takes the device to keep our time
  Timetable(
      ZoneCatalog catalog,
      Timekeeping timekeeping,
      List<SavedRow> bounds,
      boolean keepsTime,
      long firstZoneMillis)
      throws IOException {
    this.firstZoneMillis = firstZoneMillis;
    this.catalog = catalog;
    this.timekeeping = timekeeping;
    List<SavedRow> live = bounds.stream().filter(row -> row.hasFix() && !row.isImported()).toList();
    SavedRow soonest = live.isEmpty() ? null : heardSoonest(live);
    long lead = soonest == null ? 0 : soonest.leadMillis();
    boolean isOurs = Math.abs(lead) <= CLOCK_TOLERANCE_MILLIS;
    boolean isLive = soonest != null && keepPace(live, soonest, isOurs ? 2 : LIVE_POSITIONS);
    hasOwnClock =
        soonest != null && isLive && !isOurs && !(keepsTime && timekeeping.wasKnownAt(soonest));
    leadMillis =
        hasOwnClock || (isLive && isOurs && comeSingly(live, lead)) ? lead : Math.max(0, lead);
  }

  /// The row whose time was furthest ahead of ours, up to any leap. A clock has leapt if it has
  /// been live, at one distance from ours, and then gains a minute in one step.
  private static SavedRow heardSoonest(List<SavedRow> rows) {
    SavedRow best = rows.getFirst();
    SavedRow last = best;
    SavedRow pacer = best;
    boolean live = false;
    for (SavedRow row : rows) {
      long gain = row.leadMillis() - best.leadMillis();
      if (live && Math.min(gain, row.timeMillis() - last.timeMillis()) > CLOCK_TOLERANCE_MILLIS) {
        break;
      }
      pacer = row.keepsPaceWith(pacer) ? pacer : row;
      if (gain > JITTER_MILLIS) {
        best = row;
        live = false;
      } else {
        live |=
            row.arrivalMillis() - (row.keepsPaceWith(best) ? best : pacer).arrivalMillis()
                > JITTER_MILLIS;
      }
      last = row;
    }
    return best;
  }

  /// Whether rows came with the delay of one of them at so many moments, over some seconds.
  private static boolean keepPace(List<SavedRow> rows, SavedRow one, int moments) {
    LongSummaryStatistics arrivals =
        rows.stream()
            .filter(one::keepsPaceWith)
            .mapToLong(SavedRow::arrivalMillis)
            .distinct()
            .summaryStatistics();
    return arrivals.getCount() >= moments && arrivals.getMax() - arrivals.getMin() > JITTER_MILLIS;
  }

  /// Whether rows with this lead follow one another as a rule. If only the last of each batch has
  /// it, it is no trait of the clock or the link, and would hold each position back until a date
  /// has overtaken it.
  private static boolean comeSingly(List<SavedRow> rows, long leadMillis) {
    return IntStream.range(1, rows.size())
            .filter(i -> rows.get(i).number() != rows.get(i - 1).number())
            .filter(i -> Math.abs(rows.get(i).leadMillis() - leadMillis) <= JITTER_MILLIS)
            .map(i -> rows.get(i).arrivalMillis() > rows.get(i - 1).arrivalMillis() ? 1 : -1)
            .sum()
        > 0;
  }

  /// To be asked for each position in turn.
  Turn next(SavedRow row, SavedRow bound) throws IOException {
    long millis =
        last == null
            ? row.timeMillis() - leadMillis
            : last.millis + row.timeMillis() - last.row.timeMillis();
    millis = bound.isImported() ? millis : Math.min(millis, bound.arrivalMillis());
    millis = row.isTimed() ? millis : row.timeMillis(); // The engine dates it by this clock.
    Turn turn = row.isImported() ? imported(row, bound, millis) : live(row, bound, millis);
    last = turn;
    lastLive = row.isImported() || turn.source == Source.HISTORY ? lastLive : turn;
    return turn;
  }

  private Turn live(SavedRow row, SavedRow bound, long millis) throws IOException {
    boolean isInOrder = row.number() == bound.number();
    boolean isOurs = !hasOwnClock && (bound.isOnTime() || timekeeping.wasKnownAt(bound));
    if (!isOurs && !hasOwnClock) {
      return isInOrder || lastLive == null
          ? turn(row, bound, millis, bound.arrivalMillis(), bound.version(), Source.RECORDING)
          : withUploadOf(lastLive, row, bound, millis);
    }
    if (isOurs && isHistory(row)) {
      return history(row, bound, millis);
    }
    boolean isAsSaved =
        isInOrder
            && (!isOurs
                || row.arrivalMillis() - millis <= JITTER_MILLIS
                || (row.isOnTime() && isFirstOnTime(row)));
    return isAsSaved
        ? turn(row, bound, millis, row.arrivalMillis(), row.version(), Source.LIVE)
        : asIfInTime(row, bound, millis);
  }

  /// Whether a position that was sent as a live one is from long before its device came to us, or
  /// came late from a time that had neither the device nor any zone.
  private boolean isHistory(SavedRow row) throws IOException {
    return !timekeeping.wasKnownBefore(row.timeMillis() + Limits.LATE_BACKLOG_MILLIS)
        || (row.timeMillis() < firstZoneMillis
            && !timekeeping.wasKnownBefore(row.timeMillis())
            && timekeeping.wasKnownBefore(row.arrivalMillis() - Limits.LONGEST_WAIT_MILLIS));
  }

  /// Asks only where it matters.
  private boolean isFirstOnTime(SavedRow row) throws IOException {
    return catalog.versionAt(row.timeMillis(), row.version()) < row.version()
        && !timekeeping.wasKnownAt(row);
  }

  /// An imported position counts as a late one if it fills a gap, or its device was live with us at
  /// the time. Any other is history, and meets the zones of its import.
  private Turn imported(SavedRow row, SavedRow bound, long millis) throws IOException {
    boolean fillsGap =
        lastLive != null
            && !bound.isImported()
            && bound.timeMillis() - lastLive.row.timeMillis() <= Limits.LATE_BACKLOG_MILLIS;
    if (lastLive != null && fillsGap && lastLive.isRecorded()) {
      return withUploadOf(lastLive, row, bound, millis);
    }
    if (fillsGap || timekeeping.wasKnownBefore(row.timeMillis())) {
      return asIfInTime(row, bound, millis);
    }
    return history(row, bound, millis);
  }

  private Turn asIfInTime(SavedRow row, SavedRow bound, long millis) {
    return turn(
        row, bound, millis, millis, catalog.versionAt(millis, bound.version()), Source.LIVE);
  }

  private Turn history(SavedRow row, SavedRow bound, long millis) {
    long version = Math.max(catalog.horizon().version(), row.version());
    return new Turn(row, bound, millis, row.arrivalMillis(), version, version, Source.HISTORY);
  }

  /// A late position of a recording belongs to the upload that brought the one before it.
  private Turn withUploadOf(Turn before, SavedRow row, SavedRow bound, long millis) {
    return turn(row, bound, millis, before.cameMillis, before.version, Source.RECORDING);
  }

  /// No live position meets an older revision than the one before it.
  private Turn turn(
      SavedRow row, SavedRow bound, long millis, long cameMillis, long version, Source source) {
    long least = lastLive == null ? catalog.horizon().version() : lastLive.version;
    return new Turn(
        row, bound, millis, cameMillis, Math.max(least, version), bound.version(), source);
  }
}
