package dev.waypost.cluster.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.SlotRange;
import dev.waypost.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MoveTurnTest {
  private static final List<SlotRange> SHARDS = SlotRange.ALL.split(12);

  private final CatalogWriter ended = CatalogWriter.inMemory();
  private final CatalogWriter next = CatalogWriter.inMemory();
  private final List<MoveTurn> turns = Stream.generate(MoveTurn::new).limit(SHARDS.size()).toList();

  @Test
  void largeShardsMoveOneAfterAnother() {
    next.edit(0, List.of());

    assertThat(IntStream.of(0, 5, 6, 12, 66).map(this::movedBy)).containsExactly(1, 1, 2, 3, 12);
  }

  @Test
  void noEditWaitsForThat() {
    next.edit(0, List.of());
    assertThat(movedBy(0)).isEqualTo(1);

    addZone();

    assertThat(movedBy(0)).isEqualTo(12);
  }

  @Test
  void norDoesOneThatIsTheFirstVersion() {
    addZone();

    assertThat(movedBy(0)).isEqualTo(12);
  }

  /// No rule can pass this and [#noEditWaitsForThat], unless a move stops its shard only briefly.
  @Test
  @KnownBug("compaction-stops-all-shards")
  void anEditDoesNotMakeAllTheOtherLargeShardsStandStillAtOnce() {
    next.edit(0, List.of());
    int before = movedBy(0);

    addZone();

    assertThat(movedBy(0) - before).isLessThanOrEqualTo(1);
  }

  private void addZone() {
    next.edit(0, List.of(Zone.of("acme", "depot", Shape.circle(21, 52, 100))));
  }

  private int movedBy(int seconds) {
    long held = next.catalog().version();
    long nanos = Duration.ofSeconds(seconds).toNanos();
    return (int)
        IntStream.range(0, SHARDS.size())
            .filter(
                i ->
                    turns
                            .get(i)
                            .mostVersion(
                                held,
                                ended.catalog(),
                                next.catalog(),
                                SHARDS.get(i),
                                500_000,
                                nanos)
                        == held)
            .count();
  }
}
