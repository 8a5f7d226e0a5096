package dev.waypost.cluster.limit;

import static dev.waypost.cluster.limit.LimitVerdict.Action.GO_ON;
import static dev.waypost.cluster.limit.LimitVerdict.Action.REFUSE_NEW_DEVICES;
import static dev.waypost.cluster.limit.LimitVerdict.Action.REFUSE_POSITIONS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.limit.LimitVerdict.Action;
import dev.waypost.cluster.limit.MemoryRules.Holding;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.HeapPlan;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Sizes are percentages of the budget.
class MemoryRulesTest {
  private final HeapPlan heap = new HeapPlan(2L << 30);
  private final Map<String, Holding> holdings = new HashMap<>();

  MemoryRulesTest() {
    hold("small", 0.1, 0.01, 0.01);
  }

  @Test
  void theLargestHolderOfDevicesIsRefusedFirstAndASmallOneIsNot() {
    hold("large", 70, 0, 0);
    assertThat(on("large")).isEqualTo(GO_ON);
    hold("next", 15, 0, 0);
    assertThat(on("large")).isEqualTo(REFUSE_NEW_DEVICES);
    assertThat(on("next")).isEqualTo(GO_ON);
  }

  @Test
  void anOperatorThatOverdrawsTheBudgetCostsASmallOneNothing() {
    hold("large", 10, 0, 190);
    assertThat(on("large")).isEqualTo(REFUSE_POSITIONS);
    assertThat(on("small")).isEqualTo(GO_ON);
    hold("large", 10, 190, 0);
    assertThat(on("large")).isEqualTo(REFUSE_POSITIONS);
    assertThat(on("small")).isEqualTo(GO_ON);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 3_000})
  void equalOperatorsLoseNewDevicesAndNeverKnownOnes(int operators) {
    spread(operators, 85, 0, 0);
    assertThat(on("op0")).isEqualTo(GO_ON);
    spread(operators, 91, 0, 0);
    assertThat(on("op0")).isEqualTo(REFUSE_NEW_DEVICES);
    assertThat(on("unheard")).isEqualTo(REFUSE_NEW_DEVICES);
    spread(operators, 200, 0, 1);
    assertThat(on("op0")).isEqualTo(REFUSE_NEW_DEVICES);
  }

  @Test
  void operatorsThatAreTooSmallToBeListedCountToo() {
    hold(Tick.EVERYONE, 95, 0, 0);
    assertThat(on("unlisted")).isEqualTo(REFUSE_NEW_DEVICES);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20, 3_000})
  void thoseThatHoldPositionsAreRefusedOnceMemoryIsFull(int operators) {
    spread(operators, 30, 0, 55);
    assertThat(on("op0")).isEqualTo(GO_ON);
    spread(operators, 30, 0, 75);
    assertThat(on("op0")).isEqualTo(REFUSE_POSITIONS);
    assertThat(on("small")).isEqualTo(GO_ON);
  }

  @Test
  void aFullFleetThatRemembersAnOutageIsStillHeard() {
    hold("large", 80, 50, 2);
    assertThat(on("large")).isEqualTo(REFUSE_NEW_DEVICES);
  }

  @Test
  void aHeapThatFillsForAnyReasonStopsNewDevicesThenHoldersAndThenAll() {
    hold("holder", 5, 0, 20);
    heap.setLiveBytes(heap.bytes(HeapPlan.Mark.TIGHT));
    assertThat(on("small")).isEqualTo(REFUSE_NEW_DEVICES);
    assertThat(on("holder")).isEqualTo(REFUSE_POSITIONS);
    heap.setLiveBytes(heap.bytes(HeapPlan.Mark.FULL));
    assertThat(on("small")).isEqualTo(REFUSE_POSITIONS);
    heap.setLiveBytes(heap.bytes(HeapPlan.Mark.SHORT));
    assertThat(on("holder")).isEqualTo(GO_ON);
  }

  @Test
  void aHeapThatIsTightOnlyInPassingStopsNoNewDevices() {
    heap.setLiveBytes(heap.bytes(HeapPlan.Mark.TIGHT));
    assertThat(on("small", heap.bytes(HeapPlan.Mark.SHORT))).isEqualTo(GO_ON);
    heap.setLiveBytes(heap.bytes(HeapPlan.Mark.FULL));
    assertThat(new MemoryRules(heap, holdings, 0).verdicts()).isNotEmpty();
  }

  private void spread(int operators, double bare, double remembered, double waiting) {
    for (int i = 0; i < operators; i++) {
      hold("op" + i, bare / operators, remembered / operators, waiting / operators);
    }
  }

  private void hold(String operator, double bare, double remembered, double waiting) {
    holdings.put(
        operator,
        new Holding(
            bytes(bare + remembered + waiting), bytes(remembered + waiting), bytes(waiting)));
  }

  private long bytes(double percent) {
    return (long) (heap.stayingBytes() * percent / 100);
  }

  private Action on(String operator) {
    return on(operator, heap.liveBytes());
  }

  private Action on(String operator, long leastLiveBytes) {
    var rules = new MemoryRules(heap, holdings, leastLiveBytes);
    var verdicts = new Verdicts(new MemoryBudget(heap.heapBytes()));
    verdicts.set(rules.verdicts());
    return verdicts.on(operator).or(rules.lastGuard()).action();
  }
}
