package dev.waypost.cluster.recompute;

import static dev.waypost.cluster.recompute.ShardReport.publishedWith;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.record.Omissions;
import dev.waypost.record.Recomputation;
import dev.waypost.record.Rejudging;
import dev.waypost.record.Unjudged;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class JobTest {
  private final Rejudging.Counts previewed =
      new Rejudging.Counts(9, 1, 2, 3, 1, List.of(stayOf("van")));
  private final Job applying =
      new Job(
          "1",
          new Recomputation("acme", 0, 10, Set.of(), Set.of(), 1, 20),
          Job.State.APPLYING,
          previewed,
          null);

  @Test
  void onceAppliedItNamesWhatApplyingLeftAndCountsASplitShardOnce() {
    ShardReport half = publishedWith(new Omissions(1, List.of(stayOf("truck"))));

    Job applied = applying.after(List.of(half, half, publishedWith(Omissions.NONE)));

    assertThat(applied.state()).isEqualTo(Job.State.APPLIED);
    assertThat(applied.counts())
        .isEqualTo(new Rejudging.Counts(9, 1, 2, 3, 1, List.of(stayOf("truck"))));
  }

  @Test
  void itKeepsWhatThePreviewNamedIfAShardOfAnEarlierReleaseTellsNothing() {
    Job applied = applying.after(List.of(publishedWith(null), publishedWith(Omissions.NONE)));

    assertThat(applied.counts()).isEqualTo(previewed);
  }

  private static Unjudged stayOf(String device) {
    return new Unjudged("acme", device, 5, 10, Unjudged.Cause.STAY_GOES_ON);
  }
}
