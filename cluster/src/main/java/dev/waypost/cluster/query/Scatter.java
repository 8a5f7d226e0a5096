package dev.waypost.cluster.query;

import dev.waypost.cluster.limit.ReadTurns;
import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.SlotRange;
import dev.waypost.store.DamagedSegmentException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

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
            Json.write(
                outlastingDamage(handler, shard, Json.read(question, method.requestType()))));
  }

  /// The same for an answer that takes work, which is done in its operator's turn.
  public <Q, R> void serve(
      Method<Q, R> method, ReadTurns turns, Function<Q, String> operatorOf, Handler<Q, R> handler) {
    shards.serve(
        method.name(),
        Shards.Freshness.CURRENT,
        (shard, bytes) ->
            outlastingDamage(
                (_, question) ->
                    turns.run(
                        operatorOf.apply(question),
                        () -> Json.write(handler.answer(shard, question))),
                shard,
                Json.read(bytes, method.requestType())));
  }

  /// Asks the shard that has this slot.
  public <Q, R> Answer<R> at(int slot, Method<Q, R> method, Q question) {
    return begin(slot, method, question).get();
  }

  /// As [#at], but returns at once. The supplier waits for the answer.
  <Q, R> Supplier<Answer<R>> begin(int slot, Method<Q, R> method, Q question) {
    CompletableFuture<Shards.Answer> asked =
        shards.ask(slot, method.name(), Json.write(question), timeout);
    return () -> {
      Shards.Answer answer = await(asked);
      return new Answer<>(answer.slots(), Json.read(answer.bytes(), method.replyType()));
    };
  }

  /// Asks every shard.
  public <Q, R> List<R> all(Method<Q, R> method, Q question) {
    return askAll(SlotRange.ALL, method, question).get().stream().map(Answer::value).toList();
  }

  /// Asks every shard, and returns the first answer to come that is `wanted`. It passes over the
  /// shards that do not answer.
  <Q, R> Optional<R> any(Method<Q, R> method, Q question, Predicate<R> wanted) {
    byte[] bytes = Json.write(question);
    var first = new CompletableFuture<Optional<R>>();
    CompletableFuture<?>[] asked =
        shards.ranges().stream()
            .map(
                shard ->
                    shards
                        .ask(shard.from(), method.name(), bytes, timeout)
                        .thenApply(answer -> Json.read(answer.bytes(), method.replyType()))
                        .thenApply(
                            value -> wanted.test(value) && first.complete(Optional.of(value))))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(asked).whenComplete((_, _) -> first.complete(Optional.empty()));
    return first.join();
  }

  /// As [#all], but leaves out the shards that do not answer.
  public <Q, R> List<Answer<R>> reachable(Method<Q, R> method, Q question) {
    try {
      return askAll(SlotRange.ALL, method, question).get();
    } catch (UnansweredException someAreDown) {
      List<Answer<R>> answers = new ArrayList<>();
      for (var asked :
          shards.ranges().stream().map(its -> askAll(its, method, question)).toList()) {
        try {
          answers.addAll(asked.get());
        } catch (UnansweredException _) {
          // This is one of them.
        }
      }
      return answers;
    }
  }

  private <Q, R> Supplier<List<Answer<R>>> askAll(
      SlotRange slots, Method<Q, R> method, Q question) {
    var asked = shards.askAll(slots, method.name(), Json.write(question), timeout);
    return () ->
        await(asked).stream()
            .map(each -> new Answer<>(each.slots(), Json.read(each.bytes(), method.replyType())))
            .toList();
  }

  /// A damaged segment is soon replaced from another replica, so a long export need not break off.
  public <Q, R> R outlastingDamage(Handler<Q, R> handler, Shard shard, Q question)
      throws Exception {
    long deadline = System.nanoTime() + timeout.toNanos() / 2;
    while (true) {
      try {
        return handler.answer(shard, question);
      } catch (DamagedSegmentException e) {
        if (System.nanoTime() - deadline > 0) {
          throw e;
        }
        Thread.sleep(100);
      }
    }
  }

  private static <T> T await(CompletableFuture<T> answer) {
    try {
      return answer.join();
    } catch (CompletionException e) {
      throw new UnansweredException(Peers.messageOf(e));
    }
  }
}
