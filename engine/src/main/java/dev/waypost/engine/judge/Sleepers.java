package dev.waypost.engine.judge;

import static java.util.stream.Collectors.toMap;

import dev.waypost.engine.edit.Edits;
import dev.waypost.engine.edit.Edits.Change;
import dev.waypost.engine.edit.Edits.Plan;
import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Habits;
import dev.waypost.engine.state.Missed;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Alert;
import dev.waypost.model.Provision;
import java.util.Map;

/// A device that stood, fell silent and reports with no position missing has held no backlog. So
/// the edits of its silence reach it where it stood, as the sweep would have had them do. This goes
/// by its positions alone, so a review or a replay does the same.
record Sleepers(Edits edits) {
  /// Whether a position ends such a silence, for a device that stood. After a shorter one, the
  /// sweep has reached it already.
  ///
  /// @param wasHeld if so, late positions may have cleared what was [Missed] before it
  static boolean wakes(Device device, Fix fix, boolean wasHeld) {
    if (fix.timeMillis - device.believedTimeMillis() <= Limits.RECENTLY_HEARD_MILLIS
        || !device.follows(Provision.SLEEPERS_MEET_EDITS_WHERE_THEY_STOOD)) {
      return false;
    }
    if (isCounted(device, fix)) {
      return followsWholly(device, fix, device.believedSeq(), wasHeld);
    }
    // A count that has wrapped or restarted still shows what is missing since its start.
    return fix.byTime
        || Habits.skips(device)
        || fix.seq <= 1
        || fix.seq > device.believedSeq()
        || followsWholly(device, fix, 1, wasHeld);
  }

  private static boolean followsWholly(Device device, Fix fix, long seq, boolean wasHeld) {
    return wasHeld ? fix.seq == seq + 1 : !Missed.anyAfter(device, seq);
  }

  /// Whether the counter shows what is missing. If it does not, the sleep is presumed.
  private static boolean isCounted(Device device, Fix fix) {
    return !fix.byTime
        && fix.epoch == device.believedEpoch()
        && (fix.seq == device.believedSeq() + 1 || !Habits.skips(device));
  }

  /// Logs what the edits do where the device stood, unless they do the same where it has woken.
  void reclassify(Device device, Plan stood, Plan woken, Fix fix, long decidedSeq, int flags) {
    Map<Integer, Change> byZone = woken.changes().stream().collect(toMap(Change::zone, c -> c));
    Plan missed =
        stood.only(
            change -> {
              Change other = byZone.get(change.zone());
              return change.byEdit()
                  && (other == null
                      || other.exit() != change.exit()
                      || other.enter() != change.enter());
            });
    if (!missed.changes().isEmpty()) {
      int allFlags = flags | (isCounted(device, fix) ? 0 : Alert.PRESUMED);
      edits.reportAhead(
          device, missed, null, fix.timeMillis, fix.unobservedDs, decidedSeq, allFlags);
      edits.pin(device, missed, _ -> true);
    }
  }
}
