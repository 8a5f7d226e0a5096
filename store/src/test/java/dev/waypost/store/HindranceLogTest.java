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
}
