package dev.waypost.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.ByteWriter;
import dev.waypost.store.PageReader.Use;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/// Segments that are merged or checked are read past the page cache.
class PassingReadsTest {
  private static final int FILE_BYTES = 4 << 20;
  private static final int READERS = 40;

  @TempDir Path folder;

  @Test
  void aSegmentOfAnySizeIsCopiedWhole() throws IOException {
    for (int bytes : new int[] {0, 5_000, 64 * PageReader.CONTENT_BYTES, 1_000_000}) {
      Path file = segmentOf(bytes);
      var copy = new ByteArrayOutputStream();
      try (var reader = PageReader.of(file, null, Use.PASSING)) {
        reader.copyTo(copy);
      }
      assertThat(copy.toByteArray()).isEqualTo(Files.readAllBytes(file));
    }
  }

  /// Each checkpoint has a new thread. It takes a process with a small heap to see what they leave.
  @Test
  @EnabledOnOs(OS.LINUX)
  void threadsThatReadLeaveNoMemoryBehind() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx16m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Readers.class.getName(),
                segmentOf(FILE_BYTES).toString())
            .start();
    String grownBytes = new String(process.getInputStream().readAllBytes(), UTF_8);
    String errors = new String(process.getErrorStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(errors).isZero();
    assertThat(Long.parseLong(grownBytes.lines().toList().getLast()))
        .isLessThan((long) READERS * FILE_BYTES / 3);
  }

  private Path segmentOf(int bytes) throws IOException {
    byte[] body = new byte[bytes];
    new Random(bytes).nextBytes(body);
    Path file = folder.resolve("segment-" + bytes);
    try (OutputStream out = Files.newOutputStream(file)) {
      var pages = new PageWriter(out);
      pages.write(body, 0, bytes);
      pages.finish(new ByteWriter());
    }
    return file;
  }

  /// Has one thread after another check a file, and prints how much its process has grown.
  static final class Readers {
    private Readers() {}

    static void main(String[] args) throws Exception {
      long before = residentBytes();
      for (int i = 0; i < READERS; i++) {
        var check = new FutureTask<>(() -> verify(Path.of(args[0])));
        Thread.ofPlatform().start(check).join();
        check.get();
      }
      System.out.println(residentBytes() - before);
    }

    private static Path verify(Path file) throws IOException {
      try (var reader = PageReader.of(file, null, Use.PASSING)) {
        reader.verify();
        return file;
      }
    }

    private static long residentBytes() throws IOException {
      return Files.readAllLines(Path.of("/proc/self/status")).stream()
          .filter(line -> line.startsWith("VmRSS"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
          .findAny()
          .orElseThrow();
    }
  }
}
