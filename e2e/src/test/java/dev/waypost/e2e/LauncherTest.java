package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// The launcher, with a Java that only prints its arguments, on a machine of 126 GiB.
class LauncherTest {
  @ParameterizedTest
  @CsvSource({"max, 3", "9223372036854771712, 3", "34359738368, 10", "2147483648, 20"})
  void theFirstHeapFollowsAContainersLimit(String limit, int percent, @TempDir Path folder)
      throws Exception {
    Files.writeString(folder.resolve("release"), "JAVA_VERSION=\"25\"\n");
    program(folder.resolve("bin/java"), "printf '%s\\n' \"$@\"");
    program(folder.resolve("cat"), "printf 'MemTotal: 132120576 kB\\n" + limit + "\\n'");
    Files.copy(Shell.LAUNCHER, folder.resolve("launcher"));

    assertThat(new Shell(folder).export("JAVA_HOME", folder).lines("bash launcher node"))
        .contains("-XX:InitialRAMPercentage=" + percent);
  }

  private static void program(Path file, String script) throws IOException {
    Files.createDirectories(file.getParent());
    Files.writeString(file, "#!/bin/sh\n" + script + "\n");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwxr-xr-x"));
  }
}
