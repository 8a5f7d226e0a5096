package dev.waypost.cluster.membership.override;

import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.membership.joining.Witnesses;
import dev.waypost.cluster.membership.report.NodeReport;
import dev.waypost.cluster.membership.status.Survey;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/// Lets the groups go on that have their majority, and wait only for [Witnesses]. Nobody is barred,
/// so an absent node that returns saves what only it has.
public final class WitnessWaits {
  private static final Method<Boolean, Boolean> STOP_WAITING =
      new Method<>("node.stopWaiting/1", Boolean.class, Boolean.class);
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration LOOK_AGAIN = Duration.ofMillis(250);

  private final Peers peers;

  public WitnessWaits(Peers peers, Witnesses witnesses) {
    this.peers = peers;
    peers.register(
        STOP_WAITING,
        _ -> {
          witnesses.stopWaiting();
          return true;
        });
  }

  /// One sentence for each such group.
  static List<String> describe(Survey survey) {
    return survey.awaitingWitness().stream()
        .map(
            group ->
                "%s stops waiting for %s; if a disk was rolled back, data is missing until that node returns"
                    .formatted(
                        group.group(),
                        String.join(
                            " or ",
                            survey.remainsOf(group).missing().stream().map(survey::name).toList())))
        .toList();
  }

  /// Gives them time to elect owners. Other groups may seem to lack a quorum only until then, as
  /// the half of a split does that a replica has yet to apply.
  void end(Survey survey, Supplier<Survey> surveyor) {
    List<GroupPlacement> groups = survey.awaitingWitness();
    List<NodeId> absent = survey.missingFrom(groups);
    for (Map.Entry<NodeId, NodeReport> node : survey.reports().entrySet()) {
      if (absent.stream().anyMatch(node.getValue().awaited()::contains)) {
        Peers.await(peers.call(node.getKey(), STOP_WAITING, true, PATIENCE));
      }
    }
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    for (Survey now = survey;
        !groups.stream().allMatch(now::servesItsSlots) && System.nanoTime() - deadline < 0;
        now = surveyor.get()) {
      LockSupport.parkNanos(LOOK_AGAIN.toNanos());
    }
  }
}
