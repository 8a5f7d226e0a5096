package dev.waypost.server.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.Pipe;
import org.apache.kafka.common.network.NetworkReceive;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForeignPortTest {
  private final NetworkReceive answer = new NetworkReceive("broker");

  @ParameterizedTest(name = "{index}")
  @ValueSource(strings = {"\25\3\3\0\2\2P", "HTTP/1.1 400", "SSH-2.0"})
  void anotherProtocolsAnswerIsNotTakenForALength(String bytes) {
    assertThatThrownBy(() -> read(bytes)).hasMessageContaining("may expect TLS");
    assertThat(answer.memoryAllocated()).isFalse();
  }

  @Test
  void aBrokersAnswerIsReadInAnyPieces() throws IOException {
    read("\0\0", "\0\3a", "b");
    assertThat(answer.complete()).isFalse();
    read("cd");
    assertThat(answer.complete()).isTrue();
    assertThat(answer.payload().array()).asString(ISO_8859_1).isEqualTo("abc");
  }

  private void read(String... pieces) throws IOException {
    Pipe pipe = Pipe.open();
    try (var in = pipe.source();
        var out = pipe.sink()) {
      for (String piece : pieces) {
        out.write(ISO_8859_1.encode(piece));
        answer.readFrom(in);
      }
    }
  }
}
