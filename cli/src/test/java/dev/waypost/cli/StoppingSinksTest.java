package dev.waypost.cli;

import static dev.waypost.cli.InProcessNodes.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.cluster.Node;
import dev.waypost.cluster.identity.DataFolder;
import dev.waypost.cluster.membership.joining.NodeConfig;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.JoinSecret;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.fleet.local.FreePorts;
import dev.waypost.server.sink.SinkNetworks;
import dev.waypost.server.sink.Sinks;
import dev.waypost.server.sink.ZoneDetails;
import dev.waypost.server.sink.ZoneHours;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoppingSinksTest {
  @Test
  void sinksThatHaveStoppedDoNotTellRetentionThatNobodyIsBehind(@TempDir Path root)
      throws Exception {
    var address = new Address("127.0.0.1", FreePorts.find(Address.PORTS));
    try (DataFolder folder = DataFolder.lock(root);
        Node node = Node.start(folder, NodeConfig.of(address, List.of(), JoinSecret.random()))) {
      await().until(() -> !node.shards().local().isEmpty());
      Shard shard = node.shards().local().iterator().next();
      var sinks = new Sinks(node, SinkNetworks.PUBLIC_ONLY, ZoneDetails.NONE, ZoneHours.in(node));
      assertThat(sinks.undelivered(shard)).isEmpty();

      sinks.close();
      assertThatThrownBy(() -> sinks.undelivered(shard)).isInstanceOf(IOException.class);
    }
  }
}
