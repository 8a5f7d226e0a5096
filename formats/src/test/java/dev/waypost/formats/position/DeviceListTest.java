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
        "Device;Name\nżuk 1;Curtain\n007;Reefer",
        "Device\tName\nżuk 1\tCurtain\n007\tReefer",
        "Vehicle|No\nżuk 1|1\n007|2",
        "Device;Name, first\nżuk 1;Curtain\n007;Reefer",
        "#;device\n1;żuk 1\n2;007",
        "Trailers in May 2026\ndevice\nżuk 1\n007",
        "device;\nżuk 1;\n007;",
        "\"Device, name\"\nżuk 1\n007",
        "Tracker;;\nNo;Device;Owner\n1;żuk 1;Anna\n2;007;Jan",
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
          Unique;ID/7;t1              | found no device column
          device/t1/t2;Reefer         | line 3: this may be several values
          device,name/t1,A/t2;B       | line 3: this may be several values
          t1/t2/device/t3             | line 1 looks like a row
          imei/3.56938E+14            | line 2
          """)
  void aDoubtfulOneIsRefused(String lines, String cause) {
    var file = new ByteArrayInputStream(lines.replace('/', '\n').getBytes(UTF_8));
    assertThatThrownBy(() -> DeviceList.read(file)).hasMessageContaining(cause);
  }
}
