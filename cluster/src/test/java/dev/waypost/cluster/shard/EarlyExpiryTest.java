package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.store.Archived;
import dev.waypost.store.DamagedSegmentException;
import dev.waypost.store.Hours;
import dev.waypost.store.Manifest;
import dev.waypost.store.Retention;
import dev.waypost.store.SegmentId;
import dev.waypost.store.ShardHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlyExpiryTest {
  @TempDir Path owners;
  @TempDir Path followers;

  @Test
  void aFollowerThatDiesAfterMakingRoomStillOpensItsCheckpoint() throws IOException {
    ShardHistory owner = open(owners, Manifest.empty(SlotRange.ALL), Set.of());
    ShardHistory follower = open(followers, Manifest.empty(SlotRange.ALL), Set.of());
    Manifest old = addSegment(follower, 1_000);
    addSegment(owner, 1_000);
    owner.retain(2_000, new Retention(1_000, 0, 0, Map.of()));

    new EarlyExpiry(followers).makeRoom(follower, addSegment(owner, 3_000));

    assertThatThrownBy(() -> open(followers, old, Set.of()))
        .isInstanceOf(DamagedSegmentException.class);
    assertThat(open(followers, old, new EarlyExpiry(followers).goneFrom(old)).lastStamp())
        .isEqualTo(1_000);
  }

  @Test
  void archivedSegmentsMakeRoomToo() throws IOException {
    ShardHistory owner = open(owners, Manifest.empty(SlotRange.ALL), Set.of());
    ShardHistory follower = open(followers, Manifest.empty(SlotRange.ALL), Set.of());
    follower.keepOnly(addSegment(follower, 1_000));
    SegmentId old = follower.segments().getFirst();
    addSegment(owner, 1_000);
    Manifest both = addSegment(owner, 3_000);
    var positions =
        new Manifest.Series(
            List.of(
                old.with(new Archived("s3://bucket", 1, 1, new Hours(List.of()), false)),
                both.positions().segments().getLast()),
            3_000);

    new EarlyArchiving(followers)
        .makeRoom(
            follower,
            new Manifest(
                both.slots(), 3_000, positions, both.alerts(), 0, both.purged(), Map.of()));

    assertThat(follower.folder().file(old)).doesNotExist();
    assertThat(follower.segments()).containsExactly(positions.segments().getFirst());
    Manifest restarted =
        new EarlyArchiving(followers)
            .amend(new Preamble(null, Map.of(), follower.saved()))
            .manifest();
    assertThat(open(followers, restarted, Set.of()).segments())
        .singleElement()
        .matches(SegmentId::isArchived);
  }

  private static ShardHistory open(Path replica, Manifest manifest, Set<SegmentId> expired)
      throws IOException {
    return ShardHistory.open(
        ShardState.segments(replica), SlotRange.ALL, manifest, Runnable::run, expired);
  }

  private static Manifest addSegment(ShardHistory history, long stamp) {
    var rows = new PositionWriter();
    rows.add(Position.of("acme", "van", stamp, stamp, 52, 21));
    history.append(
        stamp, new PositionBatch().decode(rows.array(), 0, rows.size()), new byte[0], 0, null);
    history.cut();
    return history.checkpoint().join();
  }
}
