package dev.waypost.cluster.membership.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.control.Change;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.GroupPlacement;
import dev.waypost.cluster.control.Level;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.membership.joining.Founding;
import dev.waypost.cluster.membership.placement.Mover;
import dev.waypost.cluster.membership.report.NodeReport;
import dev.waypost.cluster.membership.status.Survey.Survivor;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.raft.LogEnd;
import dev.waypost.cluster.raft.Voter;
import dev.waypost.model.SlotRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SurveyTest {
  private static final NodeId A = new NodeId("a");
  private static final NodeId B = new NodeId("b");
  private static final NodeId C = new NodeId("c");
  private static final NodeId D = new NodeId("d");

  private final ControlView three = viewOf(A, B, C);
  private final GroupPlacement shard = three.shardMap().all().getFirst();

  @Test
  void twoNodesAreSettledButNotHealthy() {
    ControlView two = viewOf(A, B);

    ClusterStatus status = new Survey(two, allWell(two)).status();

    assertThat(status.settled()).isTrue();
    assertThat(status.healthy()).isFalse();
  }

  @Test
  void aNodeThatRefusesForMemoryIsAProblem() {
    Map<NodeId, NodeReport> reports = allWell(three);
    reports.computeIfPresent(
        B, (_, well) -> report(Level.KNOWN, false, well.replicas(), "acme is refused"));

    assertThat(new Survey(three, reports).status().problems())
        .containsExactly("Node b at b:1 is short of memory: acme is refused.");
  }

  @Test
  void everyRackWhoseLossWouldStopAShardIsNamed() {
    ControlView spread = inRacks("x", "y", "z");
    Map<NodeId, NodeReport> reports = allWell(spread);
    assertThat(new Survey(spread, reports).status().problems()).isEmpty();
    assertThat(new Survey(inRacks("x", "y", "y"), reports).status().problems())
        .singleElement(InstanceOfAssertFactories.STRING)
        .startsWith("The loss of rack y would stop shard-0, ");

    reports.remove(C);
    assertThat(new Survey(spread, reports).status().criticalRacks()).containsExactly("x", "y");
    assertThat(new Survey(three, reports).status().criticalRacks()).isEmpty();
  }

  @Test
  void aMoveWithinARackCannotDoWithoutThatRackWhileBothVote() {
    var joined = new Member(D, new Address("d", 1), "z", Member.State.ACTIVE);
    ControlView four =
        inRacks("x", "y", "z").with(new Change().put(Member.TABLE, "d", joined)).orElseThrow();

    assertThat(Racks.critical(four, List.of(A, B, C, D), Set.of(A, B, C, D))).containsExactly("z");
  }

  private ControlView inRacks(String... racks) {
    Change change = new Change();
    for (int i = 0; i < racks.length; i++) {
      NodeId id = List.of(A, B, C).get(i);
      var member = new Member(id, new Address(id.text(), 1), racks[i], Member.State.ACTIVE);
      change.put(Member.TABLE, id.text(), member);
    }
    return three.with(change).orElseThrow();
  }

  @Test
  void aFullDiskIsNamedAndIsNotHealthy() {
    Map<NodeId, NodeReport> reports = allWell(three);
    assertThat(new Survey(three, reports).status().healthy()).isTrue();
    reports.put(C, report(Level.KNOWN, true, reports.get(C).replicas()));

    ClusterStatus status = new Survey(three, reports).status();

    assertThat(status.healthy()).isFalse();
    assertThat(status.problems()).contains("The disk of node c at c:1 is nearly full.");
  }

  @Test
  void aNodeOfTooOldAReleaseIsNamed() {
    Map<NodeId, NodeReport> reports = allWell(three);
    reports.put(C, report(0, false, reports.get(C).replicas()));

    assertThat(new Survey(three, reports).status().problems())
        .containsExactly("Node c at c:1 runs too old a release for this cluster.");
  }

  @Test
  void nothingIsLeftToMoveToANodeOfTooOldARelease() {
    var joined = new Member(D, new Address("d", 1), "", Member.State.ACTIVE);
    ControlView four = three.with(new Change().put(Member.TABLE, "d", joined)).orElseThrow();
    Map<NodeId, NodeReport> reports = allWell(three);
    reports.put(D, report(Level.KNOWN, false, List.of()));
    assertThat(new Survey(four, reports).status().settled()).isFalse();

    reports.put(D, report(0, false, List.of()));

    assertThat(new Survey(four, reports).status().settled()).isTrue();
  }

  @Test
  void survivorsAreRankedByTheirLogsWhateverTheyHaveApplied() {
    Survey survey =
        new Survey(
            three,
            Map.of(
                A, holding(900, logOf(A, 2, 950, A, B, C, D)),
                B, holding(-1, logOf(B, 3, 940, A, B, C, D))));

    assertThat(survey.remainsOf(shard).furthest()).contains(B);
    assertThat(survey.lacksQuorum(shard)).as("with two of four voters").isTrue();
  }

  @Test
  void aChangeOfVotersThatIsUnderWayNeedsAMajorityOfTheOldOnesToo() {
    List<Voter> old = Stream.of(A, B, C, D).map(Voter::founder).toList();
    List<Voter> staying = old.subList(0, 3);
    Survey survey =
        new Survey(
            three,
            Map.of(
                A, holding(8, new LogEnd(1, 9, Voter.founder(A), staying, old)),
                B, holding(8, new LogEnd(1, 9, Voter.founder(B), staying, old))));

    assertThat(survey.lacksQuorum(shard)).isTrue();
    assertThat(survey.remainsOf(shard).missing()).containsExactlyInAnyOrder(C, D);
  }

  @Test
  void aReplicaThatThePlacementDoesNotNameStillSurvives() {
    Survey survey = new Survey(three, Map.of(D, holding(5, logOf(D, 1, 9, B, C, D))));

    assertThat(survey.remainsOf(shard).furthest()).contains(D);
  }

  @Test
  void aHalfWithNoReplicaSurvivesInOneThatMissedTheSplitAlsoIfAnotherIsFurther() {
    List<GroupPlacement> halves = Mover.halves(shard, 1);
    Change split = new Change();
    halves.forEach(half -> split.put(GroupPlacement.TABLE, half.group(), half));
    Survey survey =
        new Survey(
            three.with(split).orElseThrow(),
            Map.of(
                A, holding(5, logOf(A, 1, 9, A, B, C), shard.slots()),
                D, holding(20, logOf(D, 1, 20, B, C, D), halves.getFirst().slots())));

    assertThat(survey.survivorOf(halves.getFirst())).contains(new Survivor(D, false));
    assertThat(survey.survivorOf(halves.getLast())).contains(new Survivor(A, true));
  }

  private NodeReport holding(long applied, LogEnd log) {
    return holding(applied, log, shard.slots());
  }

  private NodeReport holding(long applied, LogEnd log, SlotRange slots) {
    List<NodeId> asApplied = applied < 0 ? List.of() : shard.replicas();
    return report(
        Level.KNOWN,
        false,
        List.of(
            new NodeReport.Replica(
                shard.group(), false, 3, applied, false, asApplied, log, slots, 0)));
  }

  private static LogEnd logOf(NodeId node, long term, long index, NodeId... voters) {
    return new LogEnd(
        term,
        index,
        Voter.founder(node),
        Stream.of(voters).map(Voter::founder).toList(),
        List.of());
  }

  private static Map<NodeId, NodeReport> allWell(ControlView view) {
    Map<NodeId, NodeReport> reports = new HashMap<>();
    for (Member member : view.members()) {
      List<NodeReport.Replica> replicas =
          view.placements().stream()
              .map(
                  p ->
                      new NodeReport.Replica(
                          p.group(),
                          p.replicas().getFirst().equals(member.id()),
                          1,
                          1,
                          true,
                          p.replicas(),
                          null,
                          null,
                          0))
              .toList();
      reports.put(member.id(), report(Level.KNOWN, false, replicas));
    }
    return reports;
  }

  private static NodeReport report(int level, boolean full, List<NodeReport.Replica> replicas) {
    return report(level, full, replicas, null);
  }

  private static NodeReport report(
      int level, boolean full, List<NodeReport.Replica> replicas, @Nullable String memoryRefusal) {
    return new NodeReport(
        new Address("host", 1),
        "",
        level,
        0,
        false,
        false,
        0,
        0,
        0,
        full,
        0,
        0,
        0,
        replicas,
        List.of(),
        List.of(),
        false,
        Set.of(),
        false,
        false,
        Map.of(),
        memoryRefusal);
  }

  private static ControlView viewOf(NodeId... nodes) {
    return Founding.firstView(
        Stream.of(nodes)
            .map(id -> new Member(id, new Address(id.text(), 1), "", Member.State.ACTIVE))
            .toList(),
        0,
        null);
  }
}
