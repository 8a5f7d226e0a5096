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

  private Identity identity;

  @BeforeEach
  void create(@TempDir Path root) throws IOException {
    try (DataFolder folder = DataFolder.lock(root)) {
      identity = folder.identify();
    }
  }

  @Test
  void everyNeighbourIsAwaitedHoweverEarlyItFellSilent() {
    Witnesses witnesses = afterTelling(10, 100, 99);
    witnesses.onConsent(B, 101);
    witnesses.onConsent(D, 101);
    assertThat(witnesses.awaited()).containsExactly(A);

    witnesses.onConsent(A, 102);
    assertThat(witnesses.awaited()).isEmpty();
  }

  @Test
  void oneThatHasNeverHeardThisNodeIsNot() {
    identity.noteTold(A, 10);

    assertThat(new Witnesses(identity, Set.of(A, B)).awaited()).containsExactly(A);
  }

  @Test
  void aDiskThatMayBeACopyNeedsTheWordOfAll() {
    Set.of(A, B).forEach(peer -> identity.accept(peer, new Identity.Generation(1, 1, 1)));
    var witnesses = new Witnesses(identity.inDoubt(), Set.of(A, B));
    witnesses.onConsent(B, 101);
    assertThat(witnesses.awaited()).containsExactly(A);

    witnesses.onConsent(A, 102);
    assertThat(witnesses.awaited()).isEmpty();
    assertThat(identity.lastTold(A)).isEqualTo(102);
  }

  private Witnesses afterTelling(long a, long b, long d) {
    identity.noteTold(A, a);
    identity.noteTold(B, b);
    identity.noteTold(D, d);
    return new Witnesses(identity, Set.of(A, B, D));
  }
}
