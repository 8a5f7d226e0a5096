package dev.waypost.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.limit.ReadTurns;
import dev.waypost.cluster.route.Shards;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CutLinkTest {
  private static final ScopedValue<Boolean> AT_AN_OWNER = ScopedValue.newInstance();

  /// The reader's node cannot reach some slots, which the owners can.
  private record Cut(BareShards shards, SlotRange beyond) implements ShardPort {
    @Override
    public List<SlotRange> ranges() {
      return shards.ranges();
    }

    @Override
    public void serve(String name, Handler handler) {
      shards.serve(
          name,
          (history, question) ->
              ScopedValue.where(AT_AN_OWNER, true).call(() -> handler.answer(history, question)));
    }

    @Override
    public CompletableFuture<Shards.Answer> ask(
        int slot, String name, Shards.Freshness freshness, byte[] question, Duration timeout) {
      return beyond.contains(slot) && !AT_AN_OWNER.isBound()
          ? CompletableFuture.failedFuture(new IOException("no route"))
          : shards.ask(slot, name, freshness, question, timeout);
    }

    @Override
    public CompletableFuture<?> tick(int slot, Duration timeout) {
      return shards.tick(slot, timeout);
    }
  }

  @Test
  void aWaitingReaderGetsTheAlertsOfAShardThatOnlyOtherNodesReach(@TempDir Path root)
      throws Exception {
    var shards = new BareShards(root, 6);
    var cut = new Cut(shards, shards.at(DeviceKey.slot("acme", "van")).slots());
    var feed = new Feed(cut, new ReadTurns(64), () -> 0, Restores.NONE);
    shards.log("acme", "van", 1, Duration.ZERO);

    assertThat(feed.read("acme", FeedCursor.START, 10, Duration.ofSeconds(20)).alerts()).isOne();
  }
}
