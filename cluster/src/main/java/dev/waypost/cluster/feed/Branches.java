package dev.waypost.cluster.feed;

import dev.waypost.cluster.route.Shards.Freshness;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.AlertSignals;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/// The news of a large cluster's S shards, at second hand, for all of a node's waiting readers.
///
/// Were every node to watch every shard, the calls would grow with the square of the cluster. So
/// the shards form about √S branches, and this node polls one owner in each, which watches that
/// branch's shards for all who ask. Thread-safe.
final class Branches {
  private static final String QUESTION = "feed.branch/1";
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /// How the news stands for one reader.
  enum Outlook {
    /// No shard has been heard to have anything for it.
    QUIET,
    /// Some shard may have.
    ALERTED,
    /// Some shard has not been heard of.
    UNKNOWN
  }

  final List<SlotRange> ranges;
  private final ShardPort port;
  private final NavigableMap<Integer, ShardNews> news = new TreeMap<>();
  private final List<Branch> branches;

  Branches(ShardPort port, List<SlotRange> ranges, AlertSignals signals) {
    this.port = port;
    this.ranges = ranges;
    ranges.forEach(shard -> news.put(shard.from(), new ShardNews(signals)));
    branches =
        ranges.stream()
            .gather(Gatherers.windowFixed((int) Math.sqrt(ranges.size())))
            .map(Branch::new)
            .toList();
  }

  /// `watched` gives this node's first-hand news of a slot's shard.
  static void serve(ShardPort port, IntFunction<ShardNews> watched) {
    port.serve(
        QUESTION,
        (_, question) -> {
          var out = new ByteWriter();
          for (var in = new ByteReader(question); in.hasMore(); ) {
            watched.apply(in.count()).tell(in.varint(), out);
          }
          return out.toByteArray();
        });
  }

  /// Keeps the news of these slots coming for a while longer.
  void follow(SlotRange slots) {
    branches.stream().filter(b -> b.slots.overlaps(slots)).forEach(b -> b.polls.use());
  }

  ShardNews at(int slot) {
    return Objects.requireNonNull(news.floorEntry(slot)).getValue();
  }

  Outlook outlook(@Nullable String operator, FeedCursor cursor, List<SlotRange> shards) {
    Outlook outlook = Outlook.QUIET;
    for (SlotRange shard : shards) {
      ShardNews heard = at(shard.from());
      if (!heard.covers(shard)) {
        return Outlook.UNKNOWN;
      }
      for (FeedCursor.Run run : cursor.runs(shard)) {
        if (heard.quietThrough(operator, run.slots(), run.place()) == 0) {
          outlook = Outlook.ALERTED;
        }
      }
    }
    return outlook;
  }

  /// Whether a reader has all that had been logged for it at some moment since `sinceNanos`.
  boolean vouchFor(
      @Nullable String operator, FeedCursor cursor, List<SlotRange> shards, long sinceNanos) {
    return shards.stream().allMatch(shard -> at(shard.from()).isConfirmedSince(sinceNanos))
        && outlook(operator, cursor, shards) == Outlook.QUIET;
  }

  /// The latest stamp up to `most` that the news of every shard has reached, leaving out the idle
  /// ones, which have not reached `least`.
  long heardThrough(List<SlotRange> shards, long least, long most) {
    return shards.stream()
        .mapToLong(shard -> at(shard.from()).knownThrough())
        .filter(stamp -> stamp >= least)
        .reduce(most, Math::min);
  }

  private final class Branch {
    final SlotRange slots;
    final OnDemand polls;
    private final List<SlotRange> shards;
    private int head;

    Branch(List<SlotRange> shards) {
      this.shards = shards;
      slots = new SlotRange(shards.getFirst().from(), shards.getLast().to());
      head = ThreadLocalRandom.current().nextInt(shards.size());
      polls = new OnDemand("feed-branch-" + slots, this::poll, this::forget);
    }

    private void poll() throws InterruptedException {
      var question = new ByteWriter();
      shards.forEach(
          shard -> question.varint(shard.from()).varint(at(shard.from()).knownThrough()));
      long askedNanos = System.nanoTime();
      var asked =
          port.ask(
              shards.get(head).from(),
              QUESTION,
              Freshness.COMMITTED,
              question.toByteArray(),
              TIMEOUT);
      try {
        var in = new ByteReader(asked.get().bytes());
        shards.forEach(shard -> at(shard.from()).hear(in, askedNanos));
      } catch (ExecutionException _) {
        forget();
        head = (head + 1) % shards.size();
      }
      Thread.sleep(POLL);
    }

    private void forget() {
      shards.forEach(shard -> at(shard.from()).forget());
    }
  }
}
