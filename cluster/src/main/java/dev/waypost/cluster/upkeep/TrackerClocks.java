package dev.waypost.cluster.upkeep;

import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.route.Shards;
import dev.waypost.model.ClusterEvent;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.SlotRange;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Asks a sample of the saved positions whether the trackers keep the nodes' time.
final class TrackerClocks {
  private static final String QUESTION = "trackers.clocks/1";
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final long RECENT_MILLIS = Duration.ofMinutes(3).toMillis();
  private static final long PUNCTUAL_MILLIS = Duration.ofMinutes(1).toMillis();
  private static final int MOST_ROWS_READ = 100_000;
  private static final int PROOF = 2;

  record Vote(long punctual, long devices) {}

  private final Shards shards;

  TrackerClocks(Shards shards) {
    this.shards = shards;
    shards.serve(
        QUESTION,
        Shards.Freshness.CURRENT,
        (shard, now) -> Json.write(voteOf(shard.history(), Json.read(now, Long.class))));
  }

  /// It takes most of them, since some trackers of any large fleet are a whole hour off. It blocks.
  boolean agreeWith(long nowMillis) {
    List<Vote> votes =
        Peers.await(shards.askAll(SlotRange.ALL, QUESTION, Json.write(nowMillis), TIMEOUT)).stream()
            .map(answer -> Json.read(answer.bytes(), Vote.class))
            .toList();
    return 2 * votes.stream().mapToLong(Vote::punctual).sum()
        > votes.stream().mapToLong(Vote::devices).sum();
  }

  private static Vote voteOf(ShardHistory history, long nowMillis) throws IOException {
    var tally = new Tally(nowMillis);
    history
        .positions()
        .forEachLiveSince(history.clock().stampAt((nowMillis - RECENT_MILLIS) * 1000), tally::take);
    return tally.vote();
  }

  /// Goes by each device's latest rows, so that a backlog counts as its end does.
  static final class Tally {
    private final long nowMillis;
    private final Map<Long, Integer> proofs = new HashMap<>();
    private int rowsRead;

    Tally(long nowMillis) {
      this.nowMillis = nowMillis;
    }

    /// Returns whether it wants more.
    boolean take(PositionCursor row) {
      if (row.event() == ClusterEvent.NONE
          && row.timeMillis() != Position.ABSENT
          && Math.abs(nowMillis - row.receivedAtMillis()) <= RECENT_MILLIS) {
        int proof = proofOf(row);
        proofs.merge(row.keyHash(), proof, (before, _) -> proof == 0 ? 0 : before + proof);
      }
      return ++rowsRead < MOST_ROWS_READ;
    }

    /// A fix with neither `seq` nor time is dated by a node, which hits a whole second only by
    /// chance.
    private static int proofOf(PositionCursor row) {
      if (Math.abs(row.timeMillis() - row.receivedAtMillis()) > PUNCTUAL_MILLIS) {
        return 0;
      }
      return row.seq() != Position.ABSENT ? PROOF : row.timeMillis() % 1000 == 0 ? 1 : 0;
    }

    Vote vote() {
      return new Vote(proofs.values().stream().filter(sum -> sum >= PROOF).count(), proofs.size());
    }
  }
}
