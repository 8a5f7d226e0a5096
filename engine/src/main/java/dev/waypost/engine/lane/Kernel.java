package dev.waypost.engine.lane;

/// A compiled [Formula], for any thread. It is some fifty times slower than plain code until the
/// JVM's optimising compiler has been through it, and it allocates until then.
public abstract class Kernel {
  /// Fills in the formula's columns for the first lanes, and perhaps for more.
  public final void run(Frame frame, int lanes) {
    for (int first = 0; first < lanes; first += width()) {
      runVector(frame.cells, first);
    }
  }

  /// The lanes of one vector.
  public abstract int width();

  abstract void runVector(int[] cells, int firstLane);
}
