package dev.waypost.cluster.shard;

import java.time.Duration;
import java.util.random.RandomGenerator;

/// Says when a shard's followers [Rest]. For the owner's thread only. Times are by
/// [System#nanoTime].
///
/// The owner works in rounds. Each ends with a checkpoint that the followers copy, so one that
/// takes over has about a round to judge. If a round takes too long to fill, copying would cost
/// more than judging, and every replica judges.
///
/// A shard under strain has more to judge than its replicas can take. Its followers rest at once,
/// even if tracks are short: a slower failover is better than falling behind on every node.
public final class Rounds {
  private static final Duration LEAST_WORK = Duration.ofMillis(500);

  /// A node that dies leaves several rounds to be judged at once, and a failover should take 3 s.
  private static final Duration MOST_CALM_WORK = Duration.ofMillis(1_200);

  private static final Duration LONG_STRAINED_WORK = Duration.ofSeconds(3);
  private static final Duration LONGEST = Duration.ofSeconds(60);

  /// Followers rest for this long after the last strain.
  private static final Duration RELIEF = Duration.ofSeconds(10);

  private static final Duration LONGEST_RELIEF = Duration.ofMinutes(5);
  private static final Duration LAG_LOOK = Duration.ofSeconds(2);

  /// A follower that judges again must first load a checkpoint, and is behind meanwhile.
  private static final Duration WAKING = Duration.ofSeconds(20);

  /// With fewer, the archive's tracks would be too short to pack.
  private static final int LEAST_POSITIONS_PER_DEVICE = 8;

  /// With fewer, a slow node would spend its time on checkpoints.
  private static final int LEAST_STRAINED_POSITIONS_PER_DEVICE = 5;

  /// About twice the CPU that a byte of checkpoint takes to write and to send to two followers.
  private static final long LEAST_WORK_NANOS_PER_CHECKPOINT_BYTE = 20;

  /// The followers judge one round in this many, so that digests are still compared.
  static final int ROUNDS_PER_CHECK = 16;

  private static final int STRAINED_ROUNDS_PER_CHECK = 64;

  /// With [Rest#ALWAYS].
  private static final Duration FORCED_LENGTH = Duration.ofMillis(1_500);

  private static final int FORCED_ROUNDS_PER_CHECK = 4;

  /// What the owner's replica has done and holds.
  ///
  /// @param workNanos all its time spent applying entries
  /// @param positions all that it has applied
  /// @param devices those in the history's open segment
  public record Load(long workNanos, long positions, int devices, long checkpointBytes) {
    static final Load NONE = new Load(0, 0, 0, 0);
  }

  /// What an entry asks of the replicas. The log stores the ordinal.
  public enum Ruling {
    ALL_JUDGE,
    OWNER_JUDGES,
    /// The same as the two above, and then the history is cut and a checkpoint taken.
    ALL_END_ROUND,
    OWNER_ENDS_ROUND;

    boolean isDeferrable() {
      return this == OWNER_JUDGES || this == OWNER_ENDS_ROUND;
    }

    boolean endsRound() {
      return this == ALL_END_ROUND || this == OWNER_ENDS_ROUND;
    }
  }

  private final Rest rest;
  private final RandomGenerator random;
  private boolean resting;
  private int uncheckedRounds;
  private long strainNanos;
  private long reliefNanos = RELIEF.toNanos();
  private long wokeNanos;
  private long lagEntries;
  private long lagSeenNanos;
  private long startNanos;
  private Load start = Load.NONE;
  private int devices;

  /// Lengthens each round a little, so that the shards of a node do not checkpoint together.
  private double stretch;

  public Rounds(Rest rest, boolean resting, Load load, long nowNanos, RandomGenerator random) {
    this.rest = rest;
    this.resting = resting;
    this.random = random;
    uncheckedRounds = random.nextInt(ROUNDS_PER_CHECK);
    // A new owner cannot tell why followers were resting, and has just had to catch up itself.
    strainNanos = resting ? nowNanos : nowNanos - 2 * RELIEF.toNanos();
    wokeNanos = nowNanos - LONGEST.toNanos();
    lagSeenNanos = nowNanos;
    begin(load, nowNanos);
  }

  public boolean followersRest() {
    return resting;
  }

  /// Batches are piling up on the node of some replica.
  public void onSurplus(long nowNanos) {
    strainNanos = nowNanos;
  }

  /// Takes note of how far the slowest follower is behind. One that judges, and has lost ground
  /// since the last look, is under strain. If it was so before, it rests for twice as long.
  public void onLag(long entries, long nowNanos) {
    if (nowNanos - lagSeenNanos < LAG_LOOK.toNanos()) {
      return;
    }
    long awakeNanos = nowNanos - wokeNanos;
    if (!resting && lagEntries > 0 && entries > lagEntries && awakeNanos >= WAKING.toNanos()) {
      strainNanos = nowNanos;
      reliefNanos =
          awakeNanos < LONGEST.toNanos()
              ? Math.min(2 * reliefNanos, LONGEST_RELIEF.toNanos())
              : RELIEF.toNanos();
    }
    lagEntries = entries;
    lagSeenNanos = nowNanos;
  }

  /// Whether an entry is needed to end the followers' rest, even if there is nothing to put in it.
  /// On an idle shard they would otherwise never apply what they have deferred, such as a retention
  /// that frees their disks.
  public boolean needsEntry(long nowNanos) {
    return resting && isOld(nowNanos) && !isStrained(nowNanos);
  }

  /// `saving` says that the last round's checkpoint is not on disk yet.
  public Ruling next(Load load, boolean saving, long nowNanos) {
    devices = Math.max(devices, load.devices());
    long workNanos = load.workNanos() - start.workNanos();
    boolean strained = isStrained(nowNanos);
    boolean overdue = workNanos > MOST_CALM_WORK.toNanos() || isOld(nowNanos);
    if (rest == Rest.NEVER || (overdue && !strained)) {
      wokeNanos = resting ? nowNanos : wokeNanos;
      resting = false;
      begin(load, nowNanos);
      return Ruling.ALL_JUDGE;
    }
    if (strained && !resting && workNanos >= LEAST_WORK.toNanos()) {
      resting = true;
      begin(load, nowNanos);
    }
    if (saving || !isFull(load, nowNanos)) {
      return resting ? Ruling.OWNER_JUDGES : Ruling.ALL_JUDGE;
    }
    int perCheck =
        rest == Rest.ALWAYS
            ? FORCED_ROUNDS_PER_CHECK
            : strained ? STRAINED_ROUNDS_PER_CHECK : ROUNDS_PER_CHECK;
    boolean checked = !resting || ++uncheckedRounds >= perCheck;
    uncheckedRounds = checked && resting ? 0 : uncheckedRounds;
    wokeNanos = checked && resting ? nowNanos : wokeNanos;
    resting = true;
    begin(load, nowNanos);
    return checked ? Ruling.ALL_END_ROUND : Ruling.OWNER_ENDS_ROUND;
  }

  private boolean isStrained(long nowNanos) {
    return nowNanos - strainNanos < stretch * reliefNanos;
  }

  private boolean isOld(long nowNanos) {
    return nowNanos - startNanos > LONGEST.toNanos();
  }

  private boolean isFull(Load load, long nowNanos) {
    if (rest == Rest.ALWAYS) {
      return nowNanos - startNanos >= stretch * FORCED_LENGTH.toNanos();
    }
    long leastWorkNanos =
        Math.max(
            LEAST_WORK.toNanos(), load.checkpointBytes() * LEAST_WORK_NANOS_PER_CHECKPOINT_BYTE);
    long workNanos = load.workNanos() - start.workNanos();
    int perDevice =
        workNanos > LONG_STRAINED_WORK.toNanos()
            ? LEAST_STRAINED_POSITIONS_PER_DEVICE
            : LEAST_POSITIONS_PER_DEVICE;
    return workNanos >= stretch * leastWorkNanos
        && load.positions() - start.positions() >= stretch * devices * perDevice;
  }

  private void begin(Load load, long nowNanos) {
    start = load;
    startNanos = nowNanos;
    devices = 0;
    stretch = random.nextDouble(1, 1.2);
  }
}
