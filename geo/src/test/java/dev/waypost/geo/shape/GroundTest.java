package dev.waypost.geo.shape;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.waypost.geo.Seeds;
import java.util.Random;
import java.util.stream.LongStream;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicData;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class GroundTest {
  static LongStream seeds() {
    return Seeds.fresh(2);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void distancesAndReachesAgreeWithGeographicLib(long seed) {
    Random random = new Random(seed);
    for (int i = 0; i < 20_000; i++) {
      double lat =
          i % 4 == 0 ? 90 - Math.pow(10, random.nextDouble(-5, 1)) : random.nextDouble(-90, 90);
      double lon = i % 5 == 0 ? 180 - random.nextDouble(0.01) : random.nextDouble(-180, 180);
      double meters = 2 * Math.pow(10, random.nextDouble(-1, 6));
      GeodesicData path = Geodesic.WGS84.Direct(lat, lon, random.nextDouble(360), meters);

      assertThat(Ground.meters(lon * 1e7, lat * 1e7, path.lon2 * 1e7, path.lat2 * 1e7))
          .as("seed %d: from %s, %s at %s", seed, lon, lat, path.azi1)
          .isCloseTo(meters, within(meters <= 100_000 ? 0.01 : meters * 1e-5));
      long latReach = Ground.latReachE7(meters);
      long lonReach = Ground.lonReachE7(meters, (long) Math.abs(lat * 1e7) + latReach);
      assertThat(Math.abs(path.lat2 - lat) * 1e7).isLessThan((double) latReach);
      assertThat(Math.abs(Math.IEEEremainder(path.lon2 - lon, 360)) * 1e7)
          .isLessThan((double) lonReach);
    }
  }
}
