package dev.waypost.cluster.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OriginTest {
  private static final Address HOME = new Address("127.0.0.1", 7400);

  @TempDir Path state;
  @TempDir Path devices;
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

  @Test
  void soDoesAnotherDiskAtTheSameAddress() throws Exception {
    Process stat = new ProcessBuilder("stat", "--printf=%Hd:%Ld", state.toString()).start();
    String number = new String(stat.getInputStream().readAllBytes(), UTF_8);
    Path partition = Files.createDirectories(devices.resolve("nvme1n1/p1"));
    Files.createFile(partition.resolve("partition"));
    Path parts = Files.createDirectories(devices.resolve(number).resolve("slaves"));
    Files.createSymbolicLink(parts.resolve("p1"), partition);
    Files.writeString(devices.resolve("nvme1n1/wwid"), "vol-1\n");
    admit("a");
    var upgrade = new Change();
    Level.found(upgrade);
    control.commit(upgrade);
    assertThat(start(HOME).remains()).isFalse();
    assertThat(start(HOME).remains()).isFalse();

    Files.writeString(devices.resolve("nvme1n1/wwid"), "vol-2\n");

    assertThat(start(HOME).remains()).isTrue();
  }

  private void admit(String id) {
    control.put(Member.TABLE, id, new Member(new NodeId(id), HOME, "", Member.State.ACTIVE));
  }

  private Origin start(Address address) throws IOException {
    return new Origin(
        state,
        Volume.serialsUnder(state, devices),
        new Peer(new NodeId("a"), address),
        control.view(),
        node -> completedFuture(node.text().equals("b")));
  }
}
