package dev.waypost.cluster.feed;

import dev.waypost.cluster.query.ShardQueries;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertLog;
import dev.waypost.store.AlertPlace;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Reads one shard's part of the feed, here or at another node.
///
/// What any replica has applied is committed, so it can never give a wrong alert, only too few. A
/// reader that is waiting anyway may therefore use this node's replica unconfirmed, for a short
/// while after it was last shown to be current.
final class ShardFeeds {
  private static final String QUERY = "feed/1";
  private static final long TRUST_NANOS = Duration.ofMillis(500).toNanos();

  /// @param throughStamp where to stop, unless the shard's stamps are already past `horizonStamp`.
  ///   Such a shard has seen a clock jump, and would otherwise never be read.
  record Request(
      @Nullable String operator,
      SlotRange slots,
      AlertPlace from,
      long throughStamp,
      long horizonStamp,
      int limit) {
    byte[] toBytes() {
      var out = new ByteWriter().text(operator == null ? "" : operator);
      slots.writeTo(out);
      from.writeTo(out);
      return out.varint(throughStamp).varint(horizonStamp).varint(limit).toByteArray();
    }

    static Request fromBytes(byte[] bytes) {
      var in = new ByteReader(bytes);
      String operator = in.text();
      return new Request(
          operator.isEmpty() ? null : operator,
          SlotRange.readFrom(in),
          AlertPlace.readFrom(in),
          in.varint(),
          in.varint(),
          in.count());
    }
  }

  /// `slots` are the first of those asked for: fewer if the shard has split.
  record Reply(SlotRange slots, AlertLog.Page page) {
    byte[] toBytes() {
      var out = new ByteWriter(page.groups().length + 64);
      slots.writeTo(out);
      page.next().writeTo(out.blob(page.groups()).varint(page.alerts()));
      return out.bool(page.complete()).bool(page.expired()).toByteArray();
    }

    static Reply fromBytes(byte[] bytes) {
      var in = new ByteReader(bytes);
      return new Reply(
          SlotRange.readFrom(in),
          new AlertLog.Page(in.blob(), in.count(), AlertPlace.readFrom(in), in.bool(), in.bool()));
    }
  }

  private final ShardQueries shards;
  private final Map<ShardHistory, Long> confirmedNanos =
      Collections.synchronizedMap(new WeakHashMap<>());

  ShardFeeds(ShardQueries shards, AlertSignals signals) {
    this.shards = shards;
    shards.serve(
        QUERY,
        (replica, request) -> {
          signals.watch(replica.history());
          confirmedNanos.put(replica.history(), System.nanoTime());
          return read(replica.history(), Request.fromBytes(request)).toBytes();
        });
  }

  /// With `confirmed`, the reply has everything that was logged before this call.
  CompletableFuture<Reply> read(Request request, boolean confirmed) {
    int slot = request.slots().from();
    ShardHistory local = confirmed ? null : trusted(slot);
    if (local != null) {
      try {
        return CompletableFuture.completedFuture(read(local, request));
      } catch (IOException _) {
        confirmedNanos.remove(local); // Another replica may have what this one cannot read.
      }
    }
    return shards.ask(slot, QUERY, request.toBytes()).thenApply(Reply::fromBytes);
  }

  /// Whether new alerts in the shard with this slot are signalled on this node.
  boolean isSignalled(int slot) {
    return trusted(slot) != null;
  }

  /// Moves the shard's last stamp up to its owner's present time.
  CompletableFuture<?> tick(int slot) {
    return shards.tick(slot);
  }

  private @Nullable ShardHistory trusted(int slot) {
    ShardHistory history = shards.local(slot).map(ShardQueries.View::history).orElse(null);
    Long confirmed = confirmedNanos.get(history);
    return confirmed != null && System.nanoTime() - confirmed < TRUST_NANOS ? history : null;
  }

  private static Reply read(ShardHistory history, Request request) throws IOException {
    // In this order: a stamp from after a split must not be given for slots that the split took.
    long lastStamp = history.lastStamp();
    SlotRange slots = ShardQueries.heldPart(history, request.slots());
    long through =
        lastStamp > request.horizonStamp()
            ? lastStamp
            : Math.min(lastStamp, request.throughStamp());
    return new Reply(
        slots,
        history.alerts().read(request.operator(), slots, request.from(), through, request.limit()));
  }
}
