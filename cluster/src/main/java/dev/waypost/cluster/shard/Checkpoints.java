package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.PageCache;
import dev.waypost.engine.tick.Counter;
import dev.waypost.model.HeapPlan;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/// Says when a replica writes a checkpoint, and tidies up after each. As a rule only the owner
/// writes them. Any thread may ask; the rest is for the thread that applies entries.
public final class Checkpoints {
  /// These bound the disk that the log takes and the time that a restart spends on it.
  private static final long MOST_LOG_BYTES = 256 << 20;

  private static final long MOST_ENTRIES = 20_000;
  private static final Duration MOST_WORK = Duration.ofSeconds(5);

  /// A large state or a slow node waits for more work, so many times what the last one cost.
  private static final int WORK_PER_WRITE = 8;

  /// About what capturing a checkpoint and sending it to the followers cost, besides writing it.
  private static final long NANOS_PER_BYTE = 8;

  /// A segment's tracks should be this long, to share the 30 bytes or so of a key and a first row.
  private static final long POSITIONS_PER_DEVICE = 12;

  private static final long LEAST_POSITIONS = 1_000_000;
  private static final long MOST_POSITIONS = 6_400_000;

  private static final long POSITION_BYTES = 40;

  /// Shorter segments would cost more in checkpoints than any heap gains.
  private static final long FEWEST_POSITIONS = 50_000;

  /// So close to a round's end, as a part of its length, the next checkpoint stands in for a save.
  private static final double NEARLY = 0.15;

  private volatile long splitStamp;
  private volatile long markedStamp;
  private volatile long neededStamp;
  private volatile long savedStamp;
  private volatile long savedCatalogVersion;
  private volatile long listedBytes;
  private long packedAwayBytes;
  private volatile boolean cuts;
  private volatile boolean wanted;
  private volatile boolean overfull;

  /// The first guess is for a cold node, which has least time to spare.
  private volatile long writeNanos = Duration.ofSeconds(2).toNanos();

  /// Positions up to here have left the page cache, once followers had had time to copy them.
  private volatile long forgottenStamp;

  private boolean isRoutine;
  private boolean ripe;
  private boolean nearlyRipe;
  private long workNanos;

  /// Shards fill at the same rate, and would otherwise all write their checkpoints together.
  private double stretch = ThreadLocalRandom.current().nextDouble(0.4, 1.1);

  /// How many positions a shard may have on the heap before they go into a segment.
  ///
  /// @param judges the node's replicas that hold any. A keeper holds none, but one may begin to
  static long roomForPositions(HeapPlan heap, int judges) {
    return Math.max(
        FEWEST_POSITIONS, heap.bytes(HeapPlan.Part.OPEN_SEGMENTS) / (judges + 1) / POSITION_BYTES);
  }

  /// @param room see [#roomForPositions]
  void onApplied(ShardState state, boolean needsCheckpoint, long tookNanos, long room) {
    markedStamp = needsCheckpoint ? state.ledger().stamp() : markedStamp;
    workNanos += tookNanos;
    long wantedPositions = state.engine().count(Counter.DEVICES) * POSITIONS_PER_DEVICE;
    long open = state.history().openPositions();
    double round =
        stretch * Math.min(room, Math.clamp(wantedPositions, LEAST_POSITIONS, MOST_POSITIONS));
    ripe = open >= round;
    nearlyRipe = Math.abs(open - round) <= NEARLY * round;
    cuts = ripe || open >= LEAST_POSITIONS;
    overfull = open > room + room / 4;
  }

  /// A node that refuses all positions would keep its open segments for good, however short, and so
  /// might never have room again.
  void onHeapFull(ShardHistory history) {
    overfull = history.openPositions() > 0;
    history.releaseWritten();
  }

  /// Follows [#onApplied]. An entry is routine if all that it orders is the end of a round.
  void onOrdered(Entry entry, long stamp) {
    isRoutine = markedStamp == stamp && isRoutine(entry.commands());
    neededStamp = markedStamp == stamp && !isRoutine ? stamp : neededStamp;
  }

  private static boolean isRoutine(List<Command> commands) {
    return commands.stream().anyMatch(Command.Checkpoint.class::isInstance)
        && commands.stream()
            .noneMatch(
                each ->
                    each instanceof Command.Retain
                        || (each instanceof Command.Checkpoint order && !order.audit()));
  }

  /// Every replica needs a checkpoint of this entry or a later one, for more than trimming its log.
  long neededStamp() {
    return neededStamp;
  }

  /// Whether the open segment cannot wait for a checkpoint, which a large state makes rare or slow.
  public boolean isOverfull() {
    return overfull;
  }

  /// An entry was so much longer than in the log. It is that length which a replay takes time for.
  void onUnpacked(int moreBytes) {
    packedAwayBytes += moreBytes;
  }

  void onBlank() {
    splitStamp = 0;
    markedStamp = 0;
    savedStamp = 0;
    savedCatalogVersion = 0;
    listedBytes = 0;
  }

  void onSplit(long stamp) {
    splitStamp = stamp;
  }

  /// The state is now that of a checkpoint, which it was loaded from or is being written to.
  void startOver() {
    workNanos = 0;
    packedAwayBytes = 0;
    wanted = false;
  }

  void onCaptured(long stamp) {
    neededStamp = isRoutine ? neededStamp : stamp;
    startOver();
    stretch = ThreadLocalRandom.current().nextDouble(0.9, 1.1);
  }

  void onWritten(long tookNanos) {
    writeNanos = tookNanos;
  }

  /// That of the checkpoint on disk.
  long savedStamp() {
    return savedStamp;
  }

  /// That of the checkpoint on disk, or 0 until one has been read. A blank replica may yet go on
  /// from a copy of any age.
  public long savedCatalogVersion() {
    return savedCatalogVersion;
  }

  /// The size of the segments that the checkpoint on disk lists.
  long listedBytes() {
    return listedBytes;
  }

  /// Whether a restart would apply a split again.
  public boolean hasUnsavedSplit() {
    return splitStamp > savedStamp;
  }

  /// Whether some entry awaits its checkpoint.
  boolean isOwed() {
    return Math.max(splitStamp, markedStamp) > savedStamp;
  }

  /// Whether the owner should order one.
  boolean isWanted() {
    return wanted;
  }

  /// Whether one will be written so soon that a save is no use.
  boolean isNear() {
    return isOwed() || nearlyRipe;
  }

  /// Whether it should finish a segment. One left unfinished is decoded by every follower, and
  /// coded again later.
  boolean cuts() {
    return cuts;
  }

  /// Whether to write one now. A follower writes its own only after a split, or if the owner's do
  /// not come.
  boolean isDue(boolean owner, long entriesSince, long loggedBytes, long lastBytes) {
    long bytesSince = loggedBytes + packedAwayBytes;
    long costNanos = writeNanos + NANOS_PER_BYTE * lastBytes;
    wanted =
        (ripe && bytesSince >= lastBytes)
            || bytesSince >= MOST_LOG_BYTES
            || entriesSince >= MOST_ENTRIES
            || workNanos >= Math.max(MOST_WORK.toNanos(), WORK_PER_WRITE * costNanos);
    return hasUnsavedSplit()
        || (owner && isOwed())
        || bytesSince >= 2 * MOST_LOG_BYTES
        || entriesSince >= 2 * MOST_ENTRIES;
  }

  /// The replica will never restart from anything older than this.
  void onSaved(ShardHistory history, Preamble preamble) throws IOException {
    long previousStamp = savedStamp;
    savedStamp = preamble.ledger().stamp();
    savedCatalogVersion = preamble.ledger().catalogVersion();
    history.keepOnly(preamble.manifest());
    listedBytes = preamble.manifest().segments().stream().mapToLong(history::sizeBytes).sum();
    preamble.manifest().positions().segments().stream()
        .filter(
            segment -> segment.madeStamp() > forgottenStamp && segment.madeStamp() <= previousStamp)
        .filter(segment -> !segment.isArchived())
        .map(history.folder()::file)
        .forEach(PageCache::forget);
    forgottenStamp = previousStamp;
  }
}
