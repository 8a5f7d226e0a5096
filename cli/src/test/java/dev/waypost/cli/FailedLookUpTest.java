package dev.waypost.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedLookUpTest {
  /// A JVM reads its policy once, so this takes a new one. All its names come from a file.
  @Test
  void aNameThatComesBackIsFoundWithinSeconds(@TempDir Path folder) throws Exception {
    Path hosts = Files.createFile(folder.resolve("hosts"));
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-Djdk.net.hosts.file=" + hosts,
                "-cp",
                System.getProperty("java.class.path"),
                FailedLookUpTest.class.getName(),
                hosts.toString())
            .redirectErrorStream(true)
            .start();

    String said = child.inputReader().readAllAsString();
    assertThat(child.waitFor()).as(said).isZero();
  }

  public static void main(String[] args) throws Exception {
    Main.forgetFailedLookUpsSoon();
    assertThatThrownBy(() -> InetAddress.getAllByName("peer"))
        .isInstanceOf(UnknownHostException.class);
    Files.writeString(Path.of(args[0]), "127.0.0.1 peer\n");
    Thread.sleep(1_200);
    assertThat(InetAddress.getAllByName("peer")).hasSize(1);
  }
}
