package dev.waypost.cluster.control;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/// The control tables with no Raft group behind them. Listeners run on the writer's thread.
public final class MemoryControl implements Control {
  private final List<Consumer<ControlView>> listeners = new ArrayList<>();
  private final Queue<Change> missed = new ConcurrentLinkedQueue<>();
  private volatile ControlView view;

  public MemoryControl() {
    this(ControlView.EMPTY);
  }

  MemoryControl(ControlView first) {
    view = first;
  }

  /// One that goes its own way from the present tables.
  public MemoryControl copy() {
    return new MemoryControl(view);
  }

  @Override
  public ControlView view() {
    return view;
  }

  /// Has a change show only after the next [#refresh].
  public void miss(Change change) {
    missed.add(change);
  }

  @Override
  public ControlView refresh() {
    for (Change change = missed.poll(); change != null; change = missed.poll()) {
      commit(change);
    }
    return view;
  }

  @Override
  public synchronized boolean commit(Change change) {
    var next = view.with(change);
    if (next.isPresent()) {
      view = next.get();
      listeners.forEach(listener -> listener.accept(view));
    }
    return next.isPresent();
  }

  @Override
  public synchronized void watch(Consumer<ControlView> listener) {
    listeners.add(listener);
    listener.accept(view);
  }
}
