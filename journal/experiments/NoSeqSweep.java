package dev.waypost.engine;

import dev.waypost.model.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;

/// Counts the sound trips with no `seq` that get a stretch named. Run it with the engine's test
/// classes: `NoSeqSweep TRIPS`.
public class NoSeqSweep {
  record Request(long millis, List<Position> rows) {}

  public static void main(String[] args) {
    for (String kind : List.of("gaps", "repeats")) {
      long[] named =
          LongStream.range(0, Long.parseLong(args[0]))
              .parallel()
              .filter(seed -> isNamed(seed, kind.equals("gaps")))
              .toArray();
      System.out.println(kind + ": " + named.length + " named, such as " + LongStream.of(named).limit(8).boxed().toList());
    }
  }

  static boolean isNamed(long seed, boolean gaps) {
    Trip trip = Trip.nearA();
    for (Request request : requests(seed, gaps)) {
      while (trip.wallMillis < Trip.START_MILLIS + request.millis) {
        trip.pass(Duration.ofMillis(200));
      }
      trip.send(request.rows);
    }
    return !trip.seconds(100).seconds(100).engine.outcome().guesses().isEmpty();
  }

  /// With `gaps`, stalls come soon after each other and their backlogs are late. Otherwise one
  /// request in eight comes twice, and outages have no backlog.
  static List<Request> requests(long seed, boolean gaps) {
    Random random = new Random(seed * 7919);
    List<Position> track = new ArrayList<>();
    double meters = 0;
    double speed = 0;
    for (int second = 0; second < 240; second++) {
      speed = random.nextInt(30) == 0 ? (random.nextInt(3) - 1) * 25 : speed;
      meters += speed;
      Trip.Place place = Trip.OUT.east(meters + 2 * random.nextGaussian());
      track.add(Trip.at(place, Position.ABSENT, Trip.START_MILLIS + 1_000L * second));
    }
    List<Request> requests = new ArrayList<>();
    boolean stalled = false;
    for (int next = 0; next < 190; ) {
      stalled = !stalled && next > 9 && random.nextInt(gaps ? 2 : 25) == 0;
      int count = stalled ? 5 + random.nextInt(gaps ? 10 : 45) : gaps || random.nextInt(4) > 0 ? 1 : 2;
      List<Position> rows = track.subList(next, next += count);
      long millis = 1_000L * next + 200;
      if (!stalled) {
        requests.add(new Request(millis, rows));
        if (!gaps && random.nextInt(8) == 0) {
          requests.add(new Request(millis + 200 * random.nextInt(5, 15), rows));
        }
      } else if (gaps) {
        requests.add(new Request(millis + 1_000 * random.nextInt(4, 14), rows));
      }
    }
    requests.sort(Comparator.comparingLong(Request::millis));
    return requests;
  }
}
