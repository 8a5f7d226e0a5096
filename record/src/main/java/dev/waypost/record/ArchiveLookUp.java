package dev.waypost.record;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.recall.Comparison;
import dev.waypost.engine.recall.LookUp;
import dev.waypost.engine.recall.Recall;
import dev.waypost.engine.recall.Sighting;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.store.PositionArchive;
import dev.waypost.store.Selection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/// Answers a [LookUp] from a shard's saved positions.
public final class ArchiveLookUp {
  private static final int MOST_ROWS = 100_000;

  /// Positions are filed by arrival, and those of a fast clock came before their times. So ever
  /// greater leads are tried, until one finds the track.
  private static final long[] LEADS_MILLIS = {
    Limits.CLOCK_TOLERANCE_MILLIS, Limits.DAY, Long.MAX_VALUE / 2
  };

  private ArchiveLookUp() {}

  public static Recall answer(LookUp lookUp, PositionArchive archive) throws IOException {
    if (lookUp.byNumber()) {
      return compareNumbers(lookUp, archive);
    }
    try {
      return compare(lookUp, archive);
    } catch (IOException e) {
      if (lookUp.isOfEach() || !cannotBeLive(lookUp, archive)) {
        throw e;
      }
      // They count as late, so a review takes any that prove to be new.
      return new Recall(
          lookUp.operator(),
          lookUp.device(),
          lookUp.sinceMillis(),
          lookUp.run(),
          lookUp.size(),
          lookUp.held().getLast().timeMillis(),
          false,
          List.of());
    }
  }

  /// Whether the device has gone on by its own clock, and cannot have been at any of those places
  /// in between. This needs no archived object.
  private static boolean cannotBeLive(LookUp lookUp, PositionArchive archive) throws IOException {
    Selection later =
        Selection.of(lookUp.operator())
            .withDevice(lookUp.device())
            .between(lookUp.toMillis(), Long.MAX_VALUE);
    long stamp =
        Math.max(archive.archivedThroughStamp() + 1, (lookUp.sinceMillis() - Limits.HOUR) * 1000);
    NavigableMap<Long, List<Sighting>> byArrival = new TreeMap<>();
    show(
        archive.readSince(later, stamp, MOST_ROWS),
        false,
        each -> byArrival.computeIfAbsent(each.arrivalMillis(), _ -> new ArrayList<>()).add(each));
    return lookUp.held().stream()
        .allMatch(
            held -> {
              var before = byArrival.lowerEntry(held.arrivalMillis());
              var after = byArrival.higherEntry(held.arrivalMillis());
              return before != null
                  && after != null
                  && held.isOutOfReach(before.getValue().getLast(), after.getValue().getFirst());
            });
  }

  private static Recall compare(LookUp lookUp, PositionArchive archive) throws IOException {
    Selection period =
        Selection.of(lookUp.operator())
            .withDevice(lookUp.device())
            .between(lookUp.fromMillis(), lookUp.toMillis());
    var comparison = new Comparison(lookUp);
    long earliestMillis = Math.min(lookUp.fromMillis(), lookUp.sinceMillis());
    for (long leadMillis : LEADS_MILLIS) {
      long stamp = Math.max(0, earliestMillis - leadMillis) * 1000;
      comparison = new Comparison(lookUp);
      show(archive.readSince(period, stamp, MOST_ROWS), false, comparison::add);
      boolean mayHaveOtherClock = lookUp.isOfEach() && leadMillis < Limits.DAY;
      if (!(comparison.isEmpty() || mayHaveOtherClock) || stamp <= archive.oldestStamp()) {
        break;
      }
    }
    return comparison.answer(archive.oldestStamp() / 1000);
  }

  /// Live positions wait for this, so it reads no archived object.
  private static Recall compareNumbers(LookUp lookUp, PositionArchive archive) throws IOException {
    Selection track = Selection.of(lookUp.operator()).withDevice(lookUp.device());
    long stamp = Math.max(archive.archivedThroughStamp() + 1, lookUp.originalsSinceMillis() * 1000);
    var comparison = new Comparison(lookUp);
    show(archive.readSince(track, stamp, MOST_ROWS), true, comparison::add);
    return comparison.answer(Math.max(stamp, archive.oldestStamp()) / 1000);
  }

  private static void show(PositionArchive.Page page, boolean byNumber, Consumer<Sighting> taker) {
    for (var row = PositionCursor.over(page.rows()); row.next(); ) {
      if ((row.timeMillis() == ABSENT) == byNumber
          && Position.hasFix(row.latE7(), row.lonE7(), row.accuracyDm())) {
        taker.accept(
            new Sighting(
                byNumber ? row.seq() : row.timeMillis(),
                row.latE7(),
                row.lonE7(),
                SavedRow.arrivalOf(row),
                Sighting.countOf(row.seq())));
      }
    }
  }
}
