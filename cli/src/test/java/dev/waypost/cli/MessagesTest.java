package dev.waypost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class MessagesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          replay --zones DIR/none --positions x                 | 1 | none: no such file
          replay --zones DIR --positions x                      | 1 | is a folder
          replay --zones DIR/empty --positions x                | 1 | empty: it holds no zones
          replay --zones DIR/pins.csv --positions x             | 1 | pins.csv: line 2: zone "gate": a Point has no area
          replay --zones DIR/cut.gz --positions x               | 1 | damaged or cut short
          replay --zones DIR/pins.csv --radius 9 --positions DIR/pins.csv | 1 | --column device=NAME
          replay --zones DIR/pins.csv --radius 9 --positions DIR/empty | 1 | empty: it holds no positions
          replay --zones a --positions b --timezone Mars        | 2 | is not a time zone
          visits --from 2027-13-01                              | 1 | --from "2027-13-01" is not a day
          backup gs://bucket/waypost                            | 2 | is a URL
          backup s3:///waypost                                  | 2 | is not of the form s3://BUCKET/PATH
          backup saved --every 0s                               | 2 | --every must be from 1s
          alerts --url=                                         | 1 | set WAYPOST_URL
          visits --exited-from 2026-03-01 totals --by zone      | 2 | put --exited-from after 'totals'
          visits --operator acme changes                        | 2 | put --operator after 'changes'
          visits --zone dock changes                            | 2 | --zone does not go with 'changes'
          simulate day --scale 0.00001 --out DIR --zones-only   | 2 | --zones-only has no effect with --out
          faults --url= --only kill                             | 2 | --only has no effect on a running cluster
          bench day --scale 0.00001 --url= --nodes 5            | 2 | --nodes has no effect on a running cluster
          alerts --operator=                                    | 2 | --operator is empty
          zones export --operator=                              | 2 | --operator is empty
          snd                                                   | 2 | waypost send?
          zones                                                 | 2 | Save the zones of a file
          """)
  void aMistakeGetsItsCauseAndNoStackTrace(
      String line, int exitCode, String message, @TempDir Path folder) throws IOException {
    Files.writeString(folder.resolve("empty"), "");
    Files.writeString(folder.resolve("pins.csv"), "name,lat,lon\ngate,1,2\n");
    Files.write(folder.resolve("cut.gz"), new byte[] {0x1f, (byte) 0x8b, 8, 0, 0});
    String[] args = line.replace("DIR", folder.toString()).split(" ", -1);
    var err = new StringWriter();

    assertThat(Main.commandLine(args).setErr(new PrintWriter(err, true)).execute(args))
        .isEqualTo(exitCode);
    assertThat(err.toString()).contains(message).doesNotContain("Exception");
  }

  @Test
  void everyCommandExplainsItself() {
    assertExplained(Main.commandLine());
  }

  private static void assertExplained(CommandLine command) {
    String name = command.getCommandSpec().qualifiedName();
    assertThat(command.getCommandSpec().usageMessage().description()).as(name).isNotEmpty();
    assertThat(command.getUsageMessage()).as(name).contains("Usage:");
    command.getSubcommands().values().forEach(MessagesTest::assertExplained);
  }
}
