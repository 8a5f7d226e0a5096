package dev.waypost.record;

import static dev.waypost.model.Position.ABSENT;
import static dev.waypost.record.SavedRow.JITTER_MILLIS;

import dev.waypost.engine.sequence.Times;
import dev.waypost.engine.tick.Limits;
import dev.waypost.record.ClockFaults.Fault;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/// Where a track's times are contradicted: by its counter, by its places, or by our own clock while
/// the device was live. A poor link can bring positions in any order and at any pace, so a way of
/// arriving that looks like a fault is one only where it meets a contradiction.
final class Contradictions {
  /// A clock gains or loses far less than one part in so many, and a slow upload far more.
  private static final int DRIFT_PARTS = 100;

  /// In order of time, each once.
  private final List<SavedRow> rows;

  private final Continuity track;

  private final List<Fault> found = new ArrayList<>();

  /// Steps back that the track has not filled, and after which the earlier clock never showed
  /// again.
  private final List<Fault> unrefuted = new ArrayList<>();

  Contradictions(List<SavedRow> positions) {
    track = new Continuity(positions);
    rows = track.rows();
    for (int i = 1; i < rows.size(); i++) {
      if (!leadsUpTo(rows.get(i - 1), rows.get(i)) && !goesOnTo(i)) {
        add(rows.get(i - 1), rows.get(i));
      }
    }
    int[] came = SavedRow.orderOfArrival(rows);
    findSteps(came);
    findLastingLags(came);
    if (came.length > 0 && !isLedUpTo(came[0])) {
      add(rows.getFirst(), rows.get(came[0]));
    }
  }

  boolean bearOut(Fault suspected) {
    return found.stream().anyMatch(suspected::overlaps);
  }

  /// The live engine has had grounds of its own, so its doubt also stands while nothing refutes it.
  boolean uphold(Fault doubted) {
    return unrefuted.stream().anyMatch(doubted::overlaps);
  }

  List<Fault> unrefuted() {
    return unrefuted;
  }

  /// A counter orders positions that share a time, as heartbeats and whole minutes do.
  private static boolean leadsUpTo(SavedRow last, SavedRow row) {
    return !Times.isWild(last.timeMillis(), row.timeMillis())
        && last.position().epoch() == row.position().epoch()
        && (row.seq() == ABSENT
            ? last.timeMillis() < row.timeMillis() && row.isWithinReachOf(last)
            : last.seq() < row.seq());
  }

  /// A glitch or a counter's restart is no break, but a new `epoch` is the sender's own word.
  private boolean goesOnTo(int at) {
    SavedRow last = rows.get(at - 1);
    SavedRow row = rows.get(at);
    return last.position().epoch() == row.position().epoch() && track.leads(last, row);
  }

  /// No gap vouches for positions that are timed before the first to come. A counter does, and with
  /// none their coming together.
  private boolean isLedUpTo(int first) {
    return first == 0
        || (rows.get(first).seq() != ABSENT
            ? rows.get(first).countsOnFrom(rows.get(first - 1))
            : IntStream.range(1, first).anyMatch(at -> rows.get(at).cameWith(rows.get(at - 1))));
  }

  /// Looks for live positions whose clock is at another distance from ours than the last ones'.
  private void findSteps(int[] came) {
    SavedRow lastLive = null;
    int newest = -1;
    for (int first = 0, end = 1; end <= came.length; end++) {
      if (end == came.length || !rows.get(came[end]).cameAtPaceAfter(rows.get(came[end - 1]))) {
        if (areLive(came[first], came[end - 1], end - first)
            && !areMerelyLate(came[first], came[end - 1], end - first, newest)) {
          SavedRow start = rows.get(came[first]);
          if (lastLive != null
              && Math.abs(start.leadMillis() - lastLive.leadMillis()) > 2 * JITTER_MILLIS
              && !track.leads(lastLive, start)) {
            add(lastLive, start);
          }
          lastLive = rows.get(came[end - 1]);
        }
        newest = Math.max(newest, came[end - 1]);
        first = end;
      }
    }
  }

  /// Looks for positions with no counter that came behind the newest, after which the device was
  /// never as prompt again. Only that tells a backlog from a clock that was set back, if the device
  /// sends in batches or over an uneven link, so that none of its positions pass for live. A few
  /// stragglers or one last burst show no clock.
  private void findLastingLags(int[] came) {
    long[] bestLeadFrom = new long[came.length + 1];
    bestLeadFrom[came.length] = Long.MIN_VALUE;
    for (int i = came.length - 1; i >= 0; i--) {
      bestLeadFrom[i] = Math.max(bestLeadFrom[i + 1], rows.get(came[i]).leadMillis());
    }
    for (int newest = 0, left = -1, i = 0; i < came.length; i++) {
      SavedRow row = rows.get(came[i]);
      if (came[i] >= newest) {
        newest = came[i];
      } else if (bestLeadFrom[i] < rows.get(newest).leadMillis() - Limits.CLOCK_TOLERANCE_MILLIS) {
        if (newest != left && !track.leadsClosely(row, rows.get(newest))) {
          left = newest;
          if (followEachOther(came, i, newest)) {
            unrefuted.add(Fault.between(row, rows.get(newest)));
          }
        }
        if (row.seq() == ABSENT
            && !(came[i] > came[0] && goesOnTo(came[i]) && track.leads(row, rows.get(newest)))
            && came.length - i >= Limits.RESET_POSITIONS
            && !row.cameWith(rows.get(came[came.length - 1]))) {
          add(row, rows.get(newest));
        }
      }
    }
  }

  /// Whether most of those that came in a row behind the newest lie beside the one that came before
  /// them. A clock gives its positions so, and a shuffled backlog does not.
  private static boolean followEachOther(int[] came, int from, int newest) {
    int[] behind = Arrays.stream(came, from, came.length).takeWhile(at -> at < newest).toArray();
    int[] sorted = Arrays.stream(behind).sorted().toArray();
    int[] ranks = Arrays.stream(behind).map(at -> Arrays.binarySearch(sorted, at)).toArray();
    long beside =
        IntStream.range(1, ranks.length)
            .filter(i -> Math.abs(ranks[i] - ranks[i - 1]) == 1)
            .count();
    return 2 * beside >= ranks.length - 1;
  }

  /// For the ends of so many positions that each came at about its pace after the one before. Two
  /// do that by chance, unless they follow each other and keep it closely.
  private boolean areLive(int first, int last, int count) {
    long spanMillis = rows.get(last).arrivalMillis() - rows.get(first).arrivalMillis();
    long driftMillis = Math.abs(rows.get(last).leadMillis() - rows.get(first).leadMillis());
    return spanMillis > 2 * JITTER_MILLIS
        && (count == 2
            ? last - first <= 2 && driftMillis <= JITTER_MILLIS / 2
            : driftMillis <= JITTER_MILLIS + spanMillis / DRIFT_PARTS);
  }

  /// Whether such positions lie behind the `newest` that had come, in the gaps of a counter. With
  /// none they must lie in one gap, and the track must then go on from the newest, since a clock
  /// that is set back into a sleep gives the same until then.
  private boolean areMerelyLate(int first, int last, int count, int newest) {
    return last < newest
        && (rows.get(last).seq() != ABSENT
            || (last - first + 1 == count
                && newest + 1 < rows.size()
                && rows.get(newest + 1).number() > rows.get(last).number()));
  }

  private void add(SavedRow one, SavedRow other) {
    found.add(Fault.between(one, other));
  }
}
