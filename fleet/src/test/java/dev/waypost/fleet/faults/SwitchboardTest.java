package dev.waypost.fleet.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.fleet.local.FreePorts;
import dev.waypost.fleet.local.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SwitchboardTest {
  @Test
  @Timeout(30)
  void aOneWayCutHoldsOneDirectionUntilItHeals(@TempDir Path folder) throws IOException {
    int firstPort = FreePorts.find(2 * LocalCluster.PORT_STEP);
    int peerPortOfNode1 = firstPort + LocalCluster.PORT_STEP + 2;
    try (Switchboard board = new Switchboard(folder, 2, firstPort);
        ServerSocket listener =
            new ServerSocket(peerPortOfNode1, 0, InetAddress.ofLiteral("127.0.0.1"));
        Socket node0 = new Socket(InetAddress.ofLiteral("127.0.1.1"), peerPortOfNode1);
        Socket node1 = listener.accept()) {
      board.network().cut(0, 1);
      node0.getOutputStream().write(7);
      node1.getOutputStream().write(8);

      assertThat(node0.getInputStream().read()).isEqualTo(8);
      node1.setSoTimeout(200);
      assertThatThrownBy(() -> node1.getInputStream().read())
          .isInstanceOf(SocketTimeoutException.class);
      board.network().heal();
      node1.setSoTimeout(0);
      assertThat(node1.getInputStream().read()).isEqualTo(7);
    }
  }
}
