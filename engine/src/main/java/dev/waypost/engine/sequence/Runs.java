package dev.waypost.engine.sequence;

import static java.util.Objects.requireNonNull;

import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// Runs that hold their positions, sorted by time. That is their order unless the clock went wrong.
/// A shuffled backlog is thousands of them, so nothing here looks at more than a few.
public final class Runs {
  /// So many are all looked at.
  public static final int FEW = 24;

  private static final int NEIGHBOURS = 4;
  private static final int TREE_ENTRY_BYTES = 40;

  private static final Comparator<Run> BY_SEQ =
      (a, b) ->
          a.firstSeq != b.firstSeq
              ? Long.compare(a.firstSeq, b.firstSeq)
              : Long.compare(a.firstTurn, b.firstTurn);

  /// Those with no fix come first, and then those with no time.
  private static final Comparator<Run> BY_TIME =
      (a, b) ->
          a.fromMillis != b.fromMillis
              ? Long.compare(a.fromMillis, b.fromMillis)
              : a.isBlind() != b.isBlind()
                  ? Boolean.compare(b.isBlind(), a.isBlind())
                  : BY_SEQ.compare(a, b);

  /// The same runs by time and by number.
  private record Many(NavigableSet<Run> sorted, NavigableSet<Run> numbered) {
    void add(Run run) {
      sorted.add(run);
      numbered.add(run);
    }
  }

  /// The runs, until they have once been [#many].
  private final List<Run> few = new ArrayList<>(0);

  private @Nullable Many many;

  private int positions;
  private long heapBytes;

  public boolean isEmpty() {
    return count() == 0;
  }

  public int count() {
    return many == null ? few.size() : many.sorted.size();
  }

  public boolean areFew() {
    return count() <= FEW;
  }

  public int positions() {
    return positions;
  }

  /// An estimate.
  public long heapBytes() {
    return 100 + heapBytes + (many == null ? 0 : 200 + 2L * TREE_ENTRY_BYTES * count());
  }

  /// Reads what lies so many references beyond the runs, if they are few. See `ReadAhead`.
  public long touch(int depth) {
    long read = 0;
    for (int i = 0; i < few.size(); i++) {
      Run run = few.get(i);
      Backlog rows = run.rows;
      read += depth == 0 || rows == null ? run.touch() : run.gap.sides() + rows.touch(depth - 1);
    }
    return read;
  }

  /// A run must not be changed while it is here, but for its `gap` and `floor`.
  public void add(Run run) {
    if (many == null && few.size() == FEW) {
      many = new Many(new TreeSet<>(BY_TIME), new TreeSet<>(BY_SEQ));
      few.forEach(many::add);
      few.clear();
    }
    int index = search(run);
    if (many != null) {
      many.add(run);
    } else if (index < 0) {
      few.add(~index, run);
    }
    positions += run.size;
    heapBytes += run.heapBytes();
  }

  public void remove(Run run) {
    int index = search(run);
    if (many != null) {
      many.sorted.remove(run);
      many.numbered.remove(run);
    } else if (index >= 0) {
      few.remove(index);
    }
    positions -= run.size;
    heapBytes -= run.heapBytes();
  }

  private int search(Run run) {
    return Collections.binarySearch(few, run, BY_TIME);
  }

  /// Makes one of a run that is here and one that is not.
  public void extend(Run run, Run more, long intervalMillis, Spill spill) {
    remove(run);
    run.absorb(more, intervalMillis, spill);
    add(run);
  }

  /// Adds a position to one end of a run that is here, where it passes no other.
  public void lengthen(Run run, Run position, Fix fix, long intervalMillis, Spill spill) {
    heapBytes -= run.heapBytes();
    run.absorb(position, intervalMillis, spill);
    fix.epoch = 0;
    requireNonNull(run.rows).add(fix, position.firstTurn, spill);
    heapBytes += run.heapBytes();
    positions++;
  }

  /// The same for one that is usable and has the next number, and whose `serial` is its turn.
  public void lengthen(Run run, Fix fix, long intervalMillis, Spill spill) {
    heapBytes -= run.heapBytes();
    run.lengthen(fix, fix.wallMillis, intervalMillis);
    fix.epoch = 0;
    requireNonNull(run.rows).add(fix, fix.serial, spill);
    heapBytes += run.heapBytes();
    positions++;
  }

  /// Whether any has no fix.
  public boolean hasBlind() {
    return !isEmpty() && first().isBlind();
  }

  public boolean contains(Run run) {
    return many == null ? search(run) >= 0 : many.sorted.contains(run);
  }

  public Run first() {
    return many == null ? few.getFirst() : many.sorted.first();
  }

  public Run last() {
    return many == null ? few.getLast() : many.sorted.last();
  }

  public @Nullable Run before(Run run) {
    int index = search(run);
    return many == null ? at((index < 0 ? ~index : index) - 1) : many.sorted.lower(run);
  }

  public @Nullable Run after(Run run) {
    int index = search(run);
    return many == null ? at(index < 0 ? ~index : index + 1) : many.sorted.higher(run);
  }

  private @Nullable Run at(int index) {
    return index >= 0 && index < few.size() ? few.get(index) : null;
  }

  public List<Run> all() {
    return new ArrayList<>(many == null ? few : many.sorted);
  }

  /// All or, if they are many, the earliest, the latest, and the next by number after a run.
  public List<Run> outermost(@Nullable Run front) {
    if (many == null || areFew()) {
      return all();
    }
    Run probe = new Run();
    probe.timeless = true;
    probe.firstSeq = Long.MIN_VALUE;
    NavigableSet<Run> some = new TreeSet<>(BY_TIME);
    take(many.sorted.tailSet(probe, true), FEW / 2, some);
    take(many.sorted.descendingSet(), 2 * NEIGHBOURS, some);
    if (front != null) {
      probe.firstSeq = front.lastSeq;
      take(many.numbered.tailSet(probe, true), NEIGHBOURS, some);
      take(many.numbered, 1, some); // The counter may be about to wrap.
    }
    return new ArrayList<>(some);
  }

  /// All or, if they are many, those that are nearest to a run that is not here.
  public Iterable<Run> near(Run run) {
    if (many == null || areFew()) {
      return many == null ? few : many.sorted;
    }
    List<Run> some = new ArrayList<>(4 * NEIGHBOURS);
    take(many.sorted.headSet(run, true).descendingSet(), NEIGHBOURS, some);
    take(many.sorted.tailSet(run, false), NEIGHBOURS, some);
    take(many.numbered.headSet(run, true).descendingSet(), NEIGHBOURS, some);
    take(many.numbered.tailSet(run, false), NEIGHBOURS, some);
    return some;
  }

  private static void take(Iterable<Run> from, int count, Collection<Run> into) {
    var each = from.iterator();
    for (int left = count; left > 0 && each.hasNext(); left--) {
      into.add(each.next());
    }
  }

  public void writeTo(StateWriter out) {
    out.each(many == null ? few : many.sorted, run -> run.writeTo(out));
  }

  public void readFrom(StateReader in) {
    in.each(() -> add(Run.readFrom(in)));
  }
}
