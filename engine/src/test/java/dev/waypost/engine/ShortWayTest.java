package dev.waypost.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.pipeline.Vectors;
import dev.waypost.engine.slice.SlicedEngine;
import dev.waypost.engine.slice.Workers;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.World;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Tick;
import dev.waypost.engine.track.Wanderer;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.shape.Shape;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.testing.Seeds;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/// Two replicas take the same entries, and only one uses vectors.
@ParameterizedClass
@MethodSource("seeds")
class ShortWayTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final double TOWN_DEGREES = 0.05;
  private static final int TICK_MILLIS = 1_000;
  private static final int TICKS = 700;
  private static final int DEVICES = 1_500;
  private static final int ZONES = 1_500;
  private static final int OPERATORS = 12;

  /// The others have few zones and keep their settings, so that every run has ordinary positions.
  private static final int CONFIGURED = 6;

  /// Only its fleet is known to be ordinary enough for the floors on alerts and vectors.
  private static final long KNOWN_SEED = 1;

  private final long seed;
  private final Random random;
  private final CatalogWriter zones = CatalogWriter.inMemory();
  private final Vectors vectors = Vectors.make().orElseThrow();
  private final List<Position> late = new ArrayList<>();

  ShortWayTest(long seed) {
    this.seed = seed;
    random = new Random(seed);
  }

  static LongStream seeds() {
    return LongStream.of(KNOWN_SEED, Seeds.ofThisRun());
  }

  private final class Vehicle {
    final String operator = anyOperator();
    final String id;
    final Wanderer at = new Wanderer(random, START_MILLIS, 52 + inTown(), 21 + inTown());
    final long lagMillis = random.nextInt(20) == 0 ? random.nextInt(-70_000, 70_000) : 0;
    final boolean counts = random.nextInt(10) > 0;
    long epoch = random.nextInt(5) == 0 ? 3 : Position.ABSENT;
    long seq;

    Vehicle(int number) {
      id = nameOf(number);
      at.advance();
    }

    void report(long nowMillis, PositionWriter into) {
      for (; at.timeMillis + lagMillis <= nowMillis; at.advance()) {
        epoch += epoch != Position.ABSENT && random.nextInt(300) == 0 ? 1 : 0;
        Position position =
            new Position(
                operator,
                id,
                epoch,
                counts ? ++seq : Position.ABSENT,
                at.timeMillis,
                random.nextInt(500) == 0 ? 0 : at.latE7,
                at.lonE7,
                at.accuracyDm,
                at.speedDmps,
                Position.ABSENT,
                Position.ABSENT);
        switch (random.nextInt(200)) {
          case 0 -> {}
          case 1 -> late.add(position);
          case 2 -> into.add(position).add(position);
          default -> into.add(position);
        }
      }
    }
  }

  @AfterEach
  void turnOff() {
    vectors.use(false);
  }

  @Test
  void itChangesNoAlertAndNoByteOfTheState() throws IOException {
    zones.edit(START_MILLIS - 1, IntStream.range(0, ZONES).mapToObj(this::zone).toList());
    List<Vehicle> fleet = IntStream.range(0, DEVICES).mapToObj(Vehicle::new).toList();
    ShardEngine plain = SlicedEngine.of(new Engine(zones.catalog()), SlotRange.ALL, Workers.ALONE);
    SlicedEngine quick = SlicedEngine.of(new Engine(zones.catalog()), SlotRange.ALL, Workers.ALONE);
    long finished = Vectors.finished();

    for (int i = 1; i <= TICKS; i++) {
      Tick tick = tickAt(START_MILLIS + (long) i * TICK_MILLIS);
      var rows = new PositionWriter();
      if (random.nextInt(4) == 0) {
        late.forEach(rows::add);
        late.clear();
      }
      fleet.forEach(vehicle -> vehicle.report(tick.wallMillis(), rows));

      assertThat(apply(quick, true, tick, rows))
          .as("seed %d, tick %d", seed, i)
          .isEqualTo(apply(plain, false, tick, rows));
      if (i % 20 == 0) {
        assertThat(stateOf(quick)).as("seed %d, tick %d", seed, i).isEqualTo(stateOf(plain));
        quick.slices().forEach(ShortWayTest::checkClocks);
      }
    }

    if (seed == KNOWN_SEED) {
      assertThat(plain.count(Counter.ALERTS)).isGreaterThan(1_000);
      assertThat(Vectors.finished() - finished).isGreaterThan(plain.count(Counter.POSITIONS) / 10);
    }
  }

  /// Both ways read an operator's clock by its summary, so comparing them would not show a stale
  /// one.
  private static void checkClocks(Engine slice) {
    World world = slice.pipeline().world;
    var device = new Device(world);
    for (int index = 0; index < slice.pipeline().table.size(); index++) {
      assertThat(device.moveTo(index).now()).isEqualTo(world.now(device.operator()));
      assertThat(device.arrivalAt()).isEqualTo(world.arrivalAt(device.operator()));
    }
  }

  /// Makes an edit or two on the way.
  private Tick tickAt(long nowMillis) {
    if (random.nextInt(3) == 0) {
      Zone zone = zone(random.nextInt(ZONES));
      boolean isDated = zone.operator().hashCode() % 3 == 0 && random.nextBoolean();
      zones.edit(
          nowMillis - random.nextInt(TICK_MILLIS),
          List.of(
              isDated ? zone.withEffectiveAt(nowMillis + random.nextInt(-5_000, 20_000)) : zone));
    }
    if (random.nextInt(15) == 0) {
      zones.configure(
          new OperatorSettings(
              "o" + random.nextInt(CONFIGURED),
              random.nextInt(5) == 0,
              List.of(0, 0, 90, 4_500).get(random.nextInt(4))));
    }
    var delay = new Delay(random.nextInt(100), random.nextInt(500), random.nextInt(500));
    return new Tick(
        nowMillis,
        TICK_MILLIS,
        zones.catalog().version(),
        random.nextBoolean()
            ? Map.of()
            : Map.of(random.nextInt(4) == 0 ? Tick.EVERYONE : anyOperator(), delay),
        Set.of(),
        new Tick.Portion(random.nextInt(20) == 0 ? 2_000 : 0, Long.MAX_VALUE));
  }

  private Zone zone(int number) {
    Shape shape = Shape.circle(21 + inTown(), 52 + inTown(), Math.exp(random.nextDouble(2, 6.5)));
    int operator = number % (number < ZONES / 10 ? OPERATORS : CONFIGURED);
    return Zone.of("o" + operator, "z" + number, shape).withRules(rules(operator));
  }

  private ZoneRules rules(int operator) {
    ZoneRules plain = ZoneRules.DEFAULT;
    return switch (random.nextInt(8)) {
      case 0 -> plain.withLingerMillis(60_000).withLingerWhenSilent(random.nextBoolean());
      case 1 -> plain.withCrossings(true);
      case 2 -> plain.withExitMarginMeters(60);
      case 3 -> operator == 1 ? plain.withSpeedingAboveMps(5) : plain;
      case 4 -> operator == 2 ? plain.withSilentAfterMillis(90_000) : plain;
      case 5 -> plain.withOnlyDevices(List.of(nameOf(random.nextInt(DEVICES))));
      default -> plain;
    };
  }

  private static String nameOf(int device) {
    return "van".repeat(1 + device % 9) + device;
  }

  private String anyOperator() {
    return "o" + random.nextInt(OPERATORS);
  }

  private double inTown() {
    return random.nextDouble(TOWN_DEGREES);
  }

  private byte[] apply(ShardEngine engine, boolean withVectors, Tick tick, PositionWriter rows) {
    vectors.use(withVectors);
    var alerts = new AlertWriter();
    engine.apply(tick, new PositionBatch().append(rows.array(), 0, rows.size()), alerts);
    engine.takeOutcome().orThrowFault();
    return alerts.toByteArray();
  }

  private static byte[] stateOf(ShardEngine engine) throws IOException {
    var bytes = new ByteArrayOutputStream();
    engine.capture().writeTo(bytes);
    return bytes.toByteArray();
  }
}
