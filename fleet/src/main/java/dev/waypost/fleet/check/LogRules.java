package dev.waypost.fleet.check;

import dev.waypost.model.Alert;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Promises 2, 3 and 4, which one device's log must keep whatever its positions were.
final class LogRules {
  private static final Comparator<Alert> DEVICE_SEQUENCE =
      Comparator.comparingLong(Alert::epoch).thenComparingLong(Alert::seq);

  private record Transition(String zone, String episode, Alert.Type type) {}

  /// What has been logged so far of the device and one zone.
  private static final class Pair {
    @Nullable Alert enter;
    @Nullable Alert last;
  }

  private final PromiseFindings findings;
  private final Map<String, Pair> pairs = new HashMap<>();
  private final Set<Transition> logged = new HashSet<>();

  private LogRules(PromiseFindings findings) {
    this.findings = findings;
  }

  static void check(List<AlertSighting> log, PromiseFindings findings) {
    LogRules rules = new LogRules(findings);
    log.forEach(rules::accept);
    long lingers =
        log.stream().filter(sighting -> sighting.alert().type() == Alert.Type.LINGER).count();
    findings.tested(Promise.ONCE, log.size());
    findings.tested(Promise.ORDER, log.size() - lingers);
    findings.tested(Promise.LINGER, lingers);
  }

  /// Names an alert so that it can be found.
  static String name(Alert alert) {
    return alert.type().label()
        + " of "
        + alert.operator()
        + "/"
        + alert.device()
        + "/"
        + alert.zone()
        + " at seq "
        + alert.seq();
  }

  private void accept(AlertSighting sighting) {
    Alert alert = sighting.alert();
    boolean linger = alert.type() == Alert.Type.LINGER;
    if (sighting.claimedId() != null && !sighting.claimedId().equals(alert.id())) {
      broken(Promise.ONCE, alert, "has an id that is not the hash of its fields");
    }
    if (!logged.add(new Transition(alert.zone(), alert.episode(), alert.type()))) {
      broken(
          linger ? Promise.LINGER : Promise.ONCE,
          alert,
          "is the second of episode " + alert.episode());
      return;
    }
    Promise promise = linger ? Promise.LINGER : Promise.ORDER;
    Pair pair = pairs.computeIfAbsent(alert.zone(), _ -> new Pair());
    checkSequence(promise, pair.last, alert);
    checkEpisode(promise, pair.enter, alert);
    pair.last = alert;
    if (!linger) {
      pair.enter = alert.type() == Alert.Type.ENTER ? alert : null;
    }
  }

  private void checkSequence(Promise promise, @Nullable Alert last, Alert alert) {
    if (last != null && DEVICE_SEQUENCE.compare(alert, last) < 0) {
      broken(
          last.type() == Alert.Type.LINGER ? Promise.LINGER : promise,
          alert,
          "follows the " + name(last));
    } else if (last != null && alert.revision() < last.revision()) {
      broken(
          promise, alert, "goes back from revision " + last.revision() + " to " + alert.revision());
    }
  }

  private void checkEpisode(Promise promise, @Nullable Alert enter, Alert alert) {
    if (alert.type() == Alert.Type.ENTER) {
      if (enter != null) {
        broken(promise, alert, "comes with no exit since the " + name(enter));
      }
    } else if (enter == null) {
      broken(promise, alert, "comes while the device is outside");
    } else if (!enter.episode().equals(alert.episode())) {
      broken(promise, alert, "is not of the open episode");
    }
  }

  private void broken(Promise promise, Alert alert, String how) {
    findings.broken(promise, "the " + name(alert) + " " + how);
  }
}
