package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OUT;
import static dev.waypost.engine.Trip.join;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.tick.Counter;
import dev.waypost.model.Alert;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Positions that fit a judged run are looked up, but only while their device is in doubt.
class VettingTest {
  private final Trip trip = Trip.nearA().strict();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ordinaryRepeatsAreNotLookedUp(boolean rebooted) throws IOException {
    trip.answerNone().stay(OUT, 30);
    trip.seq = rebooted ? 1 : trip.seq;
    trip.stay(OUT, 10);
    for (int batch = 0; batch < 20; batch++) {
      List<Position> positions = trip.record(OUT.east(batch), 4);
      trip.live(positions).seconds(batch == 10 ? 600 : 0).send(positions);
      assertThat(trip.engine.recalls().areAwaited()).isFalse();
    }
    assertThat(trip.count(Counter.DUPLICATES)).isEqualTo(80);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatchWithTheNumbersAndTimesOfAnEarlierCountIsHeard(boolean newestFirst) {
    trip.live(firstCount()).seconds(100);
    trip.send(newestFirst ? secondCount().reversed() : secondCount()).seconds(100);
    assertThat(trip.alerts())
        .extracting(Alert::type)
        .containsExactly(Alert.Type.ENTER, Alert.Type.EXIT);
  }

  @Test
  void alsoIfItsFirstPositionsAreLost() {
    trip.live(firstCount()).seconds(100).send(secondCount().subList(2, 15)).seconds(100);
    assertThat(trip.alerts()).hasSize(2);
  }

  /// The old count ends at 600. The batch lies far from there, where a retry would, across that
  /// end, or is long.
  @ParameterizedTest
  @CsvSource({"100, 0, 0", "580, 0, 0", "580, 0, 30", "590, 0, 30", "100, 300, 0", "100, 480, 30"})
  void alsoIfManyAre(int seq, int before, int after) {
    List<Position> first = trip.record(OUT, 600);
    trip.seq = seq;
    trip.timeMillis = first.get(seq - 1).timeMillis();
    List<Position> batch =
        join(trip.record(OUT.east(9), before), secondCount(), trip.record(OUT.east(9), after));
    trip.live(first).seconds(4_000).send(batch).seconds(100).seconds(200);
    trip.expect("enter A 1:" + (seq + before + 5), "exit A 1:" + (seq + before + 10));
  }

  @Test
  void alsoIfItComesWithTheEndOfTheOldCount() {
    List<Position> first = firstCount();
    trip.live(first.subList(0, 30)).seconds(200);
    trip.send(join(first.subList(30, 40), secondCount().subList(2, 15))).seconds(100).seconds(200);
    trip.expect("enter A 1:6", "exit A 1:11");
  }

  @ParameterizedTest
  @CsvSource({"10, false", "10, true", "400, false", "400, true"})
  void aRetryAfterASilenceIsNotLookedUpIfItHasTheLastPosition(int size, boolean newestFirst)
      throws IOException {
    List<Position> sent = trip.record(OUT, 600);
    List<Position> retry = sent.subList(600 - size, 600);
    trip.answerNone().live(sent).seconds(300).send(newestFirst ? retry.reversed() : retry);
    trip.seconds(100).send(trip.record(IN, 80)).expect("enter A 601");
  }

  @Test
  void norIsAReplayIfTheClockThenProvesToHaveRunOn() throws IOException {
    List<Position> sent = trip.record(OUT, 600);
    trip.answerNone().live(sent).sleep(Duration.ofMinutes(5)).send(sent.subList(100, 200));
    trip.stay(IN, 1).expect("enter A 601");
  }

  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLongReplayThatStopsShortIsLookedUpOnlyOnce() {
    List<Position> sent = trip.record(OUT, 600);
    trip.live(sent).seconds(300).send(sent.subList(100, 500)).seconds(100);
    trip.send(trip.record(IN, 1)).expect("enter A 601");
    assertThat(trip.count(Counter.DUPLICATES)).isEqualTo(400);
  }

  @Test
  void withNoAnswerTheDeviceGoesOnAfterTheLongestWait() throws IOException {
    List<Position> first = trip.record(OUT, 40);
    List<Position> next = trip.record(IN, 3);
    Position odd = Trip.at(OUT.east(500), 1, first.getFirst().timeMillis());
    trip.live(first).answerNone().send(odd).live(next).answerNone();
    assertThat(trip.seconds(800).alerts()).isEmpty();
    assertThat(trip.seconds(100).alerts()).extracting(Alert::seq).containsExactly(41L);
  }

  @Test
  void positionsThatAwaitALookUpSaySo() throws IOException {
    Position odd = Trip.at(OUT.east(500), 1, trip.timeMillis);
    trip.answerNone().stay(OUT, 5).send(odd).stay(OUT, 2);
    assertThat(trip.status().held()).isEqualTo(3);
    assertThat(trip.waits()).containsExactly("look_up");
    assertThat(trip.restart().seconds(1).waits()).doesNotContain("look_up");
  }

  @Test
  void aFileIsLookedUpInThePagesThatItHasSpilled() {
    List<Integer> spilled = new ArrayList<>();
    var replay =
        new Replay(
            trip.zones.catalog(),
            page -> {
              spilled.add(page.length);
              return Spill.HEAP.keep(page);
            });
    var rows = new PositionWriter();
    List<Position> first = firstCount();
    first.forEach(rows::add);
    for (int i = 1; i <= 140_000; i++) {
      rows.add(Position.of(Trip.OPERATOR, "other", i, first.getLast().timeMillis() + i, 0.5, 0.5));
    }
    secondCount().forEach(rows::add);
    var out = new AlertWriter();
    replay.add(rows.array(), 0, rows.size(), out);
    replay.finish(out);

    assertThat(spilled).hasSize(1);
    assertThat(out.cursor().drain()).hasSize(2);
  }

  private List<Position> firstCount() {
    List<Position> first = trip.record(OUT, 40);
    trip.seq = 1;
    trip.timeMillis = first.getFirst().timeMillis();
    return first;
  }

  private List<Position> secondCount() {
    return join(trip.record(OUT.east(9), 5), trip.record(IN, 5), trip.record(OUT.east(9), 5));
  }
}
