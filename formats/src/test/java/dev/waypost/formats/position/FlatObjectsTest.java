package dev.waypost.formats.position;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.formats.Inputs;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FlatObjectsTest {
  private static final String GOOD = "{\"device\":\"a\",\"seq\":1,\"lat\":1,\"lon\":2}\n";
  private static final String[] LINES = {
    "{\"device\":\"truck 7\",\"seq\":10,\"lat\":-52.25,\"lon\":0.5,\"speed_mps\":null}",
    "{ \"Device ID\": true, \"time\": \"2026-01-01T00:00:00Z\", \"lat\": 0, \"lng\": \" 21 \" }",
    "{\"device\":7,\"seq\":3,\"lat\":1.5,\"lon\":2,\"lat\":4,\"moving\":false,\"positions\":1}"
  };
  private static final String SIGNS = "{}[]\",:.-+ \t\\/0019eEntfé";

  /// A leading comment sends a line to the parser. It stands after the brace, where it is harmless.
  @Test
  void readsEveryLineAsTheParserDoes() {
    Random random = new Random(1);
    var plain = new StringBuilder(GOOD);
    var commented = new StringBuilder(GOOD);
    for (int i = 0; i < 20_000; i++) {
      var line = new StringBuilder(LINES[i / 100 % LINES.length]);
      for (int changes = random.nextInt(3); changes > 0; changes--) {
        int at = 1 + random.nextInt(line.length() - 1);
        String sign = SIGNS.substring(random.nextInt(SIGNS.length())).substring(0, 1);
        line.replace(at, at + random.nextInt(2), random.nextInt(4) == 0 ? "" : sign);
      }
      plain.append(line).append('\n');
      commented.append(line.insert(1, "/**/")).append('\n');
    }
    Inputs.Positions quick = Inputs.positions(plain.toString());
    Inputs.Positions parsed = Inputs.positions(commented.toString());
    assertThat(quick.rows()).hasSizeGreaterThan(5_000).isEqualTo(parsed.rows());
    assertThat(quick.refusedLines()).hasSizeGreaterThan(5_000).isEqualTo(parsed.refusedLines());
  }
}
