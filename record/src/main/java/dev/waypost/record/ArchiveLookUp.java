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
    Selection period =
        Selection.of(lookUp.operator())
            .withDevice(lookUp.device())
            .between(lookUp.fromMillis(), lookUp.toMillis());
    var comparison = new Comparison(lookUp);
    long earliestMillis = Math.min(lookUp.fromMillis(), lookUp.sinceMillis());
    for (long leadMillis : LEADS_MILLIS) {
      long stamp = Math.max(0, earliestMillis - leadMillis) * 1000;
      comparison = new Comparison(lookUp);
      show(archive.readSince(period, stamp, MOST_ROWS), comparison);
      boolean mayHaveOtherClock = lookUp.isOfEach() && leadMillis < Limits.DAY;
      if (!(comparison.isEmpty() || mayHaveOtherClock) || stamp <= archive.oldestStamp()) {
        break;
      }
    }
    return comparison.answer();
  }

  private static void show(PositionArchive.Page page, Comparison comparison) {
    for (var row = PositionCursor.over(page.rows()); row.next(); ) {
      if (row.timeMillis() != ABSENT
          && Position.hasFix(row.latE7(), row.lonE7(), row.accuracyDm())) {
        comparison.add(
            new Sighting(row.timeMillis(), row.latE7(), row.lonE7(), SavedRow.arrivalOf(row)));
      }
    }
  }
}
