package dev.waypost.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Story.Arrival;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// The reference model of silences and speeding, and the promises that they keep.
final class ReferenceNotices {
  private ReferenceNotices() {}

  /// The silences of one device of a strict operator, second by second, as `second type`.
  static List<String> silences(List<Arrival> arrivals, int limitSeconds, int endSecond) {
    List<String> alerts = new ArrayList<>();
    Arrival live = null;
    boolean silent = false;
    int next = 0;
    for (int second = 0; second < endSecond; second++) {
      if (live != null && !silent && second >= live.second() + limitSeconds) {
        alerts.add(second + " silent");
        silent = true;
      }
      for (; next < arrivals.size() && arrivals.get(next).second() == second; next++) {
        Arrival arrival = arrivals.get(next);
        if (isUsable(arrival.position()) && (live == null || isLiveAfter(live, arrival))) {
          if (silent) {
            alerts.add(second + " resumed");
          }
          silent = false;
          live = arrival;
        }
      }
    }
    return alerts;
  }

  /// The positions with no fix that come before an earlier one of their device.
  static List<Arrival> overtakingWithNoFix(List<Arrival> arrivals) {
    Map<String, Long> earliestToCome = new HashMap<>();
    List<Arrival> found = new ArrayList<>();
    for (Arrival each : arrivals.reversed()) {
      if (earliestToCome.merge(each.position().device(), each.index(), Math::min) < each.index()
          && !isUsable(each.position())) {
        found.add(each);
      }
    }
    return found;
  }

  private static boolean isUsable(Position position) {
    return position.accuracyDm() != Position.NO_FIX_DM
        && (position.latE7() != 0 || position.lonE7() != 0);
  }

  private static boolean isLiveAfter(Arrival last, Arrival next) {
    return next.position().timeMillis() > last.position().timeMillis()
        && ageMillis(next) <= 30_000 + Math.max(0, ageMillis(last));
  }

  private static long ageMillis(Arrival arrival) {
    return Story.millis(arrival.second()) - arrival.position().timeMillis();
  }

  /// The seqs that raise `speeding`, from the speed at each seq from 1 on, which is -1 outside the
  /// zone.
  static List<Long> speeding(List<Integer> speeds, int limit) {
    List<Long> seqs = new ArrayList<>();
    boolean alerted = false;
    for (int i = 1; i < speeds.size(); i++) {
      alerted &= speeds.get(i) >= 0;
      if (!alerted && speeds.get(i - 1) > limit && speeds.get(i) > limit) {
        seqs.add(i + 1L);
        alerted = true;
      }
    }
    return seqs;
  }

  /// Silent and resumed alternate, and speeding lies within its episode.
  ///
  /// @param retirements as `operator/device`. Each can end one silence with no alert.
  static void checkPromises(List<Alert> alerts, List<String> retirements) {
    List<String> unused = new ArrayList<>(retirements);
    for (List<Alert> pair : Replica.byPair(alerts).values()) {
      String open = "";
      for (Alert alert : pair) {
        boolean opens = alert.type() == Alert.Type.ENTER || alert.type() == Alert.Type.SILENT;
        if (alert.type() == Alert.Type.SILENT
            && !open.isEmpty()
            && unused.remove(alert.operator() + "/" + alert.device())) {
          open = "";
        }
        if (alert.type().isNotice()) {
          assertThat(open).as("open before %s", alert).isEqualTo(opens ? "" : alert.episode());
        }
        boolean closes = alert.type() == Alert.Type.EXIT || alert.type() == Alert.Type.RESUMED;
        open = closes ? "" : alert.episode();
      }
    }
  }
}
