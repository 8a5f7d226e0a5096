package dev.waypost.engine;

import static dev.waypost.engine.SimulationTest.forEach;
import static dev.waypost.engine.Trip.START_MILLIS;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.pipeline.ErasedCrossings;
import dev.waypost.engine.query.EngineQuestions;
import dev.waypost.engine.recall.KeptTracks;
import dev.waypost.engine.recall.PossibleExits;
import dev.waypost.engine.slice.SlicedEngine;
import dev.waypost.engine.slice.Workers;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Allowance;
import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.ErasedPeriod;
import dev.waypost.model.Erasure;
import dev.waypost.model.Outcome;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/// The log alone decides. One engine runs on and is asked questions, as an owner's is. Its twin is
/// loaded from a save at random, with or without room on the heap, and its catalog runs ahead. For
/// a long run, add `-Dseeds=1000`.
class ReloadTwinTest {
  /// These have a stale flag, an empty set of episodes, an erasure after a tick with a delay, a
  /// compaction just after a load, and one that ends a wait.
  private static final long[] SEEDS = {5, 8, 17, 20, 2_339, 2_540};

  private static final int TICKS = 600;

  /// So many at the end are long, and let every wait run out.
  private static final int LONG_TICKS = 30;

  @Test
  void anEngineThatIsLoadedGoesOnAsOneThatRanOn() {
    LongStream seeds = System.getProperty("seeds") == null ? LongStream.of(SEEDS) : Story.seeds(1);
    forEach(seeds, seed -> new Twins(new Town(new Random(seed * 7_919))).run());
  }

  private record Disk(long heapBytesForPasts, long heapBytesForEpisodes) implements Spill {
    static final Disk ROOMY = new Disk(Long.MAX_VALUE, Long.MAX_VALUE);
    static final Disk TIGHT = new Disk(0, 0);

    @Override
    public MemorySegment keep(byte[] block) {
      return MemorySegment.ofArray(block.clone());
    }

    @Override
    public boolean outlivesErasures() {
      return true;
    }
  }

  private static final class Twin {
    final AlertWriter alerts = new AlertWriter();

    /// All else that it has answered since the last comparison.
    final List<Object> answers = new ArrayList<>();

    CatalogWriter zones = CatalogWriter.inMemory();
    SlicedEngine engine;
    private final int fewDevices;

    Twin(List<Zone> first, int fewDevices) {
      this.fewDevices = fewDevices;
      zones.edit(START_MILLIS - 1, first);
      engine =
          SlicedEngine.of(new Engine(zones.catalog(), Disk.ROOMY), SlotRange.ALL, Workers.ALONE)
              .halvingAbove(fewDevices);
    }

    byte[] saved() throws IOException {
      var bytes = new ByteArrayOutputStream();
      engine.capture().writeTo(bytes);
      return bytes.toByteArray();
    }

    void load(byte[] saved, Spill spill) throws IOException {
      var in = new ByteArrayInputStream(saved);
      engine =
          SlicedEngine.restore(zones.catalog(), spill, in, SlotRange.ALL, Workers.ALONE)
              .halvingAbove(fewDevices);
    }

    void compact(long horizonMillis) throws IOException {
      Compaction compaction = Compaction.of(zones, horizonMillis, Long.MIN_VALUE);
      engine.prepareMove(compaction.survivors(), alerts);
      takeOutcome();
      zones = compaction.next();
      engine = engine.moveTo(zones.catalog(), compaction.survivors());
    }

    void erase(Erasure order) {
      ErasedPeriod period = ErasedPeriod.loggedAt(order, order.orderedMillis());
      String device = order.device();
      for (Engine slice :
          device == null ? engine.slices() : List.of(engine.sliceOf(order.operator(), device))) {
        answers.add(slice.erasing().erase(period, Set.of()));
      }
    }

    void apply(Tick tick, PositionWriter rows, List<Erasure> erasures) {
      List<ErasedCrossings> watches = new ArrayList<>();
      long endMillis = erasures.stream().mapToLong(Erasure::endMillis).max().orElse(0);
      for (Engine slice : erasures.isEmpty() ? List.<Engine>of() : engine.slices()) {
        watches.add(
            slice
                .erasing()
                .watch(endMillis, key -> erasures.stream().filter(e -> e.names(key, 0)).toList()));
      }
      engine.apply(tick, batchOf(rows), alerts);
      takeOutcome();
      watches.forEach(watch -> answers.add(watch.stop()));
    }

    private void takeOutcome() {
      Outcome outcome = engine.takeOutcome();
      outcome.orThrowFault();
      answers.add(outcome);
    }
  }

  private static PositionBatch batchOf(PositionWriter rows) {
    return new PositionBatch().decode(rows.array(), 0, rows.size());
  }

  private static final class Twins {
    private final Town town;
    private final Random random;
    private final Twin owner;
    private final Twin loader;
    private final List<Twin> both;
    private final List<Wayward> fleet;
    private final long[] millis = new long[TICKS + 1];
    private final List<Consumer<CatalogWriter>> edits = new ArrayList<>();
    private final NavigableMap<Long, List<Position>> underWay = new TreeMap<>();
    private final KeptTracks kept = new KeptTracks(Spill.HEAP);
    private final List<Erasure> erasures = new ArrayList<>();

    /// The owner's answers to the engine's look-ups, which a later tick brings.
    private final List<Consumer<SlicedEngine>> lookedUp = new ArrayList<>();

    private final boolean isStrained;
    private final double eraseChance;
    private final double loadChance;
    private final int compactsAt;

    Twins(Town town) {
      this.town = town;
      random = town.random;
      List<Zone> first = town.firstZones();
      owner = new Twin(first, town.devices / 5);
      loader = new Twin(first, town.devices / 5);
      both = List.of(owner, loader);
      fleet =
          IntStream.range(0, town.devices)
              .mapToObj(number -> new Wayward(town, number, START_MILLIS, this::post))
              .toList();
      millis[0] = START_MILLIS;
      for (int tick = 1; tick <= TICKS; tick++) {
        millis[tick] = millis[tick - 1] + (tick > TICKS - LONG_TICKS ? 3_000_000 : tickMillis());
        edits.add(town.edits(millis[tick]));
      }
      isStrained = town.chance(0.6);
      eraseChance = town.any(0.0, 0.03, 0.1);
      loadChance = town.any(0.05, 0.2, 0.5);
      compactsAt = town.chance(0.5) ? random.nextInt(TICKS / 3, TICKS) : TICKS + 1;
    }

    private long tickMillis() {
      if (town.chance(0.003)) {
        return town.any(15 * Limits.MINUTE, Limits.HOUR, 25 * Limits.HOUR);
      }
      return town.chance(0.03) ? random.nextInt(200, 60_000) : town.any(200, 1_000, 1_000, 2_500);
    }

    private void post(Position position, long arrivalMillis) {
      underWay.computeIfAbsent(arrivalMillis, _ -> new ArrayList<>()).add(position);
    }

    void run() throws IOException {
      edits.subList(0, compactsAt - 1).forEach(edit -> edit.accept(loader.zones));
      for (int tick = 1; tick <= TICKS; tick++) {
        boolean loads = town.chance(tick == compactsAt ? 0.7 : loadChance);
        if (loads) {
          load(tick);
        }
        if (tick == compactsAt) {
          long horizonMillis = Math.max(START_MILLIS, millis[tick] - random.nextInt(400_000));
          owner.compact(horizonMillis);
          loader.compact(horizonMillis);
          edits.subList(tick - 1, TICKS).forEach(edit -> edit.accept(loader.zones));
        }
        edits.get(tick - 1).accept(owner.zones);
        if (town.chance(loads ? 3 * eraseChance : eraseChance)) {
          erase(millis[tick]);
        }
        apply(tick);
        compare(tick);
        lookUp();
        ask(anyDevice());
      }
      load(TICKS + 1);
    }

    private Wayward anyDevice() {
      return fleet.get(random.nextInt(fleet.size()));
    }

    private void load(int tick) throws IOException {
      byte[] saved = owner.saved();
      assertThat(Arrays.mismatch(loader.saved(), saved)).as("saved before %d", tick).isEqualTo(-1);
      loader.load(saved, town.any(Disk.TIGHT, Disk.ROOMY));
      assertThat(Arrays.mismatch(loader.saved(), saved)).as("loaded before %d", tick).isEqualTo(-1);
    }

    private void erase(long nowMillis) {
      Wayward device = anyDevice();
      long from = town.chance(0.2) ? Long.MIN_VALUE : nowMillis - random.nextInt(200_000);
      long to =
          town.chance(0.4)
              ? Long.MAX_VALUE
              : Math.max(from + 1, nowMillis - random.nextInt(100_000));
      String id = town.chance(0.01) ? null : device.id;
      erasures.add(new Erasure("e" + nowMillis, device.operator, id, from, to, nowMillis));
      both.forEach(twin -> twin.erase(erasures.getLast()));
    }

    private boolean isErased(Position row) {
      return row.timeMillis() != Position.ABSENT
          && erasures.stream()
              .filter(order -> order.operator().equals(row.operator()))
              .filter(order -> order.device() == null || order.device().equals(row.device()))
              .anyMatch(
                  order ->
                      row.timeMillis() >= order.fromMillis()
                          && row.timeMillis() < order.endMillis());
    }

    private void apply(int number) {
      if (number <= TICKS - LONG_TICKS) {
        fleet.forEach(device -> device.driveUntil(millis[number]));
      }
      var rows = new PositionWriter();
      var due = underWay.headMap(millis[number], true);
      due.values().stream().flatMap(List::stream).filter(row -> !isErased(row)).forEach(rows::add);
      due.clear();
      Tick tick = tick(number, rows.size());
      List<Consumer<SlicedEngine>> before = new ArrayList<>();
      if (town.chance(0.005)) {
        before.add(engine -> engine.noteRefusals(Set.of(Town.operator(2)), tick));
      }
      if (town.chance(0.5)) {
        before.addAll(lookedUp);
        lookedUp.clear();
      }
      List<Consumer<SlicedEngine>> after = commands(tick);
      for (Twin twin : both) {
        twin.engine.slices().forEach(slice -> slice.recalls().expect());
        before.forEach(command -> command.accept(twin.engine));
        twin.apply(tick, rows, erasures);
        after.forEach(command -> command.accept(twin.engine));
      }
      kept.add(batchOf(rows), millis[number]);
    }

    private Tick tick(int number, int rowBytes) {
      long elapsed = millis[number] - millis[number - 1];
      boolean isLate = isStrained && number % 100 > 75;
      long lag = isLate ? random.nextInt(40_000) : 300;
      var delay = new Delay(isLate ? random.nextLong(elapsed + 1) : 0, lag, lag / 2);
      Map<String, Integer> slowed =
          number % 200 > 160 ? Map.of(Town.operator(0), random.nextInt(1, 40)) : Map.of();
      return new Tick(
          millis[number],
          elapsed,
          owner.zones.catalog().version(),
          isLate || town.chance(0.2)
              ? Map.of(town.any(Tick.EVERYONE, Town.operator(0), Town.operator(1)), delay)
              : Map.of(),
          isStrained && number % 300 > 280 ? Set.of(Tick.EVERYONE) : Set.of(),
          isStrained
              ? new Tick.Portion(
                  town.chance(0.1) ? random.nextInt(rowBytes + 1) : 0,
                  town.any(0L, 20L, 5_000L, 5_000L))
              : new Tick.Portion(0, 100_000),
          isStrained && number % 200 > 100
              ? new Allowance(
                  1 + random.nextInt(town.any(30, 3_000)),
                  slowed,
                  town.chance(0.1) ? Set.of(Town.operator(1)) : Set.of())
              : new Allowance(100_000, Map.of(), Set.of()));
    }

    private List<Consumer<SlicedEngine>> commands(Tick tick) {
      List<Consumer<SlicedEngine>> commands = new ArrayList<>();
      if (town.chance(0.02)) {
        commands.add(engine -> engine.reclassify(null, tick.catalogVersion()));
      }
      if (town.chance(0.04)) {
        Wayward device = anyDevice();
        commands.add(engine -> engine.retire(device.operator, device.id));
      }
      if (town.chance(0.02)) {
        commands.add(engine -> engine.audit().release());
      }
      return commands;
    }

    private void compare(int tick) {
      assertThat(loader.alerts.cursor().drain())
          .as("alerts of %d", tick)
          .isEqualTo(owner.alerts.cursor().drain());
      assertThat(loader.answers)
          .as("outcome of %d", tick)
          .usingRecursiveComparison()
          .isEqualTo(owner.answers);
      assertThat(loader.engine.digest()).as("digest of %d", tick).isEqualTo(owner.engine.digest());
      for (Twin twin : both) {
        twin.alerts.clear();
        twin.answers.clear();
      }
    }

    private void lookUp() {
      for (Engine slice : owner.engine.slices()) {
        for (var asker : slice.recalls().askers(100)) {
          slice
              .recalls()
              .lookUpOf(asker)
              .map(kept::answer)
              .ifPresent(
                  answer ->
                      lookedUp.add(
                          engine ->
                              engine
                                  .sliceOf(answer.operator(), answer.device())
                                  .recalls()
                                  .give(List.of(answer))));
        }
        for (var asker : slice.exitRecalls().askers().first(100)) {
          slice
              .exitRecalls()
              .questionOf(asker)
              .map(this::narrowed)
              .ifPresent(
                  answer ->
                      lookedUp.add(
                          engine ->
                              engine
                                  .sliceOf(answer.operator(), answer.device())
                                  .exitRecalls()
                                  .give(answer)));
        }
      }
    }

    private PossibleExits narrowed(PossibleExits question) {
      return question.narrowedTo(
          question.possible().stream().filter(zone -> zone.hashCode() % 2 == 0).collect(toSet()));
    }

    /// Questions must change nothing.
    private void ask(Wayward device) {
      var _ = owner.engine.millisUntilDue();
      EngineQuestions queries = owner.engine.queries();
      var _ = queries.device(device.operator, device.id);
      var _ = queries.openEpisodes(device.operator, device.id, null);
      var _ = queries.place(device.operator, device.id);
      var _ = queries.filter(device.operator, device.id);
      var _ = queries.isMending(device.operator, device.id);
      var _ = queries.unobservedMillis(device.operator, device.id);
      var _ = queries.countsAsWaiting(device.operator, device.id);
      if (town.chance(0.1)) {
        var _ = queries.usage(null);
        var _ = queries.waiting(null);
        for (Engine slice : owner.engine.slices()) {
          var _ = slice.zonesOfSilentDevices();
          var _ = slice.undecidedSinceMillis();
        }
      }
    }
  }
}
