package dev.waypost.record;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/// Leaves out the rows that equal an earlier one. But with no `seq`, a clock that was set back over
/// an outage can give rows that equal that outage's. As in the engine, such a one is new if it goes
/// on from a new row of its request.
final class Repeats {
  private record Identity(long seq, long timeMillis, int latE7, int lonE7) {
    static Identity of(SavedRow row) {
      Position sent = row.position();
      return new Identity(sent.seq(), sent.timeMillis(), sent.latE7(), sent.lonE7());
    }
  }

  private Repeats() {}

  /// @param came in order of arrival
  static List<SavedRow> without(List<SavedRow> came) {
    Set<Identity> seen = new HashSet<>();
    Set<Identity> ofSecondPass = ofSecondPass(came.stream().filter(SavedRow::hasFix).toList());
    List<SavedRow> kept = new ArrayList<>();
    SavedRow lastNew = null;
    for (SavedRow row : came) {
      boolean isNew =
          !row.isPosition()
              || seen.add(Identity.of(row))
              || (lastNew != null
                  && row.arrivalMillis() - lastNew.arrivalMillis() < Rhythm.BURST_MILLIS
                  && row.timeMillis() != lastNew.timeMillis()
                  && ofSecondPass.remove(Identity.of(row)));
      if (isNew) {
        kept.add(row);
      }
      lastNew = isNew && row.isPosition() ? row : null;
    }
    return kept;
  }

  /// Those that came live, at times that their clock had already passed, and that no row had then.
  private static Set<Identity> ofSecondPass(List<SavedRow> rows) {
    Set<Identity> second = new HashSet<>();
    Set<Long> times = new HashSet<>();
    long latestMillis = Long.MIN_VALUE;
    for (int i = 0; i < rows.size(); i++) {
      SavedRow row = rows.get(i);
      if (times.add(row.timeMillis())
          && row.seq() == ABSENT
          && row.timeMillis() < latestMillis
          && (row.cameAtPaceAfter(rows.get(i - 1))
              || (i + 1 < rows.size() && rows.get(i + 1).cameAtPaceAfter(row)))) {
        second.add(Identity.of(row));
      }
      latestMillis = Math.max(latestMillis, row.timeMillis());
    }
    return second;
  }
}
