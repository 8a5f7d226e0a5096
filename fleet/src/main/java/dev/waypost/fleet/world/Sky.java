package dev.waypost.fleet.world;

/// How much of the sky a receiver sees, which sets its error.
///
/// Sigmas follow published figures for each setting. Jump rates bracket those of Warsaw's standing
/// buses, where 0.2 to 1% of positions jump more than 25 m.
public enum Sky {
  OPEN(2, 4, 0.002),
  STREET(4, 8, 0.003),
  PORT(8, 12, 0.005),
  CANYON(15, 30, 0.01);

  private final double lowSigmaMeters;
  private final double highSigmaMeters;
  private final double jumpChance;

  Sky(double lowSigmaMeters, double highSigmaMeters, double jumpChance) {
    this.lowSigmaMeters = lowSigmaMeters;
    this.highSigmaMeters = highSigmaMeters;
    this.jumpChance = jumpChance;
  }

  /// The mix of an ordinary day, picked by a uniform number.
  static Sky ofOrdinaryDay(double unit) {
    if (unit < 0.85) {
      return OPEN;
    }
    return unit < 0.98 ? STREET : CANYON;
  }

  /// One device's drift on each axis, picked by a uniform number.
  double sigmaMeters(double unit) {
    return lowSigmaMeters + unit * (highSigmaMeters - lowSigmaMeters);
  }

  /// The chance that a multipath jump begins at any one position.
  public double jumpChance() {
    return jumpChance;
  }
}
