package dev.waypost.legacy;

import static java.util.stream.Collectors.groupingBy;

import dev.waypost.engine.tick.Allowance;
import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.ZoneCatalog;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.legacy.Story.Arrival;
import dev.waypost.legacy.Story.Trouble;
import dev.waypost.model.Erasure;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// A [Story] as a shard's log, with stated accuracies and speeds, lost fixes and delays of ours.
/// What earlier releases made of these logs is on record, so they must not change.
final class Recital {
  static final int SEEDS = 48;

  /// The later seeds also retire devices, and have trackers whose counters and clocks go wrong.
  static final int SEEDS_SINCE_V2 = 96;

  /// Still later ones also allow each tick so little work that operators fall behind.
  static final int SEEDS_SINCE_V3 = 144;

  /// The next seeds also have job zones, limits on silence and speed, and erasures.
  static final int SEEDS_SINCE_V4 = 192;

  /// The last seeds also have a [Storm], and a [Surround] that answers their look-ups.
  static final int SEEDS_SINCE_V5 = 240;

  /// One entry of the log. Its orders are carried out before its tick.
  ///
  /// @param retired a position of the device to retire
  record Entry(
      Tick tick,
      byte[] rows,
      boolean reclassifies,
      @Nullable Position retired,
      @Nullable Erasure erasure) {}

  /// The story's zones, for one replica.
  final class Zones {
    private final CatalogWriter writer = CatalogWriter.inMemory(IndexOptions.DEFAULT);
    private int saved;

    Zones() {
      writer.configure(
          new OperatorSettings("strict", true, 0, seed < SEEDS_SINCE_V3 ? 0 : 20_000, 60_000));
    }

    /// Saves the edits up to a second, unless they are there already.
    ZoneCatalog at(int second) {
      for (int count = editsBy(second); saved < count; saved++) {
        Story.Edit edit = story.edits.get(saved);
        writer.edit(
            Story.millis(edit.second()),
            List.of(seed < SEEDS_SINCE_V3 ? edit.zone() : watched(edit.zone(), saved)));
      }
      return writer.catalog();
    }
  }

  /// A tick for each second of the story, then long ones.
  static final int TICKS = Story.SECONDS + 260;

  /// For some seeds, a tick at which the reading of a late backlog has been interrupted.
  private static final Map<Long, Integer> HALF_READ_TICKS =
      Map.of(97L, 340, 99L, 582, 103L, 285, 104L, 523, 107L, 325, 113L, 704, 123L, 813, 128L, 345);

  final long seed;
  private final Story story;
  private final Map<Integer, List<Arrival>> bySecond;

  Recital(long seed) {
    this.seed = seed;
    story = new Story(seed, Trouble.values()[(int) (seed % 4)]);
    List<Arrival> arrivals = story.arrivals.stream().map(this::dressed).toList();
    bySecond =
        (hasStorm() ? new Storm(seed).strike(arrivals) : arrivals)
            .stream().collect(groupingBy(Arrival::second));
  }

  boolean hasStorm() {
    return seed >= SEEDS_SINCE_V4;
  }

  /// The tick before which the checkpoint on record was taken.
  int checkpointTick() {
    if (hasStorm() && seed % 8 < 6) {
      return new Storm(seed).height();
    }
    return HALF_READ_TICKS.getOrDefault(seed, 100 + new Random(Story.mix(seed, 0)).nextInt(600));
  }

  private int editsBy(int second) {
    return (int) story.edits.stream().filter(edit -> edit.second() <= second).count();
  }

  Entry entry(int second) {
    long overtime = Math.max(0, second - Story.SECONDS - 30);
    boolean troubled = seed % 3 == 0;
    Tick tick =
        new Tick(
            Story.millis(second) + overtime * 399_000,
            overtime > 0 ? 400_000 : 1_000,
            1L + editsBy(second),
            troubled && second % 200 > 190
                ? Map.of("filtered", new Delay(700, 4_000, 2_000))
                : Map.of(),
            troubled && second % 300 > 280 ? Set.of(Tick.EVERYONE) : Set.of(),
            troubled
                ? new Tick.Portion(second % 3 * 40, second % 5 * 20L)
                : Tick.Portion.UNMETERED);
    boolean metered =
        seed >= SEEDS_SINCE_V2 && overtime == 0 && (seed < SEEDS_SINCE_V3 || seed % 5 == 4);
    PositionWriter rows = new PositionWriter();
    bySecond.getOrDefault(second, List.of()).forEach(arrival -> rows.add(arrival.sent()));
    return new Entry(
        metered ? tick.within(allowance()) : tick,
        rows.toByteArray(),
        second % 397 == 396,
        seed >= SEEDS && second % 173 == 172
            ? story.arrivals.get(second % story.arrivals.size()).position()
            : null,
        erasesAt(second) ? erasure(second) : null);
  }

  private boolean erasesAt(int second) {
    return seed >= SEEDS_SINCE_V3 && second % 211 == 210;
  }

  private Erasure erasure(int second) {
    Random dice = new Random(Story.mix(seed, second));
    Position of = story.arrivals.get(dice.nextInt(story.arrivals.size())).position();
    long from = Story.millis(dice.nextInt(second));
    long to = dice.nextBoolean() ? Long.MAX_VALUE : from + 60_000;
    return new Erasure("e" + second, of.operator(), of.device(), from, to, Story.millis(second));
  }

  private Zone watched(Zone zone, int number) {
    Random dice = new Random(Story.mix(seed, number));
    ZoneRules rules = zone.rules();
    List<String> devices = Story.NAMES.stream().filter(_ -> dice.nextBoolean()).toList();
    rules = dice.nextBoolean() ? rules.withOnlyDevices(devices) : rules;
    rules = dice.nextBoolean() ? rules.withSpeedingAboveMps(1 + dice.nextInt(12)) : rules;
    rules = dice.nextBoolean() ? rules.withSilentAfterMillis(1_000L * dice.nextInt(30)) : rules;
    return zone.deleted() ? zone : zone.withRules(rules);
  }

  private Allowance allowance() {
    return new Allowance(
        4 + seed % 5 * 4, seed % 2 == 0 ? Map.of("strict", 2) : Map.of(), Set.of());
  }

  private Arrival dressed(Arrival arrival) {
    Position p = arrival.position();
    Random dice = new Random(Story.mix(seed, arrival.index() / 4));
    if (p.device().equals("d1")) {
      p = p.withAccuracy(new int[] {3, 5, 8, 20, 60, 480}[dice.nextInt(6)]);
    } else if (p.device().equals("d2")) {
      p = p.withAccuracy(4).withSpeed(dice.nextInt(3) * 6);
    } else if (p.device().equals("d3") && dice.nextInt(12) == 0) {
      double lat = dice.nextBoolean() ? 50.0027 : 51;
      p = Position.of(p.operator(), p.device(), p.seq(), p.timeMillis(), lat, 10.0042);
    }
    if (seed >= SEEDS) {
      p = erratic(p, arrival.index());
    }
    return new Arrival(p, arrival.index(), arrival.epoch(), arrival.second(), arrival.wildMillis());
  }

  /// In spells of 25 positions, the counter or the clock is set back, or there is no fix.
  private Position erratic(Position p, long index) {
    int spell = new Random(Story.mix(seed + p.device().hashCode(), index / 25)).nextInt(10);
    long seq = spell == 0 && p.seq() != Position.ABSENT ? index % 25 : p.seq();
    long millis = spell == 1 && p.timeMillis() > 0 ? p.timeMillis() - 3_600_000 : p.timeMillis();
    Position moved =
        Position.of(p.operator(), p.device(), seq, millis, p.latE7() / 1e7, p.lonE7() / 1e7);
    return spell < 2 ? moved : spell == 2 && index % 25 < 4 ? p.withAccuracy(100_000) : p;
  }
}
