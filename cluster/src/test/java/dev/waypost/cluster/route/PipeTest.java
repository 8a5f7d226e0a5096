package dev.waypost.cluster.route;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Origin;
import dev.waypost.model.SlotRange;
import dev.waypost.testing.KnownBug;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class PipeTest {
  private static final int BYTES_A_SECOND = 100_000;

  @Test
  void aLateShardsParcelsTravelApartAndInOrder() {
    var pipe = new Pipe<Parcel>(parcel -> parcel, 0);
    for (int batch = 0; batch < 2; batch++) {
      for (String group : List.of("late", "a", "b")) {
        pipe.add(
            new Parcel(
                group,
                false,
                SlotRange.ALL,
                group.hashCode(),
                batch,
                Origin.anonymous(0),
                new byte[9]));
      }
    }
    assertThat(pipe.take("late"::equals, 0))
        .map(bundle -> bundle.stream().map(parcel -> parcel.group() + parcel.batch()).toList())
        .containsExactly(List.of("late0", "late1"), List.of("a0", "b0", "a1", "b1"));
  }

  @Test
  @KnownBug("slow-link-large-post-always-503")
  void anUploadPutsUnderASecondOfASlowLinkAheadOfOthers() {
    var pipe = new Pipe<Parcel>(parcel -> parcel, 0);
    for (int batch = 0; batch < 1_000; batch++) {
      pipe.add(
          new Parcel(
              "shard-0", false, SlotRange.ALL, 1, batch, Origin.anonymous(0), new byte[16_000]));
    }
    Queue<Integer> onLink = new ArrayDeque<>();
    for (long nanos = 0; nanos < 30_000_000_000L; ) {
      pipe.take(_ -> false, nanos).forEach(bundle -> onLink.add(pipe.bytesOf(bundle)));
      int bytes = onLink.remove();
      nanos += bytes * 1_000_000_000L / BYTES_A_SECOND;
      var _ = pipe.onCall(nanos);
      pipe.onCallEnded(bytes, true, nanos);
    }
    assertThat(onLink.stream().mapToInt(bytes -> bytes).sum()).isLessThan(BYTES_A_SECOND);
  }
}
