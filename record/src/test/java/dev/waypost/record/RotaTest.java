package dev.waypost.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RotaTest {
  @Test
  void anOperatorWithManyLongJobsGetsNoMoreTimeThanAnotherAcrossRefills() {
    Map<String, Integer> millisPerJob = Map.of("heavy", 500, "light", 2);
    List<String> jobs = new ArrayList<>(Collections.nCopies(10_000, "heavy"));
    jobs.addAll(Collections.nCopies(200, "light"));
    var rota = new Rota<String>();
    Map<String, Integer> used = new HashMap<>();
    for (int round = 0; round < 50; round++) {
      rota.refill(jobs, operator -> operator);
      for (int job = 0; job < 100; job++) {
        String operator = rota.take();
        rota.charge(operator, millisPerJob.get(operator));
        used.merge(operator, millisPerJob.get(operator), Integer::sum);
      }
    }
    assertThat(used.get("heavy") - used.get("light")).isBetween(-500, 500);
  }
}
