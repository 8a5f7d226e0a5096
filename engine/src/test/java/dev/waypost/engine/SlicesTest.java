package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OPERATOR;
import static dev.waypost.engine.Trip.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.query.DeviceScan;
import dev.waypost.engine.query.EngineQuestions;
import dev.waypost.engine.slice.SlicedEngine;
import dev.waypost.engine.slice.Workers;
import dev.waypost.engine.state.DeviceTable;
import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Allowance;
import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.zone.OperatorSettings;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// What the slices of a shard have in common, and how there come to be eight.
class SlicesTest {
  private static final int DEVICES = 400;

  private final CatalogWriter zones = CatalogWriter.inMemory();
  private final SlicedReplica shard = new SlicedReplica(new Engine(zones.catalog()), Workers.ALONE);
  private final Engine whole = new Engine(zones.catalog());
  private final AlertWriter ofWhole = new AlertWriter();
  private Allowance allowance = Allowance.UNMETERED;
  private long wallMillis = Trip.START_MILLIS;

  private List<Position> fleet(String operator, Trip.Place place, long seq) {
    return IntStream.range(0, DEVICES).mapToObj(i -> at(operator, "d" + i, place, seq)).toList();
  }

  private Position at(String operator, String device, Trip.Place place, long seq) {
    return Position.of(operator, device, seq, wallMillis, place.lat(), place.lon());
  }

  /// Returns how many alerts the shard raised in this second.
  private int second(List<Position> positions) {
    int before = shard.log.alerts();
    Tick tick = Tick.of(wallMillis, 1_000, zones.catalog().version()).within(allowance);
    shard.apply(tick, positions);
    var rows = new PositionWriter();
    positions.forEach(rows::add);
    whole.apply(tick, rows.array(), 0, rows.size(), ofWhole);
    wallMillis += 1_000;
    return shard.log.alerts() - before;
  }

  private void seconds(int count) {
    IntStream.range(0, count).forEach(_ -> second(List.of()));
  }

  private void stackZones(String operator, int count) {
    zones.edit(
        wallMillis,
        IntStream.range(0, count).mapToObj(i -> Zone.of(operator, "z" + i, Trip.A)).toList());
  }

  @Test
  void aShardHasEightSlicesAgainAfterEachSplit() throws IOException {
    second(fleet(OPERATOR, OUT, 1));
    assertThat(shard.engine.slices()).hasSize(8);
    List<Engine> before = shard.engine.slices();

    SlicedReplica upper = shard.splitAt(SlotRange.SLOTS / 2);
    assertThat(shard.engine.slices()).isEqualTo(before.subList(0, 4));
    assertThat(upper.engine.slices()).isEqualTo(before.subList(4, 8));

    for (int slices = 4; slices < 8; slices++) {
      seconds(SlicedEngine.TICKS_OF_REST - 1);
      shard.restore(zones.catalog(), Spill.HEAP, shard.saved(), shard.slots);
      assertThat(shard.engine.slices()).as("while it rests").hasSize(slices);
      second(List.of());
    }
    assertThat(shard.engine.slices()).hasSize(8);
    assertThat(shard.engine.count(Counter.DEVICES) + upper.engine.count(Counter.DEVICES))
        .isEqualTo(DEVICES);
  }

  @Test
  void aSplitPartsAnOperatorsDebt() throws IOException {
    zones.configure(new OperatorSettings(OPERATOR, true));
    stackZones(OPERATOR, 1_000);
    second(fleet(OPERATOR, OUT, 1));
    allowance = new Allowance(100, Map.of(), Set.of());
    second(List.of(at(OPERATOR, "d0", IN, 2)));
    long debt = shard.engine.debt();
    assertThat(debt).isGreaterThan(800);

    SlicedReplica upper = shard.splitAt(SlotRange.SLOTS / 2);

    assertThat(upper.engine.debt()).isEqualTo(debt / 2);
    assertThat(shard.engine.debt()).isEqualTo(debt - debt / 2);
  }

  @Test
  void aSmallShardStaysWhole() {
    shard.engine.halvingAbove(DEVICES);
    second(fleet(OPERATOR, OUT, 1));
    assertThat(shard.engine.slices()).hasSize(1);
  }

  @Test
  void aSliceKeepsOnlyItsOwnOperators() {
    IntStream.range(0, 200).forEach(i -> stackZones("o" + i, 1));
    second(IntStream.range(0, 160).mapToObj(i -> at("o" + i, "van", IN, 1)).toList());

    assertThat(shard.engine.slices().stream().flatMap(each -> each.queries().operators().stream()))
        .hasSize(160);
    assertThat(shard.engine.queries().operators()).hasSize(200);
  }

  @Test
  void aDateReachesAnOperatorsFirstDeviceInASliceThoughItIsHeardOnlyAfterThat() {
    second(fleet("other", OUT, 1));
    Position taken = at(OPERATOR, "van", IN, 1);
    zones.edit(
        wallMillis, List.of(Zone.of(OPERATOR, "A", Trip.A).withEffectiveAt(wallMillis + 1_000)));
    seconds(3);
    assertThat(second(List.of(taken))).isZero();
    seconds(20);

    assertThat(shard.alerts()).hasSize(1).isEqualTo(ofWhole.cursor().drain());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anOperatorHasOneAllowanceForAllSlices(int price) {
    stackZones(OPERATOR, 50);
    stackZones("other", 1);
    second(fleet(OPERATOR, OUT, 1));
    seconds(5);
    allowance = new Allowance(1_000, price == 0 ? Map.of() : Map.of(OPERATOR, price), Set.of());
    zones.configure(new OperatorSettings(OPERATOR, true));

    int alerts = second(fleet(OPERATOR, IN, 2));
    int ticks = 1;
    for (; shard.engine.isBehind(OPERATOR) && ticks < 100; ticks++) {
      alerts += second(List.of());
    }

    assertThat(alerts).isEqualTo(DEVICES * 50);
    assertThat(ticks).isBetween(alerts / 1_000, alerts / 1_000 + 3);
  }

  @Test
  void allSlicesTogetherOverdrawItByNoMoreThanTwoGroupsOfRows() {
    zones.configure(new OperatorSettings(OPERATOR, true));
    stackZones(OPERATOR, 20);
    second(IntStream.range(0, 4_000).mapToObj(i -> at(OPERATOR, "d" + i, OUT, 1)).toList());
    allowance = new Allowance(1_000, Map.of(), Set.of());

    int alerts =
        second(IntStream.range(0, 4_000).mapToObj(i -> at(OPERATOR, "d" + i, IN, 2)).toList());

    assertThat(alerts).isBetween(1_000, 1_000 + 2 * DeviceTable.GROUP * 20);
  }

  @Test
  void oneDeviceCanSpendItAll() {
    zones.configure(new OperatorSettings(OPERATOR, true));
    stackZones(OPERATOR, 10);
    second(fleet("other", OUT, 1));
    allowance = new Allowance(2_000, Map.of(OPERATOR, 1), Set.of());
    wallMillis -= 1_000_000;
    List<Position> backlog =
        LongStream.rangeClosed(1, 1_000)
            .mapToObj(
                seq -> {
                  wallMillis += 1_000;
                  return at(OPERATOR, "van", seq % 2 == 0 ? OUT : IN, seq);
                })
            .toList();

    assertThat(second(backlog)).isBetween(1_500, 2_000);
    assertThat(second(List.of())).isBetween(1_500, 2_000);
  }

  /// The missing position may be in that queue, for all that the operator's senders know.
  @Test
  void anOperatorsWaitsStandStillInEverySliceWhileOneHasItsRowsQueued() {
    stackZones(OPERATOR, 500);
    zones.configure(new OperatorSettings(OPERATOR, true));
    second(fleet(OPERATOR, OUT, 1));
    seconds(5);
    second(List.of(at(OPERATOR, "d0", OUT, 3)));
    String busy =
        IntStream.range(1, DEVICES)
            .mapToObj(i -> "d" + i)
            .filter(
                each ->
                    !shard
                        .engine
                        .sliceOf(OPERATOR, each)
                        .equals(shard.engine.sliceOf(OPERATOR, "d0")))
            .findFirst()
            .orElseThrow();
    allowance = new Allowance(100, Map.of(OPERATOR, 1), Set.of());
    second(
        LongStream.range(2, 40)
            .mapToObj(seq -> at(OPERATOR, busy, seq % 2 == 0 ? IN : OUT, seq))
            .toList());
    Long endsIn = waitOfD0();

    seconds(30);

    assertThat(shard.engine.isBehind(OPERATOR)).isTrue();
    assertThat(waitOfD0()).isPositive().isEqualTo(endsIn);
  }

  private Long waitOfD0() {
    return shard
        .engine
        .queries()
        .device(OPERATOR, "d0")
        .orElseThrow()
        .waits()
        .getLast()
        .endsInMillis();
  }

  @Test
  void questionsHaveTheAnswersOfOneEngine() {
    stackZones(OPERATOR, 3);
    second(Trip.join(fleet(OPERATOR, IN, 1), fleet("other", OUT, 5)));
    stackZones("other", 1);
    seconds(1);
    long afterHash = DeviceKey.hash(DeviceKey.of(OPERATOR, "d7"), 0);
    var page = new DeviceScan.Range(OPERATOR, new SlotRange(1_000, 65_000), afterHash);
    var all = new DeviceScan.Range(OPERATOR, SlotRange.ALL, null);

    List<Function<EngineQuestions, Object>> questions =
        List.of(
            each -> answer(each.scanInside(page, null, 100)),
            each -> answer(each.scanInside(all, "z1", 1_000)),
            each -> answer(each.scanNearest(OPERATOR, 0, 0, 30)),
            each -> answer(each.edit(null, zones.catalog().version())),
            each -> each.device(OPERATOR, "d9"),
            each -> each.waiting(null),
            each -> each.usage(null),
            each -> each.usageOfLarge(Set.of("other")));
    for (var question : questions) {
      assertThat(question.apply(shard.engine.queries())).isEqualTo(question.apply(whole.queries()));
    }
  }

  @Test
  void theHalvingOfALargeSliceIsForetold() {
    SlicedEngine engine = SlicedEngine.of(whole, SlotRange.ALL, Workers.ALONE);
    var rows = new PositionWriter();
    IntStream.range(0, 17_000).forEach(i -> rows.add(at(OPERATOR, "d" + i, IN, 1)));
    var batch = new PositionBatch().decode(rows.array(), 0, rows.size());
    double foretold = 0;
    while (engine.slices().size() == 1) {
      assertThat(foretold).isZero();
      foretold = engine.partHalvedNext();
      engine.apply(Tick.of(wallMillis, 0, 0), batch, ofWhole);
      batch.clear();
    }
    assertThat(foretold).isEqualTo(1);
  }

  @Test
  void aScanLeavesAloneTheSlicesThatHaveGoneToAnotherShard() throws IOException {
    stackZones(OPERATOR, 1);
    second(fleet(OPERATOR, IN, 1));
    seconds(5);
    var all = new DeviceScan.Range(OPERATOR, SlotRange.ALL, null);
    var scan = shard.engine.queries().scanInside(all, null, DEVICES);
    assertThat(scan.advance()).isNull();

    shard.splitAt(SlotRange.SLOTS / 2);
    second(List.of());

    assertThat(answer(scan)).hasSize((int) shard.engine.count(Counter.DEVICES));
  }

  private static <T> T answer(EngineQuestions.Sliced<T> look) {
    T found = look.advance();
    return found != null ? found : answer(look);
  }

  @Test
  void partOfASavedStateCanBeLoaded() throws IOException {
    second(fleet(OPERATOR, OUT, 1));
    var part = new SlotRange(10_001, 30_003);
    shard.restore(zones.catalog(), Spill.HEAP, shard.saved(), part);

    assertThat(shard.engine.count(Counter.DEVICES))
        .isEqualTo(
            IntStream.range(0, DEVICES)
                .filter(i -> part.contains(DeviceKey.slot(OPERATOR, "d" + i)))
                .count());
  }
}
