package dev.waypost.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.HeapPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointsTest {
  @ParameterizedTest
  @CsvSource({"256, true", "8192, false"})
  void aSmallHeapFinishesItsSegmentsEarly(long heapMib, boolean early, @TempDir Path folder)
      throws IOException {
    var shard = new VanShard(folder, 0);
    shard.log(List.of(), IntStream.rangeClosed(1, 210_000));
    var checkpoints = new Checkpoints();

    checkpoints.onApplied(
        shard.state(), false, 0, Checkpoints.roomForPositions(new HeapPlan(heapMib << 20), 12));
    var _ = checkpoints.isDue(true, 1, 1, 0);

    assertThat(checkpoints.isWanted()).isEqualTo(early);
    assertThat(checkpoints.cuts()).isEqualTo(early);
  }

  @Test
  void aStateTooLargeForFrequentCheckpointsHasItsSegmentsCutWithoutOne(@TempDir Path folder)
      throws IOException {
    var shard = new VanShard(folder, 0);
    shard.log(List.of(), IntStream.rangeClosed(1, 2_000));
    var checkpoints = new Checkpoints();

    checkpoints.onApplied(shard.state(), false, 0, 1_000);
    var _ = checkpoints.isDue(true, 1, 1, 200 << 20);
    assertThat(checkpoints.isWanted()).isFalse();
    assertThat(checkpoints.isOverfull()).isTrue();

    shard.log(List.of(new Command.Cut()), IntStream.empty());
    checkpoints.onApplied(shard.state(), false, 0, 1_000);
    assertThat(checkpoints.isOverfull()).isFalse();
  }
}
