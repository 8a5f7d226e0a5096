package dev.waypost.cluster.route;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Origin;
import dev.waypost.model.SlotRange;
import dev.waypost.testing.KnownBug;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class PipeTest {
  private static final int BYTES_A_SECOND = 100_000;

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
      pipe.take(nanos).forEach(bundle -> onLink.add(pipe.bytesOf(bundle)));
      int bytes = onLink.remove();
      nanos += bytes * 1_000_000_000L / BYTES_A_SECOND;
      var _ = pipe.onCall(nanos);
      pipe.onCallEnded(bytes, true, nanos);
    }
    assertThat(onLink.stream().mapToInt(bytes -> bytes).sum()).isLessThan(BYTES_A_SECOND);
  }
}
