package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Old fixes are known by short hashes, which a new place may share.
class OldFixTest {
  private static final int TRUCKS = 20_000;

  /// Each truck has one position in the zone. Those that turn there are off their track.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewPlaceIsNeverTakenForAnOldFix(boolean turns) {
    Trip trip = Trip.nearA();
    Random noise = new Random(1);
    for (int i = 0; i < 24; i++) {
      double east = turns && i >= 20 ? 0 : Math.max(-10, i - 20) * 750.0;
      double north = turns ? Math.min(Math.max(i - 19, 0), 4) * 750.0 - 750 : 0;
      List<Position> positions = new ArrayList<>();
      for (int truck = 0; truck < TRUCKS; truck++) {
        Trip.Place place = IN.east(east + 3 * noise.nextGaussian());
        double lat = place.lat() + (north + 3 * noise.nextGaussian()) / 111_200;
        positions.add(Position.of(OPERATOR, "t" + truck, i + 1, trip.wallMillis, lat, place.lon()));
      }
      trip.send(positions).seconds(60);
    }
    assertThat(
            trip.seconds(600).alerts().stream()
                .filter(alert -> alert.type() == Alert.Type.ENTER)
                .count())
        .isEqualTo(TRUCKS);
  }
}
