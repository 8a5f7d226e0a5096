package dev.waypost.engine;

import static dev.waypost.engine.tick.Limits.DAY;
import static dev.waypost.engine.tick.Limits.HOUR;
import static dev.waypost.engine.tick.Limits.MINUTE;
import static dev.waypost.engine.tick.Limits.SECOND;
import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.state.Digest;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/// A seeded drive with stops, by a tracker with the habits that real ones have. Nothing is lost,
/// and everything comes within its wait. A [Journey] has more faults, but never stops or hurries.
final class Workday {
  private static final int POSITIONS = 110;

  /// So many positions at either end are free of outages and faults.
  private static final int CALM = 25;

  enum Count {
    BY_ONE,
    BY_TEN,
    /// Other messages share the counter.
    SKIPPING,
    NONE
  }

  enum Time {
    MILLIS,
    SECONDS,
    MINUTES,
    NONE
  }

  enum Outage {
    NONE,
    BACKLOG_FIRST,
    LIVE_FIRST
  }

  enum Fault {
    NONE,
    REBOOT,
    /// The clock is wrong for a few positions, or for good.
    CLOCK,
    REBOOT_AND_CLOCK,
    /// An earlier position comes again with another place.
    DIFFERING_COPY
  }

  record Request(long arrivalMillis, List<Position> positions) {}

  private record Taken(long millis, Position position) {}

  final Fault fault;
  final Count count;
  final Time time;
  final Outage outage;
  final Journey.Order order;
  final long intervalMillis;
  final int batch;
  final boolean uneven;
  final boolean holdsPlace;
  final boolean repeats;

  /// How many times longer its interval is while it stands.
  final int rest;

  /// Where it has been, in order. No two are within a metre of each other.
  final List<Trip.Place> places = new ArrayList<>();

  /// Where only differing copies put it.
  final List<Trip.Place> falsePlaces = new ArrayList<>();

  /// The places of too few positions to show a new clock, and with no `seq` to put them in order.
  final List<Integer> unplaced = new ArrayList<>();

  /// In order of arrival.
  final List<Request> requests = new ArrayList<>();

  private final List<Taken> taken = new ArrayList<>();
  private final Random random;
  private final int faultAt;
  private final int wrongTimes;
  private final long errorMillis;

  Workday(long seed, Fault fault) {
    this.fault = fault;
    random = new Random(Digest.mix(seed, 2));
    count =
        random.nextBoolean() && !reboots()
            ? Count.NONE
            : pick(Count.BY_ONE, Count.BY_ONE, Count.BY_ONE, Count.BY_TEN, Count.SKIPPING);
    time =
        count == Count.NONE || missesTime() || random.nextInt(3) > 0
            ? pick(Time.MILLIS, Time.SECONDS)
            : pick(Time.MINUTES, Time.NONE);
    intervalMillis =
        count == Count.NONE && time == Time.SECONDS
            ? pick(1_000, 2_000, 5_000, 10_000, 30_000)
            : pick(200, 1_000, 2_000, 5_000, 5_000, 10_000, 30_000);
    uneven = random.nextBoolean();
    holdsPlace = random.nextBoolean();
    rest = pick(1, 1, 4, 12);
    batch = random.nextBoolean() ? 1 : random.nextInt(2, 13);
    order = random.nextBoolean() ? Journey.Order.OLDEST_FIRST : pick(Journey.Order.values());
    outage = fault == Fault.NONE ? pick(Outage.values()) : Outage.NONE;
    repeats = random.nextInt(3) == 0;
    faultAt = random.nextInt(CALM, POSITIONS - CALM);
    wrongTimes = pick(1, 1, 2, 3, 4, 8, POSITIONS);
    errorMillis = pick(HOUR, 2 * HOUR, DAY) * pick(1, -1);
    drive();
    send();
    requests.sort(Comparator.comparingLong(Request::arrivalMillis));
  }

  /// From its first position to its last. One with no time counts from when it arrives.
  long lengthMillis() {
    return taken.getLast().millis
        - (time == Time.NONE ? requests.getFirst().arrivalMillis : taken.getFirst().millis);
  }

  /// The times by its clock at which it was at one of its places.
  List<Long> timesAt(int number) {
    Position there = Trip.at(places.get(number), 0, 0);
    return taken.stream()
        .map(Taken::position)
        .filter(each -> each.latE7() == there.latE7() && each.lonE7() == there.lonE7())
        .map(each -> each.timeMillis() == ABSENT ? arrivalOf(each) : each.timeMillis())
        .toList();
  }

  private long arrivalOf(Position position) {
    return requests.stream()
        .filter(request -> request.positions.contains(position))
        .findFirst()
        .orElseThrow()
        .arrivalMillis;
  }

  private boolean reboots() {
    return fault == Fault.REBOOT || fault == Fault.REBOOT_AND_CLOCK;
  }

  private boolean missesTime() {
    return fault == Fault.CLOCK || fault == Fault.REBOOT_AND_CLOCK;
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private void drive() {
    Van van = new Van(random);
    long now = Trip.START_MILLIS + random.nextLong(MINUTE);
    long seq = pick(1, 1_000 + random.nextInt(50_000));
    int standsFor = pick(0, 12);
    boolean stood = false;
    for (int i = 0; i < POSITIONS; i++) {
      boolean stops = standsFor > 0 && i < POSITIONS - 10;
      long step = nextStep(stood);
      now += step;
      boolean moved = van.go(step, stops);
      stood = stops && !moved;
      standsFor = stood ? standsFor - 1 : random.nextInt(25) == 0 ? pick(3, 7, 12) : standsFor;
      if (places.isEmpty() || moved || !holdsPlace) {
        places.add(van.measure(places));
      }
      seq = i == faultAt && reboots() ? 1 : seq;
      boolean wrong = missesTime() && i >= faultAt && i < faultAt + wrongTimes;
      if (wrong && wrongTimes < 5 && count == Count.NONE) {
        unplaced.add(places.size() - 1);
      }
      long shown = shown(now + (wrong ? errorMillis : 0));
      taken.add(
          new Taken(now, Trip.at(places.getLast(), count == Count.NONE ? ABSENT : seq, shown)));
      seq += count == Count.BY_TEN ? 10 : count == Count.SKIPPING ? random.nextInt(1, 5) : 1;
    }
  }

  private long nextStep(boolean stands) {
    long millis = intervalMillis * (stands ? rest : 1);
    millis = Math.round(millis * (uneven ? random.nextDouble(0.2, 2.4) : 1));
    return count == Count.NONE && time == Time.SECONDS ? Math.max(SECOND, millis) : millis;
  }

  private long shown(long millis) {
    return switch (time) {
      case MILLIS -> millis;
      case SECONDS -> millis / SECOND * SECOND;
      case MINUTES -> millis / MINUTE * MINUTE;
      case NONE -> ABSENT;
    };
  }

  private void send() {
    boolean cut = outage != Outage.NONE;
    for (int from = 0; from < POSITIONS; ) {
      int stored = cut && from >= faultAt - 15 ? random.nextInt(2, 20) : 0;
      cut &= stored == 0;
      int to = Math.min(POSITIONS, from + stored + batch);
      long millis = taken.get(to - 1).millis + 100;
      if (stored > 0) {
        post(millis + (outage == Outage.LIVE_FIRST ? pick(100, 500, 2_000) : 0), from, stored);
      }
      post(millis, from + stored, to - from - stored);
      if (repeats && stored == 0 && to > 10 && random.nextInt(12) < Math.min(batch, 4)) {
        repeat(millis, to);
      }
      if (fault == Fault.DIFFERING_COPY && from <= faultAt && faultAt < to) {
        misquote(millis, taken.get(to - random.nextInt(1, 20)).position);
      }
      from = to;
    }
  }

  private void post(long millis, int from, int size) {
    List<Position> rows = new ArrayList<>();
    taken.subList(from, from + size).forEach(each -> rows.add(each.position));
    switch (order) {
      case NEWEST_FIRST -> Collections.reverse(rows);
      case SHUFFLED -> Collections.shuffle(rows, random);
      case OLDEST_FIRST -> {}
    }
    requests.add(new Request(millis, rows));
  }

  /// Sends the last request again, or a few of the last ten positions.
  private void repeat(long millis, int to) {
    if (random.nextBoolean()) {
      requests.add(new Request(millis + random.nextLong(5_000), requests.getLast().positions));
      return;
    }
    for (int i = to - random.nextInt(1, 11); i < to; i += random.nextInt(1, 8)) {
      post(millis + (i - to + 11) * pick(10, 200), i, 1);
    }
  }

  private void misquote(long millis, Position original) {
    Trip.Place place = new Trip.Place(original.lonE7() / 1e7, original.latE7() / 1e7 + 0.002);
    falsePlaces.add(place);
    Position copy = Trip.at(place, original.seq(), original.timeMillis());
    requests.add(new Request(millis + random.nextLong(intervalMillis), List.of(copy)));
  }

  @Override
  public String toString() {
    return "count %s, time %s, every %d ms%s, rest %d%s, batch %d %s, outage %s%s, fault %s at %d%s"
        .formatted(
            count,
            time,
            intervalMillis,
            uneven ? " uneven" : "",
            rest,
            holdsPlace ? " holding" : "",
            batch,
            order,
            outage,
            repeats ? ", repeats" : "",
            fault,
            faultAt,
            missesTime() ? " by %d h for %d".formatted(errorMillis / HOUR, wrongTimes) : "");
  }
}
