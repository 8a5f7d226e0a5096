package dev.waypost.cluster.delay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.control.MemoryControl;
import dev.waypost.cluster.delay.Holdup.Kind;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.TestPeers;
import dev.waypost.model.Columns;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Node `a` holds up a gateway's rows, and node `b` is to learn of it.
class GossipTest {
  private static final NodeId A = new NodeId("a");
  private static final NodeId B = new NodeId("b");
  private static final long GATEWAY = 7;
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @AutoClose private final TestPeers network = new TestPeers();
  private final MemoryControl control = new MemoryControl();
  private final Gossip a = WordCalls.connect(network.start(A), control);
  private final Gossip b = WordCalls.connect(network.start(B), control);

  GossipTest() throws IOException {
    GroupPlacement shard = GroupPlacement.ofShard(SlotRange.ALL, List.of(A, B));
    control.put(GroupPlacement.TABLE, shard.group(), shard);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void wordNamesTheGateway(boolean upgraded) {
    raiseLevelIf(upgraded);
    assertThat(heard(() -> {}))
        .extracting(Holdup::kind, Holdup::sender)
        .containsOnly(tuple(Kind.LATE, GATEWAY), tuple(Kind.BEHIND, GATEWAY));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeWhoseCallsDoNotGetOutTellsThoseWhoAsk(boolean upgraded) {
    raiseLevelIf(upgraded);
    network.cut(A, B);
    assertThat(heard(b::look)).extracting(Holdup::sender).containsOnly(GATEWAY);
  }

  @Test
  void sendersAreTakenToGatherOnceThereAreTooManyShardsToSendToDirectly() {
    assertThat(b.at(System.nanoTime())).noneMatch(h -> h.kind() == Kind.GATHERING);
    for (int slot = 0; slot <= Columns.DIRECT_SHARDS; slot++) {
      int end = slot < Columns.DIRECT_SHARDS ? slot + 1 : SlotRange.SLOTS;
      var shard = GroupPlacement.ofShard(new SlotRange(slot, end), List.of(A, B));
      control.put(GroupPlacement.TABLE, shard.group(), shard);
    }
    assertThat(b.at(System.nanoTime())).anyMatch(h -> h.kind() == Kind.GATHERING);
  }

  private void raiseLevelIf(boolean upgraded) {
    if (upgraded) {
      Change change = new Change();
      Level.found(change);
      control.commit(change);
    }
  }

  private List<Holdup> heard(Runnable asking) {
    return await()
        .atMost(PATIENCE)
        .until(
            () -> {
              long untilNanos = System.nanoTime() + PATIENCE.toNanos();
              a.onRequestsSeen(
                  List.of(
                      new Holdup(Kind.LATE, "acme", GATEWAY, 1, untilNanos),
                      new Holdup(Kind.BEHIND, "acme", GATEWAY, 2, untilNanos)));
              asking.run();
              return b.at(System.nanoTime()).stream()
                  .filter(h -> h.operator().equals("acme"))
                  .toList();
            },
            known -> !known.isEmpty());
  }
}
