package dev.waypost.cluster.owner;

import static java.time.temporal.ChronoUnit.MICROS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.waypost.cluster.owner.Admission.Batch;
import dev.waypost.cluster.peer.MajorityClock;
import dev.waypost.cluster.raft.NotLeaderException;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.Voter;
import dev.waypost.cluster.shard.Command;
import dev.waypost.cluster.shard.Crew;
import dev.waypost.cluster.shard.Entry;
import dev.waypost.cluster.shard.Followers;
import dev.waypost.cluster.shard.Ledger;
import dev.waypost.cluster.shard.Ownership;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.shard.ShardMachine;
import dev.waypost.cluster.shard.Surroundings;
import dev.waypost.engine.Tick;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Origin;
import dev.waypost.model.SlotRange;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The thread that makes a shard's entries, for as long as this replica leads. [Pacer] says when,
/// except that a full entry goes at once.
public final class Owner implements Ownership {
  public static final int MAX_BATCH_BYTES = Admission.MAX_BATCH_BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(Owner.class);

  private static final int MAX_IN_FLIGHT = 3;

  /// An entry holds about this much work for the engine.
  private static final Duration ENTRY_WORK = Duration.ofMillis(80);

  private static final int MIN_ENTRY_BYTES = 32 << 10;
  private static final int MAX_ENTRY_BYTES = 1 << 20;

  /// A shard with this many entries' worth left waiting is under strain.
  private static final int SURPLUS_ENTRIES = 3;

  private static final int MAX_ORDER_BYTES = 256 << 10;

  private static final Duration TOLERATED_SKEW = Duration.ofSeconds(2);

  /// An entry that takes this long holds up what senders have for other shards, too.
  private static final Duration STALL = Duration.ofSeconds(1);

  private static final Duration CATALOG_POLL = Duration.ofMillis(20);

  private record Order(Command command, int bytes, CompletableFuture<Void> done) {}

  private record Flight(long loggedNanos, int backlogBytes, CompletableFuture<Boolean> applied) {}

  private final ShardMachine machine;
  private final Shard shard;
  private final Surroundings node;
  private final Owners owners;
  private final Admission admission;
  private final Senders senders;
  private final Queue<Order> orders = new ArrayBlockingQueue<>(16_384);
  private final Thread thread;
  private volatile boolean stopped;

  /// The thread is woken once this much is waiting.
  private volatile long wakeAtBytes;

  /// How much of the backlog that waits counts towards that.
  private volatile long allowanceBytes;

  private volatile @Nullable Followers followers;

  private final Queue<Flight> flights = new ArrayDeque<>();

  /// Stamps never go back, so one clock that jumped ahead would mark the shard for good.
  private final MajorityClock clock;

  private final WaitClock waits;
  private byte @Nullable [] loggedRoster;
  private final Pacer pacer = new Pacer(System.nanoTime());
  private Throttle throttle = new Throttle(System.nanoTime());
  private SlotRange slots;
  private long session = ThreadLocalRandom.current().nextLong();
  private long number;
  private long catalogVersion;
  private long catalogAwaited;

  Owner(ShardMachine machine, Shard shard, Surroundings node, Owners owners) {
    this.owners = owners;
    this.machine = machine;
    this.shard = shard;
    this.node = node;
    Ledger ledger = shard.ledger();
    slots = ledger.slots();
    catalogVersion = ledger.catalogVersion();
    admission = new Admission(slots);
    clock = new MajorityClock(TOLERATED_SKEW, ledger.stamp(), System.nanoTime());
    loggedRoster = shard.notes().get(Senders.NOTE);
    senders = new Senders(loggedRoster, System.nanoTime());
    waits = new WaitClock(senders, System.nanoTime());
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
    admission.block(reasonByOperator);
  }

  /// Never blocks. It fails with [RefusedException].
  public CompletableFuture<Void> append(
      SlotRange range, long stream, long batch, Origin origin, byte[] rows) {
    long now = System.nanoTime();
    if (rows.length == 0 && origin.heldUp()) {
      senders.onHeldUp(origin.sender(), now);
      return CompletableFuture.completedFuture(null);
    }
    try {
      Batch queued = admission.offer(range, stream, batch, rows, now);
      Senders.Ticket ticket = senders.offered(origin, rows, queued.queuedAsBacklog(), now);
      var _ = queued.saved.whenComplete((_, failure) -> ticket.answer(failure, System.nanoTime()));
      if (admission.readyBytes(allowanceBytes) >= wakeAtBytes) {
        wake();
      }
      return queued.saved;
    } catch (RefusedException e) {
      owners.refused(e.reason());
      if (e.reason() != RefusedException.Reason.HOLE) { // A hole only repeats an earlier refusal.
        senders.offered(origin, rows, admission.isBacklog(stream, rows), now).answer(e, now);
      }
      return CompletableFuture.failedFuture(e);
    }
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
  public void onApplied(ShardMachine.Progress progress) {
    Followers led = followers;
    if (led != null) {
      led.onApplied(progress);
    }
  }

  private void wake() {
    LockSupport.unpark(thread);
  }

  private void run() {
    RaftGroup group = machine.group();
    try {
      Voter voter = node.raft().storedVoter(group.name());
      Followers led = new Followers(machine, shard, node, voter, System.nanoTime());
      followers = led;
      Watch watch = new Watch(group, voter, node, owners.stalls());
      while (!stopped) {
        LockSupport.parkNanos(turn(group, watch, led, System.nanoTime()));
      }
    } catch (Exception | Error e) {
      LOG.error("The owner of {} failed", group.name(), e);
      group.restart(e);
    } finally {
      stopped = true;
      admission.close(RefusedException.notOwner(slots));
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
    RefusedException fullDisk = watch.fullDisk(crew);
    if (fullDisk != null) {
      owners.stalls().report(Stalls.GRACE, now);
    }
    if (watch.someoneIsSilent(crew, now) || owners.stalls().isStalled(now)) {
      waits.onTrouble(Duration.ZERO, now);
    }
    waits.look(now);
    watch.look(crew, now);
    led.look(crew, now);
    admission.close(fullDisk);

    long held = node.catalog().version();
    long version = Math.max(catalogVersion, Math.min(held, crew.catalogVersionOfMajority(held)));
    ShardMachine.Progress progress = machine.progress();
    long budget =
        Math.clamp(
            (long) (ENTRY_WORK.toNanos() / progress.nanosPerByte()),
            MIN_ENTRY_BYTES,
            MAX_ENTRY_BYTES);
    boolean keepsUp = led.standbyKeepsUp();
    boolean roomForBacklog = keepsUp && !node.cores().someoneTakesOver();
    long allowance =
        throttle.allowanceBytes(
            progress.nanosPerByte(), roomForBacklog, node.cores().someAreIdle(), now);
    allowanceBytes = allowance;
    long untilTurn = pacer.nanosUntilTurn(now);
    boolean room = flights.size() < MAX_IN_FLIGHT;
    boolean fullPortion = allowance > 0 && admission.backlogBytes() >= allowance;
    long fullAt = fullPortion ? 0 : keepsUp ? budget : Long.MAX_VALUE;
    wakeAtBytes = !room ? Long.MAX_VALUE : untilTurn > 0 ? fullAt : 1;

    long waiting = admission.readyBytes(allowance);
    long untilDueMillis = progress.dueMillis() - waits.elapsedMillis();
    boolean wanted =
        waiting > 0
            || !orders.isEmpty()
            || version > catalogVersion
            || (flights.isEmpty() && untilDueMillis <= 0);
    if (room && wanted && (untilTurn <= 0 || waiting >= fullAt)) {
      catalogVersion = version;
      Admission.Load load = admission.take(budget, allowance);
      if (admission.readyBytes(Long.MAX_VALUE) > SURPLUS_ENTRIES * budget) {
        node.cores().noteSurplus();
      }
      log(group, crew, load, roomForBacklog, now);
      return 0;
    }

    long sleep = WaitClock.LOOK_INTERVAL.toNanos();
    if (held > version) {
      group.sendHeartbeats();
      sleep = crew.answering().isEmpty() ? sleep : CATALOG_POLL.toNanos();
    } else if (catalogAwaited <= held) {
      catalogAwaited = held + 1;
      var _ = node.catalog().await(catalogAwaited).thenRun(this::wake);
    }
    if (untilTurn > 0) {
      return Math.min(sleep, untilTurn);
    }
    return untilDueMillis > 0 ? Math.min(sleep / 1_000_000, untilDueMillis) * 1_000_000 : sleep;
  }

  /// Takes in the outcomes of entries. After one that failed, no stream can go on.
  private void land(long now) {
    while (!flights.isEmpty() && flights.element().applied().isDone()) {
      Flight landed = flights.remove();
      throttle.onLanded(landed.backlogBytes());
      if (!landed.applied().resultNow()) {
        flights.clear();
        throttle = new Throttle(now);
        session = ThreadLocalRandom.current().nextLong();
        number = 0;
        slots = shard.slots();
        loggedRoster = null;
        refuseWaiting();
        waits.onTrouble(Stalls.BRIEF, now);
      }
    }
    if (!flights.isEmpty() && now - flights.element().loggedNanos() > STALL.toNanos()) {
      owners.stalls().report(Stalls.BRIEF, now);
    }
  }

  private void log(
      RaftGroup group, Crew crew, Admission.Load load, boolean roomForBacklog, long now) {
    List<Batch> batches = load.batches();
    int backlogBytes = Admission.Load.bytesOf(load.backlog());
    byte[] roster = senders.roster();
    if (!Arrays.equals(roster, loggedRoster)) {
      var _ = log(new Command.Note(Senders.NOTE, roster));
      loggedRoster = roster;
    }
    List<Order> taken = takeOrders();
    Entry entry =
        new Entry(
            session,
            number++,
            slots,
            clock.vote(MICROS.between(Instant.EPOCH, Instant.now()), crew.clocksMicros(now), now),
            catalogVersion,
            waits.take(now),
            new Tick.Portion(backlogBytes, Throttle.heldPositions(roomForBacklog, flights.size())),
            taken.stream().map(Order::command).toList());
    byte[] bytes = encode(entry, batches);
    if (!taken.isEmpty() && taken.getLast().command() instanceof Command.Split split) {
      slots = new SlotRange(slots.from(), split.at());
      refuseWaiting();
      waits.onTrouble(Stalls.BRIEF, now);
    }
    pacer.onEntry(batches.size());
    node.metrics().loggedBytes.increment(bytes.length);

    CompletableFuture<Boolean> applied =
        group
            .submit(bytes)
            .handle((reply, _) -> answer(ShardMachine.wasApplied(reply), batches, taken));
    flights.add(new Flight(now, backlogBytes, applied));
    throttle.onLogged(backlogBytes, now);
    var _ =
        applied.thenRun(
            () -> {
              node.metrics().commit.record(System.nanoTime() - now, NANOSECONDS);
              wake();
            });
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

  private static byte[] encode(Entry entry, List<Batch> batches) {
    ByteWriter head = new ByteWriter();
    entry.writeTo(head);
    int rowBytes = Admission.Load.bytesOf(batches);
    ByteWriter whole = new ByteWriter(head.size() + rowBytes).raw(head.array(), 0, head.size());
    batches.forEach(batch -> whole.raw(batch.rows));
    return whole.array();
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
    refuse(admission.reset(slots));
  }

  private void refuse(List<Batch> batches) {
    RefusedException refusal = RefusedException.notOwner(shard.slots());
    batches.forEach(batch -> batch.saved.completeExceptionally(refusal));
  }

  private NotLeaderException notOwner() {
    return new NotLeaderException("this node does not own " + shard.group());
  }
}
