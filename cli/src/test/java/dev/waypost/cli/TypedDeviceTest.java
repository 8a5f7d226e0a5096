package dev.waypost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TypedDeviceTest {
  private static final String PASTED = "WX\u00a012345";

  @Test
  void anErasureOfAPastedIdNamesTheDeviceThatItsFileSaved(@TempDir Path folder) throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      Path file = folder.resolve("positions.csv");
      Files.writeString(file, "device,time,lat,lon\n" + PASTED + ",2026-03-02T08:00:00Z,52,21\n");
      assertThat(nodes.run("send", "--history", file.toString()).exitCode()).isZero();

      InProcessNodes.Outcome erasure =
          nodes.run("erasures", "add", PASTED, "--operator", "default");
      assertThat(erasure.exitCode()).isNotZero();
      assertThat(erasure.err()).contains("WX<U+00A0>12345", "'WX 12345'");
    }
  }
}
