package dev.waypost.server.ingest;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.github.benmanes.caffeine.cache.RemovalCause;
import dev.waypost.client.protocol.Message;
import dev.waypost.client.send.OrderedSender;
import dev.waypost.client.send.SendPolicy;
import dev.waypost.client.send.Transport;
import dev.waypost.cluster.owner.FlowKey;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.Origin;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.http.Budget;
import dev.waypost.server.problem.Problem;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/// Takes positions from any interface that does not know the shards, and sees them saved.
///
/// Requests are merged into one batch per shard and round, so a position sent alone costs little
/// more than one sent in bulk. Each operator has its own queues, and being refused holds up nobody
/// else. A failover is ridden out here, unseen by the sender. Thread-safe.
public final class Ingest implements AutoCloseable {
  private static final SendPolicy POLICY =
      new SendPolicy(Duration.ofMillis(10), Duration.ofSeconds(5), false, _ -> {});

  /// What a submission holds besides its rows, counted so that tiny ones are bounded too.
  private static final int OVERHEAD_BYTES = 512;

  private final Budget budget;
  private final Credit credit;

  /// A virtual thread would wait its turn behind every export and feed reader.
  private final ScheduledExecutorService pump =
      OrderedSender.newPump(Thread.ofPlatform().daemon().name("ingest").factory());

  private final LoadingCache<String, Source> senders;

  public Ingest(ShardAccess shards, Budget budget, Credit credit) {
    this.credit = credit;
    this.budget = budget;
    var transport = new Local(shards);
    this.senders =
        Caffeine.newBuilder()
            .executor(Runnable::run) // Waking a pool for the upkeep would cost more than doing it.
            .expireAfterAccess(Duration.ofMinutes(2))
            .evictionListener(Ingest::retire)
            .build(operator -> new Source(operator, new OrderedSender(transport, POLICY, pump)));
  }

  public CompletableFuture<Void> submit(Caller caller, PositionWriter rows) {
    return submit(caller, rows.array(), 0, rows.size());
  }

  /// Copies the rows and returns at once. They come from a [PositionWriter], and belong to an
  /// operator that the caller may act for. One caller's rows are saved in the order submitted.
  ///
  /// @return completes once all rows are durable. Otherwise some may be, and [Problem#of] makes the
  ///   failure a 429 or 503. Callbacks must not block.
  public CompletableFuture<Void> submit(Caller caller, byte[] rows, int offset, int length) {
    int heldBytes = length + OVERHEAD_BYTES;
    FlowKey flow = FlowKey.of(rows, offset, length);
    Credit.Grant grant = credit.take(flow, length);
    Source source;
    try {
      source = sourceOf(caller);
      budget.take(caller, heldBytes);
    } catch (Problem refusal) {
      grant.answered(refusal);
      return CompletableFuture.failedFuture(refusal);
    }
    source.flow = flow;
    CompletableFuture<Void> saved = source.sender.send(rows, offset, length);
    var _ =
        saved.whenComplete(
            (_, failure) -> {
              budget.giveBack(caller, heldBytes);
              grant.answered(failure == null ? null : Problem.of(failure));
            });
    return saved;
  }

  /// The flow of the caller's last rows, which its next are taken to share.
  FlowKey flowOf(Caller caller) {
    return sourceOf(caller).flow;
  }

  Credit credit() {
    return credit;
  }

  @Override
  public void close() {
    senders.asMap().values().forEach(source -> source.sender.close());
    pump.shutdown();
  }

  @SuppressWarnings("UnusedVariable") // The cache dictates the signature.
  private static void retire(
      @Nullable String operator, @Nullable Source source, RemovalCause cause) {
    if (source != null) {
      source.sender.close();
    }
  }

  private Source sourceOf(Caller caller) {
    return senders.get(Objects.requireNonNullElse(caller.operator(), Tick.EVERYONE));
  }

  private static final class Source {
    final OrderedSender sender;
    volatile FlowKey flow;

    Source(String operator, OrderedSender sender) {
      this.sender = sender;
      flow = new FlowKey(operator, false);
    }
  }

  private record Local(ShardAccess shards) implements Transport {
    @Override
    public List<SlotRange> ranges() {
      return shards.ranges();
    }

    @Override
    public Route route(SlotRange slots, int failures) {
      return (stream, batch, ageMillis, rows) ->
          shards.append(
              new Message.Append(
                  slots,
                  stream,
                  batch,
                  Origin.anonymous(ageMillis)
                      .asBacklog(FlowKey.areOld(rows, 0, rows.length, ageMillis)),
                  rows));
    }
  }
}
