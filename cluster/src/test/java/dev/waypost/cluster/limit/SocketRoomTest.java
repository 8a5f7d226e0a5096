package dev.waypost.cluster.limit;

import static dev.waypost.cluster.limit.SocketRoom.Kind.CLIENT;
import static dev.waypost.cluster.limit.SocketRoom.Kind.WEBHOOK;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SocketRoomTest {
  private final SocketRoom room = new SocketRoom(1_024);

  @Test
  void eachKindLeavesTheOtherSomeAndBothLeaveFilesForSaving() {
    List<EmbeddedChannel> clients = fill(CLIENT);
    assertThat(clients).hasSize(480);
    assertThat(fill(WEBHOOK)).hasSize(32);

    clients.forEach(EmbeddedChannel::finish);
    assertThat(fill(WEBHOOK)).hasSize(448);
    assertThat(fill(CLIENT)).hasSize(32);
  }

  private List<EmbeddedChannel> fill(SocketRoom.Kind kind) {
    return Stream.generate(EmbeddedChannel::new).takeWhile(each -> room.admit(kind, each)).toList();
  }
}
