package dev.waypost.cluster.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.model.SlotRange;
import dev.waypost.store.SegmentId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScrubberTest {
  private final List<SegmentId> owned =
      LongStream.range(0, 5)
          .mapToObj(
              i -> new SegmentId(SegmentId.Kind.ALERTS, SlotRange.ALL, i, i + 1, i + 1, List.of()))
          .toList();
  private final List<SegmentId> read = new ArrayList<>();
  private long nanos;
  private boolean isDown;

  @Test
  void everyObjectIsReadOnceAWeekThoughTheStoreFailsMeanwhile() throws IOException {
    var scrubber = new Scrubber(() -> owned, this::check, () -> nanos);
    for (int week = 0; week < 2; week++) {
      nanos += Duration.ofDays(7).toNanos();
      isDown = true;
      assertThatThrownBy(scrubber::round).hasMessage("down");
      isDown = false;
      read.clear();
      for (int i = 0; i < 20; i++) {
        scrubber.round();
      }
      assertThat(read).containsExactlyInAnyOrderElementsOf(owned);
    }
  }

  private void check(SegmentId object) throws IOException {
    if (isDown) {
      throw new IOException("down");
    }
    read.add(object);
  }
}
