package dev.waypost.fleet.world;

import java.util.random.RandomGenerator;

/// SplitMix64, with seeds derived by hashing so that any zone or device can be made on its own.
public final class Dice implements RandomGenerator {
  private static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;

  private long state;

  public Dice(long seed) {
    state = seed;
  }

  /// The seed of the `index`th part of whatever `seed` stands for.
  public static long derive(long seed, long index) {
    return mix(mix(seed) + GOLDEN_GAMMA * (index + 1));
  }

  /// A uniform number in [0, 1) that depends on the arguments alone.
  public static double unit(long seed, long index) {
    return (derive(seed, index) >>> 11) * 0x1.0p-53;
  }

  @Override
  public long nextLong() {
    state += GOLDEN_GAMMA;
    return mix(state);
  }

  public boolean chance(double probability) {
    return nextDouble() < probability;
  }

  public double between(double low, double high) {
    return low + (high - low) * nextDouble();
  }

  /// Equally likely in each octave. `StrictMath` gives the same bits on every machine.
  public double logBetween(double low, double high) {
    return low * StrictMath.exp(StrictMath.log(high / low) * nextDouble());
  }

  private static long mix(long value) {
    long z = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }
}
