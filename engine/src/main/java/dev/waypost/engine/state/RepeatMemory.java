package dev.waypost.engine.state;

import dev.waypost.engine.sequence.Fix;
import dev.waypost.engine.sequence.Mark;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.model.ByteReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// What `Repeats` keeps of a device that has lately sent old positions, or has been reset.
public final class RepeatMemory {
  /// How many of the newest [#starts] and [#runs] are kept.
  private static final int KEPT = 32;

  private static final int RECENT = 256;

  /// The times and numbers that a device had used when it went back to earlier ones.
  public record Run(long epoch, long fromMillis, long toMillis, long lastSeq) {
    public boolean isOneCount() {
      return lastSeq != Long.MAX_VALUE;
    }

    public boolean holds(Fix fix) {
      return (fix.byTime || fix.seq <= lastSeq)
          && (!fix.ownTime || (fix.timeMillis >= fromMillis && fix.timeMillis <= toMillis));
    }
  }

  /// Positions that seemed old since the last new one, in order of arrival.
  public final List<Fix> stale = new ArrayList<>(1);

  /// Whether new positions have come under the `seq` and time of the one before.
  public boolean sticks;

  /// Whether its highest position was timed before an earlier one, so that a time which is not the
  /// newest need not be old.
  public boolean lags;

  /// Hashes of the newest positions, oldest first, if it [#keepsRecent] or its clock has stood or
  /// lagged.
  private final IntArrayList recent = new IntArrayList(0);

  /// The last position of what may be a replay under way, and how often that was borne out.
  public @Nullable Fix replayed;

  public int proofs;

  /// The first positions of the epochs after the first. Once it is full, some may be forgotten.
  public final List<Fingerprint> starts = new ArrayList<>(0);

  public final List<Run> runs = new ArrayList<>(0);

  /// Where the present run began, if there were others.
  public Mark runStart = Mark.ORIGIN;

  public boolean keepsRecent() {
    return sticks || !runs.isEmpty();
  }

  public boolean hasRecent() {
    return !recent.isEmpty();
  }

  public void addRecent(int hash) {
    if (recent.size() == RECENT) {
      recent.removeElements(0, RECENT / 8);
    }
    recent.add(hash);
  }

  /// How many positions have followed the recent one with this hash, or -1 if there is none.
  public int ageOf(int hash) {
    int at = recent.lastIndexOf(hash);
    return at < 0 ? -1 : recent.size() - 1 - at;
  }

  public void addStart(Fingerprint start) {
    if (!hasAllStarts()) {
      starts.removeFirst();
    }
    starts.add(start);
  }

  public boolean hasAllStarts() {
    return starts.size() < KEPT;
  }

  /// The oldest two become one if there are too many.
  public void addRun(Run run) {
    if (runs.size() == KEPT) {
      Run a = runs.removeFirst();
      Run b = runs.getFirst();
      runs.set(
          0,
          new Run(
              b.epoch,
              Math.min(a.fromMillis, b.fromMillis),
              Math.max(a.toMillis, b.toMillis),
              Math.max(a.lastSeq, b.lastSeq)));
    }
    runs.add(run);
  }

  /// The newest earlier run that a position could be from.
  public @Nullable Run runOf(Fix fix) {
    for (int i = runs.size() - 1; i >= 0; i--) {
      if (runs.get(i).holds(fix)) {
        return runs.get(i);
      }
    }
    return null;
  }

  public boolean isEmpty() {
    return replayed == null && !lags && stale.isEmpty() && starts.isEmpty() && !keepsRecent();
  }

  /// Keeps only the runs, which say nothing of where the device was, and the hashes if asked to.
  void forgetPlaces() {
    stale.clear();
    replayed = null;
  }

  /// An estimate.
  long heapBytes() {
    return 350 + 110L * stale.size() + 6L * recent.size() + 50L * (starts.size() + runs.size());
  }

  void writeTo(StateWriter out) {
    out.each(stale, fix -> fix.writeTo(out.bytes));
    out.each(recent, hash -> out.bytes.i32(hash));
    out.optional(replayed, fix -> fix.writeTo(out.bytes));
    out.bytes.bool(sticks).varint(proofs);
    out.each(
        starts,
        start -> out.bytes.varint(start.seconds()).varint(start.seq()).varint(start.place()));
    out.each(
        runs,
        run ->
            out.bytes
                .varint(run.epoch)
                .signed(run.fromMillis)
                .signed(run.toMillis)
                .signed(run.lastSeq));
    runStart.writeTo(out.bytes);
    out.bytes.bool(lags);
  }

  static RepeatMemory readFrom(StateReader in) {
    ByteReader bytes = in.bytes();
    RepeatMemory memory = new RepeatMemory();
    in.each(() -> memory.stale.add(Fix.readFrom(bytes)));
    in.each(() -> memory.recent.add(bytes.i32()));
    memory.replayed = in.optional(() -> Fix.readFrom(bytes));
    memory.sticks = bytes.bool();
    memory.proofs = bytes.count();
    in.each(
        () -> memory.starts.add(new Fingerprint(bytes.varint(), bytes.varint(), bytes.varint())));
    in.each(
        () ->
            memory.runs.add(
                new Run(bytes.varint(), bytes.signed(), bytes.signed(), bytes.signed())));
    memory.runStart = Mark.readFrom(bytes);
    memory.lags = bytes.bool();
    return memory;
  }
}
