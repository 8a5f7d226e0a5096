package dev.waypost.engine.order;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.order.Placement.Slot;
import dev.waypost.engine.sequence.Ledger;
import dev.waypost.engine.sequence.Rhythm;
import dev.waypost.engine.sequence.Run;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.tick.Limits;
import dev.waypost.model.Provision;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The latest judged runs of a device, for as long as its numbers and times have risen together. A
/// fault needs a contradiction, so those alone say where another position belongs among them.
/// Neither its place, nor its lateness, nor the usual interval has a say.
///
/// @param judged all that was judged, of which `runs` are the last
/// @param sinceMillis no earlier count or clock has had a later time
record SoundPast(List<Run> judged, List<Run> runs, long sinceMillis) {
  /// Or null, if the device has lately had a fault.
  static @Nullable SoundPast of(Ledger ledger, Rhythm rhythm) {
    List<Run> judged = ledger.judged;
    if (judged.isEmpty()
        || judged.getLast().isBlind()
        || ledger.wary > 0
        || (ledger.ignoresCounter && !ledger.isMixed)
        || !rhythm.rules().has(Provision.A_FAULT_NEEDS_A_CONTRADICTION)) {
      return null;
    }
    int first = judged.size() - 1;
    while (first > 0
        && judged.get(first - 1).judgedEpoch == judged.get(first).judgedEpoch
        && precedes(judged.get(first - 1), judged.get(first))) {
      first--;
    }
    long sinceMillis = judged.get(first).fromMillis;
    for (Run earlier : judged.subList(0, first)) {
      sinceMillis = Math.max(sinceMillis, earlier.toMillis);
    }
    return new SoundPast(judged, judged.subList(first, judged.size()), sinceMillis);
  }

  /// By all that both have: their number, their time, or both.
  static boolean precedes(Run before, Run after) {
    return before.byTime == after.byTime
        && before.timeless == after.timeless
        && !before.isBlind()
        && !after.isBlind()
        && (before.epoch == after.epoch || before.epoch == ABSENT || after.epoch == ABSENT)
        && before.lastSeq < after.firstSeq
        && (before.timeless || before.toMillis < after.fromMillis);
  }

  static boolean rise(List<Run> runs) {
    for (int i = 1; i < runs.size(); i++) {
      if (!precedes(runs.get(i - 1), runs.get(i))) {
        return false;
      }
    }
    return true;
  }

  /// Whether a device has one, and its held runs go on from that and from each other.
  ///
  /// @param runs the nearest of those, between which others may be left out
  static boolean isFollowedBy(Ledger ledger, List<Run> runs, Costs costs) {
    Run before = ledger.front();
    for (Run run : runs) {
      Run lower = ledger.held.before(run);
      if (before == null
          || run.seen
          || !precedes(before, run)
          || !costs.goesOn(lower == null ? before : lower, run)) {
        return false;
      }
      before = run;
    }
    return of(ledger, costs.rhythm()) != null;
  }

  /// The held runs that go on from such a past by both number and time, if all others lie within it
  /// and may be copies. Otherwise none. Whatever those others prove to be, these come first.
  static List<Run> besideCopies(Ledger ledger, List<Run> runs, Costs costs) {
    Run front = ledger.front();
    if (front == null || front.byTime || !front.isTimed()) {
      return List.of();
    }
    List<Run> ahead =
        runs.stream()
            .dropWhile(run -> run.seen && !run.contradicts && run.lastSeq < front.lastSeq)
            .toList();
    return ahead.size() < runs.size()
            && !Vetting.hasHadFault(ledger, costs)
            && isFollowedBy(ledger, ahead, costs)
        ? ahead
        : List.of();
  }

  boolean isWhole() {
    return runs.size() == judged.size();
  }

  /// As [#hasRoomFor] or, where only some positions have a `seq`, by times alone.
  boolean mayHold(Run run) {
    return hasRoomFor(run)
        || (run.isTimed()
            && run.toMillis < front().toMillis
            && run.fromMillis > judged.getFirst().fromMillis - Limits.LATE_BACKLOG_MILLIS
            && judged.stream().anyMatch(each -> each.byTime != run.byTime)
            && IntStream.range(1, judged.size())
                .allMatch(i -> judged.get(i - 1).toMillis < judged.get(i).fromMillis));
  }

  Run front() {
    return runs.getLast();
  }

  /// The room between two of them that a run lies in, or that of the day before all.
  @Nullable Slot holeOf(Run run) {
    if (!isOfThem(run)) {
      return null;
    }
    for (int i = runs.size() - 1; i > 0 && precedes(run, runs.get(i)); i--) {
      if (precedes(runs.get(i - 1), run)) {
        return new Slot(runs.get(i - 1), runs.get(i));
      }
    }
    Run first = runs.getFirst();
    return precedes(run, first) || mayPrecedeRough(run, first) ? new Slot(null, first) : null;
  }

  /// Whether a run ends with the last number of a hole.
  boolean isLedUpToBy(Run run) {
    Slot hole = holeOf(run);
    return hole != null && hole.after != null && run.lastSeq + 1 == hole.after.firstSeq;
  }

  /// A very high first number is not kept.
  private static boolean mayPrecedeRough(Run run, Run first) {
    return first.firstSeq == Device.LAST_FIRST_SEQ
        && first.rough
        && !run.byTime
        && run.lastSeq < first.lastSeq
        && run.isTimed()
        && run.toMillis < first.fromMillis;
  }

  private boolean isOfThem(Run run) {
    if (run.byTime != front().byTime || run.timeless != front().timeless || run.isBlind()) {
      return false;
    }
    return run.timeless
        ? isWhole()
        : run.fromMillis > sinceMillis - (isWhole() ? Limits.LATE_BACKLOG_MILLIS : 0);
  }

  /// Whether a run lies behind the front, and contradicts none of their ends.
  boolean hasRoomFor(Run run) {
    return isOfThem(run)
        && run.lastSeq < front().lastSeq
        && (run.byTime
            || holeOf(run) != null
            || (hasRoomFor(run.firstSeq, run.fromMillis) && hasRoomFor(run.lastSeq, run.toMillis)));
  }

  private boolean hasRoomFor(long seq, long timeMillis) {
    Run position = new Run();
    position.timeless = front().timeless;
    position.firstSeq = seq;
    position.lastSeq = seq;
    position.fromSeq = seq;
    position.toSeq = seq;
    position.fromMillis = timeMillis;
    position.toMillis = timeMillis;
    return holeOf(position) != null
        || runs.stream()
            .anyMatch(
                run -> run.loose && run.firstSeq < seq && seq < run.lastSeq && run.spans(position));
  }
}
