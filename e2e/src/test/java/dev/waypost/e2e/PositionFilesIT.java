package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// What `replay` makes of files that trackers and other programs wrote.
class PositionFilesIT {
  private static final String ZONES =
      """
      id,lat,lon,radius_m
      depot,52.4,-1.5,150
      customer,52.4052,-1.4894,120
      """;

  @TempDir Path folder;

  @Test
  void aCellTowersPlaceThatIsFlaggedInvalidSplitsNoStay() throws Exception {
    var replayed =
        replay(
            """
            device,time,lat,lon,valid
            van,2026-03-02T08:00:00Z,52.4,-1.544,true
            van,2026-03-02T08:05:00Z,52.4,-1.5,true
            van,2026-03-02T08:15:00Z,52.4053,-1.4897,false
            van,2026-03-02T08:20:00Z,52.4053,-1.4897,false
            van,2026-03-02T08:45:00Z,52.4,-1.5,true
            van,2026-03-02T08:50:00Z,52.4,-1.456,true
            """,
            "");
    assertThat(replayed.out().lines())
        .containsExactly("enter depot 2026-03-02T08:05:00Z", "exit depot 2026-03-02T08:50:00Z");
  }

  @Test
  void aTimeColumnOfAnUnusualNameIsUsedOrAskedFor() throws Exception {
    String rows = "X,Y,sequence,tracker,t\n-1.544,52.4,1,19,%s\n-1.5,52.4,2,19,%s\n";
    var plain = replay(rows.formatted("2026-03-02 08:00:00+00", "2026-03-02 08:05:00+00"), "");
    assertThat(plain.out().lines()).containsExactly("enter depot 2026-03-02T08:05:00Z");
    assertThat(plain.err()).contains("times are read from the column \"t\"");
    assertThat(replay(rows.formatted("1772438400", "1772438700"), "").err())
        .contains("no time in 2 rows", "--column time=NAME");
  }

  @Test
  void aRowOfAnotherOperatorThanTheOneNamedIsRefused() throws Exception {
    var replayed = replay("operator,device,seq,lat,lon\nMZA,bus,1,52.4,-1.5\n", "--operator city");
    assertThat(replayed.exitCode()).isEqualTo(1);
    assertThat(replayed.err()).contains("the column \"operator\" says \"MZA\"");
  }

  private Shell.Result replay(String positions, String flags) throws Exception {
    var shell = new Shell(folder);
    shell.write("zones.csv", ZONES);
    shell.write("positions.csv", positions);
    return shell.run(
        "waypost replay --zones zones.csv --positions positions.csv %s | jq -r '[.type, .zone, .time] | join(\" \")'"
            .formatted(flags));
  }
}
