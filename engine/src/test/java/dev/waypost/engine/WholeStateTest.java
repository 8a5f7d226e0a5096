package dev.waypost.engine;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.Story.Arrival;
import dev.waypost.engine.Story.Trouble;
import dev.waypost.engine.pipeline.Pipeline;
import dev.waypost.engine.state.Device;
import dev.waypost.engine.state.Part;
import dev.waypost.engine.state.Rows;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.grid.IndexOptions;
import dev.waypost.model.Rules;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// A snapshot, and so the digest, leaves out nothing that a device has.
class WholeStateTest {
  /// The fields of [Rows] that are a row, its key, or no state.
  private static final Set<String> IN_NO_PART =
      Set.of("words", "longKeys", "hasLongKeys", "jobs", "firstVersion", "scratch", "readSum");

  /// Fields that are worked out again from the others, or that mean nothing between ticks.
  private static final Set<String> NO_STATE =
      Set.of(
          "Extras.countedHeld",
          "Extras.countedGaps",
          "Extras.countedLate",
          "Extras.countedBytes",
          "Extras.stowedHeld",
          "Extras.stowedGaps",
          "Extras.stowedLate",
          "Extras.stowedUntil",
          "Fix.floor",
          "Fix.previousMillis",
          "Recent.sieved",
          "Retrace.count",
          "Run.number",
          "Runs.positions",
          "Runs.heapBytes",
          "Sealed.checksum",
          "Sealed.keyHigh",
          "Tail.size",
          "Tail.lowestEpoch",
          "Tail.lowestSeq",
          "Tail.lowestMillis",
          "Tail.lowestSerial",
          "ZoneNotes.words");

  private final Set<String> met = new TreeSet<>();
  private final Set<String> saved = new TreeSet<>();

  @Test
  void allThatIsKeptByDeviceIsAPart() {
    assertThat(fieldsOf(Rows.class).map(Field::getName).filter(name -> !IN_NO_PART.contains(name)))
        .map(name -> name.replaceAll("(\\p{Upper})", "_$1").toUpperCase(Locale.ROOT))
        .containsExactlyInAnyOrder(Stream.of(Part.values()).map(Part::name).toArray(String[]::new));
  }

  @Test
  void aChangeToAnyNumberInADevicesObjectsChangesItsSnapshot() throws Exception {
    for (Trouble trouble : List.of(Trouble.NONSENSE, Trouble.LATENESS)) {
      Story story = new Story(3, trouble).withZoneLimits();
      var replica = new Replica(story, IndexOptions.DEFAULT);
      var pipeline = new Pipeline(replica.zones.catalog(), Spill.HEAP);
      replica.engine = new Engine(pipeline);
      Map<Integer, List<Arrival>> bySecond = bySecond(story);
      for (int second = 0; second < Story.SECONDS; second++) {
        play(replica, second, bySecond);
        for (int index = 0; second % 5 == 0 && index < pipeline.table.size(); index++) {
          Device device = new Device(pipeline.world).moveTo(index);
          changeEach(device.rows.extras.object(index), replica.engine);
          changeEach(pipeline.world.watches.pulses.get(index), replica.engine);
        }
      }
    }

    assertThat(saved)
        .contains("Ledger.turns", "Outage.lastUnreadAt", "Run.lookedUp", "Pulse.aliveAt");
    met.removeAll(saved);
    assertThat(met).as("fields that are neither saved nor listed in NO_STATE").isEmpty();
  }

  @Test
  void replicasThatKeptTheirStateUnalikeAgreeOnceTheyHaveRules6() {
    SimulationTest.forEach(LongStream.range(0, 4), WholeStateTest::upgrade);
  }

  private static void upgrade(long seed) throws IOException {
    Story story = new Story(seed, Trouble.NONSENSE);
    Map<Integer, List<Arrival>> bySecond = bySecond(story);
    var plain = new Replica(story, IndexOptions.DEFAULT);
    var cramped = new Replica(story, IndexOptions.DEFAULT);
    cramped.spill = LongPastTest.NO_ROOM;
    plain.engine = new Engine(plain.zones.catalog(), Spill.HEAP, Rules.V5);
    cramped.engine = new Engine(cramped.zones.catalog(), cramped.spill, Rules.V5);
    for (int second = 0; second < 700; second++) {
      for (Replica replica : List.of(plain, cramped)) {
        replica.engine.under(second < 595 ? Rules.V5 : Rules.V6);
        play(replica, second, bySecond);
      }
      if (second >= 595) {
        Replica.assertAgree(second, plain, cramped);
      } else if (second % 40 == 0) {
        cramped.restore(Replica.bytes(cramped.engine.capture()), SlotRange.ALL);
      }
    }
  }

  private static Map<Integer, List<Arrival>> bySecond(Story story) {
    return story.arrivals.stream().collect(groupingBy(Arrival::second));
  }

  private static void play(Replica replica, int second, Map<Integer, List<Arrival>> bySecond) {
    replica.apply(
        Tick.of(Story.millis(second), 1_000, replica.versionAt(second)),
        bySecond.getOrDefault(second, List.of()));
  }

  /// Changes each number that an object leads to for a moment, unless its field is known to be
  /// saved.
  private void changeEach(Object object, Engine engine) throws IllegalAccessException {
    if (object instanceof Collection<?> all) {
      for (Object each : all) {
        changeEach(each, engine);
      }
    } else if (object != null
        && !(object instanceof Enum<?>)
        && object.getClass().getName().startsWith("dev.waypost.engine.")) {
      for (Field field : fieldsOf(object.getClass()).toList()) {
        field.setAccessible(true);
        String name = object.getClass().getSimpleName() + "." + field.getName();
        if (!field.getType().isPrimitive()) {
          changeEach(field.get(object), engine);
        } else if (!object.getClass().isRecord()
            && !NO_STATE.contains(name)
            && !saved.contains(name)) {
          met.add(name);
          if (showsInSnapshot(object, field, engine)) {
            saved.add(name);
          }
        }
      }
    }
  }

  private static boolean showsInSnapshot(Object object, Field field, Engine engine)
      throws IllegalAccessException {
    byte[] before = Replica.bytes(engine.capture());
    Object value = field.get(object);
    switch (value) {
      case Boolean flag -> field.setBoolean(object, !flag);
      case Byte number -> field.setByte(object, (byte) (number ^ 1));
      case Integer number -> field.setInt(object, number ^ 1);
      case Long number -> field.setLong(object, number ^ 1);
      case Float number -> field.setFloat(object, number + 1);
      default -> field.setDouble(object, ((Number) value).doubleValue() + 1);
    }
    byte[] after = Replica.bytes(engine.capture());
    field.set(object, value);
    return !Arrays.equals(before, after);
  }

  private static Stream<Field> fieldsOf(Class<?> type) {
    return Stream.of(type.getDeclaredFields())
        .filter(field -> !Modifier.isStatic(field.getModifiers()));
  }
}
