package dev.waypost.engine.sequence;

import java.util.ArrayDeque;

/// The [Sheet]s that are done with, so that reading a [Backlog] need make no [Fix].
public final class SpareSheets {
  /// Keeps none, for a reader that keeps the positions.
  static final SpareSheets NONE = new SpareSheets(0);

  private final int most;
  private final ArrayDeque<Sheet> spare = new ArrayDeque<>(0);

  public SpareSheets() {
    this(4);
  }

  private SpareSheets(int most) {
    this.most = most;
  }

  Sheet take() {
    return spare.isEmpty() ? new Sheet() : spare.pop();
  }

  /// Nothing else may refer to its positions.
  void give(Sheet sheet) {
    if (spare.size() < most) {
      spare.push(sheet);
    }
  }
}
