package dev.waypost.cluster.query;

import dev.waypost.cluster.control.Placement;
import dev.waypost.cluster.control.ShardMap;
import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/// Puts typed questions to the shards that hold a range of slots. Each answer says which slots it
/// covers, so every slot is answered for exactly once, also while shards split.
public final class Scatter {
  private static final int SHARDS_AT_ONCE = 64;

  /// Answers for `slots`, all of which the replica holds.
  @FunctionalInterface
  public interface Handler<Q, R> {
    R answer(ShardQueries.View replica, SlotRange slots, Q question) throws IOException;
  }

  public record Answer<R>(SlotRange slots, R value) {}

  private record Asked<R>(SlotRange slots, CompletableFuture<Answer<R>> answer) {}

  private final ShardQueries shards;
  private final Supplier<ShardMap> shardMap;

  public Scatter(ShardQueries shards, Supplier<ShardMap> shardMap) {
    this.shards = shards;
    this.shardMap = shardMap;
  }

  public <Q, R> void serve(Method<Q, R> method, Handler<Q, R> handler) {
    shards.serve(
        method.name(),
        (replica, request) -> {
          var in = new ByteReader(request);
          SlotRange slots = ShardQueries.heldPart(replica.history(), SlotRange.readFrom(in));
          R value = handler.answer(replica, slots, Json.read(in.blob(), method.requestType()));
          if (!replica.history().slots().contains(slots)) {
            throw new IOException("the shard split while it was answering");
          }
          return frame(slots, value);
        });
  }

  /// Asks the shard that has the first of these slots. Its answer may cover only some of them.
  public <Q, R> Answer<R> first(SlotRange slots, Method<Q, R> method, Q question) {
    return await(ask(slots, method, question));
  }

  /// Asks the shard that has this slot.
  public <Q, R> R at(int slot, Method<Q, R> method, Q question) {
    return first(new SlotRange(slot, slot + 1), method, question).value();
  }

  /// Asks every shard, many at a time. The answers come in no particular order.
  public <Q, R> List<Answer<R>> all(Method<Q, R> method, Q question) {
    Deque<SlotRange> unasked =
        new ArrayDeque<>(shardMap.get().all().stream().map(Placement::slots).toList());
    Deque<Asked<R>> asked = new ArrayDeque<>();
    List<Answer<R>> answers = new ArrayList<>();
    while (!unasked.isEmpty() || !asked.isEmpty()) {
      while (!unasked.isEmpty() && asked.size() < SHARDS_AT_ONCE) {
        asked.add(ask(unasked.remove(), method, question));
      }
      Asked<R> oldest = asked.remove();
      Answer<R> answer = await(oldest);
      answers.add(answer);
      if (answer.slots().to() < oldest.slots().to()) {
        unasked.add(new SlotRange(answer.slots().to(), oldest.slots().to()));
      }
    }
    return answers;
  }

  private <Q, R> Asked<R> ask(SlotRange slots, Method<Q, R> method, Q question) {
    return new Asked<>(
        slots,
        shards
            .ask(slots.from(), method.name(), frame(slots, question))
            .thenApply(ByteReader::new)
            .thenApplyAsync(
                in ->
                    new Answer<>(SlotRange.readFrom(in), Json.read(in.blob(), method.replyType())),
                Thread::startVirtualThread));
  }

  private static <R> Answer<R> await(Asked<R> asked) {
    try {
      return asked.answer().join();
    } catch (CompletionException e) {
      throw new UnansweredException(asked.slots(), Peers.messageOf(e));
    }
  }

  private static byte[] frame(SlotRange slots, Object value) {
    var out = new ByteWriter();
    slots.writeTo(out);
    return out.blob(Json.write(value)).toByteArray();
  }
}
