package dev.waypost.cluster.membership.joining;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.control.Mirror;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.JoinSecret;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.peer.TestPeers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Node `a` has the lowest id, so it would found. The test speaks for node `b`.
class DiscoveryTest {
  private static final Method<Object, Object> GREET =
      new Method<>("node.greet", Object.class, Object.class);

  private final TestPeers network = new TestPeers();
  private final Map<String, Object> greeting = new HashMap<>();
  private Peers a;
  private Peers b;
  private Mirror mirror;
  private Discovery discovery;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    a = network.start(new NodeId("a"));
    b = network.start(new NodeId("b"));
    Address other = b.self().address();
    greeting.put("from", new Member(b.self().id(), other, "", Member.State.ACTIVE));
    greeting.put("is_new", true);
    greeting.put("circle", List.of("a", "b"));
    greeting.put("level", Level.KNOWN);
    b.register(GREET, _ -> greeting);
    mirror = new Mirror(folder);
    var config = NodeConfig.of(a.self().address(), List.of(other), JoinSecret.random());
    discovery = new Discovery(a, mirror, new AddressBook(mirror), config, folder, true);
  }

  @AfterEach
  void stop() throws IOException {
    network.close();
    mirror.close();
  }

  @Test
  void noEmptyClusterIsFoundedWithANodeThatIsToRestore() throws IOException {
    greeting.put("backup_id", "saved");
    assertThat(discovery.tryOnce(List.of(), true)).contains("--restore");
    assertThat(mirror.view().version()).isZero();

    greeting.remove("backup_id");
    assertThat(discovery.tryOnce(List.of(), true)).isEmpty();
  }

  @Test
  void noClusterIsFoundedWithANodeOfAnOlderRelease() throws IOException {
    greeting.remove("level");

    assertThat(discovery.tryOnce(List.of(), true)).contains("older release");
  }

  @Test
  void aNodeOfTooOldAReleaseIsNotLetIn() throws IOException {
    assertThat(discovery.tryOnce(List.of(), true)).isEmpty();
    assertThat(greet()).asString().contains("in_cluster=true");

    greeting.remove("level");
    assertThatThrownBy(this::greet).hasMessageContaining("too old");
  }

  @Test
  void aNodeWithTheDataOfTooOldAReleaseDoesNotStartBesideThatRelease() throws IOException {
    Member old = new Member(b.self().id(), b.self().address(), "", Member.State.ACTIVE);
    mirror.adopt(ControlView.EMPTY.with(new Change().put(Member.TABLE, "b", old)).orElseThrow());
    greeting.put("in_cluster", true);
    greeting.put("level", 6);
    discovery.refuseOldMembers();

    greeting.put("level", 5);
    assertThatThrownBy(discovery::refuseOldMembers)
        .hasMessageContaining("runs a release before 0.6.0");
    greeting.remove("level");
    assertThatThrownBy(discovery::refuseOldMembers)
        .hasMessageContaining("runs a release before 0.6.0");
  }

  private Object greet() {
    return Peers.await(b.callAt(a.self().address(), GREET, greeting, Duration.ofSeconds(60)));
  }
}
