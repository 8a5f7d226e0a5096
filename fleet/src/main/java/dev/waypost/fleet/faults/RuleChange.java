package dev.waypost.fleet.faults;

import dev.waypost.fleet.drive.Offline;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertCursor;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Rules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/// The period of a run in which an upgrade may have changed the rules. Each shard changes at an
/// entry of its own, which clients cannot see, and a position may be logged well after it was sent.
/// So a device's alerts must equal those of a calm run that changes at some moment of this period.
/// Faults also lengthen waits, so a backlog that a calm run judges before this period may still be
/// waiting when the rules change. Such a device must equal a run in which backlogs wait until then.
/// Between builds that judge alike, all devices' must equal those of the current rules throughout.
public record RuleChange(long fromMillis, long toMillis, Rules before, Rules after) {
  private static final int STEP_MILLIS = 500;

  /// The change from the previous release's rules to this one's.
  public RuleChange(long fromMillis, long toMillis) {
    this(fromMillis, toMillis, Rules.V6, Rules.CURRENT);
  }

  /// Groups of alerts, by operator and device.
  static final class ByDevice {
    private final Map<List<String>, ByteWriter> groups = new HashMap<>();

    void add(byte[] bytes) {
      for (AlertCursor group = AlertCursor.over(bytes); group.next(); ) {
        groups
            .computeIfAbsent(List.of(group.operator(), group.device()), _ -> new ByteWriter())
            .raw(bytes, group.offset(), group.length());
      }
    }

    byte[] of(List<String> device) {
      return groups.getOrDefault(device, new ByteWriter()).toByteArray();
    }

    List<Alert> alertsOf(List<String> device) {
      return AlertCursor.over(of(device)).drain();
    }
  }

  /// Shows `reference` each device's alerts from the calm run that is nearest to its logged ones.
  /// `early` are those that a reader had before this period, which only the old rules may explain.
  void pickCalmRuns(Offline calm, ByDevice logged, ByDevice early, Consumer<byte[]> reference) {
    ByDevice unchanged = run(calm, 0, 0);
    ByDevice changed =
        differing(logged, unchanged).isEmpty()
            ? unchanged
            : nearestWithinPeriod(calm, logged, early);
    ByDevice best =
        differing(logged, unchanged).size() < differing(logged, changed).size()
            ? unchanged
            : changed;
    best.groups.values().forEach(each -> reference.accept(each.toByteArray()));
  }

  private ByDevice nearestWithinPeriod(Offline calm, ByDevice logged, ByDevice early) {
    ByDevice best = run(calm, fromMillis, 0);
    List<List<String>> open = new ArrayList<>(differing(logged, best));
    for (long at = fromMillis + STEP_MILLIS; at <= toMillis; at += STEP_MILLIS) {
      open.removeIf(device -> agreement(logged, best, device) == Integer.MAX_VALUE);
      if (open.isEmpty()) {
        break;
      }
      ByDevice other = run(calm, at, 0);
      for (List<String> device : open) {
        if (agreement(logged, other, device) > agreement(logged, best, device)) {
          best.groups.put(device, new ByteWriter().raw(other.of(device)));
        }
      }
    }
    ByDevice keptWaiting = run(calm, fromMillis, fromMillis);
    for (List<String> device : open) {
      if (agreement(logged, keptWaiting, device) == Integer.MAX_VALUE
          && best.alertsOf(device).containsAll(early.alertsOf(device))) {
        best.groups.put(device, new ByteWriter().raw(keptWaiting.of(device)));
      }
    }
    return best;
  }

  static List<List<String>> differing(ByDevice logged, ByDevice calm) {
    return Stream.concat(logged.groups.keySet().stream(), calm.groups.keySet().stream())
        .distinct()
        .filter(device -> agreement(logged, calm, device) != Integer.MAX_VALUE)
        .toList();
  }

  ByDevice run(Offline calm, long upgradeMillis, long pausedMillis) {
    var alerts = new ByDevice();
    calm.judge(
        at -> at < upgradeMillis ? before : after,
        pausedMillis,
        out -> alerts.add(out.toByteArray()));
    return alerts;
  }

  /// How many alerts agree from the start, or `Integer.MAX_VALUE` if all do.
  private static int agreement(ByDevice logged, ByDevice calm, List<String> device) {
    int differs =
        Arrays.mismatch(logged.alertsOf(device).toArray(), calm.alertsOf(device).toArray());
    return differs < 0 ? Integer.MAX_VALUE : differs;
  }
}
