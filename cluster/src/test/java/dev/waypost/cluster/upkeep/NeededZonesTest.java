package dev.waypost.cluster.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.upkeep.NeededZones.Kept;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class NeededZonesTest {
  private static final long DAY_S = 86_400;
  private static final long DAY = 1000 * DAY_S;
  private static final Kept EMPTY = new Kept(Long.MAX_VALUE, 0);
  private static final RetentionPolicy BY_AGE =
      new RetentionPolicy(DAY_S, 7 * DAY_S, null, null, null, null, null);
  private static final RetentionPolicy BY_SIZE =
      new RetentionPolicy(null, null, 1L, null, DAY_S, null, null);

  @Test
  void zonesOutlastTheLongerAgeByABacklog() {
    assertThat(onDay100(BY_AGE, EMPTY)).hasValue(90 * DAY);
  }

  @Test
  void oneShardsSpoolKeepsTheZonesOfItsTime() {
    assertThat(onDay100(BY_AGE, EMPTY, new Kept(50 * DAY, 93 * DAY))).hasValue(47 * DAY);
  }

  @Test
  void aLimitOnSizeTakesZonesOnlyOnceItHasTakenAlerts() {
    assertThat(onDay100(BY_SIZE, EMPTY)).isEmpty();
    assertThat(onDay100(BY_SIZE, EMPTY, new Kept(80 * DAY, 80 * DAY))).hasValue(79 * DAY);
  }

  @Test
  void allAreKeptWhileEitherPositionsOrAlertsAre() {
    var expired = new Kept(80 * DAY, 80 * DAY);
    assertThat(onDay100(new RetentionPolicy(null, DAY_S, null, null, null, null, null), expired))
        .isEmpty();
    assertThat(onDay100(new RetentionPolicy(DAY_S, null, null, null, null, null, null), expired))
        .isEmpty();
    assertThat(
            onDay100(
                new RetentionPolicy(DAY_S, DAY_S, null, null, Long.MAX_VALUE, null, null), expired))
        .isEmpty();
  }

  private static OptionalLong onDay100(RetentionPolicy policy, Kept... shards) {
    return NeededZones.fromMillis(policy, List.of(shards), 100 * DAY);
  }
}
