package dev.waypost.engine;

import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// A seeded square of the earth, whose operators have zones of every kind and keep changing them.
final class Town {
  static final int OPERATORS = 4;

  final Random random;
  final double south;
  final double west;
  final double degrees;
  final int devices;
  private final int zones;
  private final double editChance;

  Town(Random random) {
    this.random = random;
    int corner = random.nextInt(5);
    south = new double[] {52, 52, -0.005, 60, 89.97}[corner];
    west = new double[] {21, 21, -0.005, 179.995, 10}[corner];
    degrees = any(0.001, 0.004, 0.015, 0.05);
    devices = any(24, 24, 60);
    zones = any(12, 60, 200);
    editChance = any(0.0, 0.02, 0.2, 0.5);
  }

  static String operator(int number) {
    return "o" + number % OPERATORS;
  }

  /// Some are too long for a device's row.
  static String device(int number) {
    return "v".repeat(1 + number % 30) + number;
  }

  static double wrapped(double lon) {
    return lon > 180 ? lon - 360 : lon < -180 ? lon + 360 : lon;
  }

  boolean chance(double share) {
    return random.nextDouble() < share;
  }

  @SafeVarargs
  final <T> T any(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  List<Zone> firstZones() {
    return IntStream.range(0, zones).mapToObj(this::zone).toList();
  }

  /// What its operators change just before this time, which is often nothing.
  Consumer<CatalogWriter> edits(long nowMillis) {
    List<Consumer<CatalogWriter>> all = new ArrayList<>();
    if (chance(editChance)) {
      List<Zone> revised =
          random
              .ints(any(1, 1, 20), 0, zones)
              .distinct()
              .mapToObj(number -> revision(number, nowMillis))
              .toList();
      all.add(catalog -> catalog.edit(nowMillis - 100, revised));
    }
    if (chance(0.02)) {
      var settings =
          new OperatorSettings(
              operator(random.nextInt(1, OPERATORS)),
              chance(0.2),
              any(0, 0, 90, 4_500),
              any(0L, 0L, 30_000L, 120_000L),
              any(60_000L, 10_000L));
      all.add(catalog -> catalog.configure(nowMillis - 50, settings));
    }
    return catalog -> all.forEach(edit -> edit.accept(catalog));
  }

  private Zone revision(int number, long nowMillis) {
    if (chance(0.15)) {
      return Zone.deletion(operator(number), "z" + number);
    }
    Zone zone = zone(number);
    zone = chance(0.3) ? zone.withEffectiveAt(nowMillis + random.nextInt(-100_000, 60_000)) : zone;
    return chance(0.1)
        ? zone.withEffectiveUntil(nowMillis + random.nextInt(61_000, 200_000))
        : zone;
  }

  private Zone zone(int number) {
    Shape circle =
        Shape.circle(
            wrapped(west + random.nextDouble(degrees)),
            Math.min(89.99, south + random.nextDouble(degrees)),
            Math.exp(random.nextDouble(1.5, 6.8)));
    ZoneRules rules = ZoneRules.DEFAULT.withCrossings(chance(0.2));
    if (chance(0.4)) {
      rules =
          rules
              .withLingerMillis(any(0L, 10_000L, 60_000L, 300_000L))
              .withLingerWhenSilent(chance(0.5));
    }
    if (chance(0.1)) {
      rules = rules.withExitMarginMeters(any(0.0, 60.0));
    }
    if (number % OPERATORS == 1 && chance(0.2)) {
      rules = rules.withSpeedingAboveMps(5);
    }
    if (number % OPERATORS == 2 && chance(0.2)) {
      rules = rules.withSilentAfterMillis(any(20_000L, 90_000L));
    }
    if (chance(0.15)) {
      Stream<String> named = random.ints(30, 0, devices).mapToObj(Town::device);
      rules = rules.withOnlyDevices(named.distinct().sorted().toList());
    }
    return Zone.of(operator(number), "z" + number, circle).withRules(rules);
  }
}
