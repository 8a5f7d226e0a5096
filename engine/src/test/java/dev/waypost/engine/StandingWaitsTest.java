package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.state.Digest;
import dev.waypost.engine.tick.Counter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A tracker with a sound clock hops between zones. Our own failure holds up its positions for
/// minutes, while waits stand. Its sender stalls now and then, and takes its next few positions in
/// a burst. They then come in one batch, or with a `seq` are spread over three, and come twice.
class StandingWaitsTest {
  private static final int BEFORE = 60;
  private static final int POSITIONS = 180;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsAlertsAreThoseOfTheTrackInTime(boolean counts) {
    assertThat(Story.seeds(100).parallel().filter(seed -> !isRight(seed, counts))).isEmpty();
  }

  static boolean isRight(long seed, boolean counts) {
    Random random = new Random(Digest.mix(seed, 5));
    List<Position> track = hop(random, counts);
    Trip trip = withZones().live(track.subList(0, BEFORE));
    stand(trip, track.getLast().timeMillis() - trip.wallMillis + 30_000);
    List<List<Position>> batches =
        Stream.<List<Position>>generate(ArrayList::new).limit(counts ? 3 : 1).toList();
    track
        .subList(BEFORE, POSITIONS)
        .forEach(position -> batches.get(random.nextInt(batches.size())).add(position));
    for (int round = 0; round < 2; round++) {
      batches.forEach(batch -> stand(trip, 7_000).send(batch));
    }
    if (seed % 2 == 0) { // Otherwise its file ends while waits stand.
      trip.seconds(100).seconds(100);
    }
    List<String> ids = idsAtTheEnd(trip);
    return trip.count(Counter.RESTARTS) == 0
        && trip.engine.outcome().guesses().isEmpty()
        && ids.equals(idsAtTheEnd(withZones().live(track)));
  }

  private static List<Position> hop(Random random, boolean counts) {
    List<Position> track = new ArrayList<>();
    double meters = 0;
    long stalledUntil = 0;
    for (int i = 0; i < POSITIONS; i++) {
      long due = Trip.START_MILLIS + 1_000L * i + random.nextInt(250);
      stalledUntil = i > BEFORE && random.nextInt(40) == 0 ? due + 6_000 : stalledUntil + 100;
      meters = random.nextInt(4) == 0 ? random.nextInt(1_500) : meters;
      track.add(
          Trip.at(Trip.OUT.east(meters), counts ? i + 1 : ABSENT, Math.max(due, stalledUntil)));
    }
    return track;
  }

  private static Trip withZones() {
    Trip trip = new Trip().strict();
    IntStream.range(0, 3)
        .forEach(
            zone -> {
              Trip.Place middle = Trip.OUT.east(500.0 * zone);
              trip.edit(Trip.zone("z" + zone, Shape.circle(middle.lon(), middle.lat(), 200)));
            });
    return trip;
  }

  private static Trip stand(Trip trip, long millis) {
    return trip.pass(Duration.ofMillis(millis), Set.of(Trip.OPERATOR), Set.of());
  }

  private static List<String> idsAtTheEnd(Trip trip) {
    AlertWriter last = new AlertWriter();
    trip.engine.finish(last);
    return Stream.concat(trip.alerts().stream(), last.cursor().drain().stream())
        .map(Alert::id)
        .toList();
  }
}
