package dev.waypost.engine;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.engine.state.Digest;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/// A seeded day in a small yard: overlapping zones that are edited, and noisy devices on bad links.
/// Everything happens at whole seconds.
final class Story {
  /// What may happen besides losses, delays, repeats and outages.
  enum Trouble {
    /// Counters wrap, a few times are hours ahead, and positions come after their waits.
    LATENESS,
    /// Counters wrap and restart, all edits are dated, and nothing is lost for good.
    RESTARTS,
    /// All of those, and senders get `seq`, `time`, `epoch` and `floor` wrong or leave them out.
    NONSENSE,
    /// The same, and with the least and greatest values that a row may hold.
    EXTREMES;

    boolean isGarbled() {
      return this == NONSENSE || this == EXTREMES;
    }
  }

  /// A position with its true place in its device's life, and the second at which it arrives.
  ///
  /// @param wildMillis how far ahead of the truth the time is that it is sent with
  record Arrival(Position position, long index, long epoch, int second, long wildMillis) {
    Arrival(Position position, long index, long epoch, int second) {
      this(position, index, epoch, second, 0);
    }

    Position sent() {
      return wildMillis == 0
          ? position
          : Trip.with(position, position.seq(), position.timeMillis() + wildMillis);
    }
  }

  record Edit(Zone zone, int second) {}

  static final long START_MILLIS = Trip.START_MILLIS;
  static final List<String> OPERATORS = List.of("filtered", "strict");
  static final int SECONDS = 900;

  private static final double YARD_METERS = 600;
  private static final double[] DOCK = {300, 300};
  private static final int ZONES = 10;
  private static final int DEVICES = 5;

  final List<Arrival> arrivals = new ArrayList<>();
  final List<Edit> edits = new ArrayList<>();
  int silentAfterSeconds;
  private final Random random;
  private final Trouble trouble;

  Story(long seed, Trouble trouble) {
    this.random = new Random(seed);
    this.trouble = trouble;
    for (String operator : OPERATORS) {
      for (int zone = 0; zone < ZONES; zone++) {
        history(operator, "z" + zone);
      }
      for (int device = 0; device < DEVICES; device++) {
        life(operator, name(device));
      }
    }
    arrivals.sort(Comparator.comparingInt(Arrival::second));
    edits.sort(Comparator.comparingInt(Edit::second));
  }

  private static String name(int device) {
    return device == 0 ? "a-device-with-a-rather-long-name" : "d" + device;
  }

  /// Gives `only_devices` to all the shapes of most zones, and to some of the others'.
  Story withJobs() {
    Map<List<String>, Double> shares = new HashMap<>();
    edits.replaceAll(
        edit -> {
          Zone zone = edit.zone;
          double share =
              shares.computeIfAbsent(
                  List.of(zone.operator(), zone.id()), _ -> chance(0.75) ? 1 : 0.5);
          List<String> devices =
              IntStream.range(0, DEVICES).filter(_ -> chance(0.6)).mapToObj(Story::name).toList();
          return chance(share)
              ? new Edit(zone.withRules(zone.rules().withOnlyDevices(devices)), edit.second)
              : edit;
        });
    return this;
  }

  /// Has both operators watch for silence, and gives most shapes a speed limit.
  Story withLimits() {
    silentAfterSeconds = 5 + random.nextInt(60);
    edits.replaceAll(
        edit ->
            chance(0.7)
                ? new Edit(
                    edit.zone.withRules(
                        edit.zone.rules().withSpeedingAboveMps(1 + random.nextInt(8))),
                    edit.second)
                : edit);
    return this;
  }

  /// The same, and gives half of the shapes a limit on silence of their own.
  Story withZoneLimits() {
    withLimits()
        .edits
        .replaceAll(
            edit ->
                chance(0.5)
                    ? new Edit(
                        edit.zone.withRules(
                            edit.zone.rules().withSilentAfterMillis(1_000L * random.nextInt(30))),
                        edit.second)
                    : edit);
    return this;
  }

  /// The seeds for a test: a few fixed ones, or `-Dseeds=N` from `-Dseed=S`.
  static LongStream seeds(int usual) {
    long first = Long.getLong("seed", 1);
    return LongStream.range(first, first + Integer.getInteger("seeds", usual));
  }

  static long millis(int second) {
    return START_MILLIS + second * 1_000L;
  }

  static int secondOf(long millis) {
    return (int) ((millis - millis(0)) / 1_000);
  }

  private boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  private void history(String operator, String id) {
    Zone zone = null;
    int second = chance(0.8) ? 0 : random.nextInt(SECONDS);
    while (second < SECONDS) {
      boolean exists = zone != null && !zone.deleted();
      zone = exists && chance(0.25) ? Zone.deletion(operator, id) : drawn(operator, id);
      boolean dated = trouble == Trouble.RESTARTS || chance(0.4);
      int effective = second + (dated ? random.nextInt(30) : 0);
      Zone edit = dated ? zone.withEffectiveAt(millis(effective)) : zone;
      edits.add(new Edit(edit, trouble == Trouble.RESTARTS ? 0 : second));
      second = effective + 1 + random.nextInt(chance(0.2) ? 6 : 2 * SECONDS);
    }
  }

  private Zone drawn(String operator, String id) {
    double x = random.nextDouble(YARD_METERS);
    double y = random.nextDouble(YARD_METERS);
    ZoneRules rules = ZoneRules.DEFAULT;
    Shape shape = Shape.circle(lon(x), lat(y), random.nextDouble(20, 300));
    if (chance(0.2)) {
      shape = Shape.circle(lon(DOCK[0] + random.nextGaussian() * 6), lat(DOCK[1]), 3);
    } else if (chance(0.6)) {
      double width = random.nextDouble(5, chance(0.5) ? 30 : 300);
      double height = random.nextDouble(50, 300);
      shape = Shape.box(lon(x - width), lat(y - height), lon(x + width), lat(y + height));
      rules = rules.withCrossings(chance(0.5));
    }
    rules = chance(0.6) ? rules.withLingerMillis(1_000L * random.nextInt(200)) : rules;
    rules = chance(0.2) ? rules.withExitMarginMeters(random.nextInt(60)) : rules;
    rules = rules.withLingerWhenSilent(trouble.isGarbled() && chance(0.3));
    return Zone.of(operator, id, shape).withRules(rules);
  }

  private static double lon(double meters) {
    return 10 + meters / 71_700;
  }

  private static double lat(double meters) {
    return 50 + meters / 111_200;
  }

  private void life(String operator, String device) {
    int interval = new int[] {1, 2, 5, 5, 12, 30}[random.nextInt(6)];
    int count = (chance(0.3) ? random.nextInt(SECONDS) : SECONDS) / interval;
    boolean restarts = trouble != Trouble.LATENESS && chance(0.4);
    long first = restarts ? 5_000 : chance(0.3) ? 65_536 - random.nextInt(20, 60) : 1;
    int restartAt = restarts ? random.nextInt(20, 60) : Integer.MAX_VALUE;
    double[] place = {random.nextDouble(YARD_METERS), random.nextDouble(YARD_METERS)};
    double[] target = place.clone();
    int parkedFor = 0;
    int sender = trouble.isGarbled() ? random.nextInt(6) : 0;
    List<Arrival> taken = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      double left = Math.hypot(target[0] - place[0], target[1] - place[1]);
      double part = Math.min(1, 12.0 * interval / Math.max(left, 1e-9));
      place[0] += part * (target[0] - place[0]);
      place[1] += part * (target[1] - place[1]);
      if (part == 1 && (parkedFor -= interval) < 0) {
        target = new double[] {random.nextDouble(YARD_METERS), random.nextDouble(YARD_METERS)};
        target = chance(0.3) ? DOCK : target;
        parkedFor = random.nextInt(300);
      }
      double noise = chance(0.02) ? 80 : 4;
      double lon = lon(place[0] + noise * random.nextGaussian());
      double lat = lat(place[1] + noise * random.nextGaussian());
      boolean blind = chance(0.01);
      boolean restarted = i >= restartAt && count - restartAt >= 10;
      long seq = restarted ? i - restartAt : (first + i) % 65_536;
      long epoch = restarted ? 1 : (first + i) / 65_536;
      int second = 1 + i * interval;
      Position position =
          Position.of(operator, device, seq, millis(second), blind ? 0 : lat, blind ? 0 : lon);
      taken.add(new Arrival(garbled(position, epoch, sender), first + i, epoch, second));
    }
    int from = arrivals.size();
    deliver(taken, interval);
    if (trouble == Trouble.LATENESS) {
      addWildTimes(taken, arrivals.subList(from, arrivals.size()));
    }
  }

  /// Puts them among positions that come on time, where the true time can be told. Not just after
  /// an undated edit, which a wild time meets without meeting the dated ones before it.
  private void addWildTimes(List<Arrival> taken, List<Arrival> delivered) {
    for (int i = 10; i + 1 < taken.size(); i += 23) {
      Arrival wild = taken.get(i);
      if (delivered.containsAll(taken.subList(i - 5, i + 2))
          && wild.epoch == taken.get(i - 5).epoch
          && !hasUndatedEdit(wild.position.operator(), taken.get(i - 2).second, wild.second)) {
        long millis = (1 + i % 19) * 3_600_000L;
        delivered.replaceAll(
            each ->
                each.index == wild.index
                    ? new Arrival(each.position, each.index, each.epoch, each.second, millis)
                    : each);
      }
    }
  }

  private boolean hasUndatedEdit(String operator, int afterSecond, int toSecond) {
    return edits.stream()
        .filter(
            edit -> edit.zone.operator().equals(operator) && edit.zone.effectiveAtMillis() == null)
        .anyMatch(edit -> edit.second > afterSecond && edit.second <= toSecond);
  }

  private Position garbled(Position p, long epoch, int sender) {
    if (!trouble.isGarbled()) {
      return p;
    }
    if (trouble == Trouble.EXTREMES && chance(sender % 2 == 0 ? 0.05 : 0.5)) {
      // Mostly the same choices for a few positions in a row, so that the engine follows them.
      return extreme(p, chance(0.3) ? random : new Random(Digest.mix(p.seq() / 8, edits.size())));
    }
    long[] jumps = {40, 1_000, 1_000_000, 3_600_000, 700_000_000_000L};
    long jump = jumps[random.nextInt(jumps.length)] * (chance(0.5) ? 1 : -1);
    long seq = chance(0.02) ? Math.max(0, p.seq() + jump) : p.seq();
    long time = p.timeMillis() + (chance(0.03) ? jump : 0);
    time -= sender == 4 && p.seq() % 200 > 100 ? 3_600_000 : 0;
    Position sent =
        Trip.with(
            p,
            sender == 1 || (sender == 5 && chance(0.1)) ? ABSENT : seq,
            sender == 2 ? ABSENT : time);
    sent = sender == 3 && chance(0.98) ? sent.withEpoch(chance(0.01) ? 99 : epoch + 3) : sent;
    return chance(0.02) ? sent.withFloor(Math.max(0, seq - random.nextInt(-2, 9))) : sent;
  }

  private static Position extreme(Position p, Random dice) {
    long lastSeq = (1L << 53) - 1;
    long lastMillis = 253_402_300_799_999L;
    long since = p.timeMillis() - START_MILLIS;
    long seq =
        oftenOr(dice, p.seq(), 0, 65_535, 1L << 32, lastSeq, lastSeq - 70_000 + p.seq(), ABSENT);
    long millis =
        oftenOr(dice, p.timeMillis(), -1, lastMillis, since - lastMillis, since - 500_000, ABSENT);
    return new Position(
        p.operator(),
        p.device(),
        oftenOr(dice, ABSENT, 0, 1, Integer.MAX_VALUE - 1, Integer.MAX_VALUE),
        seq == ABSENT && millis == ABSENT ? 5 : seq,
        millis,
        (int) oftenOr(dice, p.latE7(), 900_000_000, -900_000_000, 0, 1),
        (int) oftenOr(dice, p.lonE7(), 1_800_000_000, -1_800_000_000, 0, -1),
        (int) oftenOr(dice, Position.UNKNOWN, 1, 900, Integer.MAX_VALUE),
        (int) oftenOr(dice, Position.UNKNOWN, 0, 900, Integer.MAX_VALUE),
        oftenOr(dice, ABSENT, ABSENT, ABSENT, 0, lastSeq),
        ABSENT);
  }

  private static long oftenOr(Random dice, long usual, long... others) {
    return dice.nextInt(5) < 2 ? usual : others[dice.nextInt(others.length)];
  }

  /// The first few positions come in order, so that the counter is established.
  private void deliver(List<Arrival> taken, int interval) {
    boolean tardy = trouble != Trouble.RESTARTS;
    int i = 0;
    while (i < taken.size()) {
      if (i > 5 && chance(0.004 * interval)) {
        int end = Math.min(taken.size(), i + 1 + random.nextInt(4 + 150 / interval));
        replay(new ArrayList<>(taken.subList(i, end)), tardy);
        i = end;
        continue;
      }
      Arrival next = taken.get(i++);
      if (!(tardy && chance(0.02))) {
        arrive(next, next.second + (i > 5 && chance(0.05) ? random.nextInt(2 * interval + 3) : 0));
      }
      if (chance(0.03)) {
        arrive(next, next.second + random.nextInt(100));
      }
    }
  }

  private void replay(List<Arrival> backlog, boolean tardy) {
    double second = backlog.getLast().second + random.nextInt(tardy && chance(0.3) ? 150 : 20);
    switch (random.nextInt(3)) {
      case 0 -> Collections.reverse(backlog);
      case 1 -> Collections.shuffle(backlog, random);
      default -> {}
    }
    double pace = chance(0.5) ? 0.02 : 1.5;
    for (Arrival each : backlog) {
      second += pace;
      if (!(tardy && chance(0.01))) {
        arrive(each, (int) second);
      }
    }
  }

  private void arrive(Arrival taken, int second) {
    arrivals.add(new Arrival(taken.position, taken.index, taken.epoch, second));
  }
}
