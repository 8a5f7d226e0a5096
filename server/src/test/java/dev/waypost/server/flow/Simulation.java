package dev.waypost.server.flow;

import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.delay.Holdups;
import dev.waypost.cluster.owner.BatchQueue;
import dev.waypost.cluster.owner.FlowKey;
import dev.waypost.cluster.owner.Scheduler;
import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.Origin;
import dev.waypost.model.SlotRange;
import dev.waypost.server.ingest.Credit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.stream.IntStream;

/// Senders, nodes and owners on one simulated clock. [Credit], the owners' [Scheduler]s and the
/// [Holdups] are the real ones. Sockets, the log and the processors are modelled.
final class Simulation {
  static final int STEP_MILLIS = 10;
  static final long CREDIT_BYTES = 32 << 20;
  static final long WAIT_MILLIS = 3_000;

  private static final long MILLI = 1_000_000;
  private static final int ROUND_MILLIS = 100;
  private static final int MAX_BATCH_KIB = 128;
  private static final byte[][] ROWS =
      IntStream.rangeClosed(0, MAX_BATCH_KIB)
          .mapToObj(kib -> new byte[kib << 10])
          .toArray(byte[][]::new);

  /// The rounds that a sender made for one shard, from `fromMillis` up to `toMillis`.
  private record Batch(
      Sender sender, Shard shard, long number, long fromMillis, long toMillis, int kib) {}

  private record Flight(Scheduler.Draft draft, long committedMillis) {}

  private record Wait(String operator, long sentMillis, long savedMillis, long endsAt) {}

  /// One core, and the shards that it owns.
  final class Node {
    final Credit credit = new Credit(CREDIT_BYTES, () -> nowMillis * MILLI);
    private final List<Shard> shards = new ArrayList<>();
    double nanosPerByte;
    long frozenUntilMillis;
    private long liveWaitsUntilMillis;

    private Node(double nanosPerByte) {
      this.nanosPerByte = nanosPerByte;
    }
  }

  /// An owner, and the waits that its engine would keep: one from each live batch.
  private final class Shard {
    final Scheduler scheduler =
        new Scheduler(SlotRange.ALL, null, holdups::at, 2 * CREDIT_BYTES, 0);
    final Queue<Flight> flights = new ArrayDeque<>();
    final Map<BatchQueue.Batch, Batch> queued = new HashMap<>();
    final Map<String, Long> clocks = new HashMap<>();
    final List<Wait> waits = new ArrayList<>();
    final Node node;
    final int index = shards.size();
    double workedNanos;
    long dueMillis = Long.MAX_VALUE;

    Shard(Node node) {
      this.node = node;
    }
  }

  /// Makes a round for every shard each 100 ms, however far behind it is. A named one pipelines
  /// batches to each owner. An anonymous one makes one request at a time to one node, with all that
  /// it has.
  final class Sender {
    final FlowKey key;
    final List<Long> latencies = new ArrayList<>();
    int roundKib;
    long savedBytes;

    /// Its process is paused until then.
    long pausedUntilMillis;

    /// Whether it writes all of one shard's batches before the next shard's.
    boolean bursts;

    private final long id;
    private final long[] sentUpTo = new long[shards.size()];
    private final long[] savedUpTo = new long[shards.size()];
    private final long[] numbers = new long[shards.size()];
    private final int[] inFlight = new int[shards.size()];
    private final Map<Node, Socket> sockets = new LinkedHashMap<>();
    private final long stream = random.nextLong();

    private Sender(FlowKey key, boolean named, int roundKib) {
      this.key = key;
      this.roundKib = roundKib;
      id = named ? 1 + senders.size() : Origin.ANONYMOUS;
    }

    /// It forgets the rounds that it has yet to send.
    void shed() {
      Arrays.fill(sentUpTo, nowMillis - nowMillis % ROUND_MILLIS);
    }

    private void send() {
      boolean named = id != Origin.ANONYMOUS;
      if (nowMillis < pausedUntilMillis || (!named && Arrays.stream(inFlight).sum() > 0)) {
        return;
      }
      for (Shard shard : shards) {
        int i = shard.index;
        int most = Math.min(16, bursts ? 16 : inFlight[i] + 1);
        while (nowMillis - sentUpTo[i] >= ROUND_MILLIS && inFlight[i] < most) {
          long rounds =
              Math.min((nowMillis - sentUpTo[i]) / ROUND_MILLIS, MAX_BATCH_KIB / roundKib);
          long fromMillis = sentUpTo[i];
          sentUpTo[i] += rounds * ROUND_MILLIS;
          inFlight[i]++;
          Node door = named ? shard.node : nodes.get(Math.floorMod(stream, nodes.size()));
          sockets
              .computeIfAbsent(door, Socket::new)
              .unread
              .add(
                  new Batch(
                      this, shard, numbers[i]++, fromMillis, sentUpTo[i], (int) rounds * roundKib));
        }
      }
    }
  }

  private final class Socket {
    final Queue<Batch> unread = new ArrayDeque<>();
    final Node node;
    Credit.Grant grant;
    boolean granted;
    long lastAgeMillis;

    Socket(Node node) {
      this.node = node;
    }

    void read() {
      while (!unread.isEmpty() && node.frozenUntilMillis <= nowMillis) {
        Batch batch = unread.element();
        if (grant == null) {
          grant = node.credit.ask(batch.sender.key, batch.kib << 10, () -> granted = true);
          granted = !grant.from(Origin.ANONYMOUS, lastAgeMillis).hadToWait();
        }
        if (!granted) {
          return;
        }
        lastAgeMillis = batch.sender.id == Origin.ANONYMOUS ? 0 : nowMillis - batch.toMillis;
        grant.from(Origin.ANONYMOUS, Math.max(0, lastAgeMillis - grant.waitedMillis()));
        offer(unread.remove(), grant.arrived(batch.sender.key), lastAgeMillis);
        grant = null;
      }
    }
  }

  final List<Node> nodes = new ArrayList<>();
  final List<Sender> senders = new ArrayList<>();

  /// For each operator, how much longer than 3 s each wait lasted from its position's saving.
  final Map<String, List<Long>> lengthenings = new HashMap<>();

  long nowMillis;
  long commitMillis = 10;
  long mostHeldBytes;

  /// How far short of its 3 s any wait ended, by what some named sender had had saved.
  long worstShortfallMillis;

  private final Random random;
  private final List<Shard> shards = new ArrayList<>();
  private final Holdups holdups = new Holdups();

  Simulation(Random random) {
    this.random = random;
  }

  /// For before the senders are added.
  void addNode(double nanosPerByte, int owned) {
    Node node = new Node(nanosPerByte);
    nodes.add(node);
    for (int i = 0; i < owned; i++) {
      shards.add(new Shard(node));
      node.shards.add(shards.getLast());
    }
  }

  Sender addSender(String operator, boolean backlog, boolean named, int roundKib) {
    senders.add(new Sender(new FlowKey(operator, backlog), named, roundKib));
    return senders.getLast();
  }

  /// The KiB a round and shard that the slowest node can judge.
  double capacityKib() {
    return nodes.stream()
        .mapToDouble(node -> ROUND_MILLIS * MILLI / node.nanosPerByte / node.shards.size() / 1024)
        .min()
        .orElseThrow();
  }

  /// The bytes a second that so many KiB a round and shard come to.
  double rateOf(double roundKib) {
    return roundKib * 1024 * shards.size() * 1000 / ROUND_MILLIS;
  }

  boolean isDrained() {
    return senders.stream()
        .allMatch(sender -> Arrays.stream(sender.inFlight).sum() <= 2 * shards.size());
  }

  void run(long millis) {
    for (long end = nowMillis + millis; nowMillis < end; ) {
      nowMillis += STEP_MILLIS;
      for (Sender sender : senders) {
        sender.send();
        sender.sockets.values().forEach(Socket::read);
      }
      for (Node node : nodes) {
        mostHeldBytes = Math.max(mostHeldBytes, node.credit.heldBytes());
        if (node.frozenUntilMillis > nowMillis) {
          long untilNanos = nowMillis * MILLI + Holdup.BRIEF.toNanos();
          holdups.add(List.of(new Holdup(Holdup.Kind.OUTAGE, Tick.EVERYONE, 0, untilNanos)));
          continue;
        }
        if (nowMillis % Credit.TICK.toMillis() == 0) {
          holdups.add(node.credit.tick());
        }
        work(node);
        node.shards.forEach(this::decide);
      }
    }
  }

  /// A refusal would be thrown from here, and fail the test.
  private void offer(Batch batch, Credit.Grant grant, long ageMillis) {
    Sender sender = batch.sender;
    BatchQueue.Batch queued =
        batch
            .shard
            .scheduler
            .queue()
            .offer(
                SlotRange.ALL,
                sender.stream,
                batch.number,
                new Origin(sender.id, (int) ageMillis),
                sender.key,
                ROWS[batch.kib],
                nowMillis * MILLI);
    batch.shard.queued.put(queued, batch);
    var _ = queued.saved.thenRun(() -> grant.answered(null));
  }

  private void decide(Shard shard) {
    var conditions =
        new Scheduler.Conditions(
            false,
            shard.dueMillis,
            false,
            shard.node.nanosPerByte,
            1,
            1.0 / shard.node.shards.size(),
            false,
            nowMillis < shard.node.liveWaitsUntilMillis,
            shard.node.shards.stream()
                    .filter(other -> other != shard && other.scheduler.isLoaded())
                    .count()
                >= 2);
    while (shard.scheduler.next(conditions, nowMillis * MILLI) instanceof Scheduler.Draft draft) {
      if (draft.liveWaited()) {
        shard.node.liveWaitsUntilMillis = nowMillis + Holdup.PROMPT.toMillis();
      }
      shard.flights.add(new Flight(draft, nowMillis + commitMillis));
    }
  }

  /// The shards with committed entries share the core equally.
  private void work(Node node) {
    double leftNanos = STEP_MILLIS * MILLI;
    while (leftNanos > 1) {
      List<Shard> ready =
          node.shards.stream()
              .filter(
                  shard ->
                      !shard.flights.isEmpty()
                          && shard.flights.element().committedMillis <= nowMillis)
              .toList();
      if (ready.isEmpty()) {
        return;
      }
      double shareNanos = leftNanos / ready.size();
      for (Shard shard : ready) {
        Scheduler.Draft draft = shard.flights.element().draft;
        double owedNanos =
            BatchQueue.Load.bytesOf(draft.load().batches()) * node.nanosPerByte - shard.workedNanos;
        leftNanos -= Math.min(shareNanos, owedNanos);
        shard.workedNanos += shareNanos;
        if (shareNanos >= owedNanos) {
          shard.workedNanos = 0;
          shard.flights.remove();
          shard.scheduler.onLanded();
          apply(shard, draft);
        }
      }
    }
  }

  /// As in the engine, time passes before the entry's rows are seen.
  private void apply(Shard shard, Scheduler.Draft draft) {
    Map<String, Delay> delays = draft.waits().delays();
    Delay none = new Delay(0, 0, 0);
    shard.clocks.replaceAll(
        (operator, clock) ->
            clock
                + draft.waits().elapsedMillis()
                - delays.getOrDefault(operator, none).stoodMillis());
    shard.waits.removeIf(
        wait -> wait.endsAt <= shard.clocks.get(wait.operator) && end(shard, wait));
    for (BatchQueue.Batch queued : draft.load().batches()) {
      Batch batch = shard.queued.remove(queued);
      Sender sender = batch.sender;
      queued.saved.complete(null);
      sender.inFlight[shard.index]--;
      sender.savedUpTo[shard.index] = batch.toMillis;
      sender.savedBytes += (long) batch.kib << 10;
      sender.latencies.add(nowMillis - batch.fromMillis - ROUND_MILLIS);
      if (!sender.key.backlog() && random.nextInt(4) == 0) {
        String operator = sender.key.operator();
        long clock = shard.clocks.computeIfAbsent(operator, _ -> 0L);
        long leadMillis = delays.getOrDefault(operator, none).leadMillis();
        shard.waits.add(
            new Wait(operator, batch.toMillis, nowMillis, clock + leadMillis + WAIT_MILLIS));
      }
    }
    shard.dueMillis =
        shard.waits.stream()
            .mapToLong(wait -> wait.endsAt - shard.clocks.get(wait.operator))
            .min()
            .orElse(Long.MAX_VALUE);
  }

  private boolean end(Shard shard, Wait wait) {
    for (Sender sender : senders) {
      if (sender.id != Origin.ANONYMOUS && sender.key.equals(new FlowKey(wait.operator, false))) {
        long shortMillis = wait.sentMillis + WAIT_MILLIS - sender.savedUpTo[shard.index];
        worstShortfallMillis = Math.max(worstShortfallMillis, shortMillis);
      }
    }
    return lengthenings
        .computeIfAbsent(wait.operator, _ -> new ArrayList<>())
        .add(nowMillis - wait.savedMillis - WAIT_MILLIS);
  }
}
