package dev.waypost.cluster.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.raft.LogEnd;
import dev.waypost.cluster.raft.Machine;
import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.RaftHost;
import dev.waypost.cluster.shard.Admission.Order;
import dev.waypost.cluster.shard.EngineRoom.Claim;
import dev.waypost.cluster.shard.EngineRoom.Stage;
import dev.waypost.cluster.shard.EngineRoom.Tenant;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.HeapPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Carries an owner's word on a follower's [Role], and has the followers on this node judge as
/// [Admission] and the [EngineRoom] allow. An order may be lost or stale, since the owner repeats
/// it until the follower's [Report] agrees, and no alert depends on it.
///
/// ```
/// order: text group | i64 whether to judge | u8 role | varint thousandths of a core
///        | varint bytes of the engine
/// ```
///
/// Release 0.5.0 neither writes nor reads the last three, nor 0.6.0 the last.
public final class RoleOrders {
  // Orders and reports state a role as the stamp up to which the follower judges.
  private static final long NO_ENTRY = -1;
  private static final long EVERY_ENTRY = Long.MAX_VALUE;

  private static final String METHOD = "shard.role";
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Logger LOG = LoggerFactory.getLogger(RoleOrders.class);

  private record Heard(Order order, long engineBytes, long nanos) {}

  private final Peers peers;
  private final Control control;
  private final Map<String, ShardMachine> machines;
  private final Cores cores;
  private final Admission admission;
  private final EngineRoom room;
  private final Map<String, Heard> orders = new ConcurrentHashMap<>();

  /// @param machines those on this node, by group
  public RoleOrders(
      Peers peers,
      Control control,
      Map<String, ShardMachine> machines,
      Cores cores,
      HeapPlan heap,
      long now) {
    this.peers = peers;
    this.control = control;
    this.machines = machines;
    this.cores = cores;
    admission = new Admission(cores.count(), now);
    room = new EngineRoom(heap, this::tenants);
    peers.register(
        METHOD,
        request -> {
          ByteReader in = new ByteReader(request);
          receive(in.text(), readOrder(in), in.hasMore() ? in.varint() : 0);
          return completedFuture(new byte[0]);
        });
  }

  private static Order readOrder(ByteReader in) {
    Role plain = readRole(in) ? Role.STANDBY : Role.KEEPER;
    return in.hasMore()
        ? new Order(Role.values()[in.u8()], in.varint() / 1e3)
        : new Order(plain, 0);
  }

  private synchronized void receive(String group, Order order, long engineBytes) {
    ShardMachine machine = machines.get(group);
    if (machine != null) {
      machine.setWitness(order.role() == Role.WITNESS);
    }
    if (order.role() != Role.KEEPER) {
      orders.put(group, new Heard(order, engineBytes, System.nanoTime()));
    } else if (machine != null) {
      orders.remove(group);
      machine.setJudging(false);
    }
  }

  /// To be called several times a second.
  ///
  /// @param load how busy the cores have just been, from 0 to 1
  public synchronized void look(RaftHost raft, double load, long now) {
    orders.values().removeIf(heard -> now - heard.nanos() > TIMEOUT.toNanos());
    machines.forEach(
        (group, machine) -> {
          if (!orders.containsKey(group)) {
            machine.setWitness(false);
          }
        });
    EngineRoom.Ruling ruling = room.look(now);
    for (String group : ruling.evicted()) {
      LOG.info("No longer standing by for {}, since this node is short of memory", group);
      Optional.ofNullable(machines.get(group)).ifPresent(machine -> machine.setJudging(false));
    }
    List<Admission.Replica> replicas =
        raft.groups().stream()
            .flatMap(group -> describe(group, ruling.allowed().contains(group.name())).stream())
            .toList();
    admission
        .look(replicas, cores.pressure(load), now)
        .forEach(
            (group, judges) -> {
              ShardMachine machine = machines.get(group);
              if (machine != null) {
                announce(group, judges);
                machine.setJudging(judges);
              }
            });
  }

  public EngineRoom room() {
    return room;
  }

  private List<Tenant> tenants() {
    List<Tenant> tenants = new ArrayList<>();
    double bytesPerSlot = bytesPerSlot();
    machines.forEach(
        (group, machine) -> {
          Shard shard = machine.shard();
          Heard heard = orders.get(group);
          if (shard != null && (heard != null || machine.takesRoom())) {
            Claim claim = claimOf(machine, heard);
            boolean isLoaded = shard.footprint().slots() > 0;
            tenants.add(
                new Tenant(
                    group,
                    claim,
                    !machine.takesRoom() ? Stage.ASKED : isLoaded ? Stage.LOADED : Stage.LOADING,
                    isLoaded ? shard.footprint().bytes() : expectedBytes(shard, bytesPerSlot),
                    isLoaded && machine.checkpoints().isOwed()));
          }
        });
    return tenants;
  }

  private static Claim claimOf(ShardMachine machine, @Nullable Heard heard) {
    if (machine.role() != Cores.Role.FOLLOWER) {
      return Claim.OWNER;
    }
    if (machine.takesRoom() && machine.pace() == Machine.Pace.UNLOADED) {
      return Claim.ERRAND;
    }
    return switch (heard == null ? Role.STANDBY : heard.order().role()) {
      case WITNESS -> Claim.WITNESS;
      case HEIR -> Claim.HEIR;
      case STANDBY, KEEPER -> Claim.STANDBY;
    };
  }

  /// The size of an engine that is yet to be loaded, by its owner's word or by the others here.
  long expectedBytes(Shard shard) {
    return expectedBytes(shard, bytesPerSlot());
  }

  private long expectedBytes(Shard shard, double bytesPerSlot) {
    Heard heard = orders.get(shard.group());
    return heard != null && heard.engineBytes() > 0
        ? heard.engineBytes()
        : (long) (bytesPerSlot * shard.slots().size());
  }

  private double bytesPerSlot() {
    List<Footprint> engines =
        machines.values().stream()
            .map(ShardMachine::shard)
            .filter(Objects::nonNull)
            .map(Shard::footprint)
            .toList();
    return engines.stream().mapToDouble(Footprint::bytes).sum()
        / Math.max(1, engines.stream().mapToInt(Footprint::slots).sum());
  }

  /// How many replicas here hold their engines, as owners or as followers. It takes no lock.
  int judges() {
    return (int) machines.values().stream().filter(each -> each.progress().stamp() >= 0).count();
  }

  /// How many followers here judge, and hold their engines.
  public long standbys() {
    return machines.values().stream()
        .filter(
            machine -> machine.pace() == Machine.Pace.IN_STEP && machine.progress().stamp() >= 0)
        .map(ShardMachine::shard)
        .filter(shard -> shard != null && !shard.isOwner())
        .count();
  }

  private void announce(String group, boolean judges) {
    Heard heard = orders.get(group);
    if (!judges) {
      LOG.info("No longer standing by for {}, since this node is short of CPU", group);
    } else if (heard != null && heard.order().coreShare() >= Admission.LIGHT_CORE_SHARE) {
      LOG.info(
          "Catching up with {} as its {}",
          group,
          heard.order().role().name().toLowerCase(Locale.ROOT));
    }
  }

  private Optional<Admission.Replica> describe(RaftGroup group, boolean hasRoom) {
    ShardMachine machine = machines.get(group.name());
    LogEnd end = machine == null ? null : group.logEnd();
    if (machine == null || end == null) {
      return Optional.empty();
    }
    Heard heard = orders.get(group.name());
    ShardMachine.Progress progress = machine.progress();
    boolean judges = machine.pace() == Machine.Pace.IN_STEP;
    return Optional.of(
        new Admission.Replica(
            group.name(),
            placed(group.name()).indexOf(peers.self().id()) == 0,
            group.isElected(),
            judges,
            heard != null && (judges || hasRoom) ? heard.order() : null,
            machine.checkpoints().savedStamp(),
            progress.stamp() < 0 ? -1 : group.appliedIndex(),
            end.index(),
            progress.workNanos()));
  }

  static boolean readRole(ByteReader in) {
    return in.i64() != NO_ENTRY;
  }

  static ByteWriter writeRole(ByteWriter out, boolean judges) {
    return out.i64(judges ? EVERY_ENTRY : NO_ENTRY);
  }

  void send(NodeId follower, String group, Order order, long engineBytes) {
    byte[] bytes =
        writeRole(new ByteWriter().text(group), order.role() != Role.KEEPER)
            .u8(order.role().ordinal())
            .varint(Math.round(order.coreShare() * 1e3))
            .varint(engineBytes)
            .toByteArray();
    var _ = peers.call(follower, METHOD, bytes, TIMEOUT);
  }

  private List<NodeId> placed(String group) {
    return control
        .view()
        .get(GroupPlacement.TABLE, group)
        .map(GroupPlacement::wanted)
        .orElse(List.of());
  }

  /// The order in which nodes should own a shard, and stand by for it.
  Comparator<NodeId> preference(String group) {
    List<NodeId> placed = placed(group);
    return Comparator.comparingInt(
            (NodeId node) -> placed.contains(node) ? placed.indexOf(node) : placed.size())
        .thenComparing(NodeId::text);
  }
}
