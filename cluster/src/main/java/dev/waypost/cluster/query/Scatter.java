package dev.waypost.cluster.query;

import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.shard.Shards;
import dev.waypost.model.SlotRange;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/// Typed, blocking questions to shard owners that have confirmed that they are current.
public record Scatter(Shards shards, Duration timeout) {
  @FunctionalInterface
  public interface Handler<Q, R> {
    R answer(Shard shard, Q question) throws Exception;
  }

  /// `slots` are the answering shard's.
  public record Answer<R>(SlotRange slots, R value) {}

  public <Q, R> void serve(Method<Q, R> method, Handler<Q, R> handler) {
    shards.serve(
        method.name(),
        Shards.Freshness.CURRENT,
        (shard, question) ->
            Json.write(handler.answer(shard, Json.read(question, method.requestType()))));
  }

  /// Asks the shard that has this slot.
  public <Q, R> Answer<R> at(int slot, Method<Q, R> method, Q question) {
    Shards.Answer answer = await(shards.ask(slot, method.name(), Json.write(question), timeout));
    return new Answer<>(answer.slots(), Json.read(answer.bytes(), method.replyType()));
  }

  /// Asks every shard.
  public <Q, R> List<R> all(Method<Q, R> method, Q question) {
    return await(shards.askAll(SlotRange.ALL, method.name(), Json.write(question), timeout))
        .stream()
        .map(answer -> Json.read(answer.bytes(), method.replyType()))
        .toList();
  }

  private static <T> T await(CompletableFuture<T> answer) {
    try {
      return answer.join();
    } catch (CompletionException e) {
      throw new UnansweredException(Peers.messageOf(e));
    }
  }
}
