package dev.waypost.engine.sequence;

import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.engine.tick.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/// The first few positions that have come one by one, and got nowhere, since a device last had one
/// that was judged or is sure to be. Those that a stall may have bunched with them are kept too.
public final class Unheard {
  /// In order of arrival.
  public final List<Fix> fixes = new ArrayList<>(0);

  /// How many of them came on their own.
  public int alone;

  /// How many turns the device had had before the first of them.
  public long turns;

  // When that came, and when the device's latest position did, whatever became of it. Both are by
  // the wall clock, since the clock of the waits runs unevenly while we lag.
  public long firstMillis;
  public long heardMillis = Limits.LONG_AGO;

  /// Of each of them, a look-up will say whether it is a copy.
  public boolean leftToLookUp;

  /// Whether a run began with the first of them, or later.
  public boolean covers(Run run) {
    return run.firstTurn > turns;
  }

  /// Takes note of a position that is judged, now or as late.
  public void endAt(Run position) {
    if (covers(position)) {
      fixes.clear();
    }
  }

  /// Takes note of a position that has proved to be a copy. If it is among them, they show nothing.
  public void endAtCopy(Fix copy) {
    if (has(copy)) {
      fixes.clear();
    }
  }

  public boolean has(Fix copy) {
    return fixes.stream().anyMatch(fix -> Recent.hash(fix) == Recent.hash(copy));
  }

  /// Forgets the first that matches, and all that were noted because they led on from it.
  public void endBefore(Predicate<Fix> isErased) {
    int kept = (int) fixes.stream().takeWhile(isErased.negate()).count();
    if (kept < fixes.size()) {
      alone = Math.clamp(alone - 1L, 0, kept);
      fixes.subList(kept, fixes.size()).clear();
    }
  }

  void writeTo(StateWriter out) {
    out.each(fixes, fix -> fix.writeTo(out.bytes));
    out.bytes.varint(turns).signed(firstMillis).signed(heardMillis).bool(leftToLookUp).u8(alone);
  }

  void readFrom(StateReader in) {
    in.each(() -> fixes.add(Fix.readFrom(in.bytes())));
    turns = in.bytes().varint();
    firstMillis = in.bytes().signed();
    heardMillis = in.bytes().signed();
    leftToLookUp = in.bytes().bool();
    alone = in.bytes().u8();
  }
}
