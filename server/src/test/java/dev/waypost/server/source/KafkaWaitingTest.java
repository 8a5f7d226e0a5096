package dev.waypost.server.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.peer.Json;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class KafkaWaitingTest {
  @Test
  void theTrueCountLiesBetweenTheLeastAndTheGreatest() {
    var random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      var offsets = new TreeSet<>(random.longs(random.nextInt(300), 0, 400).boxed().toList());
      KafkaWaiting exact = KafkaWaiting.NONE.with(offsets);
      long cut = random.nextInt(400);
      long count = offsets.headSet(cut).size();
      assertThat(exact.leastCount(0, cut)).isEqualTo(count).isEqualTo(exact.count(0, cut));

      var again = new TreeSet<>(random.longs(5, 0, 400).boxed().toList());
      long saved = random.nextInt(100);
      KafkaWaiting coarse = exact.coarsened(8).with(again).without(0, saved);
      offsets.addAll(again);
      offsets.headSet(saved).clear();
      assertThat((long) offsets.headSet(cut).size())
          .isBetween(coarse.leastCount(0, cut), coarse.count(0, cut));
    }
  }

  @Test
  void aStoredSpanWithNoLeastCountPromisesNone() {
    assertThat(Json.read("[10, 20, 4]".getBytes(UTF_8), KafkaWaiting.Span.class))
        .isEqualTo(new KafkaWaiting.Span(10, 20, 4, 0));
  }
}
