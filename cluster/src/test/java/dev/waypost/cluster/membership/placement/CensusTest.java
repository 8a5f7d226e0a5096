package dev.waypost.cluster.membership.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.membership.report.NodeReport;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CensusTest {
  private static final Address ANYWHERE = new Address("host", 1);
  private static final NodeReport REPORT =
      new NodeReport(
          ANYWHERE, "", 0, 0, false, false, 0, 0, 0, false, 0, 0, 0, List.of(), List.of(),
          List.of(), false, Set.of(), false, false, Map.of(), null);

  private final Set<NodeId> down = new HashSet<>();
  private final Census census =
      new Census(
          node -> {
            this.calls++;
            return completedFuture(Optional.of(this.report).filter(_ -> !down.contains(node)));
          },
          Duration.ofSeconds(60));
  private List<Member> members = members(100);
  private long nowNanos;
  private int calls;
  private NodeReport report = REPORT;

  @Test
  void aNodeThatCannotWriteIsGivenNoMoreAndIsRebuiltInTime() {
    var idle = new NodeReport.Replica("catalog", false, 1, 1, true, List.of(), null, null, 0);
    report =
        new NodeReport(
            ANYWHERE,
            "",
            0,
            0,
            false,
            false,
            0,
            0,
            0,
            false,
            0,
            0,
            0,
            List.of(idle),
            List.of(),
            List.of(),
            false,
            Set.of(),
            true,
            false,
            Map.of(),
            null);

    assertThat(pass(15).full()).hasSize(100);
    assertThat(pass(30).dead()).isEmpty();
    assertThat(pass(30).dead()).hasSize(100);
    report = REPORT;
    assertThat(pass(5).up()).hasSize(100);
  }

  @Test
  void aNodeThatCanRunNoReplicaIsGivenNoMore() {
    report =
        new NodeReport(
            ANYWHERE,
            "",
            0,
            0,
            false,
            false,
            0,
            0,
            0,
            false,
            0,
            0,
            0,
            List.of(),
            List.of("shard-0"),
            List.of(),
            false,
            Set.of(),
            false,
            false,
            Map.of(),
            null);
    assertThat(pass(5).full()).isEmpty();
    assertThat(pass(10).full()).hasSize(100);
    assertThat(pass(0).cramped()).as("those that balancing passes over").hasSize(100);
    report = REPORT;
    assertThat(pass(2).full()).isEmpty();
  }

  @Test
  void oneSilentNodeIsDeadAfterTheWait() {
    pass(5);
    down.add(members.getFirst().id());
    assertThat(pass(50).dead()).isEmpty();
    assertThat(pass(0).up()).hasSize(99);
    assertThat(pass(15).dead()).isEqualTo(down);
    down.clear();
    assertThat(pass(2).up()).hasSize(100);
  }

  @Test
  void anOutageIsGivenTenTimesAsLong() {
    members.stream().limit(10).forEach(member -> down.add(member.id()));
    assertThat(pass(590).dead()).isEmpty();
    assertThat(pass(15).dead()).isEqualTo(down);
  }

  @Test
  void soIsARackOfTwoNodes() {
    members = new ArrayList<>(members(4));
    for (int i = 0; i < 2; i++) {
      members.add(new Member(NodeId.random(), ANYWHERE, "small", Member.State.ACTIVE));
      down.add(members.getLast().id());
    }
    assertThat(pass(590).dead()).isEmpty();
    assertThat(pass(15).dead()).isEqualTo(down);
  }

  @Test
  void timeFrozenIsHeldAgainstNobody() {
    pass(5);
    nowNanos += Duration.ofHours(1).toNanos();
    down.add(members.getFirst().id());
    assertThat(pass(5).dead()).isEmpty();
  }

  @Test
  void aThousandNodesCostNoMoreCallsThanAHundred() {
    members = members(1_000);
    assertThat(pass(60).up()).hasSize(1_000);
    assertThat(calls).isLessThanOrEqualTo(60 * 200);
  }

  private Health pass(int seconds) {
    for (int i = 0; i < 4 * seconds; i++) {
      nowNanos += Duration.ofMillis(250).toNanos();
      census.poll(members, nowNanos);
    }
    return census.health(members.stream().map(Member::id).collect(toSet()));
  }

  private static List<Member> members(int count) {
    return Stream.generate(() -> new Member(NodeId.random(), ANYWHERE, "", Member.State.ACTIVE))
        .limit(count)
        .toList();
  }
}
