package dev.waypost.record;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.model.Position;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Gives a track one counter where imported positions follow live ones. An export has another
/// counter or none, which the engine would take for a fault of the device.
final class Numbering {
  private static final int NO_RESTART = Integer.MAX_VALUE;

  private @Nullable SavedRow lastLive;
  private long lastSeq;

  /// What is added to the live counter, since imported positions have taken more or fewer numbers.
  private long shift;

  /// Whether the imported positions since the last live one are enough to fill its gap.
  private boolean fillsGap;

  private boolean countsAlong;

  /// Where the device's counter has restarted among those imported positions or just after them.
  private int restartAt = NO_RESTART;

  private int nextLiveAt;

  /// To be asked for each row in turn.
  Position of(List<SavedRow> rows, int at) {
    SavedRow row = rows.get(at);
    SavedRow live = lastLive;
    long seq = row.seq();
    boolean counts = live != null && live.seq() != ABSENT;
    boolean isOwn = !row.isImported() || hasOwnCounter(rows, at);
    if (at == 0 || !rows.get(at - 1).isImported()) {
      restartAt = live != null && counts && !isOwn ? restartAmong(live, rows, at) : NO_RESTART;
    }
    if (at >= restartAt) {
      return afterRestart(rows, at);
    }
    if (live != null && !isOwn) {
      if (counts && lastSeq == live.seq() + shift) {
        fillsGap = fillsGap(live, rows, at);
      }
      lastSeq = counts ? lastSeq + rise(rows, at) : ABSENT;
      return row.numbered(live.position().epoch(), lastSeq);
    }
    if (isOwn) {
      if (live != null && counts && seq != ABSENT && lastSeq != live.seq() + shift) {
        shift = lastSeq + rise(rows, at) - seq;
      } else if (live == null || !counts || seq <= live.seq()) {
        shift = 0;
      }
      seq += shift;
      lastLive = row;
      lastSeq = seq;
    }
    return row.numbered(row.position().epoch(), seq);
  }

  /// The next live position's number says how many of the imported ones came after a restart.
  private int restartAmong(SavedRow live, List<SavedRow> rows, int from) {
    nextLiveAt = nextLive(rows, from);
    long seq = nextLiveAt < rows.size() ? rows.get(nextLiveAt).seq() : ABSENT;
    boolean wraps = (char) (live.seq() + nextLiveAt - from + 1) == seq;
    return seq == ABSENT || seq >= live.seq() || wraps
        ? NO_RESTART
        : Math.clamp(nextLiveAt - (seq - 1), from, nextLiveAt);
  }

  private Position afterRestart(List<SavedRow> rows, int at) {
    SavedRow next = rows.get(nextLiveAt);
    lastLive = next;
    lastSeq = next.seq();
    shift = 0;
    return rows.get(at).numbered(next.position().epoch(), next.seq() - (nextLiveAt - at));
  }

  /// Whether a run of imported positions has the device's own numbers, which also show its
  /// restarts.
  private boolean hasOwnCounter(List<SavedRow> rows, int at) {
    if (at > 0 && !rows.get(at - 1).isImported()) {
      int next = nextLive(rows, at);
      countsAlong =
          next < rows.size()
              && IntStream.rangeClosed(at, next)
                  .allMatch(i -> rows.get(i).countsOnFrom(rows.get(i - 1)) || restarts(rows, i));
    }
    return countsAlong;
  }

  private static boolean restarts(List<SavedRow> rows, int at) {
    long seq = rows.get(at).seq();
    return (seq == 0 || seq == 1) && rows.get(at - 1).seq() > seq;
  }

  private static int nextLive(List<SavedRow> rows, int from) {
    int at = from;
    while (at < rows.size() && rows.get(at).isImported()) {
      at++;
    }
    return at;
  }

  private static boolean fillsGap(SavedRow live, List<SavedRow> rows, int from) {
    int next = nextLive(rows, from);
    return next < rows.size()
        && rows.get(next).seq() > live.seq()
        && rows.get(next).seq() - live.seq() <= next - from + 1;
  }

  /// A step that is some times as long as those beside it has so many positions missing.
  private long rise(List<SavedRow> rows, int at) {
    long usualMillis = Math.max(stepMillis(rows, at - 1), stepMillis(rows, at + 1));
    return fillsGap || usualMillis == 0
        ? 1
        : Math.max(1, Math.round((double) stepMillis(rows, at) / usualMillis));
  }

  private static long stepMillis(List<SavedRow> rows, int at) {
    return at < 1 || at >= rows.size()
        ? 0
        : rows.get(at).timeMillis() - rows.get(at - 1).timeMillis();
  }
}
