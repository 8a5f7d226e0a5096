package dev.waypost.cluster.owner;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.waypost.cluster.clock.ClockReading;
import dev.waypost.cluster.clock.LogClock;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.delay.Senders;
import dev.waypost.cluster.limit.Allowances;
import dev.waypost.cluster.limit.JobMemory;
import dev.waypost.cluster.limit.Verdicts;
import dev.waypost.cluster.owner.BatchQueue.Batch;
import dev.waypost.cluster.raft.NotLeaderException;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.Voter;
import dev.waypost.cluster.shard.Command;
import dev.waypost.cluster.shard.Crew;
import dev.waypost.cluster.shard.Entry;
import dev.waypost.cluster.shard.EntryPacking;
import dev.waypost.cluster.shard.ErasedArrivals;
import dev.waypost.cluster.shard.Followers;
import dev.waypost.cluster.shard.LogTally;
import dev.waypost.cluster.shard.Ownership;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.shard.ShardMachine;
import dev.waypost.cluster.shard.Surroundings;
import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.HeapPlan;
import dev.waypost.model.Origin;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The thread that makes a shard's entries, for as long as this replica leads. It carries out what
/// its [Scheduler] decides.
public final class Owner implements Ownership {
  public static final int MAX_BATCH_BYTES = BatchQueue.MAX_BATCH_BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(Owner.class);

  private static final long QUEUE_BYTES =
      Math.max(64 << 20, HeapPlan.HERE.bytes(HeapPlan.Part.OWNERS_QUEUE));

  /// Must exceed `Pieces.PIECE_BYTES`.
  private static final int MAX_ORDER_BYTES = 256 << 10;

  private static final Duration CATALOG_POLL = Duration.ofMillis(20);

  /// Time for a heartbeat's answer to come before a turn.
  private static final Duration CATALOG_LEAD = Duration.ofMillis(10);

  /// An owner logs nothing while it is unsure of the time, and looks this often.
  private static final Duration CLOCK_POLL = Duration.ofMillis(5);

  /// A shard whose last entry is older may only have been idle.
  private static final Duration LONGEST_OUTAGE = Duration.ofMinutes(1);

  private static final int CORES = Runtime.getRuntime().availableProcessors();

  private record Order(Command command, int bytes, CompletableFuture<Void> done) {}

  private final ShardMachine machine;
  private final Shard shard;
  private final Surroundings node;
  private final Owners owners;
  private final long term;
  private final BatchQueue queue;
  private final Scheduler scheduler;
  private final Allowances allowances;
  private final Queue<Order> orders = new ArrayBlockingQueue<>(16_384);
  private final Refusals refusals = new Refusals();
  private final MoveTurn moveTurn = new MoveTurn();
  private final Thread thread;
  private final Runnable waker = this::wake;
  private volatile boolean stopped;

  private volatile Map<String, String> blocked = Map.of();
  private volatile @Nullable RefusedException fullDisk;
  private volatile @Nullable Followers followers;

  private final Queue<CompletableFuture<Boolean>> flights = new ArrayDeque<>();

  private final LogClock clock;
  private final EntryPacking.Packer packer;

  private CompletableFuture<Void> cutting = CompletableFuture.completedFuture(null);
  private byte @Nullable [] loggedRoster;
  private SlotRange slots;
  private long session = ThreadLocalRandom.current().nextLong();
  private long number;
  private Rules rules;
  private long catalogVersion;
  private long catalogAwaited;

  /// It holds this owner and its engine until it is done, and no edit may ever come.
  private CompletableFuture<?> nextEdit = CompletableFuture.completedFuture(null);

  Owner(ShardMachine machine, Shard shard, Surroundings node, Owners owners, long term) {
    this.term = term;
    this.owners = owners;
    this.machine = machine;
    packer = machine.newPacker();
    this.shard = shard;
    this.node = node;
    LogTally ledger = shard.ledger();
    slots = ledger.slots();
    catalogVersion = ledger.isEmpty() ? node.catalog().leastVersion() : ledger.catalogVersion();
    rules = shard.withEngine(ShardEngine::rules);
    long lastMicros = shard.history().clock().micros(ledger.stamp());
    clock = new LogClock(lastMicros, shard.notes(), owners.clockAtStart(), System.nanoTime());
    loggedRoster = shard.notes().get(Senders.NOTE);
    scheduler =
        new Scheduler(slots, loggedRoster, owners.gossip()::at, QUEUE_BYTES, System.nanoTime());
    queue = scheduler.queue();
    long outMillis = System.currentTimeMillis() - lastMicros / 1000;
    if (!ledger.isEmpty() && outMillis > Holdup.GRACE.toMillis()) {
      // The last entries may have left some rows behind.
      Duration out =
          Duration.ofMillis(Math.min(outMillis, LONGEST_OUTAGE.toMillis())).plusSeconds(1);
      queue.onOutage(System.nanoTime() - out.toNanos(), System.nanoTime());
      var _ = refusals.look(Set.of(Tick.EVERYONE));
      Duration counted = Duration.ofMillis(Math.min(outMillis, Holdup.LONGEST.toMillis()));
      owners.outages().onOwning(shard.group(), counted, System.nanoTime());
      Duration seen = owners.outages().seenOutFor(shard.group(), System.nanoTime());
      scheduler.afterOutage(seen.compareTo(counted) < 0 ? seen : counted, System.nanoTime());
    }
    allowances = new Allowances(node.catalog().zones(), owners.verdicts(), System.nanoTime());
    thread = Thread.ofPlatform().daemon().name(shard.group() + "-owner").unstarted(this::run);
  }

  @Override
  public void start() {
    thread.start();
  }

  @Override
  public void stop() {
    stopped = true;
    wake();
  }

  @Override
  public void refuse(Map<String, String> reasonByOperator) {
    blocked = Map.copyOf(reasonByOperator);
  }

  /// Never blocks. It fails with [RefusedException]. A batch with no rows only asks whether this is
  /// the owner.
  public CompletableFuture<Void> append(
      SlotRange range, long stream, long batch, Origin origin, byte[] rows) {
    try {
      if (rows.length == 0) {
        queue.requireSlots(range);
        return stopped
            ? CompletableFuture.failedFuture(RefusedException.notOwner(range))
            : CompletableFuture.completedFuture(null);
      }
      requireWanted(range, rows);
      FlowKey key = FlowKey.of(rows, origin);
      CompletableFuture<Void> saved =
          owners
              .verdicts()
              .jobs()
              .admit(
                  rows,
                  shard.engine(),
                  shard.zones().jobs(),
                  () ->
                      queue.offer(range, stream, batch, origin, key, rows, System.nanoTime())
                          .saved);
      owners.gossip().stir();
      if (scheduler.isWorthWaking()) {
        wake();
      }
      return saved;
    } catch (JobMemory.NoRoomException e) {
      return refused(RefusedException.limited(e.refusal()), origin, rows);
    } catch (RefusedException e) {
      return refused(e, origin, rows);
    } catch (NotLeaderException _) {
      return CompletableFuture.failedFuture(RefusedException.notOwner(range));
    }
  }

  private CompletableFuture<Void> refused(RefusedException refusal, Origin origin, byte[] rows) {
    owners.refused(refusal.reason());
    if (!refusal.rows().isEmpty()) {
      try {
        refusals.onRefused(origin, rows, shard.engine(), owners.rules());
      } catch (NotLeaderException _) {
        // The change of owner counts as an outage.
      }
    }
    return CompletableFuture.failedFuture(refusal);
  }

  @Override
  public Optional<String> objectionTo(byte[] rows) {
    try {
      requireWanted(shard.slots(), rows);
      return Optional.ofNullable(fullDisk).map(RefusedException::getMessage);
    } catch (RefusedException e) {
      return Optional.ofNullable(e.getMessage());
    }
  }

  /// Refuses the rows of an operator that is at a limit, or whose sinks are too far behind.
  private void requireWanted(SlotRange range, byte[] rows) {
    Verdicts.Refusal refusal = owners.verdicts().refusal(rows, shard.engine());
    // After a split the engine takes the other half's devices for new. The slots narrow before it.
    if (!shard.slots().contains(range)) {
      throw RefusedException.notOwner(range);
    }
    if (refusal != null) {
      throw RefusedException.limited(refusal);
    }
    RefusedException.requireNoneBlocked(rows, blocked);
  }

  @Override
  public CompletableFuture<Void> log(Command command) {
    ByteWriter encoded = new ByteWriter();
    command.writeTo(encoded);
    Order order = new Order(command, encoded.size(), new CompletableFuture<>());
    if (order.bytes() > MAX_ORDER_BYTES) {
      throw new IllegalArgumentException("a command of " + order.bytes() + " bytes is too large");
    }
    if (!orders.offer(order) || stopped) {
      order.done().completeExceptionally(notOwner());
    }
    wake();
    return order.done();
  }

  @Override
  public CompletableFuture<Void> prepareToSplit() {
    Followers led = followers;
    if (led == null) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> ready = led.prepareToSplit(System.nanoTime());
    return stopped ? CompletableFuture.failedFuture(notOwner()) : ready;
  }

  @Override
  public boolean isInStorm() {
    return scheduler.isInStorm(System.nanoTime());
  }

  @Override
  public void onApplied(ShardMachine.Progress progress) {
    Followers led = followers;
    if (led != null) {
      led.onApplied(progress);
    }
  }

  void wake() {
    LockSupport.unpark(thread);
  }

  private void run() {
    RaftGroup group = machine.group();
    owners.count(1);
    try {
      Voter voter = node.raft().storedVoter(group.name());
      Followers led = new Followers(machine, shard, node, voter, System.nanoTime());
      followers = led;
      Watch watch = new Watch(group, voter, node);
      while (!stopped) {
        long now = System.nanoTime();
        owners.cadence().note(waker, scheduler.isSteady());
        long readingNanos = owners.cadence().nanosToAwaitReaders(now);
        LockSupport.parkNanos(readingNanos > 0 ? readingNanos : turn(group, watch, led, now));
      }
    } catch (Exception | Error e) {
      LOG.error("The owner of {} failed", group.name(), e);
      group.restart(e);
    } finally {
      stopped = true;
      nextEdit.cancel(false);
      Optional.ofNullable(followers).ifPresent(led -> led.stop(notOwner()));
      owners.count(-1);
      owners.cadence().leave(waker);
      owners.othersFillCores(this, false);
      queue.close(RefusedException.notOwner(slots));
      refuseWaiting();
      for (Order order = orders.poll(); order != null; order = orders.poll()) {
        order.done().completeExceptionally(notOwner());
      }
    }
  }

  /// Logs an entry if one is due, and returns how long the thread may sleep.
  private long turn(RaftGroup group, Watch watch, Followers led, long now) {
    Crew crew = Crew.of(group);
    land(now);
    watch.look(crew, now);
    led.look(crew, now);
    fullDisk = watch.fullDisk(crew);
    queue.close(fullDisk);
    if (fullDisk != null) {
      scheduler.onOutage(Holdup.GRACE, now);
    }
    queue.slow(operator -> owners.verdicts().isSlowed(operator, shard.engine()));

    if (!clock.vote(ClockReading.ofOwn(), crew.clocks(), crew.voters().size(), now)) {
      return CLOCK_POLL.toNanos();
    }

    if (cutting.isDone() && machine.checkpoints().isOverfull()) {
      cutting = log(new Command.Cut());
    }
    boolean refusalEnded =
        refusals.look(scheduler.withThoseKeptAway(owners.verdicts().barred(), blocked.keySet()));
    long held =
        moveTurn.mostVersion(
            node.catalog().version(),
            shard.zones(),
            node.catalog().zones(),
            slots,
            shard.devices(),
            now);
    long version = Math.max(catalogVersion, Math.min(held, crew.catalogVersionOfMajority(held)));
    ShardMachine.Progress progress = machine.progress();
    long untilPaying = nanosUntilPaying(progress.debt(), now);
    var conditions =
        new Scheduler.Conditions(
            !orders.isEmpty() || refusalEnded || version > catalogVersion || untilPaying == 0,
            progress.dueMillis(),
            progress.lacksRoom(),
            progress.nanosPerByte(),
            machine.crowding(),
            owners.coresEach(),
            !led.standbyKeepsUp(),
            owners.liveWaits(now) || node.cores().someoneTakesOver(),
            owners.othersFillCores(this, scheduler.isLoaded()));
    return switch (scheduler.next(conditions, now)) {
      case Scheduler.Draft draft -> {
        catalogVersion = version;
        if (draft.overloaded()) {
          node.cores().noteSurplus(Scheduler.waited(draft.load().live(), Holdup.PROMPT, now));
        }
        if (draft.liveWaited()) {
          owners.onLiveWaited(now);
        }
        try {
          log(group, draft, now);
        } catch (RuntimeException e) {
          refuse(draft.load().batches()); // Left unanswered, they would hold up all waits.
          throw e;
        }
        yield 0;
      }
      case Scheduler.Sleep(long nanos) -> {
        long most = Math.min(nanos, nanosUntilCatalogLook(group, crew, held, version, now));
        most = untilPaying > 0 ? Math.min(most, untilPaying) : most;
        // A batch may have come, or an entry landed, while the scheduler was deciding.
        boolean landed =
            scheduler.awaitsLanding() && !flights.isEmpty() && flights.element().isDone();
        yield landed || scheduler.isWorthWaking() ? 0 : most;
      }
    };
  }

  /// How long until the engine's debt wants an entry. One in flight may have paid it.
  private long nanosUntilPaying(long debt, long now) {
    return debt == 0 || !flights.isEmpty()
        ? Long.MAX_VALUE
        : allowances.nanosUntilWorthPaying(debt, coresPerShard(), now);
  }

  /// Sees to it that the next catalog version is noticed. Amid a stream of edits, what the
  /// followers hold matters only at the next turn, so they are not asked until just before it.
  private long nanosUntilCatalogLook(
      RaftGroup group, Crew crew, long held, long version, long now) {
    long untilAsking = scheduler.nanosUntilTurn(now) - CATALOG_LEAD.toNanos();
    if (held > catalogVersion && untilAsking > 0) {
      return untilAsking;
    }
    if (held > version) {
      group.sendHeartbeats();
      return crew.answering().isEmpty() ? Long.MAX_VALUE : CATALOG_POLL.toNanos();
    }
    if (catalogAwaited <= held) {
      catalogAwaited = held + 1;
      nextEdit = node.catalog().await(catalogAwaited).copy();
      var _ = nextEdit.thenRun(this::wake);
    }
    return Long.MAX_VALUE;
  }

  /// Takes in the outcomes of entries. After one that failed, no stream can go on.
  private void land(long now) {
    while (!flights.isEmpty() && flights.element().isDone()) {
      scheduler.onLanded();
      if (!flights.remove().resultNow()) {
        flights.forEach(_ -> scheduler.onLanded());
        flights.clear();
        session = ThreadLocalRandom.current().nextLong();
        number = 0;
        slots = shard.slots();
        loggedRoster = null;
        clock.onEntryLost();
        refuseWaiting();
        scheduler.onOutage(Holdup.BRIEF, now);
      }
    }
  }

  private void log(RaftGroup group, Scheduler.Draft draft, long now) {
    List<Batch> batches = draft.load().batches();
    byte[] roster = scheduler.roster();
    if (!Arrays.equals(roster, loggedRoster)) {
      var _ = log(new Command.Note(Senders.NOTE, roster));
      loggedRoster = roster;
    }
    List<Order> taken = takeOrders();
    rules = rules.atLeast(owners.rules());
    // This thread may have been starved since `now`, and batches may have come meanwhile.
    LogClock.Date date = clock.date(System.nanoTime());
    PositionBatch rows = packer.gather(batches.stream().map(batch -> batch.rows).toList());
    List<Command> commands = new ArrayList<>(List.of(meter(rows, now)));
    Set<String> refused = refusals.take();
    if (!refused.isEmpty()) {
      commands.add(new Command.Refused(refused));
    }
    date.notes().forEach((key, value) -> commands.add(new Command.Note(key, value)));
    taken.forEach(order -> commands.add(order.command()));
    Entry entry =
        new Entry(
            session,
            number++,
            slots,
            date.micros(),
            catalogVersion,
            draft.waits(),
            draft.backlog(),
            commands,
            rules);
    ErasedArrivals.Rows left = shard.erasedArrivals().sift(new ErasedArrivals.Rows(entry, rows));
    EntryPacking.Packed packed = packer.pack(left.entry(), left.rows());
    if (!taken.isEmpty() && taken.getLast().command() instanceof Command.Split split) {
      slots = new SlotRange(slots.from(), split.at());
      refuseWaiting();
      scheduler.onOutage(Holdup.BRIEF, now);
    }
    node.metrics().loggedBytes.increment(packed.plainBytes());

    CompletableFuture<Boolean> applied =
        group
            .submitIn(term, packed.bytes())
            .handle((reply, _) -> answer(ShardMachine.wasApplied(reply), batches, taken));
    flights.add(applied);
    var _ =
        applied.thenAccept(
            succeeded -> {
              node.metrics().commit.record(System.nanoTime() - now, NANOSECONDS);
              if (!succeeded || scheduler.awaitsLanding()) {
                wake();
              }
            });
  }

  private Command meter(PositionBatch rows, long now) {
    allowances.priceBy(shard.zones());
    return new Command.Meter(allowances.next(rows, coresPerShard(), now));
  }

  private double coresPerShard() {
    long shards =
        node.raft().groups().stream().map(RaftGroup::name).filter(GroupPlacement::isShard).count();
    return (double) CORES / Math.max(1, shards);
  }

  private List<Order> takeOrders() {
    List<Order> taken = new ArrayList<>();
    int bytes = 0;
    for (Order order = orders.peek();
        order != null && bytes + order.bytes() <= MAX_ORDER_BYTES;
        order = orders.peek()) {
      orders.remove();
      if (order.command() instanceof Command.Split split) {
        if (split.at() <= slots.from() || split.at() >= slots.to()) {
          order.done().completeExceptionally(notOwner());
          continue;
        }
        taken.add(order);
        break;
      }
      taken.add(order);
      bytes += order.bytes();
    }
    return taken;
  }

  private boolean answer(boolean applied, List<Batch> batches, List<Order> taken) {
    if (applied) {
      batches.forEach(batch -> batch.saved.complete(null));
      taken.forEach(order -> order.done().complete(null));
    } else {
      refuse(batches);
      taken.forEach(order -> order.done().completeExceptionally(notOwner()));
    }
    return applied;
  }

  private void refuseWaiting() {
    refuse(queue.reset(slots, System.nanoTime()));
  }

  private void refuse(List<Batch> batches) {
    RefusedException refusal = RefusedException.notOwner(shard.slots());
    batches.forEach(batch -> batch.saved.completeExceptionally(refusal));
  }

  private NotLeaderException notOwner() {
    return new NotLeaderException("this node does not own " + shard.group());
  }
}
