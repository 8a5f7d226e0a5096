package dev.waypost.formats.position;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeviceListTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "device\nżuk 1\n007\n",
        "Trailers in May\r\n\r\nOwner;Vehicle ID\r\nAnna; żuk\u00a01 \r\n;\r\nJan;\"007\"\r\nEwa;007",
        "device\tnote\nz\u0307uk 1\ta, b\ndevice\tnote\n007\t"
      })
  void aListIsTheSameHoweverItWasSaved(String file) throws IOException {
    for (byte[] bytes : new byte[][] {file.getBytes(UTF_8), file.getBytes(UTF_16)}) {
      assertThat(DeviceList.read(new ByteArrayInputStream(bytes))).containsExactly("żuk 1", "007");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          t1/t2                       | found no device column
          ''                          | it is empty
          ```csv/device/t1/```        | line 4: this looks like the end of a block
          device,owner/t1,Anna/,Jan   | line 3: device is missing
          imei/3.56938E+14            | line 2
          """)
  void aDoubtfulOneIsRefused(String lines, String cause) {
    var file = new ByteArrayInputStream(lines.replace('/', '\n').getBytes(UTF_8));
    assertThatThrownBy(() -> DeviceList.read(file)).hasMessageContaining(cause);
  }
}
