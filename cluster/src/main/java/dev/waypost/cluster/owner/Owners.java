package dev.waypost.cluster.owner;

import dev.waypost.cluster.clock.ClockReading;
import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.delay.Gossip;
import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.delay.OutageWatch;
import dev.waypost.cluster.delay.WordCalls;
import dev.waypost.cluster.limit.Verdicts;
import dev.waypost.cluster.owner.RefusedException.Reason;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.shard.Ownership;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.shard.ShardMachine;
import dev.waypost.cluster.shard.Surroundings;
import dev.waypost.model.Rules;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/// Makes a node's owners, and holds what they share. Thread-safe.
public final class Owners implements Ownership.Factory {
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  private final ClockReading clockAtStart = ClockReading.ofOwn();
  private final Cadence cadence = new Cadence();
  private final Control control;
  private final Gossip gossip;
  private final OutageWatch outages;
  private final Verdicts verdicts;
  private final Set<Owner> loaded = new HashSet<>();
  private final Set<Owner> crowdedOut = new HashSet<>();
  private final AtomicInteger running = new AtomicInteger();
  private final Map<Reason, Counter> refusals = new EnumMap<>(Reason.class);

  private volatile long liveWaitedNanos = System.nanoTime() - Holdup.PROMPT.toNanos();

  public Owners(Peers peers, Control control, Verdicts verdicts, MeterRegistry registry) {
    this.control = control;
    gossip = WordCalls.connect(peers, control);
    outages = new OutageWatch(peers.self().id(), gossip);
    this.verdicts = verdicts;
    for (Reason reason : Reason.values()) {
      refusals.put(
          reason,
          Counter.builder("waypost.shard.refusals")
              .description("Batches that an owner refused")
              .tag("reason", reason.name().toLowerCase(Locale.ROOT))
              .register(registry));
    }
  }

  @Override
  public Ownership of(ShardMachine machine, Shard shard, Surroundings node, long term) {
    return new Owner(machine, shard, node, this, term);
  }

  ClockReading clockAtStart() {
    return clockAtStart;
  }

  public Cadence cadence() {
    return cadence;
  }

  public Gossip gossip() {
    return gossip;
  }

  public OutageWatch outages() {
    return outages;
  }

  /// The newest that every replica can judge by.
  public Rules rules() {
    return Level.rules(control.view());
  }

  Verdicts verdicts() {
    return verdicts;
  }

  void onLiveWaited(long nowNanos) {
    liveWaitedNanos = nowNanos;
  }

  /// Whether live positions have lately had to wait at some owner here.
  boolean liveWaits(long nowNanos) {
    return nowNanos - liveWaitedNanos < Holdup.PROMPT.toNanos();
  }

  /// An owner has started (1) or stopped (-1).
  void count(int change) {
    running.addAndGet(change);
  }

  /// Notes whether an owner has a full entry in flight, and returns whether the others have two for
  /// each core. If so, it is woken when one of them has landed.
  synchronized boolean othersFillCores(Owner owner, boolean isLoaded) {
    if (isLoaded) {
      loaded.add(owner);
    } else if (loaded.remove(owner)) {
      crowdedOut.forEach(Owner::wake);
      crowdedOut.clear();
    }
    boolean fill = loaded.size() - (isLoaded ? 1 : 0) >= 2 * CORES;
    if (fill && !isLoaded) {
      crowdedOut.add(owner);
    }
    return fill;
  }

  /// Each owner's share of the node's cores, up to 1.
  double coresEach() {
    return Math.min(1, (double) CORES / Math.max(1, running.get()));
  }

  void refused(Reason reason) {
    Objects.requireNonNull(refusals.get(reason)).increment();
  }
}
