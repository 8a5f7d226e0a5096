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
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Carries an owner's word on a follower's [Role], and has the followers on this node judge as
/// [Admission] allows. An order may be lost or stale, since the owner repeats it until the
/// follower's [Report] agrees, and no alert depends on it.
///
/// ```
/// order: text group | i64 whether to judge | u8 role | varint thousandths of a core
/// ```
///
/// Release 0.5.0 neither writes nor reads the last two.
public final class RoleOrders {
  // Orders and reports state a role as the stamp up to which the follower judges.
  private static final long NO_ENTRY = -1;
  private static final long EVERY_ENTRY = Long.MAX_VALUE;

  private static final String METHOD = "shard.role";
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Logger LOG = LoggerFactory.getLogger(RoleOrders.class);

  private record Heard(Order order, long nanos) {}

  private final Peers peers;
  private final Control control;
  private final Map<String, ShardMachine> machines;
  private final Cores cores;
  private final Admission admission;
  private final Map<String, Heard> orders = new ConcurrentHashMap<>();

  /// @param machines those on this node, by group
  public RoleOrders(
      Peers peers, Control control, Map<String, ShardMachine> machines, Cores cores, long now) {
    this.peers = peers;
    this.control = control;
    this.machines = machines;
    this.cores = cores;
    admission = new Admission(cores.count(), now);
    peers.register(
        METHOD,
        request -> {
          ByteReader in = new ByteReader(request);
          receive(in.text(), readOrder(in));
          return completedFuture(new byte[0]);
        });
  }

  private static Order readOrder(ByteReader in) {
    Role plain = readRole(in) ? Role.STANDBY : Role.KEEPER;
    return in.hasMore()
        ? new Order(Role.values()[in.u8()], in.varint() / 1e3)
        : new Order(plain, 0);
  }

  private synchronized void receive(String group, Order order) {
    ShardMachine machine = machines.get(group);
    if (machine != null) {
      machine.setWitness(order.role() == Role.WITNESS);
    }
    if (order.role() != Role.KEEPER) {
      orders.put(group, new Heard(order, System.nanoTime()));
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
    List<Admission.Replica> replicas =
        raft.groups().stream().flatMap(group -> describe(group).stream()).toList();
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

  private Optional<Admission.Replica> describe(RaftGroup group) {
    ShardMachine machine = machines.get(group.name());
    LogEnd end = machine == null ? null : group.logEnd();
    if (machine == null || end == null) {
      return Optional.empty();
    }
    Heard heard = orders.get(group.name());
    ShardMachine.Progress progress = machine.progress();
    return Optional.of(
        new Admission.Replica(
            group.name(),
            placed(group.name()).indexOf(peers.self().id()) == 0,
            group.isElected(),
            machine.pace() == Machine.Pace.IN_STEP,
            heard == null ? null : heard.order(),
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

  void send(NodeId follower, String group, Order order) {
    byte[] bytes =
        writeRole(new ByteWriter().text(group), order.role() != Role.KEEPER)
            .u8(order.role().ordinal())
            .varint(Math.round(order.coreShare() * 1e3))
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
