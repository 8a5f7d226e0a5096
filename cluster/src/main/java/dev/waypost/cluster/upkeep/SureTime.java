package dev.waypost.cluster.upkeep;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Table;
import dev.waypost.cluster.doubt.Doubts;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/// The time that has surely come, from which the ages of history are counted.
///
/// Clocks that leap together look like a stop of all nodes. So the cluster notes the time every
/// minute, and each node runs it on by its steady clock. While the clocks are far from that, it
/// stands in for them, until trackers or an administrator bear them out. Thread-safe.
public final class SureTime implements Doubts.Source {
  private static final Table<Long> TABLE = new Table<>("sure-time", Long.class);
  private static final String ROW = "millis";
  private static final Duration BETWEEN_NOTES = Duration.ofMinutes(1);
  private static final Duration BETWEEN_ASKS = Duration.ofSeconds(5);

  /// A leap is believed up to this part of the shortest age, within these bounds.
  private static final int TOLERATED_PART = 8;

  private static final Duration LEAST_TOLERATED = Duration.ofMinutes(5);
  private static final Duration MOST_TOLERATED = Duration.ofHours(1);

  private final Control control;
  private final LongSupplier clockMillis;
  private final LongSupplier steadyNanos;
  private long seenVersion = -1;
  private long seenNanos;
  private long nextAskNanos;

  /// Stands in for the first note.
  private Optional<Long> upgradedMillis = Optional.empty();

  /// @param sureMillis the same as `clockMillis` if that is believed
  private record Reading(ControlView view, long notedMillis, long clockMillis, long sureMillis) {}

  public SureTime(Control control, LongSupplier clockMillis, LongSupplier steadyNanos) {
    this.control = control;
    this.clockMillis = clockMillis;
    this.steadyNanos = steadyNanos;
    nextAskNanos = steadyNanos.getAsLong();
  }

  /// Releases up to 0.5.0 noted no time. Until there is a note, it runs on from when this node last
  /// ran one of them, unless that is 0.
  public synchronized SureTime upgradedAt(long millis) {
    upgradedMillis = millis > 0 ? Optional.of(millis) : Optional.empty();
    var _ = read();
    return this;
  }

  /// The earlier of a log's time and the sure time.
  public long surely(long nowMicros) {
    return Math.min(nowMicros, read().sureMillis * 1000);
  }

  private synchronized Reading read() {
    ControlView view = control.view();
    long clock = clockMillis.getAsLong();
    long nanos = steadyNanos.getAsLong();
    long version = view.versionOf(TABLE.name(), ROW);
    if (version != seenVersion) {
      seenVersion = version;
      seenNanos = nanos;
    }
    long ranMillis = TimeUnit.NANOSECONDS.toMillis(nanos - seenNanos);
    Optional<Long> noted = view.get(TABLE, ROW);
    Optional<Long> tolerated = toleratedMillis(view);
    if (noted.isPresent() || tolerated.isEmpty()) {
      upgradedMillis = Optional.empty();
    }
    long from = noted.or(() -> upgradedMillis).orElse(clock - ranMillis);
    long sure = from + ranMillis;
    boolean believed = tolerated.map(most -> Math.abs(clock - sure) <= most).orElse(true);
    return new Reading(view, from, clock, believed ? clock : sure);
  }

  /// Empty while no history has an age.
  private static Optional<Long> toleratedMillis(ControlView view) {
    RetentionPolicy policy = RetentionPolicy.in(view);
    return Stream.of(policy.positionsS(), policy.alertsS())
        .filter(Objects::nonNull)
        .min(Long::compare)
        .map(ageS -> TimeUnit.SECONDS.toMillis(ageS) / TOLERATED_PART)
        .map(part -> Math.clamp(part, LEAST_TOLERATED.toMillis(), MOST_TOLERATED.toMillis()));
  }

  /// Every node calls this often, from one thread, and one of them notes the time. It blocks.
  ///
  /// @param trackersAgree asked only while the clocks are not believed
  void keep(boolean isNoting, LongPredicate trackersAgree) {
    Reading now = read();
    if (!isNoting) {
      return;
    }
    Optional<Long> noted = now.view.get(TABLE, ROW);
    Change change = new Change().ifUnchanged(now.view, TABLE, ROW);
    if (toleratedMillis(now.view).isEmpty()) {
      noted.ifPresent(_ -> control.commit(change.delete(TABLE, ROW)));
    } else if (now.sureMillis != now.clockMillis
        && isTimeToAsk()
        && trackersAgree.test(now.clockMillis)) {
      control.commit(change.put(TABLE, ROW, now.clockMillis));
    } else if (noted.isEmpty() || now.sureMillis - noted.get() >= BETWEEN_NOTES.toMillis()) {
      control.commit(change.put(TABLE, ROW, now.sureMillis));
    }
  }

  private boolean isTimeToAsk() {
    long nanos = steadyNanos.getAsLong();
    boolean due = nanos - nextAskNanos >= 0;
    nextAskNanos = due ? nanos + BETWEEN_ASKS.toNanos() : nextAskNanos;
    return due;
  }

  @Override
  public Optional<String> reason() {
    Reading now = read();
    if (now.sureMillis >= now.clockMillis) {
      return Optional.empty();
    }
    return Optional.of(
        "The clocks have leapt, or all nodes were stopped, so retention counts ages as if it were "
            + Instant.ofEpochMilli(now.notedMillis).truncatedTo(ChronoUnit.MINUTES)
            + ". That ends once most trackers report the nodes' time. Otherwise set the clocks"
            + " right, or confirm that they are.");
  }

  @Override
  public void confirm() {
    control.put(TABLE, ROW, clockMillis.getAsLong());
  }
}
