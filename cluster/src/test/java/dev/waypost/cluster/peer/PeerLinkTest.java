package dev.waypost.cluster.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PeerLinkTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  @Test
  void aSlowLookupOfANameLeavesTheNetworkThreadFree() throws Exception {
    var asked = new CompletableFuture<Void>();
    var answered = new CompletableFuture<Void>();
    Names slow =
        new Names(
            host -> {
              asked.complete(null);
              answered.join();
              throw new UnknownHostException(host + " is unknown");
            });
    var loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try {
      PeerLink link =
          new PeerLink(
              new Address("slow.invalid", 1),
              Lane.CONTROL,
              loops.next(),
              SslContextBuilder.forClient().build(),
              slow,
              () -> {});
      var reply =
          link.call("", "echo", Body.of(new byte[0]), Duration.ofMinutes(1), Frames::readBody);
      asked.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);

      assertThat(loops.submit(() -> true)).succeedsWithin(PATIENCE);

      answered.complete(null);
      assertThat(reply)
          .failsWithin(PATIENCE)
          .withThrowableThat()
          .withMessageContaining("slow.invalid is unknown");
    } finally {
      answered.complete(null);
      var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }
}
