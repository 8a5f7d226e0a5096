package dev.waypost.fleet.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/// One node of a [LocalCluster]: its files, and its process if it has one. The process is found
/// through its pid file, so it need not be a child of this one.
public final class LocalNode {
  private static final Duration STOP_PATIENCE = Duration.ofSeconds(30);
  private static final Duration DYING_PATIENCE = Duration.ofSeconds(5);
  private static final int LOG_LINES_SHOWN = 15;

  private final Path clusterFolder;
  private final int index;
  private final String host;
  private final int port;
  private final String scheme;

  LocalNode(Path clusterFolder, int index, String scheme, String host, int port) {
    this.scheme = scheme;
    this.clusterFolder = clusterFolder;
    this.index = index;
    this.host = host;
    this.port = port;
  }

  public int index() {
    return index;
  }

  public int port() {
    return port;
  }

  /// `HOST:PORT` of its HTTP interface.
  public String address() {
    return host + ":" + port;
  }

  public String url() {
    return scheme + "://" + address();
  }

  public Path dataFolder() {
    return clusterFolder.resolve(toString());
  }

  public Path logFile() {
    return clusterFolder.resolve(this + ".log");
  }

  /// Empty unless the pid file names a live process of this very node, since pids are reused.
  public Optional<ProcessHandle> process() {
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(pidFile()).strip()))
          .filter(p -> p.info().commandLine().orElse("").contains(" " + dataFolder() + " "));
    } catch (NoSuchFileException | NumberFormatException _) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public boolean isRunning() {
    return process().isPresent();
  }

  /// As `kill -9`. Returns once the process is gone.
  public void kill() throws InterruptedException {
    process().ifPresent(ProcessHandle::destroyForcibly);
    await(() -> !isRunning(), STOP_PATIENCE);
    awaitFreePort();
  }

  /// Lets the node hand over its shards and exit, and kills it if that takes too long.
  public void stop() throws InterruptedException {
    process().ifPresent(ProcessHandle::destroy);
    await(() -> !isRunning(), STOP_PATIENCE);
    kill();
  }

  /// Freezes the process with SIGSTOP.
  public void pause() throws IOException, InterruptedException {
    signal("STOP");
  }

  public void resume() throws IOException, InterruptedException {
    signal("CONT");
  }

  /// The end of the log, for error messages.
  public String logTail() throws IOException {
    List<String> lines = Files.readAllLines(logFile(), ISO_8859_1);
    return String.join(
        "\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()));
  }

  @Override
  public String toString() {
    return "node-" + index;
  }

  Process launch(List<String> command, Map<String, String> environment) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile().toFile()));
    builder.environment().putAll(environment);
    Process process = builder.start();
    Files.writeString(pidFile(), process.pid() + "\n");
    return process;
  }

  /// A process that was killed loses its command line some time before it loses its sockets.
  boolean awaitFreePort() throws InterruptedException {
    return await(() -> !listensOn(0), DYING_PATIENCE);
  }

  boolean listensOn(int portOffset) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(host, port + portOffset), 500);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private Path pidFile() {
    return clusterFolder.resolve(this + ".pid");
  }

  private static boolean await(BooleanSupplier condition, Duration patience)
      throws InterruptedException {
    long start = System.nanoTime();
    while (!condition.getAsBoolean() && System.nanoTime() - start < patience.toNanos()) {
      Thread.sleep(10);
    }
    return condition.getAsBoolean();
  }

  private void signal(String name) throws IOException, InterruptedException {
    Optional<ProcessHandle> process = process();
    if (process.isPresent()) {
      new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.get().pid()).start().waitFor();
    }
  }
}
