package dev.waypost.cluster.route;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.NotLeaderException;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.route.Shards.Answer;
import dev.waypost.cluster.route.Shards.Freshness;
import dev.waypost.cluster.route.Shards.Handler;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Columns;
import dev.waypost.model.SlotRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Named questions to shard owners, wherever they are and however they split meanwhile.
///
/// ```
/// request: text name | varint slot | body
/// reply:   the shard's slots | body, if they include the slot
/// ```
///
/// A question for many shards goes down a tree, so that no node calls more than a few dozen others.
final class Questions {
  private static final String METHOD = "shard.ask";

  /// Has a shard's owner put a question to a range of shards that begins with its own.
  private static final String PASS_ON = "pass-on";

  private record Served(Freshness freshness, Handler handler) {}

  private final RaftHost raft;
  private final Directory directory;
  private final Function<String, @Nullable Shard> local;
  private final Map<String, Served> served = new ConcurrentHashMap<>();

  Questions(RaftHost raft, Directory directory, Function<String, @Nullable Shard> local) {
    this.raft = raft;
    this.directory = directory;
    this.local = local;
    raft.serveOnLeader(METHOD, (group, request) -> completedFuture(answer(group, request)));
    serve(PASS_ON, Freshness.COMMITTED, (_, request) -> passOn(new ByteReader(request)));
  }

  void serve(String name, Freshness freshness, Handler handler) {
    if (served.putIfAbsent(name, new Served(freshness, handler)) != null) {
      throw new IllegalStateException(name + " is already served");
    }
  }

  CompletableFuture<Answer> ask(int slot, String name, byte[] body, long deadlineNanos) {
    if (directory.ranges().isEmpty()) {
      return failedFuture(new NotLeaderException("this node has not learned of the shards yet"));
    }
    GroupPlacement shard = directory.map().at(slot);
    byte[] request =
        new ByteWriter(body.length + 32).text(name).varint(slot).raw(body).toByteArray();

    return sendToOwner(shard, request, deadlineNanos)
        .thenCompose(
            reply -> {
              ByteReader in = new ByteReader(reply);
              SlotRange slots = SlotRange.readFrom(in);
              directory.learn(slots);
              return slots.contains(slot)
                  ? completedFuture(new Answer(slots, in.raw(in.remaining())))
                  : ask(slot, name, body, deadlineNanos);
            });
  }

  CompletableFuture<List<Answer>> askAll(
      SlotRange range, String name, byte[] body, long deadlineNanos) {
    List<SlotRange> parts =
        directory.ranges().isEmpty()
            ? List.of(range)
            : directory.map().overlapping(range).stream()
                .map(GroupPlacement::slots)
                .map(range::shared)
                .toList();
    List<CompletableFuture<List<Answer>>> asked =
        parts.size() <= Columns.DIRECT_SHARDS
            ? parts.stream().map(part -> askPart(part, name, body, deadlineNanos)).toList()
            : parts.stream()
                .gather(Gatherers.windowFixed((int) Math.sqrt(parts.size())))
                .map(some -> new SlotRange(some.getFirst().from(), some.getLast().to()))
                .map(branch -> askBranch(branch, name, body, deadlineNanos))
                .toList();
    return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> asked.stream().flatMap(part -> part.resultNow().stream()).toList());
  }

  private CompletableFuture<byte[]> sendToOwner(
      GroupPlacement shard, byte[] request, long deadlineNanos) {
    Duration left = Duration.ofNanos(deadlineNanos - System.nanoTime());
    return raft.callLeader(shard.group(), shard.holders(), METHOD, request, left);
  }

  private CompletableFuture<List<Answer>> askBranch(
      SlotRange branch, String name, byte[] body, long deadlineNanos) {
    ByteWriter request = new ByteWriter();
    branch.writeTo(request);
    request.text(name).blob(body).signed(deadlineNanos - System.nanoTime());
    return ask(branch.from(), PASS_ON, request.toByteArray(), deadlineNanos)
        .thenApply(
            reply -> {
              List<Answer> answers = new ArrayList<>();
              for (ByteReader in = new ByteReader(reply.bytes()); in.hasMore(); ) {
                answers.add(new Answer(SlotRange.readFrom(in), in.blob()));
              }
              return answers;
            });
  }

  private byte[] passOn(ByteReader in) {
    ByteWriter out = new ByteWriter();
    var asked =
        askAll(SlotRange.readFrom(in), in.text(), in.blob(), System.nanoTime() + in.signed());
    for (Answer answer : Peers.await(asked)) {
      answer.slots().writeTo(out);
      out.blob(answer.bytes());
    }
    return out.toByteArray();
  }

  private CompletableFuture<List<Answer>> askPart(
      SlotRange part, String name, byte[] body, long deadlineNanos) {
    return ask(part.from(), name, body, deadlineNanos)
        .thenCompose(
            first ->
                first.slots().to() >= part.to()
                    ? completedFuture(List.of(first))
                    : askAll(
                            new SlotRange(first.slots().to(), part.to()), name, body, deadlineNanos)
                        .thenApply(
                            rest -> Stream.concat(Stream.of(first), rest.stream()).toList()));
  }

  /// Runs on a virtual thread. An answer that straddles a split or a restart is thrown away.
  private byte[] answer(RaftGroup group, byte[] request) {
    ByteReader in = new ByteReader(request);
    String name = in.text();
    int slot = in.count();
    Served question = served.get(name);
    Shard shard = local.apply(group.name());
    if (shard == null || question == null) {
      throw new NotLeaderException(group.name() + " does not answer " + name + " yet");
    }
    if (question.freshness() == Freshness.CURRENT
        || (question.freshness() == Freshness.UNOPPOSED && !group.isUnopposed())) {
      Peers.await(group.barrier());
    }
    SlotRange slots = shard.slots();
    ByteWriter reply = new ByteWriter();
    slots.writeTo(reply);
    if (slots.contains(slot)) {
      try {
        reply.raw(question.handler().answer(shard, in.raw(in.remaining())));
      } catch (Exception e) {
        throw isUnchanged(shard, slots) ? new CompletionException(e) : changed(group);
      }
    }
    if (!isUnchanged(shard, slots)) {
      throw changed(group);
    }
    return reply.toByteArray();
  }

  private boolean isUnchanged(Shard shard, SlotRange slots) {
    // A split narrows the history first, then the slots, and the engine last.
    return shard.equals(local.apply(shard.group())) && shard.history().slots().equals(slots);
  }

  private static NotLeaderException changed(RaftGroup group) {
    return new NotLeaderException(group.name() + " changed while it answered");
  }
}
