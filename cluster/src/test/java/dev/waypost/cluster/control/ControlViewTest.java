package dev.waypost.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.peer.Json;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.model.SlotRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ControlViewTest {
  private static final Table<Integer> COUNTS = new Table<>("counts", Integer.class);

  @Test
  void aChangeNeedsItsExpectations() {
    ControlView first = ControlView.EMPTY.with(new Change().put(COUNTS, "a", 1)).orElseThrow();
    Change change = new Change().ifUnchanged(first, COUNTS, "a").put(COUNTS, "a", 2);
    ControlView second = first.with(change).orElseThrow();

    assertThat(second.get(COUNTS, "a")).contains(2);
    assertThat(first.get(COUNTS, "a")).contains(1);
    assertThat(second.with(change)).isEmpty();
    assertThat(second.with(new Change().ifUnchanged(ControlView.EMPTY, COUNTS, "a"))).isEmpty();
  }

  @Test
  void aMirrorOfAnyAgeCatchesUpDeletionsIncluded() {
    Random random = new Random(7);
    List<ControlView> mirrors = new ArrayList<>();
    ControlView view = ControlView.EMPTY;
    for (int i = 0; i < 2 * ControlView.HORIZON; i++) {
      if (i % 997 == 0) {
        mirrors.add(view);
      }
      String key = "k" + (i / 100 + random.nextInt(5));
      Change change =
          random.nextBoolean()
              ? new Change().put(COUNTS, key, i)
              : new Change().delete(COUNTS, key);
      view = view.with(change).orElseThrow();
    }
    for (ControlView mirror : mirrors) {
      Delta sent = Json.read(Json.write(view.since(mirror.version())), Delta.class);
      assertThat(mirror.with(sent).list(COUNTS)).isEqualTo(view.list(COUNTS));
    }
  }

  @Test
  void findsShardsBySlot() {
    Change change = new Change();
    for (SlotRange slots : SlotRange.ALL.split(12)) {
      GroupPlacement shard = GroupPlacement.ofShard(slots, List.of(NodeId.random()));
      change.put(GroupPlacement.TABLE, shard.group(), shard);
    }
    ShardMap map = ControlView.EMPTY.with(change).orElseThrow().shardMap();

    for (int slot = 0; slot < SlotRange.SLOTS; slot++) {
      assertThat(map.at(slot).slots().contains(slot)).isTrue();
    }
    assertThat(map.overlapping(map.at(6_000).slots())).containsExactly(map.at(6_000));
    assertThat(map.overlapping(SlotRange.ALL)).isEqualTo(map.all());
  }
}
