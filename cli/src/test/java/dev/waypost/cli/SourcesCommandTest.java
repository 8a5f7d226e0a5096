package dev.waypost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourcesCommandTest {
  @Test
  void aTopicOfTheSameNameReplacesNoOtherOperatorsSource(@TempDir Path folder) throws Exception {
    try (var broker = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        var nodes = new InProcessNodes(folder, 1)) {
      String add =
          "sources add kafka 127.0.0.1:" + broker.getLocalPort() + " positions --operator ";
      assertThat(nodes.run((add + "acme").split(" ", -1)).exitCode()).isZero();
      assertThat(nodes.run((add + "acme --consumers 1").split(" ", -1)).exitCode()).isZero();

      InProcessNodes.Outcome second = nodes.run((add + "globex").split(" ", -1));

      assertThat(second.exitCode()).isNotZero();
      assertThat(second.err()).contains("acme", "--name");
      assertThat(nodes.run((add + "globex --name positions").split(" ", -1)).exitCode()).isZero();
    }
  }
}
