package dev.waypost.cluster.control;

import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Stream;

/// Adds rows whose number is limited. All who add to one set also rewrite one row that stands for
/// it, so of two that counted the same rows, one must count again.
public final class CountedRows {
  private static final Table<Boolean> TABLE = new Table<>("counted-sets", Boolean.class);

  /// A node's own requests take turns, so that few commits are in vain.
  private static final ReentrantLock[] TURNS =
      Stream.generate(ReentrantLock::new).limit(64).toArray(ReentrantLock[]::new);

  private CountedRows() {}

  /// Has a change fail if anything has been added to a set since a view.
  public static void expectNoneAdded(ControlView seen, String set, Change change) {
    change.ifUnchanged(seen, TABLE, set);
  }

  /// Commits what `addition` makes of the newest view. It throws if the set is full, and may be
  /// called more than once.
  public static void add(Control control, String set, Function<ControlView, Change> addition) {
    control.refresh();
    ReentrantLock turn = TURNS[Math.floorMod(set.hashCode(), TURNS.length)];
    turn.lock();
    try {
      control.commitOrRefuse(
          seen -> addition.apply(seen).ifUnchanged(seen, TABLE, set).put(TABLE, set, true));
    } finally {
      turn.unlock();
    }
  }
}
