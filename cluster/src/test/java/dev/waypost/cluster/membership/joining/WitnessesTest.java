package dev.waypost.cluster.membership.joining;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.identity.DataFolder;
import dev.waypost.cluster.identity.Identity;
import dev.waypost.cluster.peer.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessesTest {
  private static final NodeId A = new NodeId("a");
  private static final NodeId B = new NodeId("b");
  private static final NodeId D = new NodeId("d");
  private static final long RUN = 1;

  private Identity identity;

  @BeforeEach
  void create(@TempDir Path root) throws IOException {
    try (DataFolder folder = DataFolder.lock(root)) {
      identity = folder.identify();
    }
  }

  @Test
  void afterAStopOfAllEveryNeighbourIsAwaitedHoweverEarlyItStopped() {
    Witnesses witnesses = afterTelling(10, 100, 99);
    witnesses.onConsent(B, RUN + 1, 101);
    witnesses.onConsent(D, RUN + 1, 101);
    assertThat(witnesses.awaited()).containsExactly(A);

    witnesses.onConsent(A, RUN + 1, 102);
    assertThat(witnesses.awaited()).isEmpty();
  }

  @Test
  void oneThatStayedUpSpeaksOnlyForThoseThatFellSilentBeforeIt() {
    Witnesses witnesses = afterTelling(98, 100, 97);
    witnesses.onConsent(B, RUN, 101);

    assertThat(witnesses.awaited()).containsExactly(A);
    assertThat(identity.lastTold(B)).isEqualTo(100);
  }

  @Test
  void aDiskThatMayBeACopyNeedsTheWordOfAll() {
    Set.of(A, B).forEach(peer -> identity.accept(peer, new Identity.Generation(1, 1, 1)));
    var witnesses = new Witnesses(identity.inDoubt(), Set.of(A, B));
    witnesses.onConsent(B, RUN, 101);
    assertThat(witnesses.awaited()).containsExactly(A);

    witnesses.onConsent(A, RUN, 102);
    assertThat(witnesses.awaited()).isEmpty();
    assertThat(identity.lastTold(A)).isEqualTo(102);
  }

  private Witnesses afterTelling(long a, long b, long d) {
    identity.noteTold(A, RUN, a);
    identity.noteTold(B, RUN, b);
    identity.noteTold(D, RUN, d);
    return new Witnesses(identity, Set.of(A, B, D));
  }
}
