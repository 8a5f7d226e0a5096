package dev.waypost.server.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.peer.Json;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import dev.waypost.server.message.MessageReader;
import dev.waypost.server.source.KafkaPlace.Ledger;
import dev.waypost.server.source.KafkaPlace.Sender;
import dev.waypost.testing.KnownBug;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaPlaceTest {
  private static final int RECORDS = 2_000;
  private static final KafkaTopic.Id ID = new KafkaTopic.Id("east", "old");
  private static final String READING = reading(null, MessageFormat.POSITIONS);

  /// Limits and outages come and go, and readers take over from one another. Only where the debts
  /// are too many to keep, die with a reader, or are owed to whole shards, may rows be repeated.
  @ParameterizedTest
  @CsvSource({
    "12, 1000, 0, false",
    "12, 3, 0, true",
    "600, 1000, 0, false",
    "600, 1000, 0, true",
    "600, 20, 0, true",
    "12, 1000, 4, true",
    "12, 3, 4, true",
    "600, 20, 8, true"
  })
  void everyRowIsSavedInItsDevicesOrder(int devices, int mostDebts, int shards, boolean mayRepeat) {
    for (int seed = 0; seed < 20; seed++) {
      var random = new Random(seed);
      List<PositionCursor> log =
          random.ints(RECORDS, 0, devices).mapToObj(KafkaPlaceTest::row).toList();
      Map<Sender, List<Integer>> saved = new HashMap<>();
      Set<Sender> limited = new HashSet<>();
      List<SlotRange> out = new ArrayList<>();
      IntFunction<Optional<SlotRange>> stranded =
          slot -> out.stream().filter(slots -> slots.contains(slot)).findAny();
      var place = new KafkaPlace(ID, READING, 0);
      for (int round = 0; place.hasDebts() || place.wanted() < RECORDS; round++) {
        if (round >= 200 || random.nextInt(8) == 0) {
          limited.clear();
          random
              .ints(round < 200 ? random.nextInt(devices) : 0, 0, devices)
              .forEach(device -> limited.add(Sender.of(row(device))));
          out.clear();
          if (shards > 0 && round < 200) {
            List<SlotRange> layout = SlotRange.ALL.split(1 + random.nextInt(shards));
            layout.stream().filter(_ -> random.nextInt(3) == 0).forEach(out::add);
            log.stream()
                .filter(row -> stranded.apply(row.slot()).isPresent())
                .forEach(row -> limited.add(Sender.of(row)));
          }
          place.retried(limited, slot -> stranded.apply(slot).isPresent());
        }
        int from = (int) place.wanted();
        int to = Math.min(RECORDS, from + random.nextInt(60));
        var batch = new KafkaBatch();
        Map<Sender, String> refused = new HashMap<>();
        for (int offset = from; offset < to; offset++) {
          PositionCursor row = log.get(offset);
          if (place.wants(row, offset)) {
            batch.add(row, place, offset);
            if (limited.contains(Sender.of(row))) {
              refused.put(Sender.of(row), "at a limit");
            } else {
              saved.computeIfAbsent(Sender.of(row), _ -> new ArrayList<>()).add(offset);
            }
          }
        }
        place.lookedUpTo(to);
        batch.owe(refused, stranded, mostDebts);
        place.settle();
        if (random.nextInt(10) == 0) {
          place = handOver(place, !mayRepeat || round % 2 == 0);
        }
      }
      List<Integer> all = new ArrayList<>();
      for (List<Integer> its : saved.values()) {
        List<Integer> firsts = mayRepeat ? its.stream().distinct().toList() : its;
        assertThat(firsts).as("seed " + seed).isSorted();
        all.addAll(firsts);
      }
      assertThat(all.stream().sorted().toList())
          .as("seed " + seed)
          .isEqualTo(IntStream.range(0, RECORDS).boxed().toList());
    }
  }

  /// The count is never too low. It is exact while one reader has a debt for each device.
  @ParameterizedTest
  @CsvSource({"1000, false", "3, false", "1000, true"})
  void onlyRecordsWithAnUnsavedRowCanBeLost(int mostDebts, boolean handOvers) {
    for (int seed = 0; seed < 20; seed++) {
      var random = new Random(seed);
      List<List<PositionCursor>> log = new ArrayList<>();
      List<Set<Sender>> unsaved = new ArrayList<>();
      for (int offset = 0; offset < 500; offset++) {
        int rows = 1 + random.nextInt(3);
        log.add(random.ints(rows, 0, 12).distinct().mapToObj(KafkaPlaceTest::row).toList());
        unsaved.add(new HashSet<>(log.getLast().stream().map(Sender::of).toList()));
      }
      Set<Sender> limited = new HashSet<>();
      var place = new KafkaPlace(ID, READING, 0);
      for (int round = 0; round < 100; round++) {
        if (random.nextInt(8) == 0) {
          limited.clear();
          random.ints(random.nextInt(6), 0, 12).forEach(van -> limited.add(Sender.of(row(van))));
          for (KafkaPlace.Refusal refusal : place.refusals().toList()) {
            PositionCursor row = refusal.row().cursor();
            if (row.next() && !limited.contains(Sender.of(row))) {
              unsaved.get((int) refusal.offset()).remove(Sender.of(row));
            }
          }
          place.retried(limited, _ -> false);
        }
        int from = (int) place.wanted();
        int to = Math.min(log.size(), from + random.nextInt(40));
        var batch = new KafkaBatch();
        Map<Sender, String> refused = new HashMap<>();
        for (int offset = from; offset < to; offset++) {
          for (PositionCursor row : log.get(offset)) {
            if (place.wants(row, offset)) {
              batch.add(row, place, offset);
              if (limited.contains(Sender.of(row))) {
                refused.put(Sender.of(row), "at a limit");
              } else {
                unsaved.get(offset).remove(Sender.of(row));
              }
            }
          }
        }
        place.lookedUpTo(to);
        batch.owe(refused, _ -> Optional.empty(), mostDebts);
        place.settle();
        if (handOvers && random.nextInt(10) == 0) {
          place = handOver(place, false);
        }
        int oldest = random.nextInt(log.size());
        long gone = unsaved.stream().limit(oldest).filter(rows -> !rows.isEmpty()).count();
        assertThat(place.unsaved(0, oldest))
            .as("seed %d, round %d", seed, round)
            .isBetween(gone, handOvers || mostDebts < 12 ? oldest : gone);
      }
    }
  }

  @Test
  void theNextReaderKnowsHowManyRecordsWait() {
    var place = new KafkaPlace(ID, READING, 0);
    PositionCursor waits = row(1);
    PositionCursor goes = row(2);
    place.owe(waits, 0, "at a limit", 10);
    for (int offset = 1; offset < 100_000; offset++) {
      assertThat(place.wants(offset % 10 == 0 ? waits : goes, offset)).isEqualTo(offset % 10 != 0);
    }
    place.lookedUpTo(100_000);
    place.settle();
    assertThat(place.unsaved(0, 50_000)).isBetween(5_000L, 5_020L);
    assertThat(handOver(place, false).unsaved(0, 100_007)).isEqualTo(10_007);
  }

  @Test
  void aStrandedShardIsOneDebtHoweverManyDevicesItHas() {
    var out = new SlotRange(0, SlotRange.SLOTS / 2);
    var place = new KafkaPlace(ID, READING, 0);
    for (int device = 0; device < 5_000; device++) {
      if (out.contains(row(device).slot())) {
        place.owe(Sender.in(out), row(device), device, "no quorum");
      }
    }
    place.lookedUpTo(5_000);
    place.settle();
    assertThat(place.refusals()).hasSize(1);
    KafkaPlace next = handOver(place, true);
    assertThat(next.owesShard()).isTrue();
    for (int device = 0; device < 5_000; device++) {
      PositionCursor row = row(device);
      assertThat(place.wants(row, 5_000)).isEqualTo(!out.contains(row.slot()));
      assertThat(next.wants(row, device)).isEqualTo(out.contains(row.slot()));
    }
    next.lookedUpTo(5_000);
    next.settle();
    assertThat(next.owesShard()).isFalse();
  }

  @Test
  void aShardThatIsBackDoesNotWaitForADeviceAtALimit() {
    var place = new KafkaPlace(ID, READING, 0);
    place.owe(Sender.in(SlotRange.ALL), row(1), 0, "no quorum");
    place.retried(Set.of(Sender.of(row(1))), _ -> true);
    assertThat(place.wants(row(2), 1)).isFalse();
    place.retried(Set.of(Sender.of(row(1))), _ -> false);
    assertThat(place.wants(row(2), 1)).isTrue();
  }

  @Test
  void anOffsetOfAnEarlierTopicIsNoPlace() {
    OffsetAndMetadata committed = new KafkaPlace(ID, READING, 100).toCommit().orElseThrow();
    assertThat(KafkaPlace.resume(new KafkaTopic.Id("east", "new"), READING, committed, Map.of()))
        .isEmpty();
    assertThat(KafkaPlace.resume(ID, READING, committed, Map.of()).map(KafkaPlace::wanted))
        .contains(100L);
  }

  @Test
  void anOffsetThatAMirrorHasTranslatedIsTakenWithoutItsDebts() {
    var place = new KafkaPlace(ID, READING, 100);
    place.owe(row(1), 100, "at a limit", 10);
    place.lookedUpTo(500);
    place.settle();
    var translated = new OffsetAndMetadata(100, place.toCommit().orElseThrow().metadata());
    assertThat(KafkaPlace.resume(new KafkaTopic.Id("west", "copy"), READING, translated, Map.of()))
        .hasValueSatisfying(
            resumed -> {
              assertThat(resumed.wanted()).isEqualTo(100);
              assertThat(resumed.wants(row(2), 100)).isTrue();
            });
  }

  @ParameterizedTest
  @CsvSource({"fleet-2, POSITIONS", ", TRACCAR"})
  void aSourceThatNowReadsRecordsAsOtherDevicesRowsSkipsNoneThatWereLeft(
      @Nullable String operator, MessageFormat format) {
    var place = new KafkaPlace(ID, READING, 100);
    place.owe(row(1), 100, "at a limit", 10);
    place.lookedUpTo(500);
    place.settle();
    OffsetAndMetadata committed = place.toCommit().orElseThrow();

    KafkaPlace next =
        KafkaPlace.resume(ID, reading(operator, format), committed, Map.of()).orElseThrow();
    assertThat(next.wanted()).isEqualTo(100);
    assertThat(next.wants(row(2), 100)).isTrue();
  }

  @Test
  void theNextReaderRepeatsNothingHoweverManyDevicesAreRefused() {
    var place = new KafkaPlace(ID, READING, 0);
    for (int device = 0; device < 5_000; device++) {
      place.owe(row(device), device, "at a limit", 50_000);
    }
    place.lookedUpTo(6_000);
    place.settle();
    KafkaPlace next = handOver(place, true);
    for (int device = 0; device < 6_000; device++) {
      assertThat(next.wants(row(device), device)).isEqualTo(device < 5_000);
    }
  }

  @Test
  @KnownBug("kafka-many-refused-devices-repeat-rows")
  void theNextReaderRepeatsNothingThoughTheLastHasCrashed() {
    var place = new KafkaPlace(ID, READING, 0);
    for (int device = 0; device < 5_000; device++) {
      place.owe(row(device), device, "at a limit", 50_000);
    }
    place.lookedUpTo(6_000);
    place.settle();
    assertThat(handOver(place, false).wants(row(5_500), 5_500)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"''", "null", "another program's", "{}", "[1]"})
  void anOffsetThatOthersCommittedIsTakenAsItIs(String metadata) {
    assertThat(
            KafkaPlace.resume(ID, READING, new OffsetAndMetadata(7, metadata), Map.of())
                .map(KafkaPlace::wanted))
        .contains(7L);
  }

  /// A reader that dies leaves no ledger.
  private static KafkaPlace handOver(KafkaPlace place, boolean alive) {
    OffsetAndMetadata committed = place.toCommit().orElseThrow();
    assertThat(committed.metadata().length()).isLessThanOrEqualTo(4096);
    place.onCommitted(committed);
    Map<UUID, Ledger> found = new HashMap<>();
    place
        .ledger()
        .filter(_ -> alive)
        .ifPresent(left -> found.put(left.id(), Json.read(Json.write(left), Ledger.class)));
    return KafkaPlace.resume(ID, READING, committed, found).orElseThrow();
  }

  private static String reading(@Nullable String operator, MessageFormat format) {
    return new KafkaSource("s", operator, "broker:1", "t", format, "g", 1, Map.of(), false)
        .reading();
  }

  private static PositionCursor row(int device) {
    var rows = new PositionWriter(64);
    new MessageReader(
            "{\"device\":\"van-%d\",\"seq\":1,\"lat\":1,\"lon\":1}"
                .formatted(device)
                .getBytes(UTF_8),
            PositionOptions.actingFor("fleet-" + device % 3),
            cause -> {
              throw new AssertionError(cause);
            })
        .readAll(rows);
    PositionCursor row = rows.cursor();
    assertThat(row.next()).isTrue();
    return row;
  }

  @Test
  void recordsThatReplaceACutTailAreNewThoughADebtHoldsTheOffsetBack() {
    var place = new KafkaPlace(ID, READING, 0);
    place.owe(row(1), 0, "at a limit", 10);
    place.lookedUpTo(211, Optional.of(4));
    place.settle();
    assertThat(place.toSeek()).isEqualTo(new OffsetAndMetadata(211, Optional.of(4), ""));
    assertThat(place.toCommit().orElseThrow().leaderEpoch()).contains(4);

    KafkaPlace next = handOver(place, false);
    next.lookedUpTo(5, Optional.of(3));
    next.settle();
    assertThat(next.isRewritten(10, Optional.of(4))).isFalse();
    assertThat(next.wants(row(2), 10)).isFalse();
    assertThat(next.isRewritten(211, Optional.of(5))).isFalse();
    assertThat(next.isRewritten(11, Optional.of(5))).isTrue();
    next.cutAt(11);
    assertThat(next.wants(row(2), 11)).isTrue();
    assertThat(next.wanted()).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"55, 55", "75, 75", "90, 75"})
  void aCutThatIsToldLateSkipsNoRecordThatIsOwed(long cut, long firstNew) {
    var before = new KafkaPlace(ID, READING, 50);
    before.owe(row(1), 50, "at a limit", 10);
    before.lookedUpTo(75, Optional.of(0));
    before.settle();
    KafkaPlace place = handOver(before, false);

    place.pass(new KafkaGaps.Gap(cut, true));

    assertThat(place.toCommit().orElseThrow().offset()).isEqualTo(50);
    assertThat(place.next()).isEqualTo(50);
    assertThat(place.wants(row(1), 50)).isTrue();
    assertThat(place.wants(row(2), firstNew - 1)).isFalse();
    assertThat(place.wants(row(2), firstNew)).isTrue();
  }
}
