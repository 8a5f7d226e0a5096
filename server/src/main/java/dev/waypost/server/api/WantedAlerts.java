package dev.waypost.server.api;

import dev.waypost.client.protocol.Message.Narrowing;
import dev.waypost.cluster.feed.FeedPage;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.AlertTypes;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.HoursFilter;
import dev.waypost.model.SlotRange;
import dev.waypost.server.sink.ZoneHours;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// What a reader of the feed has asked for.
///
/// @param devices empty for all
record WantedAlerts(
    @Nullable String operator,
    SlotRange slots,
    Set<String> devices,
    AlertTypes types,
    Narrowing narrowing) {
  /// A page of the operator's, the slots' and the groups' alerts, without those of other devices,
  /// types and hours.
  FeedPage among(FeedPage page, ZoneHours hours) {
    byte[] ofTypes = types.keep(page.groups());
    if (devices.isEmpty()
        && narrowing.equals(Narrowing.NONE)
        && Arrays.equals(ofTypes, page.groups())) {
      return page;
    }
    var groups = new ByteWriter();
    int alerts = 0;
    for (var group = AlertCursor.over(ofTypes); group.next(); ) {
      if (devices.isEmpty() || devices.contains(group.device())) {
        alerts += copyPassing(group, hours, groups);
      }
    }
    return new FeedPage(groups.toByteArray(), alerts, page.cursor(), page.caughtUp());
  }

  private int copyPassing(AlertCursor group, ZoneHours hours, ByteWriter out) {
    if (narrowing.hours() == HoursFilter.ANY) {
      out.raw(group.array(), group.offset(), group.length());
      return group.count();
    }
    List<Alert> alerts = group.tracedAlerts();
    int copied = 0;
    for (int from = 0, to = 0; from < alerts.size(); from = ++to) {
      while (to < alerts.size() && narrowing.hours().passes(hours.mark(alerts.get(to)))) {
        to++;
      }
      if (to - from == alerts.size()) {
        out.raw(group.array(), group.offset(), group.length());
      } else if (to > from) {
        group.slice(from, to, out);
      }
      copied += to - from;
    }
    return copied;
  }
}
