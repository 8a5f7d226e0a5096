package dev.waypost.cluster.shard;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.Voter;
import dev.waypost.cluster.shard.Admission.Order;
import dev.waypost.cluster.shard.Roles.Need;
import dev.waypost.cluster.shard.Roles.Seen;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;

/// Three nodes of four cores, whose twelve shards get their [Roles] and whose followers ask an
/// [Admission]. Positions are a fluid, which is counted in seconds of the usual load. Each busy
/// thread gets an equal share of the cores, and a cold node's work costs up to five times as much.
final class RolesSimulation {
  private static final int CORES = 4;
  private static final double STEP = 0.1;
  private static final double ENTRIES_A_SECOND = 7;
  private static final double ROUND = 48;

  // In cores. The usual load takes three quarters of a node.
  private static final double OTHER_WORK = 0.9;
  private static final double OWNING = 0.33;
  private static final double JUDGING = 0.2;

  // In seconds of a core.
  private static final double COMPILING = 30;
  private static final double LOADING = 0.4;

  private record Task(double cores, DoubleConsumer run) {}

  static final class Replica {
    final Shard shard;
    final Node node;
    boolean judges;
    double toLoad;
    double judged;
    double worked;
    int changes;

    Replica(Shard shard, Node node) {
      this.shard = shard;
      this.node = node;
    }

    boolean isWarm() {
      return node.up && judges && toLoad <= 0 && shard.logged - judged < 2;
    }

    void setJudging(boolean wanted) {
      if (wanted != judges) {
        changes++;
        judges = wanted;
        toLoad = LOADING;
        judged = shard.checkpoint();
      }
    }

    void catchUp(double work) {
      worked += toLoad > 0 ? 0 : work;
      double left = work / node.coldness() - Math.max(0, toLoad);
      toLoad = -left;
      judged = Math.min(shard.logged, judged + Math.max(0, left) / JUDGING);
    }

    double toDo() {
      return (Math.max(0, toLoad) + (shard.logged - judged) * JUDGING) * node.coldness();
    }
  }

  final class Shard {
    final String name;
    final double phase;
    final List<Replica> replicas = new ArrayList<>();
    Replica owner;
    double logged = 100;
    double live;
    double backlog;

    Shard(int i) {
      name = "shard-" + i;
      phase = i * ROUND / 12;
      int turn = 1 + i / 3 % 2;
      IntStream.range(0, 3)
          .forEach(k -> replicas.add(new Replica(this, nodes.get((i + k * turn) % 3))));
      owner = replicas.getFirst();
      for (Replica each : replicas.subList(0, 2)) {
        each.judges = true;
        each.judged = logged;
      }
    }

    double checkpoint() {
      return logged - (logged + phase) % ROUND;
    }

    void serve(double work) {
      double taken = work / owner.node.coldness() / OWNING;
      backlog -= Math.clamp(taken - live, 0, backlog);
      live = Math.max(0, live - taken);
      logged += taken;
      owner.judged = logged;
    }
  }

  final class Node {
    final Voter voter;
    final Map<String, Order> orders = new HashMap<>();
    Admission admission = new Admission(CORES, 0);
    boolean up = true;
    double toCompile;
    double load;

    Node(int i) {
      voter = Voter.founder(new NodeId("n" + i));
    }

    double coldness() {
      return 1 + 4 * Math.pow(Math.max(0, toCompile) / COMPILING, 2);
    }

    List<Replica> replicas() {
      return shards.stream().flatMap(s -> s.replicas.stream()).filter(r -> r.node == this).toList();
    }

    List<Shard> owned() {
      return shards.stream().filter(shard -> shard.owner.node == this).toList();
    }

    long standbys() {
      return replicas().stream().filter(r -> r.judges && r.shard.owner != r).count();
    }
  }

  final List<Node> nodes = IntStream.range(0, 3).mapToObj(Node::new).toList();
  final List<Shard> shards = IntStream.range(0, 12).mapToObj(Shard::new).toList();

  /// Against the usual.
  double offered = 1;

  /// The longest that live positions have waited, in seconds.
  double worstWait;

  private final boolean admits;
  private long nowNanos;

  /// @param admits without it, followers obey at once
  RolesSimulation(boolean admits) {
    this.admits = admits;
  }

  void stop(Node node) {
    node.up = false;
    for (Shard shard : node.owned()) {
      shard.owner =
          shard.replicas.stream()
              .filter(r -> r.node.up)
              .min(Comparator.comparing(r -> !r.isWarm()))
              .orElse(shard.owner);
      shard.owner.setJudging(true);
      shard.live += 1; // The election.
    }
  }

  void startCold(Node node) {
    node.up = true;
    node.toCompile = COMPILING;
    node.admission = new Admission(CORES, nowNanos);
    for (Replica replica : node.replicas()) {
      replica.setJudging(false);
      replica.setJudging(replica.shard.owner == replica);
    }
  }

  /// Returns how long the node took to own so many shards.
  double runUntilOwns(Node node, int count) {
    double seconds = 0;
    for (; node.owned().size() < count && seconds < 600; seconds += STEP) {
      step();
    }
    return seconds;
  }

  void run(double seconds) {
    for (int i = 0; i < seconds / STEP; i++) {
      step();
    }
  }

  private void step() {
    nowNanos += (long) (STEP * 1e9);
    for (Shard shard : shards) {
      shard.live += offered * STEP;
      if (shard.owner.node.up) {
        giveRoles(shard);
      }
    }
    for (Node node : nodes.stream().filter(each -> each.up).toList()) {
      shareCores(node);
      admit(node);
    }
    shards.forEach(shard -> worstWait = Math.max(worstWait, shard.live / offered));
  }

  private void giveRoles(Shard shard) {
    List<Replica> present =
        shard.replicas.stream().filter(r -> r != shard.owner && r.node.up).toList();
    int place = shard.replicas.indexOf(shard.owner);
    List<Seen> seen =
        present.stream()
            .map(
                r ->
                    new Seen(
                        r.node.voter,
                        shard.replicas.indexOf(r) < place,
                        r.judges,
                        r.isWarm(),
                        true))
            .toList();
    Need need = Roles.canFailOver(seen.size(), 3) ? Need.STANDBY : Need.NO_JUDGE;
    for (int i = 0; i < seen.size(); i++) {
      Replica replica = present.get(i);
      Role role = Roles.roleOf(seen.get(i), seen, need);
      replica.node.orders.remove(shard.name);
      if (role == Role.KEEPER || !admits) {
        replica.setJudging(role != Role.KEEPER);
      } else {
        replica.node.orders.put(shard.name, new Order(role, JUDGING * offered));
      }
      if (role == Role.HEIR && replica.isWarm()) {
        shard.owner = replica;
        shard.live += 0.3;
        return;
      }
    }
  }

  private void shareCores(Node node) {
    List<Task> tasks = new ArrayList<>();
    for (int i = 0; i < 2 && node.toCompile > 0; i++) {
      tasks.add(new Task(1, work -> node.toCompile -= work));
    }
    for (Replica replica : node.replicas()) {
      Shard shard = replica.shard;
      if (shard.owner == replica && replica.toDo() <= 0) {
        double work = (shard.live + shard.backlog) * OWNING * node.coldness();
        tasks.add(new Task(Math.min(1, work / STEP), shard::serve));
      } else if (replica.judges) {
        tasks.add(new Task(Math.min(1, replica.toDo() / STEP), replica::catchUp));
      }
    }
    tasks.sort(Comparator.comparingDouble(Task::cores));
    double free = CORES - OTHER_WORK;
    for (int i = 0; i < tasks.size(); i++) {
      double share = Math.min(tasks.get(i).cores(), free / (tasks.size() - i));
      tasks.get(i).run().accept(share * STEP);
      free -= share;
    }
    node.load = 1 - free / CORES;
  }

  private void admit(Node node) {
    List<Admission.Replica> replicas =
        node.replicas().stream()
            .map(
                r ->
                    new Admission.Replica(
                        r.shard.name,
                        r.shard.replicas.getFirst() == r,
                        r.shard.owner == r,
                        r.judges,
                        node.orders.get(r.shard.name),
                        (long) r.shard.checkpoint(),
                        r.toLoad > 0 ? -1 : (long) (r.judged * ENTRIES_A_SECOND),
                        (long) (r.shard.logged * ENTRIES_A_SECOND),
                        (long) (r.worked * 1e9)))
            .toList();
    boolean liveLate = node.owned().stream().anyMatch(shard -> shard.live > 0.5);
    boolean behind = liveLate || node.owned().stream().anyMatch(shard -> shard.backlog > 0.5);
    var pressure = new Admission.Pressure(behind, liveLate, node.load, node.toCompile > 0);
    Map<String, Boolean> changes = node.admission.look(replicas, pressure, nowNanos);
    if (admits) {
      node.replicas().forEach(r -> r.setJudging(changes.getOrDefault(r.shard.name, r.judges)));
    }
  }
}
