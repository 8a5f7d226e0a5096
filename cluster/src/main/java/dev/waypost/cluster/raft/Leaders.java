package dev.waypost.cluster.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.PeerException;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Finds the leaders of groups, held here or not, and calls them.
public final class Leaders {
  private static final Duration RETRY = Duration.ofMillis(40);
  private static final Duration RECHECK = Duration.ofMillis(250);

  /// Longer than a failover. After that, a search slows down in step with its age.
  private static final Duration EAGER_FOR = Duration.ofMillis(1_500);

  private static final Duration SLOWEST_RETRY = Duration.ofMillis(500);

  private static final int ANSWERED = 0;
  private static final int NOT_LEADER = 1;

  /// A node that led a group in `term`, and may still.
  public record Hint(NodeId node, long term) {}

  /// Runs on a virtual thread of the leader.
  @FunctionalInterface
  public interface Handler {
    CompletableFuture<byte[]> handle(RaftGroup group, byte[] request);
  }

  /// The questions about one group that have followed one another with no news.
  private record Search(@Nullable Hint doubted, long beganNanos, long askedNanos) {}

  private final Peers peers;
  private final LeaderInquiries inquiries;
  private final Function<String, @Nullable RaftGroup> local;
  private final Map<String, Hint> hints = new ConcurrentHashMap<>();
  private final Map<String, Search> searches = new ConcurrentHashMap<>();

  Leaders(Peers peers, LeaderInquiries inquiries, Function<String, @Nullable RaftGroup> local) {
    this.peers = peers;
    this.inquiries = inquiries;
    this.local = local;
  }

  /// The leader of the latest term heard of. Never blocks.
  public @Nullable Hint hint(String group) {
    RaftGroup held = local.apply(group);
    Replica replica = held == null ? null : held.running();
    if (replica != null) {
      ReplicaStanding own = replica.standing();
      Hint known = hints.get(group);
      // Asked on every call, so it must not outvote what the other replicas answer.
      if (known == null || known.term() < own.term()) {
        learn(group, own);
      }
    }
    return hints.get(group);
  }

  /// Asks the replicas who leads, less and less often while that brings no news. [#hint] shows what
  /// they answer.
  public void refresh(String group, List<NodeId> replicas) {
    long now = System.nanoTime();
    Hint known = hints.get(group);
    Search last = searches.get(group);
    boolean goesOn =
        last != null
            && Objects.equals(last.doubted(), known)
            && now - last.askedNanos() < EAGER_FOR.toNanos();
    long beganNanos = last != null && goesOn ? last.beganNanos() : now;
    if (last != null && now - last.askedNanos() < retryAfter(now - beganNanos).toNanos()) {
      return;
    }
    searches.put(group, new Search(known, beganNanos, now));
    if (known != null && !replicas.contains(known.node())) {
      // After an override, the terms of nodes that were given up mean nothing.
      hints.remove(group, known);
    }
    Wire wire = new Wire(peers, inquiries, group, Shunned.NOBODY);
    for (NodeId node : replicas) {
      var _ = wire.standingOf(Wire.anyOn(node)).thenAccept(standing -> learn(group, standing));
    }
  }

  private static Duration retryAfter(long searchedNanos) {
    return Duration.ofNanos(
        Math.clamp(
            (searchedNanos - EAGER_FOR.toNanos()) / 8, RETRY.toNanos(), SLOWEST_RETRY.toNanos()));
  }

  /// Whether one of these replicas says within half a second that it leads.
  public CompletableFuture<Boolean> isLed(String group, List<NodeId> replicas) {
    Wire wire = new Wire(peers, inquiries, group, Shunned.NOBODY);
    CompletableFuture<Boolean> led = new CompletableFuture<>();
    var _ =
        CompletableFuture.allOf(
                replicas.stream()
                    .map(
                        node ->
                            wire.standingOf(Wire.anyOn(node))
                                .thenApply(
                                    said -> node.equals(said.leader()) && led.complete(true)))
                    .toArray(CompletableFuture[]::new))
            .whenComplete((_, _) -> led.complete(false));
    return led.completeOnTimeout(false, 2 * RECHECK.toNanos(), NANOSECONDS);
  }

  /// Within a term the latest word counts, since a replica can name the wrong node for a moment:
  /// the old leader while its term rises, or a candidate that it is about to vote for.
  private void learn(String group, ReplicaStanding standing) {
    if (standing.leader() != null) {
      Hint heard = new Hint(standing.leader(), standing.term());
      if (!heard.equals(hints.get(group))) {
        hints.merge(group, heard, (old, _) -> heard.term() >= old.term() ? heard : old);
      }
    }
  }

  void serve(String method, Handler handler) {
    peers.register(
        method,
        bytes -> {
          ByteReader in = new ByteReader(bytes);
          RaftGroup group = local.apply(in.text());
          if (group == null || !group.isLeader()) {
            return completedFuture(new byte[] {NOT_LEADER});
          }
          return completedFuture(group)
              .thenComposeAsync(g -> handler.handle(g, in.raw(in.remaining())), RaftHost.BACKGROUND)
              .handle(Leaders::reply);
        });
  }

  private static byte[] reply(byte @Nullable [] answer, @Nullable Throwable failure) {
    if (answer != null) {
      return new ByteWriter(answer.length + 1).u8(ANSWERED).raw(answer).array();
    }
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof NotLeaderException) {
        return new byte[] {NOT_LEADER};
      }
    }
    throw failure instanceof CompletionException e ? e : new CompletionException(failure);
  }

  CompletableFuture<byte[]> call(
      String group, List<NodeId> replicas, String method, byte[] request, Duration timeout) {
    byte[] bytes = new ByteWriter(request.length + 32).text(group).raw(request).toByteArray();
    long beganNanos = System.nanoTime();
    long deadline = beganNanos + timeout.toNanos();
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            while (System.nanoTime() - deadline < 0) {
              Hint leader = hint(group);
              byte[] answer =
                  leader == null ? null : attempt(group, replicas, leader, method, bytes, deadline);
              if (answer != null) {
                return answer;
              }
              refresh(group, replicas);
              Duration retry = retryAfter(System.nanoTime() - beganNanos);
              Thread.sleep(leader == null ? retry.dividedBy(8) : retry);
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
          throw new NotLeaderException(group + " has no leader that answers, among " + replicas);
        },
        RaftHost.BACKGROUND);
  }

  /// Gives up on a silent node as soon as there is news of another leader or term.
  private byte @Nullable [] attempt(
      String group, List<NodeId> replicas, Hint leader, String method, byte[] bytes, long deadline)
      throws InterruptedException {
    CompletableFuture<byte[]> call =
        peers.callBulk(
            leader.node(), method, bytes, Duration.ofNanos(deadline - System.nanoTime()));
    while (true) {
      try {
        ByteReader reply = new ByteReader(call.get(RECHECK.toNanos(), NANOSECONDS));
        return reply.u8() == ANSWERED ? reply.raw(reply.remaining()) : null;
      } catch (ExecutionException e) {
        if (e.getCause() instanceof PeerException failure
            && failure.reason() == PeerException.Reason.FAILED) {
          throw failure;
        }
        return null;
      } catch (TimeoutException e) {
        Hint now = hint(group);
        if (now != null && !now.equals(leader)) {
          return null;
        }
        refresh(group, replicas);
      }
    }
  }
}
