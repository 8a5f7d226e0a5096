package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.objects.BucketStore;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.testing.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// As [StoredDataIT], for a node with a compacted catalog, archived history, an import, an applied
/// recomputation, an erasure and a job zone. It was killed with a gap open and a review pending.
/// `testing/pin-release` makes the archives.
@EnabledIfEnvironmentVariable(named = "WEED", matches = ".+")
class StoredHistoryIT {
  private static final Path RESOURCES =
      Path.of(System.getProperty("waypost.root"), "e2e/src/test/resources");
  private static final String ANSWERS =
      "(waypost alerts; waypost positions | cut -d, -f1-11; waypost zones export --history; waypost visits changes) | LC_ALL=C sort";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"busy-0.4.0.zip", "busy-0.5.0.zip", "busy-0.6.0.zip"})
  void whatABusyReleaseStoredOpensWholeAndGoesOn(String archive) throws Exception {
    Shell shell = new Shell(folder);
    shell.lines("'%s' -xf '%s'".formatted(StoredDataIT.JAR, RESOURCES.resolve(archive)));
    shell.lines("waypost cluster override --data node/node-0 --confirm");
    shell.export("WAYPOST_KEY", shell.read("key").strip());
    try (var store = new FaultyStore(folder.resolve("store"))) {
      fillBucket();
      try (var node =
          LocalCluster.onFreePorts(folder.resolve("node"), 1, 1)
              .withJavaOptions(store.javaOptions())
              .start()
              .awaitServing()) {
        shell.export("WAYPOST_URL", node.urls()).lines("waypost send next.csv --wait");
        assertThat(undated(shell.start(ANSWERS).output())).isEqualTo(undated(shell.read("after")));
      }
    }
    List<String> restore = List.of("--restore", folder.resolve("backup").toString());
    try (var node =
        LocalCluster.onFreePorts(folder.resolve("restored"), 1, 1)
            .withNodeArguments(_ -> restore)
            .start()
            .awaitServing()) {
      Waits.confirm(node, "keys", folder);
      shell.export("WAYPOST_URL", node.urls());
      assertThat(shell.start(ANSWERS).output()).isEqualTo(shell.read("backed-up"));
    }
  }

  /// Some of that van's positions arrive during the test.
  private static String undated(String answers) {
    return answers.replaceAll("(?m)^(acme,waiting,.*),.*$", "$1");
  }

  private void fillBucket() throws IOException {
    Path objects = folder.resolve("bucket");
    var bucket = new BucketStore("s3://" + S3Server.BUCKET);
    try (var files = Files.walk(objects)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        bucket.write(objects.relativize(file).toString(), out -> Files.copy(file, out));
      }
    }
  }
}
