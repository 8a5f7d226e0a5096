package dev.waypost.cluster.route;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.waypost.cluster.control.GroupPlacement;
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

/// Sends parcels to other nodes in rounds, as each node's [Pipe] lets them.
///
/// A message costs as much as judging dozens of positions, so the more nodes a round goes to, the
/// longer the next one gathers. An idle node sends at once. Thread-safe, and never blocks.
final class Bundles implements AutoCloseable {
  private static final Duration GATHER_PER_NODE = Duration.ofMillis(8);
  private static final Duration LONGEST_GATHER = Duration.ofMillis(100);

  /// A node that works has replied by now.
  private static final Duration SUSPICIOUS = Deliveries.REPLY_WITHIN.plusMillis(150);

  /// A carrier that is silent for this long is passed over, as a client would do.
  private static final Duration CARRIER_SILENCE = Duration.ofMillis(1_250);

  private static final Shards.Saved RELAYED = new Shards.Saved(true);

  private static final class Sent extends CompletableFuture<Shards.Saved> {
    final GroupPlacement shard;
    final Parcel parcel;
    final long atNanos = System.nanoTime();

    Sent(GroupPlacement shard, Parcel parcel) {
      this.shard = shard;
      this.parcel = parcel;
    }
  }

  /// One call. `bytes` is what its parcels weigh, or 0 if it only asks after them.
  private static final class Bundle {
    final NodeId to;
    final Pipe<Sent> pipe;
    final List<Sent> parcels;
    final int bytes;

    Bundle(NodeId to, Pipe<Sent> pipe, List<Sent> parcels, int bytes) {
      this.to = to;
      this.pipe = pipe;
      this.parcels = parcels;
      this.bytes = bytes;
    }
  }

  /// A parcel that is overdue, how long its node has answered nothing at all, and how much of that
  /// even a slow link would not explain.
  private record Overdue(Sent sent, NodeId to, long silentNanos, long unexplainedNanos) {}

  private final Peers peers;
  private final Directory directory;
  private final Postmarks postmarks;
  private final Consumer<NodeId> onCarrierFailure;
  private final Set<Bundle> unanswered = new HashSet<>();

  /// When a parcel for each shard was last seen waiting its turn, there or on the way.
  private final Map<String, Long> waitingNanos = new ConcurrentHashMap<>();

  private final ScheduledExecutorService rounds =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("relay").factory());

  private final Map<NodeId, Pipe<Sent>> pipes = new HashMap<>();
  private boolean roundPlanned;
  private long nextRoundNanos = System.nanoTime();

  Bundles(
      Peers peers, Directory directory, Consumer<NodeId> onCarrierFailure, Postmarks postmarks) {
    this.postmarks = postmarks;
    this.peers = peers;
    this.directory = directory;
    this.onCarrierFailure = onCarrierFailure;
  }

  /// Fails with [RefusedException].
  synchronized CompletableFuture<Shards.Saved> send(
      NodeId to, GroupPlacement shard, Parcel parcel) {
    if (!planRound()) {
      return CompletableFuture.failedFuture(RefusedException.notOwner(shard.slots()));
    }
    Sent sent = new Sent(shard, parcel);
    pipes.computeIfAbsent(to, _ -> new Pipe<>(each -> each.parcel, sent.atNanos)).add(sent);
    return sent;
  }

  /// Whether parcels for a shard are only waiting their turn, at its owner or on a link that moves.
  boolean areQueuedAt(String group, long nowNanos) {
    Long saidNanos = waitingNanos.get(group);
    return saidNanos != null && nowNanos - saidNanos < CARRIER_SILENCE.toNanos();
  }

  /// Gives up on parcels sent to an owner that has been replaced, as a frozen one never answers,
  /// and on those for a silent node. Those that lie behind others which are getting through stay.
  void abandonOverdue(long nowNanos) {
    overdue(nowNanos).forEach(each -> reconsider(each, nowNanos));
  }

  @Override
  public void close() {
    rounds.shutdown();
  }

  private synchronized List<Overdue> overdue(long nowNanos) {
    List<Overdue> open = new ArrayList<>();
    for (Bundle bundle : unanswered) {
      addOverdue(bundle.parcels, bundle.to, bundle.pipe, open, nowNanos);
    }
    pipes.values().removeIf(pipe -> pipe.isSpent(nowNanos));
    pipes.forEach(
        (to, pipe) -> {
          pipe.waiting().removeIf(Sent::isDone);
          addOverdue(pipe.waiting(), to, pipe, open, nowNanos);
        });
    return open;
  }

  private static void addOverdue(
      List<Sent> parcels, NodeId to, Pipe<Sent> pipe, List<Overdue> overdue, long nowNanos) {
    for (Sent sent : parcels) {
      if (!sent.isDone() && nowNanos - sent.atNanos > SUSPICIOUS.toNanos()) {
        long silentNanos = pipe.silentNanos(nowNanos);
        overdue.add(new Overdue(sent, to, silentNanos, silentNanos - pipe.timeToCarry().toNanos()));
      }
    }
  }

  private void reconsider(Overdue overdue, long nowNanos) {
    Sent sent = overdue.sent;
    boolean onward = sent.parcel.onward();
    boolean lost =
        onward
            ? overdue.silentNanos > CARRIER_SILENCE.toNanos()
            : overdue.unexplainedNanos > Deliveries.SILENCE.toNanos()
                || !directory.owner(sent.shard).equals(overdue.to);
    if (lost) {
      fail(sent, overdue.to, RefusedException.notOwner(sent.shard.slots()));
      return;
    }
    if (overdue.unexplainedNanos <= SUSPICIOUS.toNanos() && sent.parcel.rows().length > 0) {
      waitingNanos.put(sent.shard.group(), nowNanos);
    }
    if (overdue.silentNanos > SUSPICIOUS.toNanos() && !onward) {
      directory.doubtOwner(sent.shard);
    }
  }

  /// Returns false if this node is stopping.
  private boolean planRound() {
    try {
      if (!roundPlanned) {
        var _ = rounds.schedule(this::round, nextRoundNanos - System.nanoTime(), NANOSECONDS);
        roundPlanned = true;
      }
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }

  private void round() {
    List<Bundle> due = new ArrayList<>();
    long nowNanos;
    synchronized (this) {
      nowNanos = System.nanoTime();
      roundPlanned = false;
      int nodes = 0;
      for (var each : pipes.entrySet()) {
        Pipe<Sent> pipe = each.getValue();
        List<List<Sent>> taken =
            pipe.waiting().isEmpty()
                ? List.of()
                : pipe.take(group -> areQueuedAt(group, nowNanos), nowNanos);
        taken.forEach(
            parcels -> due.add(new Bundle(each.getKey(), pipe, parcels, pipe.bytesOf(parcels))));
        nodes += taken.isEmpty() ? 0 : 1;
      }
      nextRoundNanos =
          nowNanos + Math.min(LONGEST_GATHER.toNanos(), GATHER_PER_NODE.toNanos() * (nodes - 1));
    }
    for (Bundle bundle : due) {
      ByteWriter request = new ByteWriter(Long.BYTES + bundle.bytes);
      postmarks.begin(request);
      for (Sent sent : bundle.parcels) {
        sent.parcel.writeTo(request, NANOSECONDS.toMillis(nowNanos - sent.atNanos));
      }
      ask(bundle, Deliveries.DELIVER, request.toByteArray());
    }
  }

  private void ask(Bundle bundle, String method, byte[] request) {
    Duration timeout = begin(bundle);
    var _ =
        peers
            .call(bundle.to, method, request, timeout)
            .whenComplete(
                (reply, failure) -> {
                  List<Sent> behind = end(bundle, reply != null);
                  if (reply != null) {
                    onReply(bundle, new ByteReader(reply));
                  } else {
                    onFailure(bundle.to, bundle.parcels, failure);
                  }
                  onFailure(bundle.to, behind, failure);
                });
  }

  /// Returns how long the call may take.
  private synchronized Duration begin(Bundle bundle) {
    unanswered.add(bundle);
    return bundle.pipe.onCall(System.nanoTime())
        ? Deliveries.TIMEOUT
        : Deliveries.SILENCE.plus(bundle.pipe.timeToCarry());
  }

  /// Returns the parcels that have yet to leave, if they never will: a failure breaks their
  /// streams.
  private synchronized List<Sent> end(Bundle bundle, boolean answered) {
    unanswered.remove(bundle);
    bundle.pipe.onCallEnded(bundle.bytes, answered, System.nanoTime());
    List<Sent> waiting = bundle.pipe.waiting();
    if (waiting.isEmpty() || (answered && planRound())) {
      return List.of();
    }
    List<Sent> behind = List.copyOf(waiting);
    waiting.clear();
    return behind;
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
      ask(
          new Bundle(bundle.to, bundle.pipe, bundle.parcels, 0),
          Deliveries.OUTCOMES,
          new ByteWriter(Long.BYTES).i64(ticket).toByteArray());
    }
  }

  private void onFailure(NodeId to, List<Sent> parcels, @Nullable Throwable failure) {
    boolean busy = failure instanceof PeerException e && e.reason() == PeerException.Reason.BUSY;
    for (Sent sent : parcels) {
      if (!sent.isDone()) {
        fail(
            sent,
            to,
            busy
                ? new RefusedException(Reason.OVERLOADED, "too much is waiting for node " + to)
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
