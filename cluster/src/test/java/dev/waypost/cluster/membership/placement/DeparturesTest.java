package dev.waypost.cluster.membership.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.peer.NodeId;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeparturesTest {
  private static final NodeId NEWCOMER = new NodeId("a");
  private static final NodeId STANDBY = new NodeId("b");
  private static final List<NodeId> BOTH = List.of(NEWCOMER, STANDBY);

  private final Departures departures = new Departures();

  @Test
  void theShardGoesToTheFirstThatIsReady() {
    assertThat(departures.successor("s", 1, BOTH, STANDBY::equals, 0)).contains(STANDBY);
    assertThat(departures.successor("s", 1, BOTH, _ -> true, 0)).contains(NEWCOMER);
  }

  @Test
  void eachOwnerWaitsAWhileForOne() {
    long end = Departures.PATIENCE.toNanos();

    assertThat(departures.successor("s", 1, BOTH, _ -> false, 0)).isEmpty();
    assertThat(departures.successor("s", 1, BOTH, _ -> false, end - 1)).isEmpty();
    assertThat(departures.successor("s", 1, BOTH, _ -> false, end)).contains(NEWCOMER);
    assertThat(departures.successor("s", 2, BOTH, _ -> false, end)).isEmpty();
  }
}
