package dev.waypost.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.client.protocol.Frame;
import dev.waypost.client.protocol.Message;
import dev.waypost.model.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

/// A client must not keep a node busy that is slow because it has many clients.
class SlowNodeTest {
  @Test
  void aNodeThatTakesTwoSecondsToGreetIsReached() throws IOException {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        ServerSocket node = listen();
        Nodes nodes = new Nodes(optionsFor(node))) {
      var _ =
          threads.submit(
              () -> {
                while (true) {
                  Socket client = node.accept();
                  var _ = threads.submit(() -> greetLate(client));
                }
              });

      assertThat(nodes.welcome().operator()).isEqualTo("acme");
    }
  }

  @Test
  void aNodeThatOwesTheLayoutIsNotAskedAgain() throws IOException {
    try (ServerSocket node = listen();
        Nodes nodes = new Nodes(optionsFor(node))) {
      Connection connection = nodes.next();
      long before = connection.lastRequest();
      for (int i = 0; i < 10; i++) {
        var _ = nodes.askLayout();
      }

      assertThat(connection.lastRequest()).isLessThanOrEqualTo(before + 1);
    }
  }

  private static ServerSocket listen() throws IOException {
    return new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"));
  }

  private static ClientOptions optionsFor(ServerSocket node) {
    return ClientOptions.of("127.0.0.1:" + (node.getLocalPort() - 1), "key")
        .withPatience(Duration.ofSeconds(10));
  }

  private static long greetLate(Socket client) throws IOException, InterruptedException {
    try (client) {
      Thread.sleep(2_000);
      var welcome = new ByteWriter();
      new Frame(1, new Message.Welcome("acme")).write(welcome);
      client.getOutputStream().write(welcome.toByteArray());
      return client.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
  }
}
