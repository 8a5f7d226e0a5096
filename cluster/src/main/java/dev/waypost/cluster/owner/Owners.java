package dev.waypost.cluster.owner;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.owner.RefusedException.Reason;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.shard.Ownership;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.shard.ShardMachine;
import dev.waypost.cluster.shard.Surroundings;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/// Makes a node's owners, and holds what they share. Thread-safe.
public final class Owners implements Ownership.Factory {
  private final Stalls stalls;
  private final Map<Reason, Counter> refusals = new EnumMap<>(Reason.class);

  public Owners(Peers peers, Control control, MeterRegistry registry) {
    stalls = new Stalls(peers, control);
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
  public Ownership of(ShardMachine machine, Shard shard, Surroundings node) {
    return new Owner(machine, shard, node, this);
  }

  public Stalls stalls() {
    return stalls;
  }

  void refused(Reason reason) {
    Objects.requireNonNull(refusals.get(reason)).increment();
  }
}
