package dev.waypost.cluster.feed;

import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.route.Shards.Freshness;
import dev.waypost.cluster.shard.Memberships;
import dev.waypost.cluster.upkeep.KeptAmendments;
import dev.waypost.model.SlotRange;
import dev.waypost.store.ShardHistory;
import dev.waypost.store.VisitLog;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/// What the feed needs of [Shards], so that it can be tested over hundreds of bare histories.
interface ShardPort {
  @FunctionalInterface
  interface Handler {
    byte[] answer(ShardHistory history, byte[] question) throws Exception;
  }

  @FunctionalInterface
  interface VisitsHandler {
    byte[] answer(ShardHistory history, VisitLog visits, Memberships members, byte[] question)
        throws Exception;
  }

  @FunctionalInterface
  interface WatchHandler {
    /// `isUnopposed` says whether no other owner can have taken over by now.
    byte[] answer(ShardHistory history, BooleanSupplier isUnopposed, byte[] question)
        throws Exception;
  }

  List<SlotRange> ranges();

  /// Has this node's owners answer a question, at whichever freshness it is asked.
  void serve(String name, Handler handler);

  /// The same, for a question about visits, of which a shard may know more than its history does,
  /// or about alerts. No deposed owner answers it, since the next may have erased them.
  default void serveVisits(String name, VisitsHandler handler) {
    serve(
        name,
        (history, question) ->
            handler.answer(history, history.visits(), Memberships.NONE, question));
  }

  /// As [#serve], for a question that is parked for a while.
  default void serveWatch(String name, WatchHandler handler) {
    serve(name, (history, question) -> handler.answer(history, () -> true, question));
  }

  CompletableFuture<Shards.Answer> ask(
      int slot, String name, Freshness freshness, byte[] question, Duration timeout);

  /// Has the shard log an entry, which moves its last stamp up to its owner's present time.
  CompletableFuture<?> tick(int slot, Duration timeout);

  static ShardPort of(Shards shards) {
    String tick = "feed.tick";
    shards.serve(
        tick,
        Freshness.COMMITTED,
        (shard, question) -> {
          Peers.await(shard.tick());
          return question;
        });
    return new ShardPort() {
      @Override
      public List<SlotRange> ranges() {
        return shards.ranges();
      }

      @Override
      public void serve(String name, Handler handler) {
        serveWatch(name, (history, _, question) -> handler.answer(history, question));
      }

      @Override
      public void serveWatch(String name, WatchHandler handler) {
        serveAtBoth(
            name,
            Freshness.COMMITTED,
            (shard, question) ->
                handler.answer(shard.history(), () -> shards.isUnopposed(shard), question));
      }

      @Override
      public void serveVisits(String name, VisitsHandler handler) {
        serveAtBoth(
            name,
            Freshness.UNOPPOSED,
            (shard, question) ->
                handler.answer(
                    shard.history(),
                    KeptAmendments.visitsOf(shard),
                    new Memberships(shard.notes()),
                    question));
      }

      // A question that asks only for what is committed gets the `least` freshness.
      private void serveAtBoth(String name, Freshness least, Shards.Handler answer) {
        shards.serve(name + "." + Freshness.CURRENT, Freshness.CURRENT, answer);
        shards.serve(name + "." + Freshness.COMMITTED, least, answer);
      }

      @Override
      public CompletableFuture<Shards.Answer> ask(
          int slot, String name, Freshness freshness, byte[] question, Duration timeout) {
        return shards.ask(slot, name + "." + freshness, question, timeout);
      }

      @Override
      public CompletableFuture<?> tick(int slot, Duration timeout) {
        return shards.ask(slot, tick, new byte[0], timeout);
      }
    };
  }
}
