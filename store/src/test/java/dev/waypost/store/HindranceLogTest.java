package dev.waypost.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.Hindrance;
import dev.waypost.testing.Seeds;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HindranceLogTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void givesEachBatchWhatWasLastSetBeforeIt(int calmBatches) {
    var random = new Random(Seeds.ofThisRun());
    var log = new HindranceLog();
    List<Hindrance> expected = new ArrayList<>();
    Hindrance now = Hindrance.NONE;
    for (int batch = 0; batch < 400; batch++) {
      for (int changes = batch / 4 % calmBatches == 0 ? random.nextInt(3) : 0;
          changes > 0;
          changes--) {
        now = Hindrance.of(random.nextInt(4), 0);
        log.add(batch, Map.of("acme", now));
      }
      expected.add(now);

      assertThat(
              IntStream.rangeClosed(0, batch)
                  .mapToObj(log.new Reader().of(DeviceKey.of("acme", "van"))::at))
          .isEqualTo(expected);
    }
  }

  @Test
  void operatorsShareTheirChangesOnlyIfAllAreAlike() {
    var log = new HindranceLog();
    Hindrance first = Hindrance.of(5, 0);
    Hindrance second = Hindrance.of(9, 0);
    log.add(0, Map.of("a", first, "b", first, "c", first, "d", first));
    log.add(1, Map.of("a", second, "b", second));
    log.add(2, Map.of("c", second));
    HindranceLog.Reader reader = log.new Reader();
    List<HindranceLog.Changes> all =
        Stream.of("a", "b", "c", "d").map(name -> reader.of(DeviceKey.of(name, "van"))).toList();

    // This is for a batch that the reader does not have.
    log.add(3, Map.of("a", Hindrance.NONE));

    assertThat(all.get(1)).isSameAs(all.get(0));
    assertThat(all).extracting(own -> own.at(1)).containsExactly(second, second, first, first);
    assertThat(all).extracting(own -> own.at(2)).containsExactly(second, second, second, first);
  }
}
