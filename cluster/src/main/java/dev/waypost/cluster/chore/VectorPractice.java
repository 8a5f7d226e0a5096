package dev.waypost.cluster.chore;

import com.sun.management.ThreadMXBean;
import dev.waypost.engine.pipeline.Vectors;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Has the engines use [Vectors] while those are quicker, which is once the JVM has compiled them.
///
/// That takes a few seconds of CPU. So it waits until the node has been busy for a while and is not
/// behind, and a start or a takeover goes as it would without. It goes on looking, since the JVM
/// may drop code that it has compiled.
public final class VectorPractice implements Chore.Task {
  public static final Duration PAUSE = Duration.ofSeconds(1);

  /// With fewer positions in a round, the compiling would take hours to pay.
  static final int BUSY_POSITIONS = 10_000;

  static final int BUSY_ROUNDS = 15;

  /// A node that stays behind needs them most.
  static final int MOST_BUSY_ROUNDS = 60;

  /// The compiler takes a kernel up after some 3,000 runs.
  static final int RUNS_IN_ROUND = 1_000;

  /// If that has not happened by then, this processor lacks some instruction.
  static final int MOST_SLOW_ROUNDS = 120;

  /// Narrower vectors would gain little.
  private static final int LEAST_WIDTH = 8;

  private static final Logger LOG = LoggerFactory.getLogger(VectorPractice.class);

  /// The part of [Vectors] that this needs.
  interface Pupil {
    /// Returns whether the run was of compiled code.
    boolean practise();

    void use(boolean on);
  }

  private final Supplier<Optional<Pupil>> maker;
  private final LongSupplier positions;
  private final BooleanSupplier isBehind;
  private @Nullable Pupil pupil;
  private long lastPositions;
  private int busyRounds;
  private int slowRounds;
  private boolean hasGivenUp;

  public VectorPractice(BooleanSupplier isBehind) {
    this(
        () -> Vectors.make().filter(made -> made.width() >= LEAST_WIDTH).map(Real::new),
        Vectors::offered,
        isBehind);
  }

  VectorPractice(
      Supplier<Optional<Pupil>> maker, LongSupplier positions, BooleanSupplier isBehind) {
    this.maker = maker;
    this.positions = positions;
    this.isBehind = isBehind;
    lastPositions = positions.getAsLong();
  }

  @Override
  public void run() {
    if (pupil == null && !hasGivenUp && isTime()) {
      hasGivenUp = true; // Also if that fails.
      pupil = maker.get().orElse(null);
      hasGivenUp = pupil == null;
      slowRounds = 1;
    }
    if (pupil != null && !hasGivenUp) {
      practise(pupil);
    }
  }

  private boolean isTime() {
    long before = lastPositions;
    lastPositions = positions.getAsLong();
    busyRounds += lastPositions - before >= BUSY_POSITIONS ? 1 : 0;
    return busyRounds >= (isBehind.getAsBoolean() ? MOST_BUSY_ROUNDS : BUSY_ROUNDS);
  }

  private void practise(Pupil own) {
    boolean isCompiled = own.practise();
    for (int run = 1; run < RUNS_IN_ROUND && !isCompiled; run++) {
      own.use(false);
      isCompiled = own.practise();
    }
    own.use(isCompiled);
    if (isCompiled && slowRounds > 0) {
      LOG.info("Ordinary positions are now judged with vector instructions");
    }
    slowRounds = isCompiled ? 0 : slowRounds + 1;
    hasGivenUp = slowRounds > MOST_SLOW_ROUNDS;
  }

  /// Vectors are objects until the compiler has put them in registers.
  private record Real(Vectors vectors) implements Pupil {
    @Override
    public boolean practise() {
      var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      long before = threads.getCurrentThreadAllocatedBytes();
      vectors.practise();
      return before >= 0 && threads.getCurrentThreadAllocatedBytes() == before;
    }

    @Override
    public void use(boolean on) {
      vectors.use(on);
    }
  }
}
