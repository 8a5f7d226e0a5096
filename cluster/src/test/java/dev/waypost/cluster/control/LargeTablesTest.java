package dev.waypost.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.peer.TestPeers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeTablesTest {
  private static final Table<String> TABLE = new Table<>("pages", String.class);
  private static final String PAGE = "x".repeat(1 << 20);

  @Test
  void aNodeLearnsTablesThatNoMessageHolds(@TempDir Path ahead, @TempDir Path behind)
      throws IOException {
    var change = new Change();
    Level.found(change);
    int pages = Peers.MAX_BODY_BYTES / PAGE.length() + 1;
    for (int page = 0; page < pages; page++) {
      change.put(TABLE, "page-" + page, PAGE);
    }
    try (var network = new TestPeers();
        var source = new Mirror(ahead);
        var learner = new Mirror(behind)) {
      source.advance(ControlView.EMPTY.with(change).orElseThrow());
      var id = new NodeId("ahead");
      var _ = new Canvass(network.start(id), source);
      var asker = new Canvass(network.start(new NodeId("behind")), learner);

      assertThat(asker.askEach(Set.of(id), Duration.ofMinutes(1))).isEmpty();

      assertThat(learner.view().version()).isEqualTo(source.view().version());
      assertThat(learner.view().list(TABLE).values().stream().filter(PAGE::equals).count())
          .isEqualTo(pages);
    }
  }
}
