package dev.waypost.server.auth;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Table;

/// The operators that have had a sink or a source removed, which may have been their only trace.
public final class SeenOperators {
  public static final Table<Boolean> TABLE = new Table<>("seen-operators", Boolean.class);

  private SeenOperators() {}

  public static void note(String operator, Change removal) {
    removal.put(TABLE, operator, true);
  }

  public static boolean has(ControlView view, String operator) {
    return view.get(TABLE, operator).isPresent();
  }
}
