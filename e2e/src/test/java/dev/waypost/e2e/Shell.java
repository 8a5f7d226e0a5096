package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.fleet.local.FreePorts;
import dev.waypost.fleet.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// A user's terminal: bash in a folder, where `waypost` and `./waypost` run the jar just built.
final class Shell {
  static final String JAVA = Path.of(System.getProperty("java.home"), "bin", "java").toString();
  static final Path LAUNCHER = Path.of(System.getProperty("waypost.root"), "waypost");

  static final Duration PATIENCE = Duration.ofMinutes(10);

  record Result(int exitCode, String out, String err) {}

  /// A script that is running.
  record Job(String script, Process process, Path out, Path err, Duration patience) {
    Result await() throws IOException, InterruptedException {
      if (!process.waitFor(patience)) {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        process.destroyForcibly();
        throw new AssertionError("Still running: " + script + "\n" + Files.readString(err));
      }
      return new Result(process.exitValue(), Files.readString(out), Files.readString(err));
    }

    /// Its standard output, once it has succeeded.
    String output() throws IOException, InterruptedException {
      Result result = await();
      assertThat(result.exitCode())
          .as("exit code of%n%s%nwhich said%n%s", script, result.err())
          .isZero();
      return result.out();
    }
  }

  private final Path folder;
  private final Map<String, String> environment = new HashMap<>();
  private Duration patience = PATIENCE;

  Shell(Path folder) throws IOException {
    this.folder = Files.createDirectories(folder);
    Path launcher = folder.resolve("waypost");
    Files.writeString(
        launcher,
        "#!/bin/sh\nexec '%s' --sun-misc-unsafe-memory-access=allow -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -jar '%s' \"$@\"\n"
            .formatted(JAVA, System.getProperty("waypost.jar")));
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwxr-xr-x"));
    environment.put("PATH", folder + ":" + System.getenv("PATH"));
  }

  /// Three nodes from the real launcher, for benchmarks: tests' own nodes are tuned to start
  /// quickly.
  LocalCluster startTunedCluster() throws IOException, InterruptedException {
    export("JAVA_HOME", System.getProperty("java.home"));
    lines(
        "'%s' cluster up --dir cluster --port %d"
            .formatted(LAUNCHER, FreePorts.find(3 * LocalCluster.PORT_STEP)));
    LocalCluster cluster = LocalCluster.find(folder.resolve("cluster")).orElseThrow();
    use(cluster.awaitSettled());
    return cluster;
  }

  /// As after `source DIR/env`.
  Shell use(LocalCluster cluster) throws IOException {
    return export("WAYPOST_URL", cluster.urls()).export("WAYPOST_KEY", cluster.adminKey());
  }

  /// How long each script may take from now on.
  Shell withPatience(Duration patience) {
    this.patience = patience;
    return this;
  }

  Shell export(String name, Object value) {
    environment.put(name, value.toString());
    return this;
  }

  Path write(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text);
  }

  String read(String name) throws IOException {
    return Files.readString(folder.resolve(name));
  }

  /// Starts a script that stops at its first failing command.
  Job start(String script) throws IOException {
    Path out = Files.createTempFile(folder, ".out", "");
    Path err = Files.createTempFile(folder, ".err", "");
    var builder =
        new ProcessBuilder("bash", "-euo", "pipefail", "-c", script)
            .directory(folder.toFile())
            .redirectOutput(out.toFile())
            .redirectError(err.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("WAYPOST_"));
    builder.environment().putAll(environment);
    return new Job(script, builder.start(), out, err, patience);
  }

  Result run(String script) throws IOException, InterruptedException {
    return start(script).await();
  }

  /// The lines of a script that must succeed.
  List<String> lines(String script) throws IOException, InterruptedException {
    return start(script).output().lines().toList();
  }
}
