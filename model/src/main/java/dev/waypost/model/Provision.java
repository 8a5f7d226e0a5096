package dev.waypost.model;

/// Each decision or format that has changed since version 4, with the version from which it holds.
/// Code asks [Rules#has], and never compares versions itself.
public enum Provision {
  /// A saved position names the rules that judged it, so that `replay` can use the same.
  ROWS_NAME_THEIR_RULES(Rules.V5),

// The zone catalog, its compaction, and repairs.

// Reviews, recomputations and imports.

// Erasure.

// Order, clocks, silence and speeding.

// Job zones, limits and sinks.

// Backups and the archive.
;

  final Rules since;

  Provision(Rules since) {
    this.since = since;
  }
}
