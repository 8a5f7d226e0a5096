package dev.waypost.cluster.route;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.waypost.cluster.control.Placement;
import dev.waypost.cluster.owner.RefusedException;
import dev.waypost.cluster.owner.RefusedException.Reason;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.PeerException;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Sends parcels to other nodes in rounds, one call to each node in a round, in the order given.
///
/// A message costs as much as judging dozens of positions, so the more nodes a round goes to, the
/// longer the next one gathers. An idle node sends at once. Thread-safe, and never blocks.
final class Bundles implements AutoCloseable {
  private static final Duration GATHER_PER_NODE = Duration.ofMillis(8);
  private static final Duration LONGEST_GATHER = Duration.ofMillis(100);
  private static final int BUNDLE_BYTES = 1 << 20;
  private static final int PARCEL_HEADER_BYTES = 64;
  private static final int HEAVY_PARCEL_BYTES = 8 << 10;

  /// A node that works has replied by now.
  private static final Duration SUSPICIOUS = Deliveries.REPLY_WITHIN.plusMillis(150);

  /// A carrier that is silent for this long is passed over, as a client would do.
  private static final Duration CARRIER_SILENCE = Duration.ofMillis(1_250);

  private static final Shards.Saved RELAYED = new Shards.Saved(true);

  private static final class Sent extends CompletableFuture<Shards.Saved> {
    final Placement shard;
    final Parcel parcel;
    final long atNanos = System.nanoTime();

    Sent(Placement shard, Parcel parcel) {
      this.shard = shard;
      this.parcel = parcel;
    }
  }

  private static final class Bundle {
    final NodeId to;
    final List<Sent> parcels;
    volatile long askedNanos;

    Bundle(NodeId to, List<Sent> parcels) {
      this.to = to;
      this.parcels = parcels;
    }
  }

  private final Peers peers;
  private final Directory directory;
  private final Consumer<NodeId> onCarrierFailure;
  private final Set<Bundle> unanswered = ConcurrentHashMap.newKeySet();

  /// When each shard last said that a parcel was waiting its turn.
  private final Map<String, Long> waitingNanos = new ConcurrentHashMap<>();

  private final ScheduledExecutorService rounds =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("relay").factory());

  private Map<NodeId, List<Sent>> gathered = new HashMap<>();
  private long nextRoundNanos = System.nanoTime();

  Bundles(Peers peers, Directory directory, Consumer<NodeId> onCarrierFailure) {
    this.peers = peers;
    this.directory = directory;
    this.onCarrierFailure = onCarrierFailure;
  }

  /// Fails with [RefusedException].
  synchronized CompletableFuture<Shards.Saved> send(NodeId to, Placement shard, Parcel parcel) {
    if (gathered.isEmpty()) {
      try {
        var _ = rounds.schedule(this::round, nextRoundNanos - System.nanoTime(), NANOSECONDS);
      } catch (RejectedExecutionException _) {
        return CompletableFuture.failedFuture(RefusedException.notOwner(shard.slots()));
      }
    }
    Sent sent = new Sent(shard, parcel);
    gathered.computeIfAbsent(to, _ -> new ArrayList<>()).add(sent);
    return sent;
  }

  /// Whether a shard has just said that parcels from here are waiting their turn.
  boolean areQueuedAt(String group, long nowNanos) {
    Long saidNanos = waitingNanos.get(group);
    return saidNanos != null && nowNanos - saidNanos < CARRIER_SILENCE.toNanos();
  }

  /// Gives up on parcels sent to an owner that has been replaced, as a frozen one never answers,
  /// and on those that a silent carrier has.
  void abandonOverdue(long nowNanos) {
    for (Bundle bundle : unanswered) {
      long silentNanos = nowNanos - bundle.askedNanos;
      if (silentNanos > SUSPICIOUS.toNanos()) {
        bundle.parcels.stream()
            .filter(sent -> !sent.isDone())
            .forEach(sent -> reconsider(sent, bundle.to, silentNanos));
      }
    }
  }

  @Override
  public void close() {
    rounds.shutdown();
  }

  private void reconsider(Sent sent, NodeId to, long silentNanos) {
    if (sent.parcel.onward()
        ? silentNanos > CARRIER_SILENCE.toNanos()
        : !directory.owner(sent.shard).equals(to)) {
      fail(sent, to, RefusedException.notOwner(sent.shard.slots()));
    } else if (!sent.parcel.onward()) {
      directory.doubtOwner(sent.shard);
    }
  }

  private void round() {
    Map<NodeId, List<Sent>> due;
    synchronized (this) {
      due = gathered;
      gathered = new HashMap<>();
      nextRoundNanos =
          System.nanoTime()
              + Math.min(LONGEST_GATHER.toNanos(), GATHER_PER_NODE.toNanos() * (due.size() - 1));
    }
    due.forEach(this::dispatchLightFirst);
  }

  /// A reply waits a while for its slowest parcel, so a quiet stream does not travel with a flood.
  private void dispatchLightFirst(NodeId to, List<Sent> parcels) {
    Set<Long> heavy = new HashSet<>();
    for (Sent sent : parcels) {
      if (sent.parcel.rows().length > HEAVY_PARCEL_BYTES) {
        heavy.add(sent.parcel.stream());
      }
    }
    dispatch(to, parcels.stream().filter(sent -> !heavy.contains(sent.parcel.stream())).toList());
    dispatch(to, parcels.stream().filter(sent -> heavy.contains(sent.parcel.stream())).toList());
  }

  private void dispatch(NodeId to, List<Sent> parcels) {
    long nowNanos = System.nanoTime();
    for (int from = 0, end = 0; from < parcels.size(); from = end) {
      int bytes = 0;
      while (end < parcels.size() && bytes < BUNDLE_BYTES) {
        bytes += PARCEL_HEADER_BYTES + parcels.get(end++).parcel.rows().length;
      }
      Bundle bundle = new Bundle(to, parcels.subList(from, end));
      ByteWriter request = new ByteWriter(bytes);
      for (Sent sent : bundle.parcels) {
        sent.parcel.writeTo(request, NANOSECONDS.toMillis(nowNanos - sent.atNanos));
      }
      ask(bundle, Deliveries.DELIVER, request.toByteArray());
    }
  }

  private void ask(Bundle bundle, String method, byte[] request) {
    bundle.askedNanos = System.nanoTime();
    unanswered.add(bundle);
    var _ =
        peers
            .call(bundle.to, method, request, Deliveries.TIMEOUT)
            .whenComplete(
                (reply, failure) -> {
                  unanswered.remove(bundle);
                  if (reply != null) {
                    onReply(bundle, new ByteReader(reply));
                  } else {
                    onFailure(bundle, failure);
                  }
                });
  }

  private void onReply(Bundle bundle, ByteReader reply) {
    long ticket = reply.i64();
    boolean waiting = false;
    Map<Sent, RefusedException> refusals = new LinkedHashMap<>();
    for (Sent sent : bundle.parcels) {
      switch (reply.u8()) {
        case Deliveries.SAVED -> sent.complete(RELAYED);
        case Deliveries.WAITING -> {
          waiting |= !sent.isDone();
          waitingNanos.put(sent.shard.group(), System.nanoTime());
        }
        default -> {
          RefusedException refusal = RefusedException.readFrom(reply);
          directory.learn(SlotRange.readFrom(reply));
          if (!sent.parcel.onward() && !sent.isDone() && refusal.reason() == Reason.NOT_OWNER) {
            directory.doubtOwner(sent.shard);
          }
          refusals.put(sent, refusal);
        }
      }
    }
    refusals.forEach(
        (sent, refusal) ->
            sent.completeExceptionally(
                reply.hasMore() ? refusal.concerning(BitSet.valueOf(reply.blob())) : refusal));
    if (waiting) {
      ask(bundle, Deliveries.OUTCOMES, new ByteWriter(Long.BYTES).i64(ticket).toByteArray());
    }
  }

  private void onFailure(Bundle bundle, @Nullable Throwable failure) {
    boolean busy = failure instanceof PeerException e && e.reason() == PeerException.Reason.BUSY;
    for (Sent sent : bundle.parcels) {
      if (!sent.isDone()) {
        fail(
            sent,
            bundle.to,
            busy
                ? new RefusedException(
                    Reason.OVERLOADED, "too much is waiting for node " + bundle.to)
                : RefusedException.notOwner(sent.shard.slots()));
      }
    }
  }

  private void fail(Sent sent, NodeId to, RefusedException refusal) {
    if (sent.parcel.onward()) {
      onCarrierFailure.accept(to);
    } else {
      directory.doubtOwner(sent.shard);
    }
    sent.completeExceptionally(refusal);
  }
}
