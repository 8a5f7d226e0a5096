package dev.waypost.server.flow;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.delay.Gossip;
import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.delay.Senders;
import dev.waypost.cluster.delay.WaitClock;
import dev.waypost.cluster.owner.FlowKey;
import dev.waypost.cluster.shard.WaitTime;
import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.Origin;
import dev.waypost.model.SlotRange;
import dev.waypost.server.flow.Network.Design;
import dev.waypost.server.ingest.Credit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;

/// One operator posts to random nodes, ten times a second, for a shard that node 0 owns. Each saved
/// request begins a wait of 3 s, for a position that was sent up to a second after it.
///
/// Every node's [Credit] and [Gossip], and the owner's [Senders] and [WaitClock], are the real
/// ones, on one simulated clock. Shards form a ring, so in a large cluster word takes several hops.
final class WaitsSimulation {
  static final long MILLI = 1_000_000;

  private static final int STEP_MILLIS = 10;
  private static final long WAIT_MILLIS = 3_000;
  private static final long DISORDER_MILLIS = 1_000;
  private static final FlowKey FLOW = new FlowKey("acme", false);

  /// A wait that has ended, and whether a position that it was for had yet to be saved.
  record Outcome(long beganMillis, long lengthenedMillis, boolean early) {}

  private record Wait(long sentMillis, long beganMillis, long endsAt) {}

  final class Node {
    /// Its process runs from then on.
    long runsFromMillis;

    /// The same for the thread that looks at its requests.
    long reportsFromMillis;

    private final int number;
    private final Credit credit = new Credit(1 << 30, () -> nowMillis * MILLI);
    private final Gossip gossip;
    private final List<Long> unread = new ArrayList<>();
    private final TreeSet<Long> unanswered = new TreeSet<>();
    private long lookedMillis;
    private long reportedMillis;

    private Node(int number, ControlView view) {
      this.number = number;
      gossip =
          new Gossip(
              Network.id(number),
              () -> view,
              network.callsOf(number),
              () -> nowMillis * MILLI,
              random.nextLong());
    }

    /// Its senders try another node.
    void kill() {
      network.dead[number] = true;
      unanswered.stream().filter(unsaved::contains).forEach(nodes.getFirst().unread::add);
    }

    private void run() {
      network.read(number);
      unread.forEach(this::take);
      unread.clear();
      if (nowMillis - lookedMillis >= 50) {
        lookedMillis = nowMillis;
        gossip.look();
      }
      if (nowMillis >= reportsFromMillis && nowMillis - reportedMillis >= Credit.TICK.toMillis()) {
        reportedMillis = nowMillis;
        gossip.onRequestsSeen(credit.tick());
      }
    }

    private void take(long sentMillis) {
      Credit.Grant grant = credit.take(FLOW, 100);
      network.sendBatch(
          number,
          0,
          () -> {
            save(sentMillis);
            network.sendBatch(0, number, () -> answer(sentMillis, grant));
          });
    }

    private void answer(long sentMillis, Credit.Grant grant) {
      unanswered.remove(sentMillis);
      grant.answered(null);
    }
  }

  final Network network;
  final List<Node> nodes = new ArrayList<>();
  final List<Outcome> outcomes = new ArrayList<>();
  long nowMillis;
  boolean posting = true;

  /// The node that the balancer passes over.
  int spared = -1;

  private final Random random;
  private final Senders senders = new Senders(null, 0);
  private final WaitClock clock = new WaitClock(senders, this::holdupsAt, 0);
  private final TreeSet<Long> unsaved = new TreeSet<>();
  private final List<Long> saved = new ArrayList<>();
  private final List<Wait> waits = new ArrayList<>();
  private long countedMillis;

  WaitsSimulation(int size, Design design, Random random) {
    this.random = random;
    network = new Network(size, design, () -> nowMillis);
    Change change = new Change();
    List<SlotRange> ranges = SlotRange.ALL.split(size);
    for (int i = 0; i < size; i++) {
      var replicas = IntStream.range(i, i + 3).mapToObj(n -> Network.id(n % size)).toList();
      GroupPlacement shard = GroupPlacement.ofShard(ranges.get(i), replicas);
      change.put(GroupPlacement.TABLE, shard.group(), shard);
    }
    ControlView view = ControlView.EMPTY.with(change).orElseThrow();
    for (int i = 0; i < size; i++) {
      nodes.add(new Node(i, view));
      network.gossips.add(nodes.getLast().gossip);
    }
  }

  void run(long millis) {
    for (long end = nowMillis + millis; nowMillis < end; ) {
      nowMillis += STEP_MILLIS;
      if (posting && nowMillis % 100 == 0) {
        int chosen = random.nextInt(nodes.size());
        Node door =
            nodes.get(
                network.dead[chosen] || chosen == spared ? (chosen + 1) % nodes.size() : chosen);
        door.unread.add(nowMillis);
        door.unanswered.add(nowMillis);
        unsaved.add(nowMillis);
      }
      for (Node node : nodes) {
        if (nowMillis >= node.runsFromMillis && !network.dead[node.number]) {
          node.run();
          if (node.number == 0) {
            log();
          }
        }
      }
    }
  }

  private List<Holdup> holdupsAt(long nowNanos) {
    boolean countsLateness = network.design.compareTo(Design.ASKED) > 0;
    return nodes.getFirst().gossip.at(nowNanos).stream()
        .filter(holdup -> countsLateness || holdup.kind() != Holdup.Kind.UNSURE)
        .toList();
  }

  private void save(long sentMillis) {
    long nowNanos = nowMillis * MILLI;
    nodes.getFirst().gossip.stir();
    senders
        .onQueued(Origin.ANONYMOUS, FLOW.operator(), false, nowNanos, nowNanos)
        .onLogged(false, nowNanos, nowNanos);
    saved.add(sentMillis);
  }

  /// As in the engine, time passes before the entry's rows are seen.
  private void log() {
    clock.look(nowMillis * MILLI);
    WaitTime time = clock.take(nowMillis * MILLI);
    Delay all = time.delays().getOrDefault(Tick.EVERYONE, Delay.NONE);
    Delay own = time.delays().getOrDefault(FLOW.operator(), Delay.NONE);
    countedMillis += time.elapsedMillis() - all.stoodMillis() - own.stoodMillis();
    waits.removeIf(wait -> wait.endsAt <= countedMillis && end(wait));
    long endsAt = countedMillis + Math.max(all.leadMillis(), own.leadMillis()) + WAIT_MILLIS;
    for (long sentMillis : saved) {
      if (unsaved.remove(sentMillis)) {
        waits.add(new Wait(sentMillis, nowMillis, endsAt));
      }
    }
    saved.clear();
  }

  private boolean end(Wait wait) {
    boolean early = !unsaved.headSet(wait.sentMillis + DISORDER_MILLIS, true).isEmpty();
    return outcomes.add(
        new Outcome(wait.beganMillis, nowMillis - wait.beganMillis - WAIT_MILLIS, early));
  }
}
