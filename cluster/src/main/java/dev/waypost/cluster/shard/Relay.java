package dev.waypost.cluster.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.waypost.cluster.control.Placement;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.PeerException;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.shard.RefusedException.Reason;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Origin;
import dev.waypost.model.SlotRange;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Takes a batch to its shard's owner, here or one hop away. Never blocks.
///
/// ```
/// request: text group | slots | i64 stream | varint batch | origin | rows
/// reply:   nothing if saved, else the refusal and, if the node holds the shard, its slots
/// ```
final class Relay {
  private static final String METHOD = "shard.append";
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration SUSPICIOUS = Duration.ofMillis(300);
  private static final Shards.Saved HERE = new Shards.Saved(false);
  private static final Shards.Saved RELAYED = new Shards.Saved(true);

  private static final class Sent extends CompletableFuture<Shards.Saved> {
    final Placement shard;
    final NodeId to;
    final long atNanos = System.nanoTime();

    Sent(Placement shard, NodeId to) {
      this.shard = shard;
      this.to = to;
    }
  }

  private final Peers peers;
  private final Directory directory;
  private final Function<String, @Nullable Shard> local;
  private final Set<Sent> unanswered = ConcurrentHashMap.newKeySet();

  Relay(Peers peers, Directory directory, Function<String, @Nullable Shard> local) {
    this.peers = peers;
    this.directory = directory;
    this.local = local;
    peers.register(METHOD, this::receive);
  }

  CompletableFuture<Shards.Saved> append(
      SlotRange slots, long stream, long batch, Origin origin, byte[] rows) {
    if (directory.ranges().isEmpty()) {
      return failedFuture(RefusedException.notOwner(slots));
    }
    Placement shard = directory.map().at(slots.from());
    Shard replica = local.apply(shard.group());
    Owner owner = replica == null ? null : replica.owner();
    if (owner != null) {
      return owner.append(slots, stream, batch, origin, rows).thenApply(_ -> HERE);
    }
    ByteWriter head = new ByteWriter(64).text(shard.group());
    slots.writeTo(head);
    origin.writeTo(head.i64(stream).varint(batch));
    byte[] request =
        new ByteWriter(head.size() + rows.length)
            .raw(head.array(), 0, head.size())
            .raw(rows)
            .array();
    Sent sent = new Sent(shard, directory.owner(shard));
    unanswered.add(sent);
    var _ =
        peers
            .call(sent.to, METHOD, request, TIMEOUT)
            .whenComplete((reply, failure) -> onReply(sent, reply, failure));
    return sent;
  }

  /// Gives up on batches sent to an owner that has been replaced, as a frozen one never answers.
  void abandonOverdue() {
    long now = System.nanoTime();
    Set<String> doubted = new HashSet<>();
    for (Sent sent : unanswered) {
      if (now - sent.atNanos > SUSPICIOUS.toNanos()) {
        if (!directory.owner(sent.shard).equals(sent.to)) {
          sent.completeExceptionally(RefusedException.notOwner(sent.shard.slots()));
        } else if (doubted.add(sent.shard.group())) {
          directory.doubtOwner(sent.shard);
        }
      }
    }
    unanswered.removeIf(Sent::isDone);
  }

  private void onReply(Sent sent, byte @Nullable [] reply, @Nullable Throwable failure) {
    unanswered.remove(sent);
    if (reply != null && reply.length == 0) {
      sent.complete(RELAYED);
      return;
    }
    RefusedException refusal = RefusedException.notOwner(sent.shard.slots());
    if (reply != null) {
      ByteReader in = new ByteReader(reply);
      refusal = RefusedException.readFrom(in);
      if (in.hasMore()) {
        directory.learn(SlotRange.readFrom(in));
      }
    } else if (cause(failure) instanceof PeerException e
        && e.reason() == PeerException.Reason.BUSY) {
      refusal = new RefusedException(Reason.OVERLOADED, "too much is waiting for node " + sent.to);
    }
    if (refusal.reason() != Reason.HOLE) {
      directory.doubtOwner(sent.shard);
    }
    sent.completeExceptionally(refusal);
  }

  private CompletableFuture<byte[]> receive(byte[] request) {
    ByteReader in = new ByteReader(request);
    Shard replica = local.apply(in.text());
    SlotRange slots = SlotRange.readFrom(in);
    Owner owner = replica == null ? null : replica.owner();
    if (owner == null) {
      return completedFuture(refusal(RefusedException.notOwner(slots), replica));
    }
    return owner
        .append(slots, in.i64(), in.varint(), Origin.readFrom(in), in.raw(in.remaining()))
        .handle(
            (_, failure) ->
                cause(failure) instanceof RefusedException e
                    ? refusal(e, replica)
                    : saved(failure));
  }

  private static byte[] saved(@Nullable Throwable failure) {
    if (failure != null) {
      throw new CompletionException(failure);
    }
    return new byte[0];
  }

  private static byte[] refusal(RefusedException refusal, @Nullable Shard replica) {
    ByteWriter out = refusal.writeTo(new ByteWriter());
    if (replica != null) {
      replica.slots().writeTo(out);
    }
    return out.toByteArray();
  }

  private static @Nullable Throwable cause(@Nullable Throwable failure) {
    return failure instanceof CompletionException ? failure.getCause() : failure;
  }
}
