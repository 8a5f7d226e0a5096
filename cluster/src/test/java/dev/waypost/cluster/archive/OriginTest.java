package dev.waypost.cluster.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.control.MemoryControl;
import dev.waypost.cluster.identity.DataFolder;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peer;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OriginTest {
  private static final Address HOME = new Address("127.0.0.1", 7400);

  @TempDir Path state;
  private final MemoryControl control = new MemoryControl();

  @Test
  void aMemberThatWasNotCopiedShowsThatTheFolderWasMoved() throws IOException {
    admit("a");
    admit("b");
    DataFolder.noteCopy(state);

    assertThat(start(HOME).remains()).isFalse();
  }

  @Test
  void oneThatJoinedTheCopyShowsNothing() throws IOException {
    admit("a");
    DataFolder.noteCopy(state);
    assertThat(start(HOME).remains()).isTrue();

    admit("b");
    assertThat(start(HOME).remains()).isTrue();
  }

  @Test
  void aNewAddressRaisesADoubtOnlyOnceEveryMemberCanAnswer() throws IOException {
    var elsewhere = new Address("127.0.0.1", 7500);
    admit("a");
    assertThat(start(elsewhere).remains()).isFalse();

    var upgrade = new Change();
    Level.found(upgrade);
    control.commit(upgrade);
    assertThat(start(elsewhere).remains()).isTrue();
  }

  private void admit(String id) {
    control.put(Member.TABLE, id, new Member(new NodeId(id), HOME, "", Member.State.ACTIVE));
  }

  private Origin start(Address address) throws IOException {
    return new Origin(
        state,
        new Peer(new NodeId("a"), address),
        control.view(),
        node -> completedFuture(node.text().equals("b")));
  }
}
