package dev.waypost.record;

import static dev.waypost.model.Position.ABSENT;
import static java.util.stream.Collectors.toSet;

import dev.waypost.engine.tick.Limits;
import dev.waypost.geo.ZoneCatalog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A window's rows in order of arrival, but with the overtaken ones in the gaps that they left.
/// That needs no sound clock. A counter finds the gap, and else the times of a sound stretch do.
final class Redelivery {
  /// What lies between a position that came in its turn and the next.
  private static final class Gap {
    final SavedRow before;
    final List<SavedRow> filling = new ArrayList<>();
    SavedRow after;

    Gap(SavedRow before) {
      this.before = before;
      after = before;
    }

    /// Its time must fit the clock of either end.
    boolean hasTimeFor(SavedRow row) {
      return hasRoom(row.timeMillis() - before.timeMillis())
          || hasRoom(after.timeMillis() - row.timeMillis());
    }

    private boolean hasRoom(long millis) {
      return millis > 0
          && (millis < after.arrivalMillis() - before.arrivalMillis()
              || millis < after.timeMillis() - before.timeMillis());
    }

    /// By the counter, unless that has restarted within it.
    Comparator<SavedRow> order() {
      Comparator<SavedRow> byTime = Comparator.comparingLong(SavedRow::timeMillis);
      Comparator<SavedRow> bySeq = Comparator.comparingLong(SavedRow::seq);
      boolean restarts = after.seq() - before.seq() <= filling.size();
      return restarts ? byTime.thenComparing(bySeq) : bySeq.thenComparing(byTime);
    }

    private boolean spans(long millis) {
      return millis >= before.arrivalMillis() && millis <= after.arrivalMillis();
    }

    /// Whether the clock leapt within it, and a row may have been taken before that or after.
    boolean fitsBothClocks(SavedRow row) {
      return after.leadMillis() - before.leadMillis() > Limits.CLOCK_TOLERANCE_MILLIS
          && spans(row.timeMillis() - before.leadMillis())
          && spans(row.timeMillis() - after.leadMillis());
    }

    /// Whether that leaves it open where the clock leapt, since more than one step is long enough.
    boolean hidesALeap() {
      long leapMillis = after.leadMillis() - before.leadMillis() - SavedRow.JITTER_MILLIS;
      long[] times =
          Stream.concat(Stream.of(before, after), filling.stream())
              .mapToLong(SavedRow::timeMillis)
              .sorted()
              .toArray();
      return filling.stream().anyMatch(this::fitsBothClocks)
          && IntStream.range(1, times.length)
                  .filter(i -> times[i] - times[i - 1] > leapMillis)
                  .count()
              > 1;
    }

    long arrivalOf(SavedRow row) {
      long millis = row.timeMillis() - before.leadMillis();
      return Math.clamp(
          spans(millis) ? millis : row.timeMillis() - after.leadMillis(),
          before.arrivalMillis(),
          Math.max(before.arrivalMillis(), after.arrivalMillis()));
    }
  }

  private final ZoneCatalog catalog;
  private final List<SavedRow> came;
  private final Map<SavedRow, Gap> gaps = new HashMap<>();
  private final NavigableMap<Long, Gap> byCounter = new TreeMap<>();
  private final Map<SavedRow, ArrivalClock.Place> timed;
  private final Set<SavedRow> placed = new HashSet<>();

  /// Those that the counter had passed over, but whose times fit neither end of that gap.
  private final Set<SavedRow> misfits = new HashSet<>();

  /// It leaves out [Repeats], which only a look-up could tell from new positions, and all that came
  /// after `nowMillis`.
  Redelivery(Archive archive, Window window, long nowMillis) {
    catalog = archive.edits().catalog();
    Map<SavedRow, SavedRow> leaders = leaders(SoundStretches.of(archive, window, null));
    came =
        Repeats.without(
            window.rows().stream()
                .filter(row -> !row.isImported() && row.arrivalMillis() <= nowMillis)
                .toList());
    timed = new ArrivalClock(came).places();
    timed.forEach((row, place) -> leaders.put(row, place.before()));
    Gap open = null;
    for (SavedRow row : came) {
      Gap gap = leaders.containsKey(row) ? gaps.get(leaders.get(row)) : passingOver(row);
      if (gap != null && (leaders.containsKey(row) || gap.hasTimeFor(row))) {
        gap.filling.add(row);
        placed.add(row);
      } else if (row.isPosition()) {
        if (gap != null) {
          misfits.add(row);
        }
        open = follow(open, row);
      }
    }
  }

  /// For each overtaken position of a sound stretch, the last before it that came in its turn.
  private static Map<SavedRow, SavedRow> leaders(List<SavedTrack> stretches) {
    Map<SavedRow, SavedRow> leaders = new HashMap<>();
    for (SavedTrack stretch : stretches) {
      Set<SavedRow> heard = Set.copyOf(stretch.asHeard().rows());
      SavedRow last = null;
      for (SavedRow row : stretch.rows()) {
        if (heard.contains(row)) {
          last = row;
        } else if (last != null) {
          leaders.put(row, last);
        }
      }
    }
    return leaders;
  }

  /// The gap in which the counter has passed over a row's number.
  private @Nullable Gap passingOver(SavedRow row) {
    Map.Entry<Long, Gap> lower = byCounter.floorEntry(row.seq());
    return row.isPosition()
            && row.isTimed()
            && lower != null
            && lower.getKey() != ABSENT
            && lower.getKey() < row.seq()
            && row.seq() < lower.getValue().after.seq()
        ? lower.getValue()
        : null;
  }

  private Gap follow(@Nullable Gap open, SavedRow row) {
    if (open != null) {
      open.after = row;
    }
    var next = new Gap(row);
    gaps.put(row, next);
    byCounter.put(row.seq(), next);
    return next;
  }

  List<SavedRow> came() {
    return came;
  }

  boolean hasPlaceFor(SavedRow row) {
    return placed.contains(row);
  }

  boolean wasOvertaken(SavedRow row) {
    return placed.contains(row) || misfits.contains(row);
  }

  /// Whether an [ArrivalClock] has placed all that have places.
  boolean isTimedByOurClock() {
    return timed.keySet().containsAll(placed);
  }

  /// Whether some of these rows, which all have places, may belong to either of two clocks.
  boolean guessesTheClockOf(List<SavedRow> rows) {
    Set<SavedRow> untimed = rows.stream().filter(row -> !timed.containsKey(row)).collect(toSet());
    return rows.stream().map(timed::get).anyMatch(place -> place != null && place.isGuess())
        || gaps.values().stream()
            .anyMatch(gap -> gap.filling.stream().anyMatch(untimed::contains) && gap.hidesALeap());
  }

  /// All rows, of which the overtaken ones come in their turn unless they are to be `late`.
  List<SavedRow> with(Predicate<SavedRow> late) {
    List<SavedRow> rows = new ArrayList<>();
    for (SavedRow row : came) {
      if (!placed.contains(row) || late.test(row)) {
        rows.add(row);
      }
      Gap gap = gaps.get(row);
      if (gap != null) {
        gap.filling.stream()
            .filter(late.negate())
            .sorted(
                timed.keySet().containsAll(gap.filling)
                    ? Comparator.comparingLong(each -> arrivalOf(each, gap))
                    : gap.order())
            .forEach(each -> rows.add(inTurn(each, gap)));
      }
    }
    return rows;
  }

  private long arrivalOf(SavedRow row, Gap gap) {
    ArrivalClock.Place place = timed.get(row);
    return place == null ? gap.arrivalOf(row) : place.millis();
  }

  private SavedRow inTurn(SavedRow row, Gap gap) {
    long millis = arrivalOf(row, gap);
    return row.cameAt(
        millis, Math.max(gap.before.version(), catalog.versionAt(millis, gap.after.version())));
  }
}
