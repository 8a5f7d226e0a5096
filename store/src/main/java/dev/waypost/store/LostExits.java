package dev.waypost.store;

import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.Erasure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// Finds the stays that began before an erased period, and whose exits were in a lost object. They
/// go, unless the device's track shows that they did not reach the period.
public final class LostExits {
  /// Knows the track.
  @FunctionalInterface
  public interface Witness {
    /// Whether the stay that began with this alert is sure to have ended before a time.
    boolean hadEnded(Alert enter, long beforeMillis) throws IOException;
  }

  private LostExits() {}

  /// Their episodes.
  ///
  /// @param open those of the device's stays that were going on before this was called
  static List<String> before(Erasure order, Set<String> open, VisitLog visits, Witness witness)
      throws IOException {
    AlertLog log = visits.log;
    long lostStamp = log.lastLostStamp();
    if (lostStamp < 0 || order.fromMillis() > lostStamp / 1000 + ExpiringTimes.MAX_AHEAD_MILLIS) {
      return List.of();
    }
    Selection device = Selection.of(order.operator()).withDevice(order.device());
    List<String> episodes = new ArrayList<>();
    for (Enter enter : lastEnters(device, order.fromMillis(), log)) {
      Alert alert = enter.alert;
      if (enter.stamp <= lostStamp
          && !open.contains(alert.episode())
          && visits
              .newestVersions(
                  device.between(alert.timeMillis(), alert.timeMillis() + 1),
                  enter.stamp,
                  Long.MAX_VALUE,
                  Integer.MAX_VALUE)
              .stream()
              .noneMatch(version -> version.visit().episode().equals(alert.episode()))
          && !witness.hadEnded(alert, order.fromMillis())) {
        episodes.add(alert.episode());
      }
    }
    return episodes;
  }

  private record Enter(Alert alert, long stamp) {}

  /// The last of each zone before a time. It proves that the earlier stays there had ended.
  private static List<Enter> lastEnters(Selection device, long beforeMillis, AlertLog log)
      throws IOException {
    Map<String, Enter> byZone = new HashMap<>();
    AlertRecords.Visitor finder =
        record -> {
          var group = AlertCursor.over(record.bytes());
          if (group.next() && group.device().equals(device.device())) {
            for (Alert alert : group.alerts()) {
              if (alert.type() == Alert.Type.ENTER && alert.timeMillis() < beforeMillis) {
                byZone.merge(
                    alert.zone(),
                    new Enter(alert, record.stamp()),
                    (one, next) -> one.alert.timeMillis() > next.alert.timeMillis() ? one : next);
              }
            }
          }
          return true;
        };
    log.forEachPart(
        0,
        records ->
            records.forEach(records.list(device.operator(), null), AlertPlace.START, finder));
    return List.copyOf(byZone.values());
  }
}
