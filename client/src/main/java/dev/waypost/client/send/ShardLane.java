package dev.waypost.client.send;

import dev.waypost.client.WaypostException;
import dev.waypost.model.SlotRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// One sender's rows for one shard, oldest first, from `add` until they are acknowledged.
///
/// Batches travel in a numbered stream, of which the shard takes only an unbroken prefix. After any
/// doubt the stream is abandoned, and a new one starts again at the oldest unacknowledged batch.
/// What is left of the old stream may still be saved, but both are in order and the new one starts
/// no later than the first unsaved row, so no row's first copy overtakes another's.
///
/// Guarded by the sender's lock.
final class ShardLane {
  private static final int MAX_IN_FLIGHT = 16;
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final long MAX_BACK_OFF_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /// A lane that has had no answer for this long is stopped.
  private static final long STOPPED_NANOS = TimeUnit.SECONDS.toNanos(5);

  /// What is saved ahead of a batch that has waited less is ordinary traffic, and no queue.
  private static final long QUEUED_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Flight(Batch batch, CompletableFuture<?> answer) {}

  /// What a lane needs from its sender. Outcomes are reported only after the lock is released.
  interface Owner {
    void wake();

    void saved(Batch batch);

    void retrying(WaypostException cause);

    void failed(List<Batch> batches, WaypostException cause);
  }

  /// Has the first say on a batch that has failed.
  @FunctionalInterface
  interface Diversion {
    /// Returns whether it has dealt with the failure.
    boolean takes(Batch batch, WaypostException cause, long nowNanos);
  }

  private final SlotRange slots;
  private final Diversion diversion;
  private final Transport transport;
  private final long patienceNanos;
  private final long mostInFlightBytes;
  private final Owner owner;

  private final ArrayDeque<Batch> queued = new ArrayDeque<>();
  private final OpenBatch open = new OpenBatch(queued::add);
  private final ArrayDeque<Flight> inFlight = new ArrayDeque<>();

  private Transport.@Nullable Route route;
  private long bytes;
  private long inFlightBytes;
  private long stream;
  private long nextBatch;
  private int window = MAX_IN_FLIGHT;
  private int failures;
  private boolean waiting;
  private boolean hasSaved;
  private boolean operatorRefused;
  private long progressNanos;
  private long heardNanos;
  private long resumeNanos = System.nanoTime();

  ShardLane(SlotRange slots, Transport transport, SendPolicy policy, Owner owner) {
    this(slots, transport, policy, Window.unbounded(), owner, (_, _, _) -> false);
  }

  ShardLane(
      SlotRange slots,
      Transport transport,
      SendPolicy policy,
      Window room,
      Owner owner,
      Diversion diversion) {
    mostInFlightBytes = room.mostInFlightBytes();
    this.slots = slots;
    this.diversion = diversion;
    this.transport = transport;
    this.patienceNanos = TimeUnit.NANOSECONDS.convert(policy.patience());
    this.owner = owner;
  }

  void add(byte[] rows, int offset, int length, Receipt receipt) {
    open.add(rows, offset, length, receipt);
    bytes += length;
  }

  /// Those of all its rows.
  long bytes() {
    return bytes;
  }

  boolean hasSaved() {
    return hasSaved;
  }

  boolean isStopped(long nowNanos) {
    return waiting && nowNanos - progressNanos > STOPPED_NANOS;
  }

  /// Returns whether it has nothing left to send, and could send a batch now.
  boolean wantsMore(long nowNanos) {
    return !hasUnsent() && maySend(nowNanos);
  }

  /// Returns whether some rows have yet to be sent for the first time or again.
  boolean hasUnsent() {
    return !open.isEmpty() || !queued.isEmpty();
  }

  boolean awaitsAnswerOrRetry() {
    return !inFlight.isEmpty() || !queued.isEmpty();
  }

  /// Returns whether it holds nothing, and would send a new row at once.
  boolean isIdle(long nowNanos) {
    return !hasUnsent() && inFlight.isEmpty() && nowNanos - resumeNanos >= 0;
  }

  /// Takes in answers and sends what may be sent. Rows short of a full batch leave only if `round`.
  void advance(long nowNanos, boolean round) {
    collectAnswers(nowNanos);
    if (route != null) {
      long silentNanos = inFlight.isEmpty() ? 0 : nowNanos - heardNanos;
      if (route.movedUp() && silentNanos > QUEUED_NANOS) {
        progressNanos = nowNanos;
      }
      if (silentNanos > patienceNanos && nowNanos - progressNanos > patienceNanos) {
        retry(
            nowNanos,
            new WaypostException(WaypostException.UNAVAILABLE, "shard " + slots + " is silent"));
      } else if (route.superseded(silentNanos > STALL_NANOS) || route.retired()) {
        // A node that lives will answer. Sending again is quicker, but only worth it for a few
        // rows.
        if (inFlightBytes > OpenBatch.FULL_BYTES) {
          return;
        }
        abandonStream();
        failures = 0; // Or it would take a detour again, and leave that too before any answer.
      }
    }
    while (maySend(nowNanos)) {
      if (round && queued.isEmpty()) {
        open.seal();
      }
      if (queued.isEmpty()) {
        return;
      }
      dispatch(takeQueued(), nowNanos);
    }
  }

  /// Nothing is taken after a batch that was refused, though those before it may yet be saved.
  private boolean maySend(long nowNanos) {
    return nowNanos - resumeNanos >= 0
        && inFlight.size() < window
        && inFlightBytes < mostInFlightBytes
        && (inFlight.isEmpty() || !inFlight.getLast().answer().isCompletedExceptionally());
  }

  /// Joins small batches that are to be sent again. A new stream starts with one batch in flight,
  /// and a lane that went on with a round's rows in each would be slow to catch up.
  private Batch takeQueued() {
    List<Batch> taken = new ArrayList<>(List.of(queued.remove()));
    for (int length = taken.getFirst().rows().length;
        fitsNext(taken.getFirst(), length);
        length += taken.getLast().rows().length) {
      taken.add(queued.remove());
    }
    return Batch.join(taken);
  }

  private boolean fitsNext(Batch first, int length) {
    return !queued.isEmpty()
        && length + queued.element().rows().length <= OpenBatch.FULL_BYTES
        && OpenBatch.isNear(first.parts().getFirst(), queued.element().parts().getLast().receipt());
  }

  /// Removes and returns every unacknowledged batch, oldest first.
  List<Batch> drain() {
    abandonStream();
    waiting = false;
    return takeUnsent();
  }

  /// Removes and returns the batches that are not in flight, oldest first.
  List<Batch> takeUnsent() {
    open.seal();
    List<Batch> batches = List.copyOf(queued);
    queued.clear();
    bytes -= Batch.bytesOf(batches);
    return batches;
  }

  private void queue(List<Batch> batches) {
    queued.addAll(batches);
    bytes += Batch.bytesOf(batches);
  }

  /// Gives an empty lane batches that are to be sent again at once.
  void startOver(List<Batch> batches) {
    queue(batches);
    window = 1;
  }

  /// Gives an empty lane batches that have just been refused.
  void takeRefused(List<Batch> batches, WaypostException cause, long nowNanos) {
    queue(batches);
    waiting = !batches.isEmpty();
    progressNanos = nowNanos;
    retry(nowNanos, cause);
  }

  /// While its operator is refused, its patience runs only from then. To end a sender that serves
  /// others would hold them up.
  void bearRefusalsFrom(long nanos) {
    if (operatorRefused && nanos - progressNanos > 0) {
      progressNanos = nanos;
    }
  }

  private void collectAnswers(long nowNanos) {
    while (!inFlight.isEmpty() && inFlight.element().answer().isDone()) {
      CompletableFuture<?> answer = inFlight.element().answer();
      if (answer.isCompletedExceptionally()) {
        WaypostException cause = WaypostException.from(answer.exceptionNow());
        Batch batch = inFlight.element().batch();
        Set<Receipt> refused = batch.sendsAt(transport.refusedRows(cause));
        if (!refused.isEmpty()) {
          failOnly(refused, cause);
        } else if (!diversion.takes(batch, cause, nowNanos)) {
          retry(nowNanos, cause);
        }
        return;
      }
      Batch saved = inFlight.remove().batch();
      bytes -= saved.rows().length;
      inFlightBytes -= saved.rows().length;
      owner.saved(saved);
      hasSaved = true;
      window = Math.clamp(window + (route != null && route.crowded() ? -1 : 1), 1, MAX_IN_FLIGHT);
      failures = 0;
      operatorRefused = false;
      progressNanos = nowNanos;
      heardNanos = nowNanos;
      waiting = !inFlight.isEmpty();
    }
  }

  /// Fails all that it holds of these sends, and starts again with the rest.
  private void failOnly(Set<Receipt> refused, WaypostException cause) {
    for (Batch batch : drain()) {
      Map<Boolean, List<Batch>> byRefusal =
          batch.split().stream()
              .collect(Collectors.partitioningBy(piece -> refused.containsAll(piece.receipts())));
      owner.failed(byRefusal.getOrDefault(true, List.of()), cause);
      queue(byRefusal.getOrDefault(false, List.of()));
    }
    window = 1;
  }

  private void retry(long nowNanos, WaypostException cause) {
    operatorRefused = cause.operator() != null;
    long backOffNanos = Math.min(MAX_BACK_OFF_NANOS, failures * MAX_BACK_OFF_NANOS / 8);
    long pauseNanos =
        cause.retryAfter().toNanos() + ThreadLocalRandom.current().nextLong(backOffNanos + 1);
    if (!cause.isTransient() || nowNanos - progressNanos + pauseNanos > patienceNanos) {
      owner.failed(drain(), cause);
      return;
    }
    abandonStream();
    owner.retrying(cause);
    resumeNanos = nowNanos + pauseNanos;
    window = 1;
    if (cause.status() != WaypostException.OVERLOADED) {
      failures++;
    }
  }

  private void abandonStream() {
    route = null;
    inFlightBytes = 0;
    while (!inFlight.isEmpty()) {
      queued.addFirst(inFlight.removeLast().batch());
    }
  }

  private void dispatch(Batch batch, long nowNanos) {
    if (route == null) {
      route = transport.route(slots, failures);
      stream = ThreadLocalRandom.current().nextLong();
      nextBatch = 0;
    }
    if (!waiting) {
      waiting = true;
      progressNanos = nowNanos;
    }
    if (inFlight.isEmpty()) {
      heardNanos = nowNanos;
    }
    CompletableFuture<?> answer;
    try {
      long ageMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - batch.sealedNanos());
      answer =
          route.append(
              stream, nextBatch++, Math.clamp(ageMillis, 0, Integer.MAX_VALUE), batch.rows());
    } catch (RuntimeException e) {
      answer = CompletableFuture.failedFuture(e);
    }
    inFlight.add(new Flight(batch, answer));
    inFlightBytes += batch.rows().length;
    var _ = answer.whenComplete((_, _) -> owner.wake());
  }
}
