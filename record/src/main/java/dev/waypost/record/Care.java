package dev.waypost.record;

/// How much of the filter's memory a [Review] allows for. `journal/correcting-visits.md` has what
/// each number gains and costs.
enum Care {
  FULL(512, 512, true),

  /// For a node that is short of time.
  BUSY(128, 128, true),

  /// The same, where only a few positions were missing.
  STRAGGLERS(128, 0, false);

  /// How many positions are judged before any are compared.
  final int warmUpPositions;

  /// For how many positions after the stretch the device stays under review.
  final int watchedPositions;

  /// Whether a visit is moved only on the word of a much longer run.
  final boolean confirms;

  Care(int warmUpPositions, int watchedPositions, boolean confirms) {
    this.warmUpPositions = warmUpPositions;
    this.watchedPositions = watchedPositions;
    this.confirms = confirms;
  }

  static Care of(Dossier dossier, boolean sparing) {
    return !sparing ? FULL : dossier.stragglers().isEmpty() ? BUSY : STRAGGLERS;
  }
}
