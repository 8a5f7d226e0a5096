package dev.waypost.engine;

import static java.util.stream.Collectors.groupingBy;

import dev.waypost.engine.Story.Arrival;
import dev.waypost.engine.Story.Trouble;
import dev.waypost.engine.state.Digest;
import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.model.Position;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;

/// A [Story] as a shard's log, with stated accuracies and speeds, lost fixes and delays of ours.
/// What earlier releases made of these logs is on record, so they must not change.
final class Recital {
  static final int SEEDS = 48;

  /// The later seeds also retire devices, and have trackers whose counters and clocks go wrong.
  static final int SEEDS_SINCE_V2 = 96;

  /// A tick for each second of the story, then long ones.
  static final int TICKS = Story.SECONDS + 260;

  final long seed;
  private final Story story;
  private final Map<Integer, List<Arrival>> bySecond;

  Recital(long seed) {
    this.seed = seed;
    story = new Story(seed, Trouble.values()[(int) (seed % 4)]);
    bySecond = story.arrivals.stream().map(this::dressed).collect(groupingBy(Arrival::second));
  }

  /// The tick before which the checkpoint on record was taken.
  int checkpointTick() {
    return 100 + new Random(Digest.mix(seed, 0)).nextInt(600);
  }

  Replica replica() {
    return new Replica(story, IndexOptions.DEFAULT);
  }

  void play(Replica replica, int from, int to, UnaryOperator<Tick> asLogged) {
    for (int second = from; second < to; second++) {
      long overtime = Math.max(0, second - Story.SECONDS - 30);
      long elapsed = overtime > 0 ? 400_000 : 1_000;
      boolean troubled = seed % 3 == 0;
      Tick tick =
          new Tick(
              Story.millis(second) + overtime * 399_000,
              elapsed,
              replica.versionAt(second),
              troubled && second % 200 > 190
                  ? Map.of("filtered", new Delay(700, 4_000, 2_000))
                  : Map.of(),
              troubled && second % 300 > 280 ? Set.of(Tick.EVERYONE) : Set.of(),
              troubled
                  ? new Tick.Portion(second % 3 * 40, second % 5 * 20L)
                  : Tick.Portion.UNMETERED);
      if (second % 397 == 396) {
        replica.engine.reclassify(null, tick.catalogVersion());
      }
      if (seed >= SEEDS && second % 173 == 172) {
        Position any = story.arrivals.get(second % story.arrivals.size()).position();
        replica.engine.retire(any.operator(), any.device());
      }
      replica.apply(asLogged.apply(tick), bySecond.getOrDefault(second, List.of()));
    }
  }

  private Arrival dressed(Arrival arrival) {
    Position p = arrival.position();
    Random dice = new Random(Digest.mix(seed, arrival.index() / 4));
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
    int spell = new Random(Digest.mix(seed + p.device().hashCode(), index / 25)).nextInt(10);
    long seq = spell == 0 && p.seq() != Position.ABSENT ? index % 25 : p.seq();
    long millis = spell == 1 && p.timeMillis() > 0 ? p.timeMillis() - Limits.HOUR : p.timeMillis();
    Position moved =
        Position.of(p.operator(), p.device(), seq, millis, p.latE7() / 1e7, p.lonE7() / 1e7);
    return spell < 2 ? moved : spell == 2 && index % 25 < 4 ? p.withAccuracy(100_000) : p;
  }
}
