package dev.waypost.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompressionTest {
  @ParameterizedTest
  @ValueSource(strings = {"gzip", "deflate"})
  void nothingAfterTheStreamIsDroppedInSilence(String encoding) throws IOException {
    byte[] rows = {1, 2, 3};
    ByteArrayOutputStream body = pack(rows, encoding);
    assertThat(Compression.unpack(body.toByteArray(), encoding, 100)).isEqualTo(rows);

    body.write(rows);
    assertThatThrownBy(() -> Compression.unpack(body.toByteArray(), encoding, 100))
        .hasMessageContaining("damaged");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "deflate"})
  void blanksAndZerosMayFollowTheStream(String encoding) throws IOException {
    byte[] rows = {1, 2, 3};
    for (String padding : List.of("\n", "\r\n", "\0", " \t\0\n".repeat(50_000))) {
      ByteArrayOutputStream body = pack(rows, encoding);
      body.write(padding.getBytes(UTF_8));
      assertThat(Compression.unpack(body.toByteArray(), encoding, 100)).isEqualTo(rows);

      body.write(rows);
      assertThatThrownBy(() -> Compression.unpack(body.toByteArray(), encoding, 100))
          .hasMessageContaining("damaged");
    }
  }

  private static ByteArrayOutputStream pack(byte[] rows, String encoding) throws IOException {
    var body = new ByteArrayOutputStream();
    try (OutputStream out =
        encoding.equals("gzip") ? new GZIPOutputStream(body) : new DeflaterOutputStream(body)) {
      out.write(rows);
    }
    return body;
  }
}
