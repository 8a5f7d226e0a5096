package dev.waypost.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompressionTest {
  @ParameterizedTest
  @ValueSource(strings = {"gzip", "deflate"})
  void nothingAfterTheStreamIsDroppedInSilence(String encoding) throws IOException {
    byte[] rows = {1, 2, 3};
    var body = new ByteArrayOutputStream();
    try (OutputStream out =
        encoding.equals("gzip") ? new GZIPOutputStream(body) : new DeflaterOutputStream(body)) {
      out.write(rows);
    }
    assertThat(Compression.unpack(body.toByteArray(), encoding, 100)).isEqualTo(rows);

    body.write(rows);
    assertThatThrownBy(() -> Compression.unpack(body.toByteArray(), encoding, 100))
        .hasMessageContaining("damaged");
  }
}
