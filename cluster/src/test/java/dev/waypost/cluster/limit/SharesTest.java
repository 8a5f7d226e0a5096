package dev.waypost.cluster.limit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.waypost.cluster.control.MemoryControl;
import dev.waypost.cluster.doubt.DoubtedErasures;
import dev.waypost.cluster.limit.LimitVerdict.Action;
import dev.waypost.cluster.limit.MemoryBudget.Use;
import dev.waypost.engine.Engine;
import dev.waypost.engine.state.Usage;
import dev.waypost.engine.tick.Tick;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.MalformedException;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SharesTest {
  private static final long MB = 1 << 20;

  private final OperatorLimits limits = new OperatorLimits(new MemoryControl());
  private final MemoryBudget memory = new MemoryBudget(2_048 * MB);

  @Test
  void longPagesOfManyOperatorsLeaveRoomForOthersShortOnes() {
    var readers =
        new Readers(limits, memory, new ReadTurns(1), new DoubtedErasures(new MemoryControl()));
    for (int i = 0; i < 1_000; i++) {
      var _ = readers.open("op" + i, 64L * readers.pageSize("op" + i, 120_000, 64));
    }
    assertThat(memory.tryReserve("reader", Use.ANSWERS, MB)).isTrue();
  }

  @Test
  void uploadsAndAnswersLeaveRoomForEachOther() {
    for (String uploader : List.of("acme", "globex")) {
      memory.reserve(uploader, Use.REQUESTS, memory.roomBytes(uploader, Use.REQUESTS));
    }
    assertThat(memory.tryReserve("reader", Use.ANSWERS, 16 * MB)).isTrue();

    for (int i = 0; i < 1_000; i++) {
      var _ = memory.tryReserve("reader" + i, Use.ANSWERS, MB);
    }
    assertThat(memory.tryReserve("sender", Use.REQUESTS, 16 * MB)).isTrue();
  }

  @Test
  void devicesLeaveTheRoomForRequestsAlone() {
    memory.measure(Use.DEVICES, Map.of("large", 2 * memory.spareBytes(Use.DEVICES)));
    assertThat(memory.tryReserve("large", Use.REQUESTS, MB)).isTrue();
  }

  @Test
  void readersLeaveRoomForOtherOperatorsAndForRequests() {
    var readers =
        new Readers(limits, memory, new ReadTurns(1), new DoubtedErasures(new MemoryControl()));
    long room = memory.spareBytes(Use.REQUESTS);
    assertThatThrownBy(
            () -> Collections.nCopies(999, "greedy").forEach(name -> readers.open(name, MB)))
        .hasMessageContaining("limit 'memory'");
    assertThat(readers.pageSize("greedy", 30_000, 64)).isLessThan(1_000);
    assertThat(readers.pageSize("other", 10_000, 64)).isEqualTo(10_000);
    assertThat(memory.spareBytes(Use.REQUESTS)).isGreaterThan(room / 2);

    long held = memory.heldBytes(Use.ANSWERS);
    limits.change("other", Map.of("readers", 1L));
    try (var reader = readers.open("other", MB)) {
      reader.hold(2 * MB);
      assertThatThrownBy(() -> readers.open("other", 0)).hasMessageContaining("limit 'readers'");
    }
    readers.open("other", MB).close();
    assertThat(memory.heldBytes(Use.ANSWERS)).isEqualTo(held);
  }

  @Test
  void aLimitIsSetForOneOperatorAndTakenBack() {
    limits.change("acme", Map.of("devices", 10L, "open_pairs", 100L));
    assertThat(on(usage(9, 99, 0, 0, 0))).isEqualTo(LimitVerdict.GO_ON);
    assertThat(on(usage(10, 0, 0, 0, 0)).reason()).contains("limit 'devices' of 10");
    assertThat(on(usage(9, 100, 0, 0, 0)).action()).isEqualTo(Action.REFUSE_NEW_DEVICES);
    assertThat(on(usage(9, 0, 0, 0, 1_000_000_000)).reason())
        .contains("limit 'late_positions'", "its positions are refused");
    assertThat(on(usage(9, 200, 0, 0, 0)).action()).isEqualTo(Action.REFUSE_POSITIONS);
    assertThat(limits.of("other", Limit.DEVICES)).isEqualTo(Limit.DEVICES.standard());

    limits.change("acme", Collections.singletonMap("devices", null));
    assertThat(limits.set("acme")).containsOnlyKeys("open_pairs");
    assertThatThrownBy(() -> limits.change("acme", Map.of("trucks", 1L)))
        .isInstanceOf(MalformedException.class);
  }

  private static Usage usage(long devices, long pairs, long held, long gaps, long late) {
    return new Usage(devices, pairs, held, gaps, late, 0, 0, 0);
  }

  private LimitVerdict on(Usage usage) {
    return Fills.ofLimits("acme", usage, limits);
  }

  @Test
  void onlyABatchWithANewDeviceOfThatOperatorIsRefused() {
    var engine = new Engine(CatalogWriter.inMemory().catalog());
    byte[] known = rows("acme/old");
    engine.apply(Tick.of(0, 0, 0), known, 0, known.length, new AlertWriter());
    limits.change("acme", Map.of("devices", 1L));
    var verdicts = new Verdicts(new MemoryBudget(1L << 30));
    verdicts.set(Map.of("acme", on(engine.queries().usage("acme").get("acme"))));
    assertThat(verdicts.refusal(rows("other/new", "acme/old", "other/newer"), engine)).isNull();
    assertThat(verdicts.refusal(rows("other/new", "acme/old", "acme/new"), engine)).isNotNull();
  }

  @Test
  void aVerdictOnEveryoneRefusesOperatorsThatHaveNoneOfTheirOwn() {
    var engine = new Engine(CatalogWriter.inMemory().catalog());
    byte[] known = rows("acme/old");
    engine.apply(Tick.of(0, 0, 0), known, 0, known.length, new AlertWriter());
    var verdicts = new Verdicts(memory);
    verdicts.set(Map.of(Tick.EVERYONE, Fills.ofMemory("", Action.REFUSE_NEW_DEVICES)));
    assertThat(verdicts.refusal(known, engine)).isNull();
    assertThat(verdicts.refusal(rows("other/new"), engine)).isNotNull();
  }

  private static byte[] rows(String... devices) {
    var rows = new PositionWriter();
    for (String device : devices) {
      String[] names = device.split("/", -1);
      rows.add(Position.of(names[0], names[1], 1, 0, 52, 21));
    }
    return Arrays.copyOf(rows.array(), rows.size());
  }
}
