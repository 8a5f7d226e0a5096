package dev.waypost.e2e;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/// What one operator does at each second of a run, drawn from a seed. Its trucks go to and fro on
/// one road, so a place is a number of metres. Every clock is right and every position arrives in
/// the end, so the visits must be those of a twin that knew everything in time.
final class Itinerary {
  private static final int TRUCKS = 40;
  private static final int STOPS = 4;
  private static final int METERS_APART = 300;
  private static final int MOST_SECONDS_LATE = 20;

  record Fix(String device, int second, boolean numbered, double meters) {}

  sealed interface Act {}

  record Send(List<Fix> fixes, boolean asHistory) implements Act {}

  /// A revision that governs the positions after the second `from`.
  ///
  /// @param onlyDevice if it is not empty, this is a job zone that ends after the second `until`
  record Edit(String zone, double meters, int radius, int from, String onlyDevice, int until)
      implements Act {
    Edit(String zone, double meters, int radius, int from) {
      this(zone, meters, radius, from, "", 0);
    }
  }

  record Recompute(int from, int to) implements Act {}

  record Erase(String device, int from, int to) implements Act {}

  record Retire(String device) implements Act {}

  /// The only zone whose edits are dated back.
  static final String REDRAWN = "redrawn";

  final int seconds;

  /// Each device's, in order.
  final List<Fix> fixes = new ArrayList<>();

  /// The devices that send each position as they take it, to the end.
  final List<String> punctual = new ArrayList<>();

  private final List<List<Fix>> live = new ArrayList<>();
  private final List<List<Act>> acts = new ArrayList<>();
  private final Random random;

  Itinerary(long seed, int seconds) {
    this.seconds = seconds;
    random = new Random(seed);
    for (int second = 0; second < seconds; second++) {
      live.add(new ArrayList<>());
      acts.add(new ArrayList<>());
    }
    drawZones();
    bloatTheCatalog();
    IntStream.range(0, TRUCKS).forEach(this::addTruck);
    importHistory();
    for (int second = 0; second < seconds; second++) {
      at(second, new Send(live.get(second), false));
    }
  }

  List<Act> at(int second) {
    return acts.get(second);
  }

  private void at(int second, Act act) {
    acts.get(Math.min(second, seconds - 1)).add(act);
  }

  <T extends Act> List<T> all(Class<T> kind) {
    return only(kind, acts.stream().flatMap(List::stream).toList());
  }

  static <T extends Act> List<T> only(Class<T> kind, List<Act> acts) {
    return acts.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  private void drawZones() {
    at(0, new Edit("town", 1.5 * METERS_APART, METERS_APART, -60));
    for (int stop = 0; stop < STOPS; stop++) {
      for (int second = 0; second < seconds - 10; second += random.nextInt(8, 30)) {
        double meters = stop * METERS_APART + random.nextInt(-70, 70);
        at(second, new Edit("stop-" + stop, meters, 80, second == 0 ? -60 : second + 2));
      }
    }
    at(0, new Edit(REDRAWN, 0, 120, -60));
    for (int second = 25; second < seconds - 20; second += random.nextInt(25, 40)) {
      at(second, new Edit(REDRAWN, anyStop(), 120, second - random.nextInt(3, 15)));
      at(second + 10, new Recompute(second - 20, second + 10));
    }
    for (int second = 1; second < seconds - 40; second++) {
      String truck = "truck-" + random.nextInt(TRUCKS);
      int until = second + random.nextInt(8, 30);
      at(second, new Edit("job-" + second, anyStop(), 150, second + 2, truck, until));
    }
  }

  /// Each burst makes a compaction worth while, once retention has passed it.
  private void bloatTheCatalog() {
    for (int second : List.of(0, 1, 2, 3, 4, 5, 35, 36, 37, 70)) {
      for (int zone = 0; zone < 200; zone++) {
        at(second, new Edit("far-" + zone, 10_000 + 100 * zone + second, 50, second));
      }
    }
  }

  private void addTruck(int number) {
    String truck = "truck-" + number;
    boolean retires = number % 7 == 3;
    int end = retires ? random.nextInt(20, seconds - 1) : seconds;
    List<Fix> track = drive(truck, number % 3 > 0, 0, end, number == 0 ? seconds - 30 : 0);
    if (number % 4 == 0) {
      track.forEach(fix -> live.get(fix.second()).add(fix));
    } else {
      sendSomeLate(track);
    }
    if (retires) {
      at(end, new Retire(truck));
    } else if (number % 5 == 1) {
      int second = random.nextInt(40, seconds - 10);
      int to = second - random.nextInt(1, 20);
      at(second, new Erase(truck, to - random.nextInt(2, 15), to));
    } else if (number % 4 == 0) {
      punctual.add(truck);
    }
  }

  private void sendSomeLate(List<Fix> track) {
    for (int next = 0; next < track.size(); ) {
      if (next > 8 && next < track.size() - 25 && random.nextInt(25) == 0) {
        int end = next + random.nextInt(1, 16);
        List<Fix> held = new ArrayList<>(track.subList(next, end));
        if (held.getFirst().numbered() && random.nextBoolean()) {
          Collections.shuffle(held, random);
        }
        at(end + random.nextInt(1, MOST_SECONDS_LATE), new Send(held, false));
        if (random.nextInt(4) == 0) {
          at(end + MOST_SECONDS_LATE, new Send(held, random.nextBoolean()));
        }
        next = end;
      }
      live.get(next).add(track.get(next));
      next++;
    }
  }

  /// Of vans that are never live.
  private void importHistory() {
    for (int second = 45; second < seconds; second += random.nextInt(30, 50)) {
      List<Fix> track = drive("van-" + second, false, second - 30, second - 1, 0);
      Collections.shuffle(track, random);
      at(second, new Send(track, true));
      at(second, new Recompute(second - 31, second));
    }
  }

  private List<Fix> drive(String device, boolean numbered, int from, int to, int parkedUntil) {
    List<Fix> track = new ArrayList<>();
    double meters = anyStop();
    double goal = meters;
    double speed = 0;
    for (int second = from; second < to; second++) {
      if (meters == goal && second >= parkedUntil && random.nextInt(8) == 0) {
        goal = anyStop();
      }
      double left = Math.abs(goal - meters);
      speed = Math.min(Math.min(speed + 4, 28), Math.sqrt(8 * left));
      meters = speed >= left ? goal : meters + Math.copySign(speed, goal - meters);
      track.add(new Fix(device, second, numbered, meters + random.nextGaussian(0, 1.5)));
    }
    fixes.addAll(track);
    return track;
  }

  private int anyStop() {
    return METERS_APART * random.nextInt(STOPS);
  }
}
