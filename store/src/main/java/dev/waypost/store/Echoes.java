package dev.waypost.store;

import dev.waypost.model.ClusterEvent;
import dev.waypost.model.Erasure;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/// A row with no `time` is saved under its `received_at`, but the engine dates it by its entry. So
/// its alerts and its device's place may lie outside an erased period that takes the row.
public final class Echoes {
  /// Rows that came further apart get an echo each, since some between them may not be read.
  private static final long GAP_MILLIS = TimeUnit.MINUTES.toMillis(10);

  /// Each echo is kept for good, so the last takes in all the rest.
  private static final int MOST = 100;

  private final Erased.Logged erasure;
  private final List<Erasure> found = new ArrayList<>();
  private boolean isInRun;

  private Echoes(Erased.Logged erasure) {
    this.erasure = erasure;
  }

  /// See [Erasure#echoAt]. It reads the device's erased rows, so call it before they are purged.
  public static List<Erasure> of(Erased.Logged erasure, PositionArchive positions)
      throws IOException {
    Erasure order = erasure.order();
    var echoes = new Echoes(erasure);
    // With no end, the period has the time of every row's entry too.
    if (order.device() != null && order.toMillis() != Long.MAX_VALUE) {
      positions.forEachThoughErased(
          Selection.of(order.operator())
              .withDevice(order.device())
              .between(order.fromMillis(), order.toMillis()),
          echoes::take);
    }
    return echoes.found;
  }

  private void take(PositionCursor row) {
    long millis = row.loggedAtMillis();
    if (row.isImported() || row.event() != ClusterEvent.NONE || millis == Position.ABSENT) {
      return;
    }
    Erasure order = erasure.order();
    boolean wasInRun = isInRun;
    isInRun =
        row.timeMillis() == Position.ABSENT
            && !order.overlaps(millis, millis)
            && Erased.covering(List.of(erasure), row, erasure.stamp() - 1) != null;
    if (isInRun) {
      boolean goesOn =
          found.size() == MOST || (wasInRun && millis - found.getLast().toMillis() < GAP_MILLIS);
      found.add(order.echoAt(goesOn ? found.removeLast().fromMillis() : millis, millis));
    }
  }
}
