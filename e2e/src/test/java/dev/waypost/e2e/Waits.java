package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.fleet.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;

/// What an administrator does about a wait in the status.
final class Waits {
  private Waits() {}

  /// Returns once `cluster status` prints the command that ends it, and gives that command.
  static String awaitCommand(LocalCluster cluster, String name, Path folder)
      throws IOException, InterruptedException {
    String command = "waypost cluster confirm " + name;
    cluster.await(
        "ask for " + command,
        status -> status.path("waits").findValuesAsText("command").contains(command));
    assertThat(shell(cluster, folder).lines("waypost cluster status"))
        .anyMatch(line -> line.endsWith(command));
    return command;
  }

  static void confirm(LocalCluster cluster, String name, Path folder)
      throws IOException, InterruptedException {
    String command = awaitCommand(cluster, name, folder);
    assertThat(shell(cluster, folder).lines(command + " 2>&1")).contains("Confirmed.");
  }

  private static Shell shell(LocalCluster cluster, Path folder) throws IOException {
    return new Shell(folder.resolve("administrator")).use(cluster);
  }
}
