package dev.waypost.e2e;

import static java.util.stream.Collectors.toMap;

import dev.waypost.fleet.local.FreePorts;
import dev.waypost.fleet.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/// Runs the manual's `console` blocks, and the commands and requests in its text and tables, each
/// in its scene from `scenes.sh`. `-Dexample=TEXT` picks those that contain the text, and
/// `-Dwaypost.abreast=N` says how many run at a time.
@EnabledIfSystemProperty(named = "waypost.long", matches = ".*")
class ManualIT {
  private static final int CORES_PER_EXAMPLE = 6;

  /// A build may run hundreds of seeds, on whatever time other tests leave.
  private static final Duration BUILD_PATIENCE = Duration.ofMinutes(30);

  /// No process may compute for longer than an example's cores can in the usual patience.
  private static final long MOST_CPU_SECONDS = CORES_PER_EXAMPLE * Shell.PATIENCE.toSeconds();

  @TempDir Path folder;

  @AutoClose
  private final ExecutorService readers =
      Executors.newFixedThreadPool(
          Integer.getInteger(
              "waypost.abreast",
              Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_EXAMPLE)));

  @TestFactory
  List<DynamicTest> eachCommandRuns() throws IOException {
    return start(example -> !example.onlyComputes(), Shell.PATIENCE);
  }

  @TestFactory
  List<DynamicTest> eachBuildRuns() throws IOException {
    return start(Example::onlyComputes, BUILD_PATIENCE);
  }

  private List<DynamicTest> start(Predicate<Example> chosen, Duration patience) throws IOException {
    // The service runs as another user.
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
    var distinct =
        Example.all().stream()
            .filter(Example::needsScene)
            .filter(chosen)
            .filter(example -> example.text().contains(System.getProperty("example", "")))
            .collect(toMap(Example::script, each -> each, (first, _) -> first, LinkedHashMap::new));
    List<DynamicTest> tests = new ArrayList<>();
    for (Example example : distinct.values()) {
      Path own = folder.resolve("example-" + tests.size());
      Future<?> run = readers.submit(() -> run(example, own, patience));
      tests.add(DynamicTest.dynamicTest(example.toString(), run::get));
    }
    return tests;
  }

  private static String run(Example example, Path own, Duration patience) throws Exception {
    long start = System.nanoTime();
    try {
      return new Shell(own)
          .withPatience(patience)
          .export("EXAMPLE", example.script())
          .export("CHECKOUT", Example.ROOT)
          .export("MACHINE", own.resolve("machine"))
          .export("PORT", FreePorts.find(4 * LocalCluster.PORT_STEP))
          .export("JAVA_HOME", System.getProperty("java.home"))
          .export("WAYPOST_JAVA_OPTS", System.getenv("WAYPOST_JAVA_OPTS"))
          .start(
              "# %s\nulimit -t %d; source '%s'; play >&2"
                  .formatted(example, MOST_CPU_SECONDS, Example.SCENES))
          .output();
    } finally {
      System.out.printf("%4d s  %s%n", (System.nanoTime() - start) / 1_000_000_000, example);
    }
  }
}
