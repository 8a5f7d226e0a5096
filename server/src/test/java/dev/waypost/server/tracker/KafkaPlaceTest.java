package dev.waypost.server.tracker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.formats.PositionOptions;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.tracker.KafkaPlace.Sender;
import dev.waypost.testing.KnownBug;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaPlaceTest {
  private static final int RECORDS = 2_000;
  private static final KafkaTopic.Id ID = new KafkaTopic.Id("east", "old");

  /// Limits come and go, and readers take over from one another. Only where the debts are too many
  /// to keep or to commit may rows be repeated.
  @ParameterizedTest
  @CsvSource({"12, 1000, false", "12, 3, true", "600, 1000, true", "600, 20, true"})
  void everyRowIsSavedInItsDevicesOrder(int devices, int mostDebts, boolean mayRepeat) {
    for (int seed = 0; seed < 20; seed++) {
      var random = new Random(seed);
      List<PositionCursor> log =
          random.ints(RECORDS, 0, devices).mapToObj(KafkaPlaceTest::row).toList();
      Map<Sender, List<Integer>> saved = new HashMap<>();
      Set<Sender> limited = new HashSet<>();
      var place = new KafkaPlace(ID, 0);
      for (int round = 0; place.hasDebts() || place.wanted() < RECORDS; round++) {
        if (round >= 200 || random.nextInt(8) == 0) {
          limited.clear();
          random
              .ints(round < 200 ? random.nextInt(devices) : 0, 0, devices)
              .forEach(device -> limited.add(Sender.of(row(device))));
          place.retried(limited);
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
        batch.owe(refused, mostDebts);
        place.settle();
        if (random.nextInt(10) == 0) {
          OffsetAndMetadata committed = place.toCommit().orElseThrow();
          assertThat(committed.metadata().length()).isLessThanOrEqualTo(4096);
          place = KafkaPlace.resume(ID, committed).orElseThrow();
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

  @Test
  void anOffsetOfAnEarlierTopicIsNoPlace() {
    OffsetAndMetadata committed = new KafkaPlace(ID, 100).toCommit().orElseThrow();
    assertThat(KafkaPlace.resume(new KafkaTopic.Id("east", "new"), committed)).isEmpty();
    assertThat(KafkaPlace.resume(ID, committed).map(KafkaPlace::wanted)).contains(100L);
  }

  @Test
  void anOffsetThatAMirrorHasTranslatedIsTakenWithoutItsDebts() {
    var place = new KafkaPlace(ID, 100);
    place.owe(row(1), 100, "at a limit", 10);
    place.lookedUpTo(500);
    place.settle();
    var translated = new OffsetAndMetadata(100, place.toCommit().orElseThrow().metadata());
    assertThat(KafkaPlace.resume(new KafkaTopic.Id("west", "copy"), translated))
        .hasValueSatisfying(
            resumed -> {
              assertThat(resumed.wanted()).isEqualTo(100);
              assertThat(resumed.wants(row(2), 100)).isTrue();
            });
  }

  @Test
  @KnownBug("kafka-many-refused-devices-repeat-rows")
  void theNextReaderRepeatsNothingHoweverManyDevicesAreRefused() {
    var place = new KafkaPlace(ID, 0);
    for (int device = 0; device < 5_000; device++) {
      place.owe(row(device), device, "at a limit", 50_000);
    }
    place.lookedUpTo(6_000);
    place.settle();
    KafkaPlace next = KafkaPlace.resume(ID, place.toCommit().orElseThrow()).orElseThrow();
    assertThat(next.wants(row(5_500), 5_500)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"''", "null", "another program's", "{}", "[1]"})
  void anOffsetThatOthersCommittedIsTakenAsItIs(String metadata) {
    assertThat(KafkaPlace.resume(ID, new OffsetAndMetadata(7, metadata)).map(KafkaPlace::wanted))
        .contains(7L);
  }

  private static PositionCursor row(int device) {
    var rows = new PositionWriter(64);
    MessageFormat.POSITIONS.read(
        "{\"device\":\"van-%d\",\"seq\":1,\"lat\":1,\"lon\":1}".formatted(device).getBytes(UTF_8),
        PositionOptions.actingFor("fleet-" + device % 3),
        rows,
        cause -> {
          throw new AssertionError(cause);
        });
    PositionCursor row = rows.cursor();
    assertThat(row.next()).isTrue();
    return row;
  }
}
