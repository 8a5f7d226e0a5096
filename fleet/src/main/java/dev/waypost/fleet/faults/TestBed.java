package dev.waypost.fleet.faults;

import dev.waypost.chaos.FaultyDisk;
import dev.waypost.chaos.FaultyNetwork;
import dev.waypost.client.WaypostException;
import dev.waypost.fleet.local.FreePorts;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.fleet.local.LocalNode;
import dev.waypost.model.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/// A local cluster that lasts for one command, Ctrl-C included, and whose links, disks and clocks
/// can be tampered with.
public final class TestBed implements Closeable {
  /// How many nodes it begins with, grows to and ends with.
  public record Sizes(int first, int most, int last) {
    public Sizes {
      if (first < 1 || last < first || most < last) {
        throw new IllegalArgumentException(
            "a cluster of " + first + " nodes cannot grow to " + most + " and end with " + last);
      }
    }

    public static Sizes fixed(int nodes) {
      return new Sizes(nodes, nodes, nodes);
    }
  }

  /// How to build one.
  ///
  /// @param folder an empty or new folder, which is kept; null for a temporary one
  /// @param port the first node's; 0 for free ones
  /// @param cuttable whether nodes talk through relays that can be cut, at some cost in speed
  /// @param faketime libfaketime's shared library, which lets a node's wall clock be set
  public record Design(
      @Nullable Path folder,
      Sizes sizes,
      int port,
      boolean cuttable,
      @Nullable Path faketime,
      List<String> nodeArguments) {}

  private final Design design;
  private final LocalCluster cluster;
  private final @Nullable Switchboard switchboard;
  private final Thread onExit = new Thread(this::clearAway);
  private final Map<Integer, Path> earlierJars = new ConcurrentHashMap<>();
  private final Map<Integer, FaultyDisk> disks = new ConcurrentHashMap<>();
  private final Map<Integer, String> diskOptions = new ConcurrentHashMap<>();
  private volatile boolean keepFolder;

  /// Starts no node yet.
  public TestBed(Design design) throws IOException {
    this.design = design;
    keepFolder = design.folder() != null;
    Path folder =
        design.folder() == null
            ? Files.createTempDirectory("waypost")
            : Files.createDirectories(design.folder());
    if (!DurableFiles.list(folder).isEmpty()) {
      throw new IOException(folder + " is not empty; this command needs a cluster of its own");
    }
    int port =
        design.port() > 0
            ? design.port()
            : FreePorts.find(design.sizes().most() * LocalCluster.PORT_STEP);
    cluster =
        LocalCluster.at(folder, design.sizes().first(), port)
            .withCommandPrefix(this::environment)
            .withNodeArguments(this::arguments);
    switchboard =
        design.cuttable() ? new Switchboard(cluster.folder(), design.sizes().most(), port) : null;
    for (int node = 0; design.faketime() != null && node < design.sizes().most(); node++) {
      setClock(node, 0);
    }
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  public LocalCluster cluster() {
    return cluster;
  }

  public Design design() {
    return design;
  }

  /// Has each node run the jar of another build, until [#upgrade].
  public void beginWith(Path jar) {
    cluster.nodes().forEach(node -> earlierJars.put(node.index(), jar.toAbsolutePath()));
  }

  /// Lets syncs be stalled and unsynced writes be lost, at some cost in speed. No node may have
  /// started.
  public void useFaultyDisks() throws IOException {
    for (int node = 0; node < design.sizes().most(); node++) {
      Path folder = cluster.folder();
      FaultyDisk disk =
          new FaultyDisk(folder.resolve("node-" + node), folder.resolve("node-" + node + ".disk"));
      disks.put(node, disk);
      diskOptions.put(node, disk.javaOption());
    }
  }

  FaultyDisk disk(LocalNode node) {
    return Objects.requireNonNull(disks.get(node.index()), "this cluster's disks cannot fail");
  }

  /// The folder of a node that is stopped has been changed for it, and that change is to last.
  void settleDisk(LocalNode node) throws IOException {
    if (disks.containsKey(node.index())) {
      disk(node).settle();
    }
  }

  /// From its next start, the node runs this build.
  void upgrade(int node) {
    earlierJars.remove(node);
  }

  /// Leaves the nodes' files and logs behind, with the cluster's status, to be looked into.
  public Path keep() throws IOException {
    keepFolder = true;
    String status;
    try {
      status = cluster.status().toPrettyString();
    } catch (IOException | WaypostException e) {
      status = "No node gave its status: " + e.getMessage();
    }
    Files.writeString(cluster.folder().resolve("status.txt"), status + "\n");
    return cluster.folder();
  }

  FaultyNetwork network() {
    return Objects.requireNonNull(switchboard, "this cluster's links cannot be cut").network();
  }

  /// Takes effect within a second.
  void setClock(int node, long offsetSeconds) throws IOException {
    DurableFiles.write(
        clockFile(node),
        out -> out.write("%+d\n".formatted(offsetSeconds).getBytes(StandardCharsets.US_ASCII)));
  }

  @Override
  public void close() throws IOException {
    clearAway();
    Runtime.getRuntime().removeShutdownHook(onExit);
    if (switchboard != null) {
      switchboard.close();
    }
  }

  private synchronized void clearAway() {
    cluster.close();
    try {
      if (!keepFolder) {
        DurableFiles.deleteTree(cluster.folder());
      }
    } catch (IOException e) {
      System.err.println("Could not delete " + cluster.folder() + ": " + e.getMessage());
    }
  }

  private List<String> environment(int node) {
    List<String> words = new ArrayList<>(List.of("env"));
    if (earlierJars.containsKey(node)) {
      words.add("CLASSPATH=" + earlierJars.get(node));
    }
    List<String> options = new ArrayList<>();
    if (switchboard != null) {
      options.add("'" + switchboard.javaOption(node) + "'");
    }
    if (diskOptions.containsKey(node)) {
      options.add("'" + diskOptions.get(node) + "'");
    }
    if (!options.isEmpty()) {
      words.add("JDK_JAVA_OPTIONS=" + String.join(" ", options));
    }
    if (design.faketime() != null) {
      words.addAll(
          List.of(
              "LD_PRELOAD=" + design.faketime(),
              "FAKETIME_TIMESTAMP_FILE=" + clockFile(node),
              "FAKETIME_CACHE_DURATION=1",
              "FAKETIME_DONT_FAKE_MONOTONIC=1",
              "FAKETIME_FORCE_MONOTONIC_FIX=0",
              "NO_FAKE_STAT=1"));
    }
    return words;
  }

  private List<String> arguments(int node) {
    List<String> words = new ArrayList<>(design.nodeArguments());
    if (design.cuttable()) {
      words.addAll(List.of("--advertise", "localhost:" + cluster.node(node).port()));
    }
    return words;
  }

  private Path clockFile(int node) {
    return cluster.folder().resolve("node-" + node + ".clock");
  }
}
