package dev.waypost.engine.sequence;

import java.util.ArrayDeque;

/// Instances of [Fix] that are done with, so that reading a [Backlog] need make none.
public final class SpareFixes {
  private static final int MOST = 256;

  private final ArrayDeque<Fix> spare = new ArrayDeque<>(0);

  Fix take() {
    return spare.isEmpty() ? new Fix() : spare.pop();
  }

  /// Nothing else may refer to it.
  public void give(Fix fix) {
    if (spare.size() < MOST) {
      spare.push(fix);
    }
  }
}
