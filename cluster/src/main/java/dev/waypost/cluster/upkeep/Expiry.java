package dev.waypost.cluster.upkeep;

import static dev.waypost.store.SegmentId.Kind.ALERTS;
import static dev.waypost.store.SegmentId.Kind.POSITIONS;

import dev.waypost.cluster.clock.ClockReading;
import dev.waypost.cluster.clock.DoubtfulStamps;
import dev.waypost.cluster.clock.Steadiness;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.DroppedAlerts;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.Provision;
import dev.waypost.store.Packing;
import dev.waypost.store.Retention;
import dev.waypost.store.SegmentId;
import dev.waypost.store.Selection;
import dev.waypost.store.ShardHistory;
import dev.waypost.store.StampClock;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Turns the [RetentionPolicy] into logged orders, for the shards that this node owns.
public final class Expiry {
  private static final Logger LOG = LoggerFactory.getLogger(Expiry.class);

  /// History may outlive its age by one part in this many, since it goes a segment at a time.
  private static final int SEGMENTS_PER_AGE = 8;

  /// A segment cannot be taken apart by age, so none may be too long for a limit that comes later.
  private static final long LONGEST_SEGMENT_MICROS = TimeUnit.HOURS.toMicros(1);

  /// No limit on size takes history this new, so that live readers outlast a failover.
  private static final long NEWEST_MICROS = TimeUnit.MINUTES.toMicros(1);

  @FunctionalInterface
  public interface Undelivered {
    /// For each operator with a sink, the first stamp in this shard that one has yet to receive. It
    /// throws if it cannot tell. Sinks for all operators are under [Selection#ALL_OPERATORS].
    Map<String, Long> in(Shard shard) throws IOException;
  }

  private final Shards shards;
  private final Control control;
  private final Undelivered undelivered;
  private final SureTime sureTime;
  private final Overflows overflows;
  private final Steadiness steadiness = new Steadiness(ClockReading.ofOwn());
  private final long startNanos = System.nanoTime();

  Expiry(Shards shards, Control control, SureTime sureTime, Undelivered undelivered) {
    this.sureTime = sureTime;
    this.shards = shards;
    this.control = control;
    this.undelivered = undelivered;
    overflows = new Overflows(shards);
  }

  void tellOfOverflow() {
    Long maxBytes = RetentionPolicy.in(control.view()).maxBytes();
    if (maxBytes != null) {
      overflows.tellOwners(maxBytes);
    }
  }

  /// Refuses the positions of each operator whose spools on this node are too large, in all the
  /// shards that it owns. A replica that is behind does not count, as its spools may be long gone.
  void refuseOverQuota() {
    Map<String, Long> spooled = new HashMap<>();
    for (Shard shard : shards.local().stream().filter(shards::isCurrent).toList()) {
      try {
        shard
            .history()
            .alerts()
            .spooledBytes()
            .forEach((operator, bytes) -> spooled.merge(operator, bytes, Long::sum));
      } catch (IOException e) {
        LOG.debug("The spool of shard {} cannot be weighed for now", shard.slots(), e);
      }
    }
    long quotaBytes = RetentionPolicy.in(control.view()).spoolQuotaBytes();
    spooled.values().removeIf(bytes -> bytes <= quotaBytes);
    if (!spooled.isEmpty()) {
      forgetUnawaited(spooled.keySet());
    }
    Map<String, String> reasons = new HashMap<>();
    for (String operator : spooled.keySet()) {
      reasons.put(
          operator,
          "a sink of operator '"
              + operator
              + "' is so far behind that its spool is full; repair the sink's receiver, or remove the sink");
    }
    shards.local().forEach(shard -> shard.refuse(reasons));
  }

  /// A spool that no sink awaits any more stays until retention gets to it, which may be put off.
  private void forgetUnawaited(Set<String> operators) {
    Set<String> awaiting = new HashSet<>();
    try {
      for (Shard shard : shards.local()) {
        awaiting.addAll(awaitingSpools(shard.history(), undelivered.in(shard)));
      }
      operators.retainAll(awaiting);
    } catch (IOException e) {
      LOG.debug("The sinks' places cannot be read for now", e);
    }
  }

  /// The operators that have yet to receive something of their spools.
  static List<String> awaitingSpools(ShardHistory history, Map<String, Long> undelivered) {
    return history.segments().stream()
        .flatMap(
            id ->
                id.spooled().stream()
                    .filter(
                        name -> undelivered.getOrDefault(name, Long.MAX_VALUE) <= id.lastStamp()))
        .toList();
  }

  void applyTo(Shard shard) throws IOException {
    RetentionPolicy policy = RetentionPolicy.in(control.view());
    ShardHistory history = shard.history();
    followClock(shard);
    double share = shareOf(shard);
    history.setPacking(packing(policy, share, history));
    if (isDue(shard, policy) && isDue(shard, confirmedPolicy())) {
      // Ages count from the log's time, which the other replicas' clocks have had a vote on.
      shard.tick().join();
      long now = Math.min(System.currentTimeMillis() * 1000, history.lastMicros());
      Retention order = withSinks(shard, order(confirmedPolicy(), shard, now));
      shard.putNotes(DroppedAlerts.notesBefore(shard, order));
      shard.putNotes(new DroppedPeriods(history, shard.notes()).notesBefore(order));
      KeptAmendments.retain(shard, order);
    } else if (history.needsRepacking()) {
      shard.checkpoint().join();
    }
  }

  /// An idle shard learns from an entry that the clocks have been set back. It then logs one now
  /// and then, so that no pause passes for a step of the clocks.
  private void followClock(Shard shard) {
    ShardHistory history = shard.history();
    long sinceMicros = System.currentTimeMillis() * 1000 - history.lastMicros();
    boolean isSetBack =
        sinceMicros < -StampClock.TOLERATED_MICROS
            && Level.rules(control.view()).has(Provision.WRONG_CLOCKS_LEAVE_NO_HARM);
    if (isSetBack || (sinceMicros > StampClock.TOLERATED_MICROS && !history.clock().isPlain())) {
      var _ = shard.tick();
    }
  }

  private boolean isDue(Shard shard, RetentionPolicy policy) throws IOException {
    Retention likely = order(policy, shard, System.currentTimeMillis() * 1000);
    return shard.history().isChangedBy(likely)
        && shard.history().isChangedBy(withSinks(shard, likely));
  }

  /// Nothing goes until it is certain which limits and sinks there are.
  private RetentionPolicy confirmedPolicy() {
    return RetentionPolicy.in(control.refresh());
  }

  private double shareOf(Shard shard) {
    int slotsHere = shards.local().stream().mapToInt(local -> local.slots().size()).sum();
    return (double) shard.slots().size() / slotsHere;
  }

  /// Files must stay small beside the limits, since history goes a file at a time.
  private Packing packing(RetentionPolicy policy, double share, ShardHistory history) {
    long bytes = Packing.UNLIMITED.bytes();
    boolean narrows = false;
    if (policy.maxBytes() != null) {
      long budgetBytes = (long) (policy.maxBytes() * share);
      bytes = Math.min(bytes, budgetBytes / (2 * SEGMENTS_PER_AGE));
      // A node that lacks the other half of a split still holds their common files whole.
      narrows =
          history.segments().stream().anyMatch(id -> !id.slots().equals(history.slots()))
              && history.segments().stream().mapToLong(history::sizeBytes).sum() > budgetBytes;
    }
    return new Packing(
        bytes,
        Stream.of(policy.positionsS(), policy.alertsS())
            .filter(Objects::nonNull)
            .mapToLong(seconds -> TimeUnit.SECONDS.toMicros(seconds) / SEGMENTS_PER_AGE)
            .map(micros -> history.clock().stampsIn(micros, history.lastStamp()))
            .min()
            .orElse(Packing.UNLIMITED.spanMicros()),
        narrows);
  }

  private Retention order(RetentionPolicy policy, Shard shard, long nowMicros) {
    ShardHistory history = shard.history();
    StampClock clock = history.clock();
    Excess bySize =
        policy.maxBytes() == null
            ? Excess.NONE
            : overflows
                .of(shard, policy.maxBytes())
                .endingBy(clock.stampAt(nowMicros - NEWEST_MICROS));
    DoubtfulStamps doubts = DoubtfulStamps.in(shard.notes());
    long positions =
        Math.max(
            doubts.surelyBy(bySize.positionsThroughStamp()),
            expiredBy(history, doubts, nowMicros, policy.positionsS()));
    long alerts =
        Math.max(
            doubts.surelyBy(bySize.alertsThroughStamp()),
            expiredBy(history, doubts, nowMicros, policy.alertsS()));
    return new Retention(
        through(history, POSITIONS, positions),
        through(history, ALERTS, alerts),
        clock.stampAt(cutBefore(policy, startMicros(nowMicros), nowMicros)),
        Map.of());
  }

  /// When this node started, by today's clock.
  private long startMicros(long nowMicros) {
    return nowMicros - (System.nanoTime() - startNanos) / 1000;
  }

  private long expiredBy(
      ShardHistory history, DoubtfulStamps doubts, long nowMicros, @Nullable Long ageS) {
    if (ageS == null || !steadiness.vouchesFor(Duration.ofSeconds(ageS), ClockReading.ofOwn())) {
      return 0;
    }
    long micros = doubts.surelyBy(ago(sureTime.surely(nowMicros), ageS, 1));
    // Read first, since a clock knows nothing of the entries that follow the next step.
    long lastStamp = history.lastStamp();
    return history.clock().agedBefore(micros, TimeUnit.SECONDS.toMicros(ageS), lastStamp);
  }

  /// Segments that began before this time are to be finished. A node that has just started leaves
  /// those alone that no limit concerns yet.
  static long cutBefore(RetentionPolicy policy, long startMicros, long nowMicros) {
    long tooLong = nowMicros - LONGEST_SEGMENT_MICROS;
    return Math.max(
        tooLong > startMicros ? tooLong : 0,
        Math.max(
            ago(nowMicros, policy.positionsS(), SEGMENTS_PER_AGE),
            ago(nowMicros, policy.alertsS(), SEGMENTS_PER_AGE)));
  }

  /// The end of the last segment of a kind that has expired, by `stamp` or before: a spool stays
  /// only for its sinks, also if the limits have been raised since.
  static long through(ShardHistory history, SegmentId.Kind kind, long stamp) {
    return Stream.concat(
            history.segmentsThrough(kind, stamp).stream(),
            history.segments().stream().filter(id -> id.kind() == kind && !id.spooled().isEmpty()))
        .mapToLong(SegmentId::lastStamp)
        .reduce(0, Math::max);
  }

  public static long ago(long nowMicros, @Nullable Long seconds, int divisor) {
    return seconds == null
        ? 0
        : Math.max(0, nowMicros - TimeUnit.SECONDS.toMicros(seconds) / divisor);
  }

  private Retention withSinks(Shard shard, Retention order) throws IOException {
    Map<String, Long> behind = new HashMap<>(undelivered.in(shard));
    Long forAll = behind.remove(Selection.ALL_OPERATORS);
    long through =
        forAll == null
            ? order.alertsThroughStamp()
            : sparing(shard, forAll, order.alertsThroughStamp());
    behind.values().removeIf(stamp -> stamp > through);
    return new Retention(order.positionsThroughStamp(), through, order.cutBeforeStamp(), behind);
  }

  /// How far alerts may expire while a sink for all operators awaits those from a stamp on. They
  /// stay whole for as long as this node's fit one spool. Then those of the shards that have more
  /// than their share go, and no operator is refused.
  private long sparing(Shard shard, long firstStamp, long throughStamp) throws IOException {
    long quotaBytes = RetentionPolicy.in(control.view()).spoolQuotaBytes();
    long awaitedBytes = awaitedBytes(shard.history(), firstStamp, throughStamp);
    if (awaitedBytes > quotaBytes * shareOf(shard)) {
      for (Shard other : shards.local()) {
        if (!other.equals(shard) && shards.isCurrent(other)) {
          long first = undelivered.in(other).getOrDefault(Selection.ALL_OPERATORS, Long.MAX_VALUE);
          awaitedBytes += awaitedBytes(other.history(), first, throughStamp);
        }
      }
    }
    return awaitedBytes > quotaBytes
        ? throughStamp
        : Math.min(throughStamp, through(shard.history(), ALERTS, firstStamp - 1));
  }

  /// Of a file from before a split, only this half's share counts. A spool is another sink's.
  private static long awaitedBytes(ShardHistory history, long firstStamp, long throughStamp) {
    return history.segmentsThrough(ALERTS, throughStamp).stream()
        .filter(id -> id.lastStamp() >= firstStamp && id.spooled().isEmpty())
        .mapToLong(id -> history.sizeBytes(id) * history.slots().size() / id.slots().size())
        .sum();
  }
}
