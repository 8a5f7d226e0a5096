package dev.waypost.cluster.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.cluster.route.Shards;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.SlotRange;
import dev.waypost.store.Manifest;
import dev.waypost.store.Retention;
import dev.waypost.store.SegmentFolder;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/// Shards that are only their histories: no log, no replicas and no network.
final class BareShards implements ShardPort {
  final List<Alert> logged = new ArrayList<>();
  final Set<Integer> down = ConcurrentHashMap.newKeySet();
  final AtomicInteger ticks = new AtomicInteger();
  final AtomicInteger reads = new AtomicInteger();

  volatile Function<SlotRange, Duration> skew = _ -> Duration.ZERO;

  String zonePrefix = "zone-";

  private final Path root;
  private final NavigableMap<Integer, ShardHistory> histories = new TreeMap<>();
  private final Map<String, Handler> handlers = new ConcurrentHashMap<>();
  private List<SlotRange> known;
  private long seq;

  BareShards(Path root, int count) throws IOException {
    this.root = root;
    known = SlotRange.ALL.split(count);
    var folder = new SegmentFolder(root);
    for (SlotRange slots : known) {
      histories.put(
          slots.from(), ShardHistory.open(folder, slots, Manifest.empty(slots), Runnable::run));
    }
  }

  /// Logs one position's enters into some zones, with the owner's clock this far ahead.
  synchronized void log(String operator, String device, int zones, Duration ahead) {
    var out = new AlertWriter();
    out.beginGroup(DeviceKey.of(operator, device), 0, 0, ++seq, seq, 0, 1, 1);
    for (int zone = zones; zone > 0; zone--) {
      byte[] id = (zonePrefix + zone).getBytes(UTF_8);
      out.enter(id, 0, id.length, 1, 0);
    }
    out.endGroup();
    logged.addAll(out.cursor().drain());
    ShardHistory history = at(DeviceKey.slot(operator, device));
    history.append(
        nextStamp(history, ahead.plus(skew.apply(history.slots()))),
        new PositionBatch(),
        out.array(),
        out.size());
  }

  /// Splits the shard with this slot. Readers' maps stay as they were until [#publishMap].
  synchronized void split(int slot) throws IOException {
    ShardHistory parent = at(slot);
    List<SlotRange> halves = parent.slots().split(2);
    Manifest manifest = parent.checkpoint().join();
    histories.put(
        halves.get(1).from(),
        ShardHistory.open(new SegmentFolder(root), halves.get(1), manifest, Runnable::run));
    parent.narrow(halves.get(0));
  }

  synchronized void publishMap() {
    known = histories.values().stream().map(ShardHistory::slots).toList();
  }

  synchronized void expireAll() {
    for (ShardHistory history : histories.values()) {
      long stamp = nextStamp(history, Duration.ZERO);
      history.retain(stamp, new Retention(stamp, stamp, stamp, Map.of()));
    }
  }

  synchronized ShardHistory at(int slot) {
    return histories.floorEntry(slot).getValue();
  }

  private static long nextStamp(ShardHistory history, Duration ahead) {
    return Math.max(history.lastStamp() + 1, FeedCursor.stampOf(Instant.now().plus(ahead)));
  }

  @Override
  public synchronized List<SlotRange> ranges() {
    return known;
  }

  @Override
  public void serve(String name, Handler handler) {
    handlers.put(name, handler);
  }

  @Override
  public CompletableFuture<Shards.Answer> ask(
      int slot, String name, Shards.Freshness freshness, byte[] question, Duration timeout) {
    if (name.startsWith("feed.read") && freshness == Shards.Freshness.COMMITTED) {
      reads.incrementAndGet();
    }
    return CompletableFuture.supplyAsync(
        () -> answer(slot, name, question), Thread::startVirtualThread);
  }

  private Shards.Answer answer(int slot, String name, byte[] question) {
    try {
      ShardHistory history = at(slot);
      SlotRange slots = history.slots();
      if (down.contains(slots.from())) {
        throw new IOException("no quorum");
      }
      byte[] bytes = handlers.get(name).answer(history, question);
      return at(slot).slots().equals(slots)
          ? new Shards.Answer(slots, bytes)
          : answer(slot, name, question);
    } catch (Exception e) {
      throw new CompletionException(e);
    }
  }

  @Override
  public synchronized CompletableFuture<?> tick(int slot, Duration timeout) {
    ticks.incrementAndGet();
    at(slot)
        .append(
            nextStamp(at(slot), skew.apply(at(slot).slots())), new PositionBatch(), new byte[0], 0);
    return CompletableFuture.completedFuture(true);
  }
}
