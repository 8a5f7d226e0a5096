package dev.waypost.chaos;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.chaos.FaultyDisk.Loss;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultyDiskTest {
  /// Runs in a JVM of its own, with the agent.
  static final class Writer {
    public static void main(String[] arguments) throws IOException {
      Path folder = Path.of(arguments[0]);
      Path inner = Files.createDirectory(folder.resolve("inner"));
      sync(folder);
      Path grown = Files.writeString(inner.resolve("grown"), "a");
      sync(grown);
      Path mapped = Files.writeString(inner.resolve("mapped"), "--");
      try (FileChannel channel = FileChannel.open(mapped, READ, WRITE)) {
        var bytes = channel.map(FileChannel.MapMode.READ_WRITE, 0, 2);
        bytes.put((byte) 'a');
        bytes.force().put((byte) 'b');
      }
      sync(inner);
      Files.writeString(grown, "b", APPEND);
      Files.move(grown, inner.resolve("renamed"));
    }

    private static void sync(Path path) throws IOException {
      try (FileChannel channel = FileChannel.open(path, READ)) {
        channel.force(true);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"EVERYTHING, grown, a, a-", "BYTES, renamed, a, a-", "NAMES, grown, ab, ab"})
  void aPowerCutTakesBackWhatWasNotSynced(
      Loss loss, String name, String content, String mapped, @TempDir Path directory)
      throws Exception {
    FaultyDisk disk = new FaultyDisk(directory.resolve("data"), directory.resolve("store"));
    Process writer =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                disk.javaOption(),
                "-cp",
                Path.of(Writer.class.getProtectionDomain().getCodeSource().getLocation().toURI())
                    .toString(),
                Writer.class.getName(),
                disk.folder().toString())
            .redirectErrorStream(true)
            .start();
    assertThat(writer.getInputStream()).hasContent("");
    assertThat(writer.waitFor()).isZero();

    disk.cutPower(loss, new Random(1));

    Path inner = disk.folder().resolve("inner");
    assertThat(SyncedFiles.presentNames(inner)).containsOnlyKeys(name, "mapped");
    assertThat(inner.resolve(name)).hasContent(content);
    assertThat(inner.resolve("mapped")).hasContent(mapped);
  }
}
