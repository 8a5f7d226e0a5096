package dev.waypost.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.client.WaypostException;
import dev.waypost.model.Position;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SenderFlushTest {
  @Test
  void aFutureThatItsCallerHasEndedDoesNotPassForSaved(@TempDir Path folder) throws Exception {
    var nodes = new InProcessNodes(folder, 1);
    try (var client = nodes.client(Duration.ofSeconds(3));
        var sender = client.newSender()) {
      nodes.close();

      sender.send(Position.of("acme", "van", 1, 1_800_000_000_000L, 52, 21)).cancel(false);

      assertThatThrownBy(sender::flush).isInstanceOf(WaypostException.class);
    }
  }
}
