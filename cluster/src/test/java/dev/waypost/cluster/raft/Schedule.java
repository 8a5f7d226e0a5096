package dev.waypost.cluster.raft;

import dev.waypost.chaos.FaultyDisk.Loss;
import dev.waypost.cluster.raft.FaultyGroup.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/// One seeded run of faults on a [FaultyGroup] that is being written to. The seed fixes the faults
/// and their order; what the threads have done by then varies.
///
/// Each bout is a first fault, a weakness that makes the recovery from it slow or indispensable,
/// and further faults aimed into that recovery.
@SuppressWarnings("FutureReturnValueIgnored") // Any request may fail; the group checks the outcome.
final class Schedule {
  private static final int BOUTS = 2;
  private static final long ELECTION_MILLIS = 3_000;

  private final Random dice;
  private final List<String> story = new ArrayList<>();
  private final long startNanos = System.nanoTime();
  private FaultyGroup group;
  private long nextWriteMillis;

  Schedule(long seed) {
    dice = new Random(new SplittableRandom(seed).nextLong());
  }

  /// Returns how many entries were acknowledged. A failure tells what led to it.
  int run(Path directory) {
    try (FaultyGroup running = new FaultyGroup(directory)) {
      group = running;
      if (dice.nextInt(4) == 0) {
        Node founder = pick(group.nodes());
        stall(founder);
        strike(founder);
        group.heal();
      }
      for (int bout = 0; bout < BOUTS; bout++) {
        bout();
        tell("heal");
        group.heal();
      }
      // Any majority must have it all, with no help from the third.
      cutPower(group.nodes());
      for (Node node : group.others(pick(group.nodes()))) {
        node.start();
      }
      group.assertSound();
      group.heal();
      group.assertSound();
      return group.acknowledgements();
    } catch (Exception | AssertionError e) {
      throw new AssertionError(e.getMessage() + "\n" + String.join("\n", story), e);
    }
  }

  private void bout() throws IOException, InterruptedException {
    loadUntil(() -> group.leader().isPresent(), ELECTION_MILLIS);
    load(dice.nextInt(200));
    Node leader = group.leader().orElse(group.nodes().getFirst());
    Node follower = pick(group.others(leader));
    Node victim = dice.nextInt(4) > 0 ? leader : follower;
    firstFault(victim);
    loadUntil(() -> group.leader().filter(n -> !n.equals(victim)).isPresent(), ELECTION_MILLIS);
    for (int checkpoints = dice.nextInt(5) - 1; checkpoints > 0; checkpoints--) {
      load(60);
      tell("checkpoint");
      group.others(victim).forEach(node -> node.group().ifPresent(RaftGroup::checkpoint));
    }
    load(dice.nextInt(100));

    Node successor =
        group.leader().filter(n -> !n.equals(victim)).orElse(group.others(victim).getFirst());
    Node third = group.others(victim, successor).getFirst();
    tell("bring " + victim + " back");
    if (dice.nextBoolean()) {
      group.dropConnections(victim);
    }
    victim.stallSyncs(0);
    victim.start();
    group.network.heal();
    if (dice.nextInt(3) > 0) {
      tell("cut " + successor + " from " + third);
      group.cut(successor, third);
    }
    if (dice.nextBoolean()) {
      crashAtSync(victim);
    }
    // It has heard of the new leader, and is about to truncate, catch up or take a checkpoint.
    loadUntil(() -> victim.group().map(RaftGroup::leader).equals(Optional.of(successor.id())), 500);
    if (dice.nextInt(4) > 0) {
      stall(victim);
    }
    for (int blows = dice.nextInt(1, 4); blows > 0; blows--) {
      strike(victim);
    }
    load(dice.nextInt(600));
  }

  private void firstFault(Node victim) throws IOException, InterruptedException {
    int kind = dice.nextInt(6);
    if (kind < 4) {
      tell("cut " + victim + " off" + (kind == 0 ? ", one way" : ""));
      for (Node other : group.others(victim)) {
        group.network.cut(victim.number, other.number);
        if (kind > 0) {
          group.network.cut(other.number, victim.number);
        }
      }
    }
    if (kind >= 3) {
      if (dice.nextBoolean()) {
        stall(victim);
      }
      load(dice.nextInt(200));
      crash(List.of(victim));
    }
  }

  private void strike(Node victim) throws IOException, InterruptedException {
    load((long) Math.pow(800, dice.nextDouble()));
    Node leader = group.leader().orElse(victim);
    Node any = pick(group.nodes());
    switch (dice.nextInt(12)) {
      case 0, 1, 2 -> {
        tell("drop the connections of " + victim);
        group.dropConnections(victim);
      }
      case 3 -> {
        tell("lose the replies of " + any + ", and its connections");
        group.others(any).forEach(other -> group.network.cut(any.number, other.number));
        load(dice.nextInt(100));
        group.dropConnections(any);
        group.others(any).forEach(other -> group.network.heal(any.number, other.number));
      }
      case 4 -> {
        tell("hand over to " + victim);
        leader.group().ifPresent(leading -> leading.transferLeadership(victim.id()));
      }
      case 5 -> stall(any);
      case 6, 7 -> restart(List.of(victim));
      case 9, 10 -> crashAtSync(victim);
      case 8 -> restart(List.of(leader));
      default -> restart(group.nodes());
    }
  }

  private void crashAtSync(Node victim) throws IOException, InterruptedException {
    int syncs = dice.nextInt(12);
    tell("let " + victim + " sync " + syncs + " more times");
    victim.disk.hangAfter(syncs);
    loadUntil(victim.disk::hangs, 700);
    restart(List.of(victim));
  }

  private void stall(Node node) throws IOException {
    long millis = (long) (20 * Math.pow(60, dice.nextDouble()));
    tell("stall each sync of " + node + " by " + millis + " ms");
    node.stallSyncs(millis);
  }

  private void restart(List<Node> victims) throws IOException {
    crash(victims);
    for (Node victim : victims) {
      victim.stallSyncs(0);
      victim.start();
    }
  }

  private void crash(List<Node> victims) throws IOException {
    if (dice.nextBoolean()) {
      cutPower(victims);
    } else {
      tell("kill " + victims);
      group.kill(victims);
    }
  }

  private void cutPower(List<Node> victims) throws IOException {
    Loss loss = pick(List.of(Loss.values()));
    tell("cut the power of " + victims + ", losing " + loss);
    group.cutPower(victims, loss, new Random(dice.nextLong()));
  }

  private void load(long millis) throws InterruptedException {
    loadUntil(() -> false, millis);
  }

  /// Writes to every replica that thinks it leads, so a leader that is cut off logs in vain.
  private void loadUntil(BooleanSupplier done, long mostMillis) throws InterruptedException {
    for (long end = millis() + mostMillis; millis() < end && !done.getAsBoolean(); ) {
      group.checkLeaders();
      if (millis() >= nextWriteMillis) {
        nextWriteMillis = millis() + 30;
        for (Node node : group.nodes()) {
          if (node.leads()) {
            // Some fill several sectors, and so can tear.
            int bytes = millis() % 4 == 0 ? 1_500 : 0;
            // The call may wait for a disk that only this thread can free.
            Thread.startVirtualThread(() -> group.write(node, bytes));
          }
        }
      }
      Thread.sleep(4);
    }
  }

  private <T> T pick(List<T> among) {
    return among.get(dice.nextInt(among.size()));
  }

  private long millis() {
    return (System.nanoTime() - startNanos) / 1_000_000;
  }

  private void tell(String what) {
    story.add("%6d ms: %s".formatted(millis(), what));
  }
}
