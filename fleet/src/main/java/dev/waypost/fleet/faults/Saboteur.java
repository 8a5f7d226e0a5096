package dev.waypost.fleet.faults;

import dev.waypost.chaos.FaultyDisk.Loss;
import dev.waypost.fleet.drive.RunClocks;
import dev.waypost.fleet.local.LocalCluster;
import dev.waypost.fleet.local.LocalNode;
import dev.waypost.fleet.world.Dice;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/// Inflicts faults on a test bed and undoes them. The seed picks the faults, their victims and
/// their lengths; where each falls in the load also depends on how fast the cluster recovers.
public final class Saboteur {
  /// How long after the last node is healthy the shards may take to hear of the new level.
  private static final int LEVEL_RISES_MILLIS = 3_000;

  /// They take this many times as long as the others, since queues need time to build up.
  private static final int SLOW_FAULTS_LAST = 3;

  private final TestBed bed;
  private final LocalCluster cluster;
  private final Roster roster;
  private final Dice dice;
  private final RunClocks pace;
  private final Consumer<String> log;

  /// Damage may lie unnoticed, so only one disk takes it: a majority must stay sound.
  private final int badDisk;

  public Saboteur(TestBed bed, long seed, RunClocks pace, Consumer<String> log) {
    this.bed = bed;
    this.pace = pace;
    this.log = log;
    cluster = bed.cluster();
    roster = new Roster(bed, this::tell);
    dice = new Dice(Dice.derive(seed, -3));
    badDisk = dice.nextInt(cluster.size());
  }

  /// Goes through the kinds in shuffled rounds, so that a short run still meets many of them. It
  /// goes on past `count` if the cluster has yet to grow or shrink.
  public void inflictMany(List<Fault> kinds, int count) throws IOException, InterruptedException {
    List<Fault> round = new ArrayList<>();
    for (int i = 0; i < count || !roster.hasLastSize(); i++) {
      if (round.isEmpty()) {
        round.addAll(kinds);
        Collections.shuffle(round, dice);
      }
      Thread.sleep(dice.nextLong(500, 3_000));
      inflict(round.removeLast(), Duration.ofMillis(dice.nextLong(2_000, 7_000)));
    }
    roster.awaitDepartures();
    awaitHealthy();
  }

  /// Restarts one node after another on this build, as the manual says, with about `count` faults
  /// in between. Builds that judge alike and read each other's files rebuild no replica.
  public RuleChange upgrade(List<Fault> kinds, int count) throws IOException, InterruptedException {
    List<Fault> harmless = kinds.stream().filter(kind -> !kind.damagesDisk()).toList();
    RuleChange last = new RuleChange(0, 0);
    for (LocalNode node : cluster.nodes()) {
      Thread.sleep(dice.nextLong(5_000, 10_000));
      long stoppedMillis = pace.nowMillis();
      tell("stopping " + node + " to upgrade it");
      node.stop();
      bed.upgrade(node.index());
      restartAfter(Duration.ZERO, List.of(node));
      awaitHealthy();
      last = new RuleChange(stoppedMillis, pace.nowMillis() + LEVEL_RISES_MILLIS);
      inflictMany(harmless, harmless.isEmpty() ? 0 : Math.ceilDiv(count, cluster.size()));
    }
    for (LocalNode node : cluster.nodes()) {
      for (String place : List.of("set-aside", "state/raft/set-aside")) {
        if (Files.exists(node.dataFolder().resolve(place))) {
          throw new IOException("the upgrade made " + node + " put data in " + place);
        }
      }
    }
    return last;
  }

  /// Returns once the fault is undone and every node has started, not once they have caught up.
  public void inflict(Fault fault, Duration length) throws IOException, InterruptedException {
    roster.requireAllRunning();
    if (fault.damagesDisk()) {
      awaitHealthy();
    }
    List<LocalNode> nodes = new ArrayList<>(roster.nodes());
    Collections.shuffle(nodes, dice);
    LocalNode victim = fault == Fault.CORRUPT ? cluster.node(badDisk) : nodes.getFirst();
    List<LocalNode> others = nodes.subList(1, nodes.size());
    switch (fault) {
      case KILL -> kill(List.of(victim), length);
      case KILL_TWO -> kill(nodes.subList(0, 2), length);
      case KILL_ALL -> kill(nodes, length);
      case RESTART -> {
        tell("stopping " + victim);
        victim.stop();
        restartAfter(length, List.of(victim));
      }
      case PAUSE -> pause(victim, length);
      case CUT -> cut(victim, others, true, true, length);
      case CUT_ONE_WAY -> {
        boolean unheard = dice.nextBoolean();
        cut(victim, others, unheard, !unheard, length);
      }
      case CUT_LINK -> cut(victim, others.subList(0, 1), true, true, length);
      case DROP -> dropAgainAndAgain(victim, length);
      case STALL -> {
        stall(victim, dice.logBetween(50, 20_000));
        Thread.sleep(length);
        unstall(victim);
      }
      case POWER_CUT, POWER_CUT_ALL -> {
        List<LocalNode> victims = fault == Fault.POWER_CUT ? List.of(victim) : nodes;
        if (dice.nextBoolean()) {
          // More is unsynced behind a slow disk.
          stall(victim, dice.logBetween(50, 1_000));
          Thread.sleep(dice.nextLong(500, 1_500));
        }
        cutPower(victims);
        restartAfter(length, victims);
      }
      case RELAPSE -> relapse(victim, others.get(0), others.subList(1, others.size()));
      case WIPE -> {
        victim.kill();
        DurableFiles.deleteTree(victim.dataFolder());
        bed.settleDisk(victim);
        tell("killed and wiped " + victim);
        restartAfter(length, List.of(victim));
      }
      case OLD_COPY -> rollBack(victim, length);
      case CORRUPT -> {
        victim.kill();
        tell(
            "killed "
                + victim
                + " and "
                + Disks.damage(victim.dataFolder(), new Dice(dice.nextLong())));
        bed.settleDisk(victim);
        restartAfter(length, List.of(victim));
      }
      case CLOCK -> jumpClock(victim, length);
      case RESIZE -> roster.resize();
      case SLOW_LINKS -> slowLinks(victim, others, length.multipliedBy(SLOW_FAULTS_LAST));
      case STARVE -> starve(victim, length.multipliedBy(SLOW_FAULTS_LAST));
      case ROLLOUT -> new Rollout(cluster, this::tell).restart(roster.nodes());
    }
  }

  /// Kills the nodes at once, and starts them again after a while.
  public void kill(List<LocalNode> victims, Duration length)
      throws IOException, InterruptedException {
    tell("kill -9 " + victims);
    killAtOnce(victims);
    restartAfter(length, victims);
  }

  private static void killAtOnce(List<LocalNode> victims) throws InterruptedException {
    victims.stream()
        .flatMap(node -> node.process().stream())
        .toList()
        .forEach(ProcessHandle::destroyForcibly);
    for (LocalNode node : victims) {
      node.kill();
    }
  }

  private void cutPower(List<LocalNode> victims) throws IOException, InterruptedException {
    Loss loss = Loss.values()[dice.nextInt(Loss.values().length)];
    tell("cutting the power of " + victims + ", losing " + loss.name().toLowerCase(Locale.ROOT));
    killAtOnce(victims);
    for (LocalNode node : victims) {
      bed.disk(node).stallSyncs(Duration.ZERO);
      bed.disk(node).cutPower(loss, new Dice(dice.nextLong()));
    }
  }

  private void stall(LocalNode victim, double millis) throws IOException {
    tell("stalling each sync of " + victim + " by " + Math.round(millis) + " ms");
    bed.disk(victim).stallSyncs(Duration.ofMillis(Math.round(millis)));
  }

  private void unstall(LocalNode victim) throws IOException {
    bed.disk(victim).stallSyncs(Duration.ZERO);
    tell("ended the stall of " + victim);
  }

  private void dropAgainAndAgain(LocalNode victim, Duration length) throws InterruptedException {
    tell("dropping the connections of " + victim + " again and again");
    for (long left = length.toMillis(); left > 0; ) {
      long gap = dice.nextLong(50, 500);
      long held = dice.nextBoolean() ? dice.nextLong(100) : 0;
      Thread.sleep(gap);
      roster.nodes().forEach(other -> bed.network().cut(victim.index(), other.index()));
      Thread.sleep(held);
      drop(victim);
      bed.network().heal();
      left -= gap + held;
    }
    tell("left them alone");
  }

  private void drop(LocalNode victim) {
    for (LocalNode other : cluster.nodes()) {
      bed.network().drop(victim.index(), other.index());
      bed.network().drop(other.index(), victim.index());
    }
  }

  /// Lets the victim log entries in vain, and brings it back just as its successors are elected.
  /// The helper now depends on it, and its disk is slow while it replaces those entries.
  private void relapse(LocalNode victim, LocalNode helper, List<LocalNode> rest)
      throws IOException, InterruptedException {
    tell("cutting " + victim + " off");
    roster.nodes().forEach(other -> sever(victim, other));
    Thread.sleep(dice.nextLong(900, 1_800));
    tell("giving " + helper + " only " + victim + " to reach");
    rest.forEach(other -> sever(helper, other));
    drop(victim);
    bed.network().heal(victim.index(), helper.index());
    bed.network().heal(helper.index(), victim.index());
    Thread.sleep(dice.nextLong(200));
    stall(victim, dice.logBetween(100, 1_500));
    for (int drops = dice.nextInt(1, 5); drops > 0; drops--) {
      Thread.sleep(dice.nextLong(100, 500));
      tell("dropping the connections of " + victim);
      drop(victim);
    }
    Thread.sleep(dice.nextLong(100, 500));
    List<LocalNode> down = dice.nextInt(4) == 0 ? List.of(victim) : roster.nodes();
    cutPower(down);
    bed.network().heal();
    // Whatever only the helper has, the others now overwrite.
    restartAfter(Duration.ZERO, down.stream().filter(n -> n.index() != helper.index()).toList());
    if (down.size() > 1) {
      restartAfter(Duration.ofSeconds(3), List.of(helper));
    }
  }

  private void sever(LocalNode one, LocalNode other) {
    bed.network().cut(one.index(), other.index());
    bed.network().cut(other.index(), one.index());
  }

  private void awaitHealthy() throws IOException, InterruptedException {
    cluster.awaitHealthy();
    roster.requireAllRunning();
  }

  private void restartAfter(Duration length, List<LocalNode> nodes)
      throws IOException, InterruptedException {
    Thread.sleep(length);
    tell("starting " + nodes);
    cluster.start(nodes.stream().mapToInt(LocalNode::index).toArray());
  }

  private void pause(LocalNode victim, Duration length) throws IOException, InterruptedException {
    tell("freezing " + victim);
    victim.pause();
    Thread.sleep(length);
    victim.resume();
    tell("woke " + victim);
  }

  private void cut(
      LocalNode victim, List<LocalNode> others, boolean outward, boolean inward, Duration length)
      throws InterruptedException {
    tell(
        "cutting "
            + victim
            + " "
            + (inward ? "<" : "")
            + "-"
            + (outward ? ">" : "")
            + " "
            + others);
    for (LocalNode other : others) {
      if (outward) {
        bed.network().cut(victim.index(), other.index());
      }
      if (inward) {
        bed.network().cut(other.index(), victim.index());
      }
    }
    Thread.sleep(length);
    bed.network().heal();
    tell("healed the network");
  }

  private void slowLinks(LocalNode victim, List<LocalNode> others, Duration length)
      throws InterruptedException {
    long bytesPerSecond = Math.round(dice.logBetween(10_000, 1_000_000));
    Duration delay = Duration.ofMillis(Math.round(dice.logBetween(20, 800)));
    String way = List.of("to", "from", "to and from").get(dice.nextInt(3));
    tell(
        "slowing the links %s %s to %d bytes a second, %d ms late"
            .formatted(way, victim, bytesPerSecond, delay.toMillis()));
    for (LocalNode other : others) {
      if (way.startsWith("to")) {
        bed.network().slow(other.index(), victim.index(), bytesPerSecond, delay);
      }
      if (way.endsWith("from")) {
        bed.network().slow(victim.index(), other.index(), bytesPerSecond, delay);
      }
    }
    Thread.sleep(length);
    bed.network().heal();
    tell("healed the network");
  }

  /// As a container's limit on CPU does, which stops all its threads for the rest of a period.
  private void starve(LocalNode victim, Duration length) throws IOException, InterruptedException {
    long mostRestMillis = Math.round(dice.logBetween(300, 5_000));
    tell("starving " + victim + " for up to " + mostRestMillis + " ms at a time");
    for (long left = length.toMillis(); left > 0; ) {
      long rest = dice.nextLong(mostRestMillis / 4, mostRestMillis);
      long run = dice.nextLong(5, 100);
      victim.pause();
      Thread.sleep(rest);
      victim.resume();
      Thread.sleep(run);
      left -= rest + run;
    }
    tell("left " + victim + " alone");
  }

  /// Copies the folder, lets the node acknowledge more, then puts the copy in its place.
  private void rollBack(LocalNode victim, Duration length)
      throws IOException, InterruptedException {
    Path copy = cluster.folder().resolve(victim + ".copy");
    tell("freezing " + victim + " to copy its folder");
    victim.pause();
    Disks.copy(victim.dataFolder(), copy);
    victim.resume();
    Thread.sleep(length);
    awaitHealthy();
    victim.kill();
    DurableFiles.deleteTree(victim.dataFolder());
    DurableFiles.move(copy, victim.dataFolder());
    bed.settleDisk(victim);
    tell("killed " + victim + " and restored the copy");
    restartAfter(Duration.ZERO, List.of(victim));
  }

  private void jumpClock(LocalNode victim, Duration length)
      throws IOException, InterruptedException {
    long seconds = Math.round(dice.logBetween(5, 3_600)) * (dice.nextBoolean() ? 1 : -1);
    tell("moving the clock of " + victim + " by " + seconds + " s");
    bed.setClock(victim.index(), seconds);
    Thread.sleep(length);
    bed.setClock(victim.index(), 0);
    tell("set the clock right");
  }

  private void tell(String what) {
    pace.note(pace.nowMillis(), what);
    log.accept(String.format(Locale.ROOT, "%5.1f s: %s", pace.nowMillis() / 1000.0, what));
  }
}
