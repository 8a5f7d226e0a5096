package dev.waypost.server;

import dev.waypost.client.WaypostException;
import dev.waypost.client.protocol.BinaryAddress;
import dev.waypost.client.protocol.Message;
import dev.waypost.cluster.owner.Cadence;
import dev.waypost.model.GuessedSpeed;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.SlotRange;
import dev.waypost.server.ingest.ShardAccess;
import dev.waypost.server.problem.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;

/// Shards in memory that keep the real ones' rule, an unbroken prefix of each stream, and fail in
/// every way the real ones may.
public final class FakeShards implements ShardAccess {
  private final Random random;
  private final Cadence cadence = new Cadence();
  private final Map<Long, Long> nextBatch = new HashMap<>();
  private final List<Position> saved = new ArrayList<>();
  private final List<Runnable> queued = new ArrayList<>();
  private SlotRange stalled;
  private List<SlotRange> ranges = SlotRange.ALL.split(3);
  volatile List<BinaryAddress> owners = List.of();
  volatile Map<String, List<BinaryAddress>> racks = Map.of();
  volatile long clockCorrectionMillis;
  volatile double faultRate;
  volatile int leastDelayMillis;
  public volatile boolean ownerHeard;
  volatile boolean cutOff;
  volatile boolean relays;
  public volatile Predicate<Position> limited = _ -> false;
  volatile Duration limitedFor = Duration.ofSeconds(6);
  volatile CompletableFuture<Void> answering = CompletableFuture.completedFuture(null);
  volatile Function<SlotRange, CompletableFuture<Void>> answeringFor = _ -> answering;
  public volatile Predicate<Message.Append> down = _ -> false;

  volatile Problem whileDown = new Problem(503, "the disk is nearly full", Duration.ofSeconds(30));

  /// Whether the last row that was saved had a [GuessedSpeed].
  volatile boolean guessedSpeed;

  public FakeShards(long seed) {
    random = new Random(seed);
  }

  /// Keeps these slots' batches waiting, unsaved, until [#resume].
  public synchronized void stall(SlotRange slots) {
    stalled = slots;
  }

  public synchronized void resume() {
    stalled = null;
    queued.forEach(Runnable::run);
    queued.clear();
  }

  synchronized void splitOne() {
    List<SlotRange> next = new ArrayList<>(ranges);
    int index = random.nextInt(next.size());
    if (next.get(index).size() > 1) {
      next.addAll(index, next.remove(index).split(2));
      ranges = List.copyOf(next);
    }
  }

  public synchronized List<Position> saved() {
    return List.copyOf(saved);
  }

  @Override
  public synchronized List<SlotRange> ranges() {
    return ranges;
  }

  @Override
  public Cadence cadence() {
    return cadence;
  }

  @Override
  public long nowMillis() {
    return System.currentTimeMillis() + clockCorrectionMillis;
  }

  @Override
  public synchronized Message.Layout layout(String rack) {
    return new Message.Layout(
        ranges.stream()
            .map(slots -> new Message.Shard(slots, owners.get(slots.from() % owners.size())))
            .toList(),
        racks.getOrDefault(rack, List.of()));
  }

  @Override
  public synchronized CompletableFuture<Message.Saved> append(Message.Append batch) {
    if (stalled != null && stalled.overlaps(batch.slots())) {
      var turn = new CompletableFuture<Void>();
      queued.add(() -> turn.complete(null));
      return turn.thenCompose(_ -> append(batch));
    }
    if (down.test(batch)) {
      return CompletableFuture.failedFuture(whileDown);
    }
    BitSet refused = new BitSet();
    for (var row = PositionCursor.over(batch.rows()); row.next(); ) {
      refused.set(row.offset(), limited.test(row.toPosition()));
    }
    if (!refused.isEmpty()) {
      return CompletableFuture.failedFuture(
          new Problem(429, "at a limit", limitedFor).with("limit", "devices").concerning(refused));
    }
    if (!ranges.contains(batch.slots())
        || batch.batch() != nextBatch.getOrDefault(batch.stream(), 0L)) {
      return later(batch, WaypostException.MISDIRECTED);
    }
    if (random.nextDouble() < faultRate) {
      return later(batch, random.nextBoolean() ? 429 : 503);
    }
    nextBatch.put(batch.stream(), batch.batch() + 1);
    for (var row = PositionCursor.over(batch.rows()); row.next(); ) {
      saved.add(row.toPosition());
      guessedSpeed = GuessedSpeed.isMarked(row.speedDmps());
    }
    boolean answerLost = random.nextDouble() < faultRate;
    return later(batch, answerLost ? 503 : 200);
  }

  /// Answers after a random delay, so that answers overtake one another.
  private CompletableFuture<Message.Saved> later(Message.Append batch, int status) {
    return answeringFor
        .apply(batch.slots())
        .thenApplyAsync(
            _ -> {
              if (status != 200) {
                throw new WaypostException(status, "planted");
              }
              return new Message.Saved(relays, 0);
            },
            CompletableFuture.delayedExecutor(
                leastDelayMillis + random.nextInt(4), TimeUnit.MILLISECONDS));
  }

  @Override
  public boolean isOwnerHeard(SlotRange slots) {
    return ownerHeard;
  }

  @Override
  public boolean isCutOffFrom(SlotRange slots) {
    return cutOff;
  }
}
