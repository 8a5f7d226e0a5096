package dev.waypost.cli;

import dev.waypost.fleet.faults.TestBed;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// The cluster that a test or benchmark starts for itself, unless it is given one.
final class TestBedOptions {
  private static final int SUFFIXES = 36 * 36 * 36;
  private static final List<String> LOCAL_ONLY =
      List.of(
          "--nodes",
          "--dir",
          "--port",
          "--node-arg",
          "--engine",
          "--overlap",
          "--catalog",
          "--fault",
          "--count",
          "--only",
          "--grow-to",
          "--shrink-to",
          "--faketime",
          "--upgrade-from");

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      order = 80,
      description = "Start this many local nodes, even if $WAYPOST_URL is set (default: 3).")
  int nodes = 3;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      order = 81,
      description = "Keep their files and logs in this new folder.")
  @Nullable Path folder;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      order = 82,
      description = "The first node's port (default: a free one).")
  int port;

  @Option(
      names = "--node-arg",
      paramLabel = "ARG",
      order = 83,
      description = "Pass an argument to each node. JVM options go in WAYPOST_JAVA_OPTS.")
  List<String> nodeArguments = new ArrayList<>();

  /// Whether `--url` names a cluster, or `WAYPOST_URL` does and no option asks for a local one.
  boolean clusterIsGiven() {
    var given = command.commandLine().getParseResult();
    return given.hasMatchedOption("--url")
        || (command.findOption("--url").getValue() instanceof String urls
            && !urls.isBlank()
            && LOCAL_ONLY.stream().noneMatch(given::hasMatchedOption));
  }

  /// Refuses these options and `others` of the command's.
  void refuseForAGivenCluster(String... others) {
    UnusedOptions.refuse(
        command,
        "on a running cluster",
        Stream.concat(Stream.of("--nodes", "--dir", "--port", "--node-arg"), Stream.of(others))
            .toList());
  }

  /// A given cluster may have seen this fleet before, so its devices get names of this run's own.
  String deviceSuffix(@Nullable Instant start) {
    long seconds = (start == null ? Instant.now() : start).getEpochSecond();
    return clusterIsGiven() ? "." + Long.toString(seconds % SUFFIXES, Character.MAX_RADIX) : "";
  }

  TestBed build(TestBed.Sizes sizes, boolean cuttable, @Nullable Path faketime) throws IOException {
    return new TestBed(new TestBed.Design(folder, sizes, port, cuttable, faketime, nodeArguments));
  }

  static void start(TestBed bed) throws IOException, InterruptedException {
    System.err.println(
        "Starting " + Words.count(bed.cluster().size(), "node") + " in " + bed.cluster().folder());
    bed.cluster().start().awaitSettled();
  }
}
