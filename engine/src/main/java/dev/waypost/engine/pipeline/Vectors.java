package dev.waypost.engine.pipeline;

import dev.waypost.engine.judge.JudgeLanes;
import dev.waypost.engine.lane.Frame;
import dev.waypost.engine.lane.Kernel;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/// Says whether the engines of this process take the [ShortWay]. That changes no state and no
/// alert, so each replica decides for itself, at any time.
///
/// It is off at first, since a [Kernel] is slow until it has been compiled. It halves the first
/// pass, so a busy node has that done and then turns it on. See journal/vector-lanes.md.
public final class Vectors {
  private static final LongAdder OFFERED = new LongAdder();
  private static final LongAdder FINISHED = new LongAdder();
  private static volatile @Nullable Kernel inUse;

  private final Kernel kernel;
  private final Frame frame = new Frame();

  private Vectors(Kernel kernel) {
    this.kernel = kernel;
  }

  /// Empty if this JVM has no Vector API.
  public static Optional<Vectors> make() {
    return JudgeLanes.formula().compile().map(Vectors::new);
  }

  /// Runs the kernel once, on no positions. It has no branch, so that teaches the compiler all.
  public void practise() {
    kernel.run(frame, Frame.LANES);
  }

  /// How many positions this processor takes at once.
  public int width() {
    return kernel.width();
  }

  public void use(boolean on) {
    inUse = on ? kernel : null;
  }

  /// The positions so far that have come in groups large enough for it, whether or not it was on.
  public static long offered() {
    return OFFERED.sum();
  }

  /// Those of them that it has finished.
  public static long finished() {
    return FINISHED.sum();
  }

  /// The kernel for a group of so many positions, if it is on.
  static @Nullable Kernel offer(int positions) {
    OFFERED.add(positions);
    return inUse;
  }

  static void countFinished(int positions) {
    FINISHED.add(positions);
  }
}
