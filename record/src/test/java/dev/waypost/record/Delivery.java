package dev.waypost.record;

import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/// A position, and when it arrives.
record Delivery(Position position, long millis) {
  private static final long LATENCY_MILLIS = 150;
  private static final long[] CLOCK_ERRORS = {
    7_000, 3_600_000, 1_799_999_999_000L, 80_000_000_000_000L
  };
  private static final long[] LONGEST_DELAYS = {8_000, 100_000, 1_200_000, 7_200_000, 80_000_000};

  static List<Delivery> timely(List<Position> positions) {
    return positions.stream()
        .map(each -> new Delivery(each, each.timeMillis() + LATENCY_MILLIS))
        .toList();
  }

  /// The same, after the counter and the clock have gone wrong in a few places.
  static List<Delivery> garbled(List<Delivery> deliveries, Random random) {
    List<Delivery> all = new ArrayList<>(deliveries);
    for (int faults = random.nextInt(1, 4); faults > 0; faults--) {
      int from = random.nextInt(all.size());
      int to = Math.min(all.size(), from + new int[] {1, 6, 100, all.size()}[random.nextInt(4)]);
      long shift =
          (random.nextBoolean() ? 1 : -1) * CLOCK_ERRORS[random.nextInt(CLOCK_ERRORS.length)];
      int kind = random.nextInt(6);
      for (int i = from; i < to; i++) {
        Position was = all.get(i).position;
        boolean hasTime = was.timeMillis() != Position.ABSENT;
        long seq = was.seq() == Position.ABSENT || kind != 0 ? was.seq() : 7;
        long millis =
            switch (kind) {
              case 1 -> seq == Position.ABSENT ? was.timeMillis() : Position.ABSENT;
              case 2 -> Town.START_MILLIS;
              default -> hasTime && kind != 0 ? was.timeMillis() + shift : was.timeMillis();
            };
        Position is =
            kind == 3
                ? Position.of(was.operator(), was.device(), seq, millis, 0, 0)
                : Position.of(
                    was.operator(),
                    was.device(),
                    seq,
                    millis,
                    was.latE7() / 1e7,
                    was.lonE7() / 1e7);
        all.set(i, new Delivery(is, all.get(i).millis));
      }
    }
    return all;
  }

  /// One position in a thousand misses its wait by a few seconds.
  static List<Delivery> straggling(List<Position> positions, Random random) {
    return timely(positions).stream()
        .map(
            each ->
                random.nextInt(1000) > 0
                    ? each
                    : new Delivery(each.position, each.millis + random.nextInt(8_000, 30_000)))
        .toList();
  }

  /// Up to six positions come up to half a minute after the next, most of them while the truck is
  /// moving, and some close together.
  static List<Delivery> stragglingOnTheMove(List<Position> positions, Random random) {
    List<Delivery> all = new ArrayList<>(timely(positions));
    int left = random.nextInt(1, 7);
    for (int tries = 0, i = 0; left > 0 && tries < 200; tries++) {
      i =
          random.nextInt(4) == 0
              ? (i + random.nextInt(1, 4)) % (all.size() - 1)
              : random.nextInt(all.size() - 1);
      Position next = positions.get(i + 1);
      if (Math.abs(next.lonE7() - positions.get(i).lonE7()) > 700 || random.nextInt(20) == 0) {
        all.set(
            i, new Delivery(positions.get(i), next.timeMillis() + random.nextInt(3_500, 30_000)));
        left--;
      }
    }
    return all;
  }

  /// Half of them or more come in no order, a few a second, while the rest come live.
  static List<Delivery> shuffledFromTheStart(List<Position> positions, Random random) {
    List<Delivery> all = new ArrayList<>(timely(positions));
    int count = random.nextInt(all.size() / 2, all.size());
    Collections.shuffle(all.subList(0, count), random);
    long millis = positions.get(count).timeMillis() + random.nextInt(-3_000, 3_000);
    int paceMillis = random.nextInt(100, 200);
    for (int i = 0; i < count; i++) {
      all.set(i, new Delivery(all.get(i).position, millis += paceMillis));
    }
    return all;
  }

  /// The same positions after one to four mishaps, none of which delays any by 24 hours.
  static List<Delivery> troubled(List<Position> positions, Random random) {
    List<Delivery> all = new ArrayList<>(timely(positions));
    int count = positions.size();
    for (int mishaps = random.nextInt(1, 5); mishaps > 0; mishaps--) {
      int length =
          Math.min(count, 1 + random.nextInt(new int[] {1, 3, 30, 200, count}[random.nextInt(5)]));
      int from = random.nextInt(8) == 0 ? 0 : random.nextInt(count - length + 1);
      long delay = random.nextLong(3_500, LONGEST_DELAYS[random.nextInt(LONGEST_DELAYS.length)]);
      long resumes = positions.get(from + length - 1).timeMillis() + delay;
      List<Integer> order = new ArrayList<>();
      for (int i = from; i < from + length; i++) {
        order.add(i);
      }
      int kind = random.nextInt(7);
      switch (kind) {
        case 0 -> Collections.reverse(order);
        case 1 -> Collections.shuffle(order, random);
        case 2 -> order.removeIf(_ -> random.nextInt(4) > 0);
        case 3 -> {
          // Everything waits behind the stretch, and comes in order.
          for (int i = from + length; i < count && all.get(i).millis < resumes + 1000; i++) {
            order.add(i);
          }
        }
        default -> {}
      }
      long paceMillis = kind == 3 || random.nextBoolean() ? 0 : random.nextInt(1, 200);
      for (int i : order) {
        var late = new Delivery(positions.get(i), resumes += paceMillis);
        if (kind == 4) {
          all.add(late);
        } else {
          all.set(i, late);
        }
        if (kind == 5) {
          all.add(new Delivery(late.position, late.millis + random.nextInt(20_000)));
        }
      }
    }
    return all;
  }
}
