package dev.waypost.cluster.delay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import dev.waypost.cluster.control.MemoryControl;
import dev.waypost.cluster.control.Placement;
import dev.waypost.cluster.delay.Holdup.Kind;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.TestPeers;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/// Node `a` holds up a gateway's rows, and node `b` is to learn of it.
class GossipTest {
  private static final NodeId A = new NodeId("a");
  private static final NodeId B = new NodeId("b");
  private static final long GATEWAY = 7;
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @AutoClose private final TestPeers network = new TestPeers();
  private final MemoryControl control = new MemoryControl();
  private final Gossip a = new Gossip(network.start(A), control);
  private final Gossip b = new Gossip(network.start(B), control);

  GossipTest() throws IOException {
    Placement shard = Placement.ofShard(SlotRange.ALL, List.of(A, B));
    control.put(Placement.TABLE, shard.group(), shard);
  }

  @Test
  void wordNamesTheGateway() {
    assertThat(heard(() -> {}))
        .extracting(Holdup::kind, Holdup::sender)
        .containsOnly(tuple(Kind.LATE, GATEWAY), tuple(Kind.BEHIND, GATEWAY));
  }

  @Test
  void aNodeWhoseCallsDoNotGetOutTellsThoseWhoAsk() {
    network.cut(A, B);
    assertThat(heard(() -> b.ping(A).join())).extracting(Holdup::sender).containsOnly(GATEWAY);
  }

  private List<Holdup> heard(Runnable asking) {
    return await()
        .atMost(PATIENCE)
        .until(
            () -> {
              long untilNanos = System.nanoTime() + PATIENCE.toNanos();
              a.report(
                  List.of(
                      new Holdup(Kind.LATE, "acme", GATEWAY, 1, untilNanos),
                      new Holdup(Kind.BEHIND, "acme", GATEWAY, 2, untilNanos)),
                  System.nanoTime());
              asking.run();
              return b.at(System.nanoTime());
            },
            known -> !known.isEmpty());
  }
}
