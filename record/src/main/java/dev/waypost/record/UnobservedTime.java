package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.HOUR;

import dev.waypost.engine.Rerun;
import dev.waypost.store.Selection;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Counts the time in which a device was not heard, by having an engine follow its saved track. The
/// track may be longer than a [Window] holds.
final class UnobservedTime {
  /// In so long the engine learns the device's usual interval.
  private static final long WARM_UP_MILLIS = 4 * HOUR;

  private final Archive archive;
  private final Present present;

  /// By the period's two ends, which the stays in zones that overlap often share.
  private final Map<List<Long>, Long> known = new HashMap<>();

  UnobservedTime(Archive archive, Present present) {
    this.archive = archive;
    this.present = present;
  }

  long between(long fromMillis, long toMillis) throws IOException, UnreviewableException {
    if (toMillis <= fromMillis) {
      return 0;
    }
    List<Long> period = List.of(fromMillis, toMillis);
    Long millis = known.get(period);
    if (millis == null) {
      long startMillis = fromMillis - WARM_UP_MILLIS;
      millis = Math.max(0, total(startMillis, toMillis + 1) - total(startMillis, fromMillis + 1));
      known.put(period, millis);
    }
    return millis;
  }

  private long total(long startMillis, long endMillis) throws IOException, UnreviewableException {
    String operator = present.dossier().operator();
    String device = present.dossier().device();
    var run = new Rerun(archive.edits(), operator, device, archive.hasTrueClock());
    long spanMillis = endMillis - startMillis;
    for (long from = startMillis; from < endMillis; ) {
      long to = Math.min(endMillis, from + spanMillis);
      try {
        follow(Selection.of(operator).withDevice(device).between(from, to), run);
        from = to;
      } catch (UnreviewableException.TooLong e) {
        spanMillis /= 2;
        if (spanMillis < HOUR) {
          throw e;
        }
      }
    }
    run.engine().finish(run.alerts());
    return run.unobservedMillis();
  }

  private void follow(Selection period, Rerun run) throws IOException, UnreviewableException {
    Window window = Window.read(archive, period, present.leadMillis());
    for (SavedRow row : SavedTrack.of(window, Long.MIN_VALUE).rows()) {
      if (row.isIn(period)) {
        run.add(row.position(), row.timeMillis(), present.catalogVersion());
        run.alerts().clear();
      }
    }
  }
}
