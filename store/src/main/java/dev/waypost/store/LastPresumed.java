package dev.waypost.store;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/// The newest alert of some period that was presumed only because time went on: whose it was, and
/// when it was logged.
public record LastPresumed(String operator, String device, long millis) {
  public static final Comparator<LastPresumed> ORDER =
      Comparator.comparingLong(LastPresumed::millis)
          .thenComparing(LastPresumed::operator)
          .thenComparing(LastPresumed::device);

  /// Bounds the search for one device that has long been silent among many that have not.
  private static final int MOST_RECORDS = 1_000_000;

  /// Among the alerts of the selection's devices that were logged in its period.
  public static @Nullable LastPresumed in(AlertLog log, SlotRange slots, Selection selection)
      throws IOException {
    var search = new Search(slots, selection, log.clock());
    var from = new AlertPlace(log.clock().stampAt(selection.fromMillis() * 1000), 0, 0);
    log.forEachPart(
        from.stamp(),
        records ->
            selection.operator().equals(Selection.ALL_OPERATORS)
                ? records.forEach(from, search)
                : records.forEach(records.list(selection.operator(), null), from, search));
    return search.found;
  }

  /// The other presumed alerts come from a wait for positions, which the end of a file ends too.
  private static boolean needsTime(Alert alert) {
    return alert.has(Alert.PRESUMED)
        && (alert.has(Alert.ZONE_EDIT)
            || alert.type() == Alert.Type.LINGER
            || alert.type() == Alert.Type.SILENT);
  }

  private static final class Search implements AlertRecords.Visitor {
    private final SlotRange slots;
    private final Selection selection;
    private final StampClock clock;
    private int seen;
    private @Nullable LastPresumed found;

    Search(SlotRange slots, Selection selection, StampClock clock) {
      this.clock = clock;
      this.slots = slots;
      this.selection = selection;
    }

    @Override
    public boolean visit(AlertRecords.Stored record) {
      long millis = clock.millis(record.stamp());
      if (millis >= selection.toMillis() || seen++ == MOST_RECORDS) {
        return false;
      }
      AlertCursor group = AlertCursor.over(record.bytes());
      if (record.group() != 0
          && group.next()
          && slots.contains(group.slot())
          && (selection.device() == null || selection.device().equals(group.device()))
          && group.alerts().stream().anyMatch(LastPresumed::needsTime)) {
        var next = new LastPresumed(group.operator(), group.device(), millis);
        found = found == null || ORDER.compare(next, found) > 0 ? next : found;
      }
      return true;
    }
  }
}
