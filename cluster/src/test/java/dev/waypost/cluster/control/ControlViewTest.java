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

  record Owned(String operator, int number) {}

  @Test
  void anOperatorsRowsAndTheChangedOnesAreFoundAmongMany() {
    var table = new Table<>("owned", Owned.class);
    var many = new Change();
    for (int i = 0; i < 3_000; i++) {
      many.put(table, "k" + i, new Owned("op" + i % 1_000, i));
    }
    ControlView first = ControlView.EMPTY.with(many).orElseThrow();
    assertThat(first.ofOperator(table, "op7")).map(Owned::number).containsExactly(1007, 2007, 7);

    Change change = new Change().delete(table, "k1007").put(table, "k8", new Owned("op7", 8));
    ControlView second = first.with(change).orElseThrow();

    assertThat(second.ofOperator(table, "op7")).map(Owned::number).containsExactly(2007, 7, 8);
    assertThat(second.keysThatDifferFrom(first, table)).containsOnly("k1007", "k8");
    assertThat(ControlView.of(second.whole()).keysThatDifferFrom(first, table))
        .containsOnly("k1007", "k8");
    assertThat(ControlView.EMPTY.keysThatDifferFrom(first, table)).hasSize(3_000);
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
