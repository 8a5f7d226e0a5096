package dev.waypost.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.waypost.fleet.faults.Fault;
import dev.waypost.fleet.faults.Saboteur;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.fleet.local.LocalNode;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/// Uses the operator's commands on a cluster of four nodes or more, each while something fails.
/// None of its jobs may lose anything. The first node's folder is a small disk of its own, if this
/// user may mount one.
final class Administrator implements AutoCloseable {
  static final List<String> SMALL_NODE = List.of("-Xmx512m", "-XX:TieredStopAtLevel=1");

  private static final List<Fault> MEANWHILE =
      List.of(Fault.KILL, Fault.RESTART, Fault.PAUSE, Fault.CUT, Fault.CUT_ONE_WAY, Fault.DROP);
  private static final String CONFIRM_DISKS = "waypost cluster confirm disks";
  private static final long LEFT_ON_A_FULL_DISK = 20 << 20;

  private enum Job {
    DRAIN,
    REMOVE_LIVE,
    REMOVE_DEAD,
    OVERRIDE,
    BACK_UP,
    SET_RETENTION,
    FILL_DISK
  }

  private final LocalCluster cluster;
  private final Path folder;
  private final Shell shell;
  private final Random random;
  private final Path smallDisk;
  private final boolean hasSmallDisk;
  private String everything = "";
  private Set<String> beforeBackup = Set.of();

  /// No node may have started.
  Administrator(LocalCluster cluster, Path folder, long seed)
      throws IOException, InterruptedException {
    this.cluster = cluster;
    this.folder = folder;
    shell = new Shell(folder.resolve("shell"));
    random = new Random(seed);
    smallDisk = Files.createDirectories(cluster.node(0).dataFolder());
    hasSmallDisk = shell.run("mount -t tmpfs -o size=1g none '" + smallDisk + "'").exitCode() == 0;
  }

  void doEachJobAmong(Saboteur saboteur) throws IOException, InterruptedException {
    shell.use(cluster);
    List<Job> jobs = new ArrayList<>(List.of(Job.values()));
    Collections.shuffle(jobs, random);
    if (!hasSmallDisk) {
      System.out.println("No disk is filled, since none could be mounted");
      jobs.remove(Job.FILL_DISK);
    }
    for (Job job : jobs) {
      saboteur.inflictMany(MEANWHILE, 1);
      // A mount point cannot be deleted, so the node that is removed is never the first.
      List<LocalNode> nodes = new ArrayList<>(cluster.nodes());
      LocalNode chosen = nodes.remove(1 + random.nextInt(nodes.size() - 1));
      LocalNode other = nodes.get(random.nextInt(nodes.size()));
      System.out.println(job + " with " + chosen + " and " + other);
      switch (job) {
        case DRAIN -> drain(chosen, saboteur);
        case REMOVE_LIVE, REMOVE_DEAD -> replace(chosen, job == Job.REMOVE_DEAD, other, saboteur);
        case OVERRIDE -> override(chosen, other);
        case BACK_UP -> backUp(saboteur);
        case SET_RETENTION ->
            runAmongAFault("waypost retention --positions 1h --alerts 1h", saboteur);
        case FILL_DISK -> fillDisk(saboteur);
      }
    }
    cluster.awaitHealthy();
  }

  /// A new cluster from the backup has all that could be read before the backup began.
  void assertBackupRestores() throws IOException, InterruptedException {
    cluster.close();
    List<String> restore = List.of("--restore", folder.resolve("shell/saved").toString());
    try (var restored = LocalCluster.onFreePorts(folder.resolve("restored"), 3, 3)) {
      restored.withJavaOptions(SMALL_NODE).withNodeArguments(_ -> restore).start().awaitServing();
      Set<String> missing = new HashSet<>(beforeBackup);
      shell.use(restored).lines(everything).forEach(missing::remove);
      assertThat(beforeBackup).hasSizeGreaterThan(100);
      assertThat(missing).isEmpty();
    }
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    if (hasSmallDisk) {
      shell.start("umount '" + smallDisk + "'").process().onExit().join();
    }
  }

  private void drain(LocalNode node, Saboteur saboteur) throws IOException, InterruptedException {
    String drain = "waypost cluster drain " + NodeIds.of(node);
    runAmongAFault(drain + " --wait", saboteur);
    shell.lines(drain + " --cancel");
  }

  private void replace(LocalNode node, boolean dead, LocalNode other, Saboteur saboteur)
      throws IOException, InterruptedException {
    String id = NodeIds.of(node);
    if (dead) {
      node.kill();
    }
    Shell.Job removal = shell.start("waypost cluster remove " + id + " --wait");
    Thread.sleep(random.nextInt(3_000));
    saboteur.kill(List.of(other), length());
    // The node that has restarted may wait for the dead one, and the status must then say so.
    if (dead) {
      Process removing = removal.process();
      cluster.await("remove it or ask", status -> !removing.isAlive() || asksAboutDisks(status));
      if (removing.isAlive()) {
        shell.lines(CONFIRM_DISKS);
      }
    }
    removal.output();
    node.kill();
    DurableFiles.deleteTree(node.dataFolder());
    cluster.start(node.index()).awaitHealthy();
  }

  private static boolean asksAboutDisks(JsonNode status) {
    return status.path("waits").findValuesAsText("command").contains(CONFIRM_DISKS);
  }

  /// Between the two deaths every group needs both of its other replicas, so whichever survives has
  /// all that was acknowledged. The two nodes then come back with their folders, and are barred.
  private void override(LocalNode first, LocalNode second)
      throws IOException, InterruptedException {
    first.kill();
    Thread.sleep(length().plusSeconds(3));
    second.kill();
    cluster.await("miss a quorum", status -> status.toString().contains("no quorum"));
    System.out.println(shell.start("waypost cluster override --confirm").output());
    shell.lines("waypost cluster confirm keys");
    cluster.awaitServing().start().awaitHealthy();
  }

  private void backUp(Saboteur saboteur) throws IOException, InterruptedException {
    String operator =
        new JsonMapper()
            .readTree(shell.lines("waypost alerts").getFirst())
            .required("operator")
            .asText();
    // An export's closing row is not saved data. It dates the last presumed alert, which is
    // compared.
    everything =
        "waypost alerts; waypost positions --operator " + operator + " | sed '${/Z,presumed,/d}'";
    beforeBackup = Set.copyOf(shell.lines(everything));
    runAmongAFault("waypost backup saved", saboteur);
  }

  private void fillDisk(Saboteur saboteur) throws IOException, InterruptedException {
    Path ballast = smallDisk.resolve("ballast");
    long bytes = Files.getFileStore(smallDisk).getUsableSpace() - LEFT_ON_A_FULL_DISK;
    shell.lines("fallocate -l " + bytes + " '" + ballast + "'");
    cluster.await("notice the full disk", status -> !status.path("healthy").asBoolean());
    inflict(saboteur);
    Files.delete(ballast);
  }

  private void runAmongAFault(String command, Saboteur saboteur)
      throws IOException, InterruptedException {
    Shell.Job job = shell.start(command);
    Thread.sleep(random.nextInt(1_500));
    inflict(saboteur);
    job.output();
  }

  private void inflict(Saboteur saboteur) throws IOException, InterruptedException {
    saboteur.inflict(MEANWHILE.get(random.nextInt(MEANWHILE.size())), length());
  }

  private Duration length() {
    return Duration.ofMillis(random.nextLong(2_000, 7_000));
  }
}
