package dev.waypost.server.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.github.benmanes.caffeine.cache.RemovalCause;
import dev.waypost.client.WaypostException;
import dev.waypost.client.protocol.Message;
import dev.waypost.client.send.OrderedSender;
import dev.waypost.client.send.SendPolicy;
import dev.waypost.client.send.Transport;
import dev.waypost.cluster.owner.FlowKey;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Origin;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.server.auth.Caller;
import dev.waypost.server.http.Budget;
import dev.waypost.server.http.Call;
import dev.waypost.server.problem.Problem;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// Takes positions from any interface that does not know the shards, and sees them saved.
///
/// Requests are merged into one batch per shard and round, so a position sent alone costs little
/// more than one sent in bulk. A refusal for some rows fails only the requests that hold them. A
/// failover is ridden out here, unseen by the sender. Rows that wait their turn at an owner are
/// never given up, however long that takes: see [SlowSaves]. Thread-safe.
public final class Ingest implements AutoCloseable {
  private static final SendPolicy POLICY =
      new SendPolicy(Duration.ofMillis(10), Duration.ofSeconds(5), false, _ -> {});

  /// What a submission holds besides its rows, counted so that tiny ones are bounded too.
  private static final int OVERHEAD_BYTES = 512;

  /// The delay of a request that mixes more operators counts for all that such requests have had.
  public static final int MOST_NAMED = 64;

  /// Rows that are saved in the order submitted.
  ///
  /// @param sender as the shards know them: see [Origin]
  private record Line(FlowKey flow, long sender) {}

  private final SlowSaves slowSaves = new SlowSaves(System::nanoTime);
  private final Aftermath aftermath = new Aftermath(System::nanoTime);
  private final ShardAccess shards;
  private final Budget budget;
  private final Credit credit;
  private final AsideRoom asideRoom;

  /// A virtual thread would wait its turn behind every export and feed reader.
  private final ScheduledExecutorService pump =
      OrderedSender.newPump(Thread.ofPlatform().daemon().name("ingest").factory());

  private final LoadingCache<Line, OrderedSender> senders;

  public Ingest(ShardAccess shards, Budget budget, Credit credit) {
    this.shards = shards;
    this.credit = credit;
    this.budget = budget;
    asideRoom = new AsideRoom(budget);
    this.senders =
        Caffeine.newBuilder()
            .executor(Runnable::run) // Waking a pool for the upkeep would cost more than doing it.
            .expireAfterAccess(Duration.ofMinutes(2))
            .evictionListener(Ingest::retire)
            .build(line -> new OrderedSender(new Local(shards, line.sender()), POLICY, pump));
    long tickMillis = SlowSaves.TICK.toMillis();
    var _ = pump.scheduleWithFixedDelay(slowSaves::tick, tickMillis, tickMillis, MILLISECONDS);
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
    return submit(caller, senderOf(caller), rows, offset, length);
  }

  /// The same under a `sender` of its own, so that its delay can be told from that of others.
  public CompletableFuture<Void> submit(
      Caller caller, long sender, byte[] rows, int offset, int length) {
    return submitInOrder(caller, sender, inOrder(rows, offset, length, false));
  }

  /// The same for a request whose sender can answer a refusal only by sending it all again.
  public CompletableFuture<Void> submitWhole(Caller caller, PositionWriter rows) {
    return submitInOrder(caller, senderOf(caller), inOrder(rows.array(), 0, rows.size(), true));
  }

  private Request inOrder(byte[] rows, int offset, int length, boolean isRetriedWhole) {
    FlowKey flow = FlowKey.of(rows, offset, length, nowMillis());
    return new Request(flow, rows, offset, length, Duration.ZERO, isRetriedWhole);
  }

  private CompletableFuture<Void> submitInOrder(Caller caller, long sender, Request request) {
    var one = new FlowKey(Objects.requireNonNullElse(caller.operator(), Tick.EVERYONE), false);
    return submit(caller, new Line(one, sender), request, () -> true);
  }

  private static long senderOf(Caller caller) {
    return caller.operator() == null ? Origin.UNNAMED_GATEWAY : Origin.ANONYMOUS;
  }

  /// The same for a request that no other follows until it is answered. So it need not keep its
  /// place, and waits behind neither another operator's rows nor, if it is live, backlog.
  public CompletableFuture<Void> submit(Call call, PositionWriter rows) {
    FlowKey flow = FlowKey.of(rows.array(), 0, rows.size(), nowMillis());
    return submit(
        call.caller(),
        new Line(flow, senderOf(call.caller())),
        new Request(flow, rows.array(), 0, rows.size(), call.turn().handOver(), true),
        () -> !call.request().response().closed());
  }

  /// Counts as our delay the positions that a way in has yet to read, until the grant is ended.
  ///
  /// @param operator null if they may be anyone's
  /// @param age how long they have lain so far
  public Credit.Grant holdUp(@Nullable String operator, boolean backlog, Duration age) {
    var flow = new FlowKey(Objects.requireNonNullElse(operator, Tick.EVERYONE), backlog);
    return credit.take(flow, 0).after(age);
  }

  public SlotRange shardAt(int slot) {
    return find(shards.ranges(), slot);
  }

  private static SlotRange find(List<SlotRange> ranges, int slot) {
    int low = 0;
    for (int high = ranges.size() - 1; low < high; ) {
      int middle = (low + high) / 2;
      if (slot < ranges.get(middle).to()) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return ranges.get(low);
  }

  public AsideRoom asideRoom() {
    return asideRoom;
  }

  public Aftermath aftermath() {
    return aftermath;
  }

  /// @param held how long we have kept it waiting so far
  /// @param isRetriedWhole whether its sender can answer a refusal only by sending it all again
  private record Request(
      FlowKey flow, byte[] rows, int offset, int length, Duration held, boolean isRetriedWhole) {
    /// Whether it comes from a gateway that a refusal of some rows brings to a halt.
    boolean hasQueue() {
      return isRetriedWhole && new SeenDevices().add(cursor()).areSeveral();
    }

    Request with(PositionWriter some) {
      return new Request(flow, some.array(), 0, some.size(), held, isRetriedWhole);
    }

    PositionCursor cursor() {
      var cursor = new PositionCursor();
      cursor.wrap(rows, offset, length);
      return cursor;
    }
  }

  private CompletableFuture<Void> submit(
      Caller caller, Line line, Request request, BooleanSupplier listens) {
    OrderedSender sender;
    try {
      sender = senders.get(line);
    } catch (Problem refusal) {
      count(request, request.length()).forEach(Credit.Grant::refused);
      return CompletableFuture.failedFuture(refusal);
    }
    if (aftermath.owesAny() && line.sender() == senderOf(caller)) {
      Set<String> mixed = namedIn(request);
      aftermath.onRows(
          mixed.isEmpty() ? Set.of(request.flow().operator()) : mixed,
          request.cursor(),
          nowMillis());
    }
    return slowSaves.answer(
        line.flow().operator(),
        request.rows(),
        request.offset(),
        request.length(),
        listens,
        () -> save(caller, sender, request));
  }

  /// Each shard's rows give their memory and credit back as they are saved, so that a late shard
  /// keeps only its own.
  private CompletableFuture<Void> save(Caller caller, OrderedSender sender, Request request) {
    Map<SlotRange, Request> parts = byShard(request);
    try {
      budget.take(caller, request.length() + (long) OVERHEAD_BYTES * parts.size());
    } catch (Problem refusal) {
      count(request, request.length()).forEach(Credit.Grant::refused);
      return CompletableFuture.failedFuture(refusal);
    }
    boolean isWhole = parts.size() == 1;
    List<Credit.Grant> grants = count(request, isWhole ? request.length() : 0);
    Set<String> operators = isWhole ? Set.of() : namedIn(request);
    var saved = new CompletableFuture<Void>();
    var unsaved = new AtomicInteger(parts.size());
    parts.forEach(
        (slots, part) -> {
          int bytes = part.length();
          Credit.Grant own =
              isWhole ? grants.getFirst() : credit.take(request.flow(), bytes).naming(operators);
          own.forShard(slots);
          var _ =
              sender
                  .send(part.rows(), part.offset(), bytes)
                  .whenComplete(
                      (_, failure) -> {
                        budget.giveBack(caller, bytes + OVERHEAD_BYTES);
                        if (!isWhole && failure == null) {
                          own.answered(null);
                        } else if (!isWhole) {
                          own.cancel();
                        }
                        if (failure != null || unsaved.decrementAndGet() == 0) {
                          end(saved, grants, failure);
                        }
                      });
        });
    return saved;
  }

  private static void end(
      CompletableFuture<Void> saved, List<Credit.Grant> grants, @Nullable Throwable failure) {
    Problem refusal = failure == null ? null : Problem.of(failure);
    grants.forEach(grant -> grant.answered(refusal));
    var _ = failure == null ? saved.complete(null) : saved.completeExceptionally(failure);
  }

  private Map<SlotRange, Request> byShard(Request request) {
    PositionCursor row = request.cursor();
    SlotRange first = row.next() ? shardAt(row.slot()) : SlotRange.ALL;
    boolean isWhole = true;
    while (isWhole && row.next()) {
      isWhole = first.contains(row.slot());
    }
    if (isWhole) {
      return Map.of(first, request);
    }
    List<SlotRange> ranges = shards.ranges();
    Map<SlotRange, PositionWriter> dealt = new HashMap<>();
    int shareBytes = request.length() / ranges.size();
    for (row = request.cursor(); row.next(); ) {
      dealt.computeIfAbsent(find(ranges, row.slot()), _ -> new PositionWriter(shareBytes)).add(row);
    }
    Map<SlotRange, Request> parts = new HashMap<>();
    dealt.forEach((slots, rows) -> parts.put(slots, request.with(rows)));
    return parts;
  }

  /// Counts a request as our delay. Live rows among its backlog count as live.
  private List<Credit.Grant> count(Request request, int bytes) {
    FlowKey flow = request.flow();
    Set<String> operators = namedIn(request);
    Credit.Grant whole = credit.take(flow, bytes).naming(operators).after(request.held());
    if (request.hasQueue()) {
      whole.withQueue();
    }
    if (!flow.backlog() || !FlowKey.anyIsLive(request.cursor(), nowMillis())) {
      return List.of(whole);
    }
    var live = new FlowKey(flow.operator(), false);
    return List.of(whole, credit.take(live, 0).naming(operators).after(request.held()));
  }

  /// The operators that it mixes, or none if they are too many to name.
  private static Set<String> namedIn(Request request) {
    if (!request.flow().mixes(null)) {
      return Set.of();
    }
    PositionCursor row = request.cursor();
    Set<String> operators = new HashSet<>();
    var codes = new LongOpenHashSet();
    while (operators.size() <= MOST_NAMED && row.next()) {
      if (codes.add(DeviceKey.operatorCode(row.array(), row.offset()))) {
        operators.add(row.operator());
      }
    }
    return operators.size() <= MOST_NAMED ? operators : Set.of();
  }

  /// See [ShardAccess#nowMillis].
  public long nowMillis() {
    return shards.nowMillis();
  }

  Credit credit() {
    return credit;
  }

  @Override
  public void close() {
    senders.asMap().values().forEach(OrderedSender::close);
    pump.shutdown();
  }

  @SuppressWarnings("UnusedVariable") // The cache dictates the signature.
  private static void retire(
      @Nullable Line line, @Nullable OrderedSender sender, RemovalCause cause) {
    if (sender != null) {
      sender.close();
    }
  }

  private record Local(ShardAccess shards, long sender) implements Transport {
    @Override
    public List<SlotRange> ranges() {
      return shards.ranges();
    }

    @Override
    public BitSet refusedRows(WaypostException refusal) {
      return Problem.of(refusal).rows();
    }

    @Override
    public Route route(SlotRange slots, int failures) {
      return new Route() {
        @Override
        public CompletableFuture<?> append(long stream, long batch, int ageMillis, byte[] rows) {
          if (shards.isCutOffFrom(slots)) {
            var all = new BitSet();
            all.set(0, rows.length);
            throw Problem.unavailable("this node cannot reach a majority of shard " + slots)
                .concerning(all);
          }
          boolean old = FlowKey.ofBatch(rows, shards.nowMillis() - ageMillis).backlog();
          var origin = new Origin(sender, ageMillis, old);
          return shards.append(new Message.Append(slots, stream, batch, origin, rows));
        }

        @Override
        public boolean movedUp() {
          return shards.isOwnerHeard(slots);
        }
      };
    }
  }
}
