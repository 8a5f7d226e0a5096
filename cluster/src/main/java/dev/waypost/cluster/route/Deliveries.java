package dev.waypost.cluster.route;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.waypost.cluster.owner.RefusedException;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/// The receiving end of [Bundles]: saves a bundle's parcels and tells their outcomes in one reply.
///
/// A reply does not wait long for a slow parcel, or one operator's flood would hold up the answers
/// to all others. It says that the parcel is still waiting, and the sender asks again by ticket.
///
/// ```
/// DELIVER:  i64 the agreed time at which it was sent | parcel...
/// OUTCOMES: i64 ticket
/// reply:    i64 ticket | for each parcel, u8 SAVED, WAITING, or REFUSED | refusal | shard's slots
///           | for each refusal, a blob of the rows that it concerns (not from release 0.2.0)
/// ```
final class Deliveries {
  static final String DELIVER = "shard.append/2";
  static final String OUTCOMES = "shard.outcomes";
  static final int SAVED = 0;
  static final int WAITING = 1;
  static final int REFUSED = 2;

  /// A node that works replies within this.
  static final Duration REPLY_WITHIN = Duration.ofMillis(300);

  /// A sender gives its parcels up once a node has answered nothing for this long.
  static final Duration SILENCE = Duration.ofSeconds(10);

  /// A call may lie this long behind others that are answered, so a receiver awaits a question too.
  static final Duration TIMEOUT = Duration.ofMinutes(1);

  private record Delivery(
      long ticket,
      List<Parcel> parcels,
      CompletableFuture<?>[] outcomes,
      CompletableFuture<Void> allDone) {}

  private record Unfinished(Delivery delivery, long repliedNanos) {}

  private final Function<Parcel, SlotRange> slotsOfShard;
  private final Map<Long, Unfinished> unfinished = new ConcurrentHashMap<>();

  /// `slotsOfShard` gives what this node knows of a refused parcel's shard, in case it has split.
  Deliveries(
      Peers peers,
      Function<Parcel, CompletableFuture<?>> save,
      Function<Parcel, SlotRange> slotsOfShard,
      Postmarks postmarks) {
    this.slotsOfShard = slotsOfShard;
    peers.register(
        DELIVER,
        request -> {
          var in = new ByteReader(request);
          return deliver(in, postmarks.guard(in.i64(), save));
        });
    peers.register(OUTCOMES, this::tellAgain);
  }

  void forgetAbandoned(long nowNanos) {
    unfinished.values().removeIf(each -> nowNanos - each.repliedNanos() > TIMEOUT.toNanos());
  }

  private CompletableFuture<byte[]> deliver(
      ByteReader in, Function<Parcel, CompletableFuture<?>> save) {
    List<Parcel> parcels = new ArrayList<>();
    while (in.hasMore()) {
      parcels.add(Parcel.readFrom(in));
    }
    CompletableFuture<?>[] outcomes = new CompletableFuture<?>[parcels.size()];
    boolean refused = false;
    for (int i = 0; i < outcomes.length; i++) {
      outcomes[i] = save.apply(parcels.get(i));
      refused |= outcomes[i].isCompletedExceptionally();
    }
    var delivery =
        new Delivery(
            ThreadLocalRandom.current().nextLong(),
            parcels,
            outcomes,
            CompletableFuture.allOf(outcomes));
    return refused ? completedFuture(reply(delivery)) : replySoon(delivery);
  }

  private CompletableFuture<byte[]> tellAgain(byte[] request) {
    Unfinished known = unfinished.remove(new ByteReader(request).i64());
    if (known == null) {
      throw new IllegalStateException("those batches were given up");
    }
    return replySoon(known.delivery());
  }

  private CompletableFuture<byte[]> replySoon(Delivery delivery) {
    return delivery
        .allDone()
        .copy()
        .completeOnTimeout(null, REPLY_WITHIN.toNanos(), NANOSECONDS)
        .handle((_, _) -> reply(delivery));
  }

  private byte[] reply(Delivery delivery) {
    CompletableFuture<?>[] outcomes = delivery.outcomes();
    ByteWriter out = new ByteWriter(Long.BYTES + outcomes.length).i64(delivery.ticket());
    List<RefusedException> refusals = new ArrayList<>();
    for (int i = 0; i < outcomes.length; i++) {
      switch (outcomes[i].state()) {
        case SUCCESS -> out.u8(SAVED);
        case RUNNING -> {
          out.u8(WAITING);
          unfinished.put(delivery.ticket(), new Unfinished(delivery, System.nanoTime()));
        }
        case FAILED, CANCELLED -> {
          Parcel parcel = delivery.parcels().get(i);
          refusals.add(refusal(outcomes[i].exceptionNow(), parcel));
          refusals.getLast().writeTo(out.u8(REFUSED));
          slotsOfShard.apply(parcel).writeTo(out);
        }
      }
    }
    refusals.forEach(refusal -> out.blob(refusal.rows().toByteArray()));
    return out.toByteArray();
  }

  private static RefusedException refusal(Throwable failure, Parcel parcel) {
    return failure instanceof RefusedException refused
        ? refused
        : RefusedException.notOwner(parcel.slots());
  }
}
