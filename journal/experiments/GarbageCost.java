import dev.waypost.engine.Engine;
import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Allowance;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/// What garbled counters and clocks cost the order stage, and how much of that the meter counts. A
/// unit of work is meant to take about 100 ns.
///
/// `java -cp cli/target/waypost.jar journal/experiments/GarbageCost.java [PATTERN]`
class GarbageCost {
  static final long START = 1_800_000_000_000L;
  static final int DEVICES = Integer.getInteger("devices", 2);
  static final int SOUND = 400;
  static final int GARBLED = Integer.getInteger("garbled", 600);
  static final long WORK = Long.getLong("work", Allowance.UNMETERED.work());

  enum Kind { SOUND, NONE, STUCK, NEAR, IN_HOLES, RANDOM, SHUFFLED }

  public static void main(String[] args) {
    for (int pass = 0; pass < 2; pass++) {
      for (Kind count : Kind.values()) {
        for (Kind clock : Kind.values()) {
          for (int burst : new int[] {1, 10, GARBLED / 2}) {
            String name = count + " " + clock + " " + burst;
            if (!name.startsWith("NONE NONE") && name.matches(args.length > 0 ? args[0] : pass == 0 ? ".* 10" : ".*")) {
              String figures = run(count, clock, burst);
              System.out.print(pass == 0 ? "" : name + figures);
            }
          }
        }
      }
    }
  }

  static String run(Kind count, Kind clock, int burst) {
    var pipeline = new Pipeline(CatalogWriter.inMemory().catalog(), Spill.HEAP);
    var engine = new Engine(pipeline);
    var arrears = pipeline.world.operators.named("acme").arrears;
    var cpu = ManagementFactory.getThreadMXBean();
    var random = new SplittableRandom(1);
    var rows = new PositionWriter();
    long nanos = 0, work = 0, slowest = 0, wall = START;
    for (int i = 1; i <= SOUND + GARBLED + 200; i++) {
      boolean sound = i <= SOUND;
      // The sound start has four outages, which leave holes.
      for (int d = 0; d < DEVICES && (sound ? (i + 20) % 100 < 40 : i <= SOUND + GARBLED); d++) {
        long shuffled = random.nextInt(1, 5 * GARBLED);
        long seq = pick(sound ? Kind.SOUND : count, i, shuffled, random);
        long step = pick(sound ? Kind.SOUND : clock, i, shuffled, random);
        long millis = step == Position.ABSENT ? step : START + 5_000 * step;
        double lon = 10 + 0.001 * (d % 2 == 0 || sound ? i : random.nextDouble(1_000));
        rows.add(Position.of("acme", "d" + d, seq, millis, 50, lon));
      }
      if (sound || (i - SOUND) % burst == 0 || i > SOUND + GARBLED) {
        long elapsed = sound ? 5_000 : 1_000;
        wall += elapsed;
        arrears.credit = engine.isBehind("acme") ? arrears.credit : WORK;
        long debt = Math.min(0, arrears.credit);
        long began = cpu.getCurrentThreadCpuTime();
        var tick = Tick.of(wall, elapsed, 0).within(new Allowance(WORK, Map.of(), Set.of()));
        engine.apply(tick, rows.array(), 0, rows.size(), new AlertWriter());
        long took = sound ? 0 : cpu.getCurrentThreadCpuTime() - began;
        nanos += took;
        slowest = Math.max(slowest, took);
        work += sound ? 0 : WORK + debt - arrears.credit;
        engine.takeLate();
        rows.clear();
      }
    }
    long positions = DEVICES * GARBLED;
    return ": %d ns, %.1f work, %d ns/work, slowest tick %d ms, %d faults%n"
        .formatted(
            nanos / positions,
            (double) work / positions,
            nanos / Math.max(positions, work),
            slowest / 1_000_000,
            engine.takeFaults().size());
  }

  static long pick(Kind kind, int number, long shuffled, SplittableRandom random) {
    return switch (kind) {
      case SOUND -> number;
      case NONE -> Position.ABSENT;
      case STUCK -> SOUND;
      case NEAR -> number + random.nextInt(-12, 13);
      case IN_HOLES -> random.nextInt(1, SOUND);
      case RANDOM -> random.nextInt(1, 1_000_000);
      case SHUFFLED -> shuffled;
    };
  }
}
