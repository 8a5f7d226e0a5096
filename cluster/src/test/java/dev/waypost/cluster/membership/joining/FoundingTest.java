package dev.waypost.cluster.membership.joining;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.backup.Backup;
import dev.waypost.cluster.control.ControlView;
import dev.waypost.cluster.control.Member;
import dev.waypost.cluster.peer.Address;
import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.upkeep.RetentionPolicy;
import dev.waypost.model.SlotRange;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FoundingTest {
  @Test
  void aRestoredClusterHasNoLimitThatWouldDeleteWhatWasRestored() {
    var none = new Backup.Checked("none", 0);
    var saved =
        Map.of("cluster", Json.toTree(new RetentionPolicy(1L, 2L, 3L, 4L, null, null, null)));
    var backup =
        Backup.of(
            "id",
            null,
            "",
            List.of(new Backup.ShardFiles(SlotRange.ALL, none, List.of())),
            List.of(none),
            null,
            Map.of(RetentionPolicy.TABLE.name(), saved));
    var founder = new Member(new NodeId("a"), new Address("a", 1), "", Member.State.ACTIVE);

    ControlView view = Founding.firstView(List.of(founder), 0, backup);

    assertThat(RetentionPolicy.in(view))
        .isEqualTo(new RetentionPolicy(null, null, null, 4L, null, null, null));
  }
}
