package dev.waypost.fleet.drive;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/// A run's two clocks: real time since its start, and the load's timetable, which may be played
/// faster or slower. It also fixes when each gateway's batches are meant to leave, from which all
/// latencies count, so that a stalled sender hides nothing. Thread-safe.
public final class RunClocks {
  /// Gateways take turns within a batch period, by this step, so that they do not all send at once.
  private static final int STAGGER_MILLIS = 37;

  private record Step(long realMillis, double timetableMillis, double speed) {}

  private final long startEpochMillis;
  private final long startNanos;
  private final int batchMillis;
  private final List<Step> steps = new CopyOnWriteArrayList<>();

  private final SortedMap<Long, String> events = new ConcurrentSkipListMap<>();

  private RunClocks(long startEpochMillis, double speed, Duration batchPeriod) {
    if (!(speed > 0) || batchPeriod.toMillis() < 1) {
      throw new IllegalArgumentException("the rate and the batch period must be above 0");
    }
    this.startEpochMillis = startEpochMillis;
    startNanos = System.nanoTime() + (startEpochMillis - System.currentTimeMillis()) * 1_000_000;
    batchMillis = Math.toIntExact(batchPeriod.toMillis());
    steps.add(new Step(0, 0, speed));
  }

  /// Starts at a time since 1970 that has not come yet or, given null, in a moment.
  public static RunClocks starting(@Nullable Long epochMillis, double speed, Duration batchPeriod) {
    long now = System.currentTimeMillis();
    if (epochMillis != null && epochMillis < now) {
      throw new IllegalArgumentException(
          "the start passed "
              + (now - epochMillis)
              + " ms before this process was ready; choose a later one");
    }
    return new RunClocks(epochMillis == null ? now + 200 : epochMillis, speed, batchPeriod);
  }

  public long startEpochMillis() {
    return startEpochMillis;
  }

  public long nowMillis() {
    return Math.floorDiv(System.nanoTime() - startNanos, 1_000_000);
  }

  public void sleepUntil(long realMillis) throws InterruptedException {
    Thread.sleep(Duration.ofNanos(startNanos + realMillis * 1_000_000 - System.nanoTime()));
  }

  /// Changes the speed from a moment that has not come yet.
  public void changeSpeed(long realMillis, double speed) {
    steps.add(new Step(realMillis, exactTimetableAt(realMillis), speed));
  }

  /// Notes what happens at a real time, for whoever draws the run.
  public void note(long realMillis, String event) {
    events.merge(realMillis, event, (first, second) -> first + ", " + second);
  }

  public SortedMap<Long, String> events() {
    return Collections.unmodifiableSortedMap(events);
  }

  public double speed() {
    return speedAt(nowMillis());
  }

  public double speedAt(long realMillis) {
    return stepAt(realMillis).speed();
  }

  public long timetableAt(long realMillis) {
    return (long) exactTimetableAt(realMillis);
  }

  /// The first real moment at which the timetable has come so far.
  public long realAt(long timetableMillis) {
    Step step = steps.getFirst();
    for (Step later : steps) {
      step = later.timetableMillis() <= timetableMillis ? later : step;
    }
    // The allowance keeps a rounding error from moving an exact hit to the next millisecond.
    return step.realMillis()
        + (long) Math.ceil((timetableMillis - step.timetableMillis()) / step.speed() - 1e-6);
  }

  /// When the gateway's first batch at or after `realMillis` leaves.
  long nextBatchMillis(int gateway, long realMillis) {
    return realMillis + Math.floorMod((long) gateway * STAGGER_MILLIS - realMillis, batchMillis);
  }

  /// When a position that is due at a timetable's time is meant to leave its gateway.
  long scheduledMillis(int gateway, long dueMillis) {
    return nextBatchMillis(gateway, realAt(dueMillis + 1));
  }

  private double exactTimetableAt(long realMillis) {
    Step step = stepAt(realMillis);
    return step.timetableMillis() + (realMillis - step.realMillis()) * step.speed();
  }

  private Step stepAt(long realMillis) {
    Step step = steps.getFirst();
    for (Step later : steps) {
      step = later.realMillis() <= realMillis ? later : step;
    }
    return step;
  }
}
