package dev.waypost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SwappedAxesTest {
  @ParameterizedTest
  @CsvSource({"52.4, -1.5, true", "-1.5, 52.4, false", "21, 52, false"})
  void replayHintsWhenOnlyTheSwappedZoneIsNearThePositions(
      double x, double y, boolean hints, @TempDir Path folder) throws IOException {
    Path zones =
        Files.writeString(
            folder.resolve("zones.csv"), "id,wkt,radius_m\ndepot,POINT(%s %s),150".formatted(x, y));
    Path positions =
        Files.writeString(folder.resolve("van.csv"), "device,seq,lat,lon\nvan,1,52.4,-1.544");
    String[] args = {"replay", "--zones", zones.toString(), "--positions", positions.toString()};
    PrintStream original = System.err;
    var err = new ByteArrayOutputStream();
    System.setErr(new PrintStream(err, true, UTF_8));
    try {
      assertThat(Main.commandLine(args).execute(args)).isZero();
    } finally {
      System.setErr(original);
    }
    assertThat(err.toString(UTF_8).contains("'depot' with latitude and longitude swapped"))
        .isEqualTo(hints);
  }
}
