package dev.waypost.cluster.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.control.MemoryControl;
import dev.waypost.cluster.identity.DataFolder;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OriginTest {
  private static final Address HOME = new Address("127.0.0.1", 7400);

  @TempDir Path state;
  @TempDir Path devices;
  private final MemoryControl control = new MemoryControl();

  @BeforeEach
  void boot() throws IOException {
    Files.writeString(devices.resolve("boot_id"), UUID.randomUUID().toString());
  }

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
  void aNewAddressRaisesADoubt() throws IOException {
    var elsewhere = new Address("127.0.0.1", 7500);
    admit("a");
    assertThat(start(elsewhere).remains()).isTrue();
  }

  @Test
  void soDoesAnotherDiskAtTheSameAddress() throws Exception {
    Path partition = Files.createDirectories(devices.resolve("nvme1n1/p1"));
    Files.createFile(partition.resolve("partition"));
    Path parts = Files.createDirectories(disk().resolve("slaves"));
    Files.createSymbolicLink(parts.resolve("p1"), partition);
    Files.writeString(devices.resolve("nvme1n1/wwid"), "vol-1\n");
    admit("a");
    assertThat(start(HOME).remains()).isFalse();
    boot();
    assertThat(start(HOME).remains()).isFalse();

    Files.writeString(devices.resolve("nvme1n1/wwid"), "vol-2\n");

    assertThat(start(HOME).remains()).isTrue();
  }

  @Test
  void aLabelThatACopyMayShareIsNoSerialNumber() throws Exception {
    Files.writeString(Files.createDirectories(disk()).resolve("serial"), "data");
    admit("a");
    assertThat(start(HOME).remains()).isFalse();

    boot();

    assertThat(start(HOME).remains()).isTrue();
  }

  private Path disk() throws IOException {
    Process stat = new ProcessBuilder("stat", "--printf=%Hd:%Ld", state.toString()).start();
    return devices.resolve(new String(stat.getInputStream().readAllBytes(), UTF_8));
  }

  /// Such a copy has the same input as a power cut.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withNoSerialNumberSoDoesABootUnlessAnotherMemberStayedUp(boolean another)
      throws IOException {
    admit("a");
    admit(another ? "b" : "c");
    assertThat(start(HOME).remains()).isFalse();
    assertThat(start(HOME).remains()).isFalse();

    boot();

    assertThat(start(HOME).remains()).isEqualTo(!another);
  }

  private void admit(String id) {
    control.put(Member.TABLE, id, new Member(new NodeId(id), HOME, "", Member.State.ACTIVE));
  }

  private Origin start(Address address) throws IOException {
    return new Origin(
        state,
        Volume.identify(state, Volume.serialsUnder(state, devices), devices.resolve("boot_id")),
        new Peer(new NodeId("a"), address),
        control.view(),
        node -> completedFuture(node.text().equals("b")));
  }
}
