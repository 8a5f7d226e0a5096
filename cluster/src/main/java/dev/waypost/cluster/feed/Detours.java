package dev.waypost.cluster.feed;

import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.route.Shards.Freshness;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/// Asks a shard that has stopped answering this node through another shard's owner as well.
///
/// A waiting reader is not refused for one silent shard, so that it still gets the others' alerts.
/// If only the link to that shard's owner is cut, this gets it that shard's too. Thread-safe.
final class Detours implements ShardPort {
  private static final String QUESTION = "feed.detour/1";

  private final ShardPort direct;
  private final Set<Integer> silent = ConcurrentHashMap.newKeySet();

  /// For a silent slot, one whose owner could last reach it.
  private final Map<Integer, Integer> ways = new ConcurrentHashMap<>();

  Detours(ShardPort direct) {
    this.direct = direct;
    direct.serve(QUESTION, (_, question) -> passOn(new ByteReader(question)));
  }

  @Override
  public CompletableFuture<Shards.Answer> ask(
      int slot, String name, Freshness freshness, byte[] question, Duration timeout) {
    Integer way = silent.contains(slot) ? ways.computeIfAbsent(slot, _ -> anyWay()) : null;
    CompletableFuture<Shards.Answer> straight =
        direct
            .ask(slot, name, freshness, question, timeout)
            .whenComplete(
                (_, failure) -> {
                  var _ = failure == null ? silent.remove(slot) : silent.add(slot);
                });
    if (way == null) {
      return straight;
    }
    var request =
        new ByteWriter().varint(slot).text(name).text(freshness.name()).varint(timeout.toMillis());
    CompletableFuture<Shards.Answer> around =
        direct
            .ask(way, QUESTION, Freshness.COMMITTED, request.blob(question).toByteArray(), timeout)
            .thenApply(answer -> new ByteReader(answer.bytes()))
            .thenApply(in -> new Shards.Answer(SlotRange.readFrom(in), in.blob()))
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    ways.remove(slot, way);
                  }
                });
    return around
        .exceptionallyCompose(_ -> straight)
        .applyToEither(
            straight.exceptionallyCompose(_ -> around.exceptionallyCompose(_ -> straight)),
            answer -> answer);
  }

  private @Nullable Integer anyWay() {
    List<Integer> heard =
        ranges().stream().map(SlotRange::from).filter(slot -> !silent.contains(slot)).toList();
    return heard.isEmpty() ? null : heard.get(ThreadLocalRandom.current().nextInt(heard.size()));
  }

  private byte[] passOn(ByteReader in) {
    int slot = in.count();
    String name = in.text();
    Freshness freshness = Freshness.valueOf(in.text());
    Duration timeout = Duration.ofMillis(in.varint());
    Shards.Answer answer = direct.ask(slot, name, freshness, in.blob(), timeout).join();
    var out = new ByteWriter();
    answer.slots().writeTo(out);
    return out.blob(answer.bytes()).toByteArray();
  }

  @Override
  public List<SlotRange> ranges() {
    return direct.ranges();
  }

  @Override
  public void serve(String name, Handler handler) {
    direct.serve(name, handler);
  }

  @Override
  public void serveWatch(String name, WatchHandler handler) {
    direct.serveWatch(name, handler);
  }

  @Override
  public void serveVisits(String name, VisitsHandler handler) {
    direct.serveVisits(name, handler);
  }

  @Override
  public CompletableFuture<?> tick(int slot, Duration timeout) {
    return direct.tick(slot, timeout);
  }
}
