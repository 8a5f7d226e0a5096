package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.state.Digest;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Alert;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// A shuttle with a right clock and no `seq` reports every second. Some of its positions come late,
/// and for a while its requests stall and are repeated. It is always near where it has been before.
class StalledLinkTest {
  private static final int SECONDS = 240;

  @Test
  void latePositionsAreNoSignOfAnotherClock() {
    assertThat(Story.seeds(200).parallel().filter(seed -> !keepsItsClock(seed))).isEmpty();
  }

  @Test
  void theOlderPartOfABacklogRepeatsNoStayThatWasLogged() {
    Road road = new Road().zone("yard", 208, 351, ZoneRules.DEFAULT);
    road.trip.zones.configure(new OperatorSettings(Trip.OPERATOR, true, 0, 0, 5_000));
    double[] taken = {
      2.5, 4.7, 6.2, 9.6, 45.4, 61.7, 62.8, 70.1, 72, 75, 17.9, 18.9, 22.3, 33, 35.1, 12.9, 14.2
    };
    double[] meters = {
      0, 65, 113, 214, 513, 506, 506, 506, 506, 506, 464, 494, 596, 705, 687, 314, 345
    };
    double[] came = {3, 5.1, 7.5, 9.9, 48.2, 62.3, 72.1, 73.6, 73.6, 75.4};
    for (int i = 0; i < taken.length; i++) {
      road.arrives(
          i < came.length ? came[i] : taken[i] > 15 ? 89.3 : 96.9,
          road.at(ABSENT, taken[i], meters[i]));
    }
    assertThat(road.visited()).containsExactly("yard");
  }

  static boolean keepsItsClock(long seed) {
    return play(seed).stream()
        .allMatch(exit -> exit.epoch() == 0 && exit.dwellMillis() <= 1_000L * SECONDS);
  }

  static List<Alert> play(long seed) {
    Random random = new Random(Digest.mix(seed, 3));
    Road road = new Road();
    road.trip.strict();
    for (int stop = 0; stop < 4; stop++) {
      road.zone("z" + stop, 300.0 * stop - 80, 300.0 * stop + 80, ZoneRules.DEFAULT);
    }
    send(road, delay(drive(road, random), random), random);
    return road.alerts(Alert.Type.EXIT);
  }

  private static List<Position> drive(Road road, Random random) {
    List<Position> track = new ArrayList<>();
    double meters = 300.0 * random.nextInt(4);
    double goal = meters;
    double mps = 0;
    for (int second = 0; second < SECONDS; second++) {
      goal = meters == goal && random.nextInt(8) == 0 ? 300.0 * random.nextInt(4) : goal;
      double left = Math.abs(goal - meters);
      mps = Math.min(Math.min(mps + 4, 28), Math.sqrt(8 * left));
      meters = mps >= left ? goal : meters + Math.copySign(mps, goal - meters);
      track.add(road.at(ABSENT, second, meters));
    }
    return track;
  }

  /// What is ready to be sent in each second.
  private static List<List<Position>> delay(List<Position> track, Random random) {
    List<List<Position>> ready =
        Stream.<List<Position>>generate(ArrayList::new).limit(SECONDS).toList();
    for (int second = 0; second < SECONDS; ) {
      boolean late = second > 20 && second < SECONDS - 40 && random.nextInt(20) == 0;
      int end = second + (late ? new int[] {1, 1, 2, 5, 5, 14}[random.nextInt(6)] : 1);
      int at = late ? end + random.nextInt(1, 20) : second;
      ready.get(at).addAll(track.subList(second, end));
      if (late && random.nextInt(4) == 0) {
        ready.get(at + 2).addAll(track.subList(second, end));
      }
      second = end;
    }
    return ready;
  }

  private static void send(Road road, List<List<Position>> ready, Random random) {
    double now = 0;
    for (int second = 0; second < SECONDS; now += 0.1) {
      now = Math.max(now, second + 0.05);
      List<Position> request = new ArrayList<>();
      while (second < SECONDS && second <= now) {
        request.addAll(ready.get(second++));
      }
      if (now > 55 && now < 130 && random.nextDouble() < 0.3) {
        for (int tries = random.nextInt(-1, 3); tries > 0; tries--) {
          now += random.nextDouble(6);
          post(road, now, request);
        }
        now += random.nextDouble(12);
      }
      post(road, now, request);
    }
  }

  private static void post(Road road, double second, List<Position> request) {
    request.forEach(position -> road.arrives(second, position));
  }
}
