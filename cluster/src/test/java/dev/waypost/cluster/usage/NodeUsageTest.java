package dev.waypost.cluster.usage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeUsageTest {
  @ParameterizedTest
  @CsvSource({"1, 2", "4, 8", "6, 8", "8, 8", "12, 8"})
  void aNodeWithTwelveReplicasKeepsRoomForItsStandbys(int loaded, double counted) {
    assertThat(loaded * NodeUsage.growthInFailover(loaded, 12)).isEqualTo(counted);
  }
}
