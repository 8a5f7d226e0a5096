package dev.waypost.server.sink;

import static java.util.stream.Collectors.toMap;

import dev.waypost.cluster.shard.Command;
import dev.waypost.cluster.shard.Ownership;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.model.SlotRange;
import dev.waypost.server.sink.SavedPlaces.Standing;
import dev.waypost.store.SegmentId;
import dev.waypost.store.Selection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/// Delivers one shard's alerts to all sinks. One thread wakes the [SinkLane]s of the operators that
/// have new alerts, and another saves the places of those that changed, so a sink with no alerts
/// costs nothing. Safe for any thread.
final class ShardDelivery {
  private static final Logger LOG = LoggerFactory.getLogger(ShardDelivery.class);

  /// A sink keeps up if it takes an alert within this time. Its place is saved within twice that.
  private static final Duration ROUND = Duration.ofMillis(250);

  /// With more lanes than this behind, it is the node that is. A note or a read for each would keep
  /// it so. Their rounds are longer, and their lags are told by their places.
  private static final int MANY_LANES = 256;

  private static final int LONGEST_ROUNDS = 20;

  private static final Duration IDLE_LOOK = Duration.ofSeconds(30);
  private static final Duration ARCHIVE_LOOK = Duration.ofSeconds(1);
  private static final int NOTES_AT_ONCE = 1_000;

  /// A replica, for as long as it leads without a break and has these slots.
  record Owned(Shard shard, SlotRange slots, Ownership owner) {}

  private final Shard shard;
  private final Ownership owner;
  private final OwnerLease lease;
  private final LaneStarts starts;
  private final SavedPlaces saved;
  private final Map<String, SinkLane> bySink = new HashMap<>();
  private final Map<String, List<SinkLane>> byOperator = new HashMap<>();
  private final Object telling = new Object();
  private final List<Thread> threads;

  /// The sinks that the next round of saving must look at.
  private Set<String> changed;

  /// Lanes have been woken for all alerts up to here.
  private volatile long toldStamp;

  /// The alerts up to here are known to be in the archive.
  private long archivedStamp;

  private long controlVersion;
  private boolean stopped;

  /// @param outlets all that the control tables have at `controlVersion`
  ShardDelivery(
      Owned owned,
      OwnerLease lease,
      LaneStarts starts,
      Collection<Outlet> outlets,
      long controlVersion) {
    shard = owned.shard;
    owner = owned.owner;
    this.lease = lease;
    this.starts = starts;
    this.controlVersion = controlVersion;
    saved = new SavedPlaces(shard.notes(), owned.slots);
    changed = new HashSet<>(saved.sinkIds());
    toldStamp = saved.mark();
    for (Outlet outlet : outlets) {
      Standing from = saved.of(outlet.sink());
      add(outlet, from, from.busy());
    }
    threads =
        List.of(
            Thread.ofVirtual().name("wake sinks").start(this::keepTelling),
            Thread.ofVirtual().name("save sinks").start(this::keepSaving));
  }

  /// Takes in all that has changed in the control tables up to a version.
  synchronized void follow(Collection<Outlet> opened, Collection<String> removed, long version) {
    controlVersion = version;
    for (String id : removed) {
      var _ = remove(id);
    }
    for (Outlet outlet : opened) {
      Sink sink = outlet.sink();
      Standing from =
          remove(sink.id())
              .filter(last -> last.sink().generation() == sink.generation())
              .orElseGet(() -> saved.of(sink));
      add(outlet, from, true);
    }
  }

  private synchronized void add(Outlet outlet, Standing from, boolean mustLook) {
    var lane = new SinkLane(outlet, shard, lease, starts, from, this::noteChange);
    bySink.put(lane.sink().id(), lane);
    byOperator.computeIfAbsent(lane.sink().operator(), _ -> new ArrayList<>(1)).add(lane);
    if (mustLook) {
      wake(lane, 0);
    }
  }

  private Optional<Standing> remove(String sinkId) {
    SinkLane lane = bySink.remove(sinkId);
    if (lane == null) {
      return Optional.empty();
    }
    lane.stop();
    noteChange(sinkId);
    Objects.requireNonNull(byOperator.get(lane.sink().operator())).remove(lane);
    byOperator.remove(lane.sink().operator(), List.<SinkLane>of());
    return Optional.of(lane.standing(toldStamp));
  }

  private void wake(SinkLane lane, long told) {
    lane.wake(told);
    noteChange(lane.sink().id());
  }

  private synchronized void noteChange(String sinkId) {
    changed.add(sinkId);
    notifyAll();
  }

  private void keepTelling() {
    try {
      while (!Thread.currentThread().isInterrupted()) {
        CountDownLatch signal = shard.history().signals().next(null);
        try {
          tell();
        } catch (RuntimeException | Error e) {
          LOG.error("Cannot wake the sinks of shard {} for now", saved.slots(), e);
        }
        if (awaitLanes()) {
          var _ = signal.await(IDLE_LOOK.toNanos(), TimeUnit.NANOSECONDS);
        }
      }
    } catch (InterruptedException _) {
      // It was stopped.
    }
  }

  /// Returns whether there are any, after a while at most. A shard with none is not woken by
  /// alerts.
  private synchronized boolean awaitLanes() throws InterruptedException {
    long endNanos = System.nanoTime() + IDLE_LOOK.toNanos();
    while (bySink.isEmpty() && endNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, endNanos - System.nanoTime());
    }
    return !bySink.isEmpty();
  }

  /// Wakes the lanes for all alerts so far.
  private void tell() {
    synchronized (telling) {
      long through = shard.history().lastStamp();
      Optional<Set<String>> alerted = hasLanes() ? alertedAfter(toldStamp) : Optional.empty();
      synchronized (this) {
        for (String operator : alerted.orElse(byOperator.keySet())) {
          byOperator.getOrDefault(operator, List.of()).forEach(lane -> wake(lane, toldStamp));
        }
        if (alerted.isPresent() && !alerted.get().isEmpty()) {
          byOperator
              .getOrDefault(Selection.ALL_OPERATORS, List.of())
              .forEach(lane -> wake(lane, toldStamp));
        }
        toldStamp = through;
      }
    }
  }

  private synchronized boolean hasLanes() {
    return !bySink.isEmpty();
  }

  private Optional<Set<String>> alertedAfter(long stamp) {
    try {
      return shard.history().alerts().readAlertedAfter(stamp);
    } catch (IOException | RuntimeException _) {
      // Every lane then looks for itself, and reports what stops it.
      return Optional.empty();
    }
  }

  private void keepSaving() {
    boolean knowsNotes = false;
    while (true) {
      try {
        awaitChange();
        if (!knowsNotes) {
          // Notes from before a split or a failure may still be on their way.
          log(new Command.Nothing()).get();
          saved.sinkIds().forEach(this::noteChange);
          knowsNotes = true;
        }
        tell();
        long target = toldStamp;
        int rounds = 0;
        do {
          Thread.sleep(ROUND);
        } while (++rounds < LONGEST_ROUNDS && areManyBehind(target));
        save(target);
      } catch (InterruptedException _) {
        return;
      } catch (ExecutionException | RuntimeException | Error e) {
        LOG.atLevel(e instanceof Error ? Level.ERROR : Level.DEBUG)
            .setCause(e)
            .log("The sinks' places in shard {} are not saved yet", saved.slots());
        knowsNotes = false;
        LockSupport.parkNanos(ROUND.toNanos());
      }
    }
  }

  private synchronized boolean areManyBehind(long stamp) {
    return changed.stream()
        .map(bySink::get)
        .filter(
            lane ->
                lane != null && lane.isBusy() && lane.isGettingOn() && lane.reachedStamp() <= stamp)
        .skip(MANY_LANES)
        .findAny()
        .isPresent();
  }

  private synchronized void awaitChange() throws InterruptedException {
    for (noteArchived(); changed.isEmpty(); noteArchived()) {
      wait(ARCHIVE_LOOK.toMillis());
    }
  }

  /// Quiet sinks too have their places saved past what is archived, or the next owner could deliver
  /// nothing to them without the archive.
  private synchronized void noteArchived() {
    if (bySink.isEmpty()) {
      return;
    }
    long through = lastStampIn(SegmentId::isArchived);
    if (through > archivedStamp) {
      archivedStamp = through;
      changed.addAll(bySink.keySet());
    }
  }

  private long lastStampIn(Predicate<SegmentId> segments) {
    return shard.history().segments().stream()
        .filter(id -> id.kind() == SegmentId.Kind.ALERTS && segments.test(id))
        .mapToLong(SegmentId::lastStamp)
        .reduce(0, Math::max);
  }

  /// Retention waits for the saved place of a sink for all operators, so that goes past every
  /// segment that the sink has passed, whether or not it had alerts for it.
  private Standing toSave(SinkLane lane) {
    Standing now = lane.standing(toldStamp).movedTo(archivedStamp);
    return lane.sink().onlyOperator() == null
        ? now.movedTo(lastStampIn(id -> now.place().isPast(id.lastStamp())))
        : now;
  }

  private void save(long target) throws InterruptedException, ExecutionException {
    List<Standing> standings = new ArrayList<>();
    List<String> absent = new ArrayList<>();
    Set<String> unsettled;
    long version;
    synchronized (this) {
      unsettled = changed;
      changed = new HashSet<>();
      version = controlVersion;
      for (String id : unsettled) {
        Optional.ofNullable(bySink.get(id))
            .ifPresentOrElse(lane -> standings.add(toSave(lane)), () -> absent.add(id));
      }
    }
    try {
      SavedPlaces.Round round = saved.plan(standings, absent, version, target);
      for (var some :
          round.places().stream().gather(Gatherers.windowFixed(NOTES_AT_ONCE)).toList()) {
        List<Future<Void>> logged = new ArrayList<>();
        for (Command note : some) {
          logged.add(log(note));
        }
        for (Future<Void> each : logged) {
          each.get();
        }
      }
      if (round.mark() != null) {
        log(round.mark()).get();
      }
      unsettled = round.unsettled();
    } finally {
      unsettled.forEach(this::noteChange);
    }
  }

  /// Nothing is logged once [#stop()] has returned, since the notes are then another's to keep.
  private synchronized Future<Void> log(Command command) throws InterruptedException {
    if (stopped) {
      throw new InterruptedException();
    }
    return owner.log(command);
  }

  /// Where every sink stands now. Those for all operators soon have that saved.
  List<Standing> standings() {
    tell();
    synchronized (this) {
      for (SinkLane lane : byOperator.getOrDefault(Selection.ALL_OPERATORS, List.of())) {
        noteChange(lane.sink().id());
      }
      return bySink.values().stream().map(lane -> lane.standing(toldStamp)).toList();
    }
  }

  /// Of an operator's sinks, or of all.
  Statuses statuses(@Nullable String operator, long nowMillis) {
    List<SinkLane> lanes;
    synchronized (this) {
      lanes =
          List.copyOf(
              operator == null ? bySink.values() : byOperator.getOrDefault(operator, List.of()));
    }
    List<SinkLane> busy = lanes.stream().filter(SinkLane::isBusy).toList();
    boolean roughly = busy.size() > MANY_LANES;
    return new Statuses(
        busy.stream()
            .collect(toMap(lane -> lane.sink().id(), lane -> status(lane, roughly, nowMillis))),
        saved.slots().size());
  }

  private Outlet.Status status(SinkLane lane, boolean roughly, long nowMillis) {
    try {
      long stamp =
          roughly && lane.isGettingOn() && lane.reachedStamp() > 0
              ? lane.reachedStamp()
              : lane.oldestWaitingStamp();
      long lagMillis = Math.max(0, nowMillis - shard.history().clock().millis(stamp));
      return new Outlet.Status(lagMillis / 1000.0, lane.error(), saved.slots().size());
    } catch (IOException e) {
      return new Outlet.Status(lane.busyFor().toMillis() / 1000.0, e.getMessage(), 0);
    }
  }

  /// Has a sink's lane let go of its outlet. It keeps its place. See [InHand#disown].
  synchronized boolean disown(String sinkId, String device) {
    SinkLane lane = bySink.get(sinkId);
    return lane == null || lane.inHand.disown(device);
  }

  synchronized void stop(String sinkId) {
    Optional.ofNullable(bySink.get(sinkId)).ifPresent(SinkLane::stop);
  }

  synchronized void stop() {
    stopped = true;
    threads.forEach(Thread::interrupt);
    bySink.values().forEach(SinkLane::stop);
  }
}
