package dev.waypost.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.objects.FolderStore;
import dev.waypost.model.Erasure;
import dev.waypost.testing.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ErasuresTest {
  @TempDir Path folder;

  @Test
  void anIdThatOnlyLooksLikeADevicesIsRefused() throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      nodes.park("van 1");

      assertThat(nodes.run("erasures", "add", "van\u00a01", "--operator", "acme").err())
          .contains("no device 'van<U+00A0>1', but there is 'van 1'");
      assertThat(nodes.get("erasures").get("erasures")).isEmpty();
    }
  }

  @Test
  @Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aRestoreWithThousandsOfErasuresServes() throws Exception {
    Path saved = folder.resolve("saved");
    try (var nodes = new InProcessNodes(folder.resolve("old"), 1)) {
      nodes.park("van-7");
      nodes.park("other");
      var orders = new Change();
      long nowMillis = System.currentTimeMillis() + 1;
      for (int i = 0; i < 3_000; i++) {
        String id = "%024x".formatted(i);
        orders.put(
            ErasureOrders.ALL,
            id,
            new Erasure(id, "acme", "van-" + i, Long.MIN_VALUE, Long.MAX_VALUE, nowMillis));
      }
      nodes.first().control().commit(orders);
      assertThat(nodes.run("backup", saved.toString()).exitCode()).isZero();
    }

    try (var nodes = new InProcessNodes(folder.resolve("new"), 1, new FolderStore(saved))) {
      assertThat(nodes.get("positions?format=json").findValuesAsText("device"))
          .containsExactly("other");
    }
  }

  @Test
  @KnownBug("erased-operators-zones-stay")
  void anErasedOperatorsZonesLeaveTheFiles() throws Exception {
    try (var nodes = new InProcessNodes(folder, 1)) {
      nodes.putZone("home", "'customer': 'Patient Kowalska'");
      if (nodes.run("operators", "erase", "acme", "--wait").exitCode() != 0) {
        throw new IllegalStateException("the erasure failed");
      }
    }

    try (Stream<Path> files = Files.walk(folder)) {
      assertThat(files.filter(Files::isRegularFile))
          .allSatisfy(
              file ->
                  assertThat(Files.readString(file, ISO_8859_1).contains("Kowalska")).isFalse());
    }
  }
}
