package dev.waypost.formats.position;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.formats.Inputs;
import dev.waypost.model.PositionWriter;
import dev.waypost.testing.Seeds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FlatObjectsTest {
  private static final String GOOD = "{\"device\":\"a\",\"seq\":1,\"lat\":1,\"lon\":2}\n";
  private static final String[] LINES = {
    "{\"device\":\"truck 7\",\"seq\":10,\"lat\":-52.25,\"lon\":0.5,\"speed_mps\":null}",
    "{ \"Device ID\": true, \"time\": \"2026-01-01T00:00:00Z\", \"lat\": 0, \"lng\": \" 21 \" }",
    "{\"device\":7,\"seq\":3,\"lat\":1.5,\"lon\":2,\"lat\":4,\"moving\":false,\"positions\":1}",
    "{\"acc\":5,\"_type\":\"location\",\"lat\":1,\"lon\":2,\"tid\":\"ab\",\"tst\":1800000000,\"vel\":40,\"topic\":\"owntracks/u/d\"}",
    "{\"_type\":\"waypoint\",\"device\":\"a\",\"lat\":1,\"lon\":2,\"tst\":1800000000,\"acc\":null}",
    "{\"class\":\"TPV\",\"device\":\"gps0\",\"mode\":3,\"time\":\"2026-01-01T00:00:00Z\",\"lat\":1,\"lon\":2,\"eph\":4.5,\"speed\":3}"
  };
  private static final String SIGNS = "{}[]\",:.-+ \t\\/0019eEntfé";

  /// A leading comment sends a line to the parser. It stands after the brace, where it is harmless.
  @Test
  void readsEveryLineAsTheParserDoes() {
    Random random = new Random(1);
    var plain = new StringBuilder(GOOD);
    var commented = new StringBuilder(GOOD);
    for (int i = 0; i < 20_000; i++) {
      StringBuilder line = damaged(LINES[i / 100 % LINES.length], random);
      plain.append(line).append('\n');
      commented.append(line.insert(1, "/**/")).append('\n');
    }
    Inputs.Positions quick = Inputs.positions(plain.toString());
    Inputs.Positions parsed = Inputs.positions(commented.toString());
    assertThat(quick.rows()).hasSizeGreaterThan(5_000).isEqualTo(parsed.rows());
    assertThat(quick.refusedLines()).hasSizeGreaterThan(5_000).isEqualTo(parsed.refusedLines());
  }

  @Test
  void aThreadsReaderTakesEachMessageAsAFreshOneDoes() throws IOException {
    Random random = new Random(Seeds.ofThisRun());
    List<String> sound =
        Stream.concat(
                Stream.of(LINES),
                Stream.of(
                    "{\"operator\":\"b\",\"unit\":\"u\",\"time\":\"31/03/2026 10:00Z\",\"lat\":1,\"lon\":2}\r\n",
                    "{\"id\":\" x\",\"time\":\"01/04/2026 10:00Z\",\"lat\":1,\"lon\":2}\n",
                    "{\"device\":\"/dev/ttyS0\",\"seq\":1,\"lat\":1,\"lon\":2}",
                    "{\"device\":\"a\",\"cluster_event\":\"retired\",\"seq\":1}",
                    GOOD + GOOD))
            .toList();
    List<PositionOptions> options =
        List.of(
            PositionOptions.DEFAULT,
            PositionOptions.forOperator("a"),
            PositionOptions.forOperator("b").withDevice("given"),
            PositionOptions.actingFor("c", true).withLastResort(() -> "last"));
    int flat = 0;
    for (int i = 0; i < 30_000; i++) {
      String text = damaged(sound.get(random.nextInt(sound.size())), random).toString();
      byte[] message = text.getBytes(UTF_8);
      PositionOptions given = options.get(random.nextInt(options.size()));
      var rows = new PositionWriter();
      List<BadRow> refused = new ArrayList<>();
      var freshRows = new PositionWriter();
      List<BadRow> freshRefused = new ArrayList<>();
      if (FlatMessages.read(message, given, rows, refused::add)) {
        flat++;
        PositionReader.openMessage(message, given, freshRefused::add).fill(freshRows, 1 << 20);
      }
      assertThat(rows.toByteArray()).as(text).isEqualTo(freshRows.toByteArray());
      assertThat(refused).as(text).isEqualTo(freshRefused);
    }
    assertThat(flat).isGreaterThan(8_000);
  }

  private static StringBuilder damaged(String sound, Random random) {
    var line = new StringBuilder(sound);
    for (int changes = random.nextInt(3); changes > 0; changes--) {
      int at = 1 + random.nextInt(line.length() - 1);
      String sign = SIGNS.substring(random.nextInt(SIGNS.length())).substring(0, 1);
      line.replace(at, at + random.nextInt(2), random.nextInt(4) == 0 ? "" : sign);
    }
    return line;
  }
}
