package dev.waypost.fleet.drive;

import dev.waypost.fleet.drive.Latencies.Kind;
import dev.waypost.fleet.sim.Load;
import dev.waypost.fleet.world.Territory;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertItems;
import java.util.OptionalLong;

/// Times each alert from the moment that its deciding position was meant to be sent. It keeps no
/// record of sends, but looks the position up in the timetable. For one thread.
final class AlertTimer {
  /// The documented wait for a small gap.
  private static final long GAP_WAIT_MILLIS = 3_000;

  private final Load load;
  private final RunClocks pace;
  private final Latencies latencies;
  private final OptionalLong redrawMillis;

  AlertTimer(Load load, RunClocks pace, Latencies latencies, OptionalLong redrawMillis) {
    this.load = load;
    this.pace = pace;
    this.latencies = latencies;
    this.redrawMillis = redrawMillis;
  }

  /// Returns how many alerts the page holds.
  long time(byte[] groups, long readMillis) {
    long total = 0;
    for (AlertCursor group = AlertCursor.over(groups); group.next(); ) {
      AlertItems items = group.items();
      int decidedByPosition = 0;
      boolean late = false;
      for (; items.next(); total++) {
        late |= (items.flags() & Alert.LATE) != 0;
        boolean presumed = (items.flags() & Alert.PRESUMED) != 0;
        if ((items.flags() & Alert.ZONE_EDIT) == 0) {
          decidedByPosition += presumed ? 0 : 1;
        } else if (redrawMillis.isPresent() && items.zone().equals(Territory.SERVICE_AREA)) {
          timeRedraw(group, presumed, readMillis);
        }
      }
      if (decidedByPosition > 0) {
        timePosition(group, items.decidedSeq(), late, decidedByPosition, readMillis);
      }
    }
    return total;
  }

  /// A `late` alert has awaited a delayed position, even if the one that decided it has not.
  private void timePosition(
      AlertCursor group, long seq, boolean late, int alerts, long readMillis) {
    Load.Departure departure =
        load.departure(
            group.operator(), group.device(), seq, (long) (GAP_WAIT_MILLIS * pace.speed()));
    if (departure != null) {
      Kind live = (late || departure.inGap()) ? Kind.GAP_ALERT : Kind.PROMPT_ALERT;
      long scheduled = pace.scheduledMillis(departure.gateway(), departure.dueMillis());
      boolean ofStorm = load.isBuffering(group.operator(), group.device());
      latencies.record(ofStorm ? Kind.STORM_ALERT : live, scheduled, readMillis, alerts);
      if (ofStorm && load.fillsItsOutage(group.operator(), group.device())) {
        latencies.record(Kind.WHOLE_BACKLOG_ALERT, scheduled, readMillis, alerts);
      }
    }
  }

  private void timeRedraw(AlertCursor group, boolean presumed, long readMillis) {
    if (!load.isBuffering(group.operator(), group.device())) {
      latencies.record(
          presumed ? Kind.REDRAW_SILENT : Kind.REDRAW_REPORTING,
          pace.realAt(redrawMillis.getAsLong()),
          readMillis,
          1);
    }
  }
}
