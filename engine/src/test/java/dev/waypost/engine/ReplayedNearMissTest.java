package dev.waypost.engine;

import static dev.waypost.engine.Trip.IN;
import static dev.waypost.engine.Trip.OUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Delay;
import dev.waypost.engine.tick.Limits;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Hindrance;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.Rules;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A replay of an export agrees with its shard about waits that end by a hair.
class ReplayedNearMissTest {
  @Test
  void aPositionThatJustMissedItsWaitMissesItInAReplayToo() {
    Trip trip = Trip.nearA().strict();
    trip.delays = Map.of(Tick.EVERYONE, Delay.LEAST);
    PositionWriter export = new PositionWriter();
    List<Position> taken = Trip.join(trip.record(OUT, 2), trip.record(IN, 2));
    Position straggler = taken.remove(2);
    send(trip, taken, export);
    trip.pass(Duration.ofMillis(Limits.SMALL_GAP_WAIT_MILLIS + Delay.LEAST.leadMillis() + 1));
    send(trip, List.of(straggler), export);

    assertIsReplayedAlike(trip, export);
  }

  /// Another shard's waits stand for 2 s meanwhile, as it changes owner.
  @Test
  void soDoesOneThatMissedItDuringAnotherShardsFailover() {
    Trip trip = Trip.nearA().strict();
    trip.delays = Map.of(Tick.EVERYONE, Delay.LEAST);
    PositionWriter export = new PositionWriter();
    List<Position> taken = Trip.join(trip.record(OUT, 2), trip.record(IN, 2));
    Position straggler = taken.remove(2);
    send(trip, taken, export);
    for (int seq = 1; seq <= 2; seq++) {
      long millis = trip.wallMillis + 3_000L * (seq - 1);
      export.add(Position.of(Trip.OPERATOR, "far", seq, millis, 40, 10).withReceivedAt(millis));
      export.markLogged(millis, 0, Rules.CURRENT, new Hindrance(2_000L * (seq - 1), 0, false));
    }
    send(trip.seconds(4), List.of(straggler), export);

    assertIsReplayedAlike(trip, export);
  }

  /// The other shard stands for 2 s early in the wait, and the device goes on reporting.
  @Test
  void alsoIfItsDeviceSentOthersMeanwhile() {
    Trip trip = Trip.nearA().strict();
    trip.delays = Map.of(Tick.EVERYONE, Delay.LEAST);
    PositionWriter export = new PositionWriter();
    List<Position> taken = Trip.join(trip.record(OUT, 2), trip.record(IN, 4));
    Position straggler = taken.remove(2);
    send(trip, taken.subList(0, 3), export);
    for (int seq = 1; seq <= 2; seq++) {
      long millis = trip.wallMillis + 2_000L * (seq - 1);
      export.add(Position.of(Trip.OPERATOR, "far", seq, millis, 40, 10).withReceivedAt(millis));
      export.markLogged(millis, 0, Rules.CURRENT, new Hindrance(2_000L * (seq - 1), 0, false));
    }
    send(trip.seconds(2), taken.subList(3, 4), export);
    send(trip.seconds(1), taken.subList(4, 5), export);
    send(trip.seconds(1), List.of(straggler), export);

    assertIsReplayedAlike(trip, export);
  }

  /// An edit was on its way to the shard as the wait began, or as the straggler came.
  @ParameterizedTest
  @CsvSource({"500, 0, -1", "500, 0, 1", "0, 500, -1", "0, 500, 1"})
  void aRowThatAnExportDatesBackKeepsItsPlaceInAWait(int firstMoved, int lastMoved, int missedBy) {
    Trip trip = Trip.nearA().strict();
    trip.delays = Map.of(Tick.EVERYONE, Delay.LEAST);
    PositionWriter export = new PositionWriter();
    List<Position> taken = Trip.join(trip.record(OUT, 2), trip.record(IN, 2));
    send(trip, taken.subList(0, 2), export);
    send(trip.seconds(1), taken.subList(3, 4), firstMoved, export);
    trip.pass(
        Duration.ofMillis(Limits.SMALL_GAP_WAIT_MILLIS + Delay.LEAST.leadMillis() + missedBy));
    send(trip, taken.subList(2, 3), lastMoved, export);

    assertIsReplayedAlike(trip, export);
  }

  private static void assertIsReplayedAlike(Trip trip, PositionWriter export) {
    Replay replay = new Replay(trip.zones.catalog());
    AlertWriter out = new AlertWriter();
    add(replay, export, out);
    replay.finish(out);
    assertThat(out.cursor().drain()).isNotEmpty().isEqualTo(trip.alerts());
  }

  /// The replay makes the edit when it was saved, which is all that an export says of it.
  @Test
  void anEditsGraceEndsInAReplayWhenItDidInTheShard() {
    Trip trip = new Trip();
    Replay replay = new Replay(trip.zones.catalog());
    AlertWriter out = new AlertWriter();
    PositionWriter export = new PositionWriter();
    trip.stepMillis = 1_000;
    send(trip.seconds(2), trip.record(IN, 3), export);
    add(replay, export, out);

    replay.advanceTo(trip.seconds(9).wallMillis, out);
    trip.zones.edit(trip.wallMillis, List.of(Trip.zone("A", Trip.A)));
    replay.advanceTo(trip.wallMillis, out);

    trip.pass(Duration.ofMillis(900)).pass(Duration.ofMillis(9_800));
    send(trip, trip.record(OUT, 9), export);
    add(replay, export, out);
    assertThat(out.cursor().drain()).isEqualTo(trip.alerts());
  }

  private static void send(Trip trip, List<Position> positions, PositionWriter export) {
    send(trip, positions, 0, export);
  }

  private static void send(
      Trip trip, List<Position> positions, long movedMillis, PositionWriter export) {
    trip.send(positions);
    long millis = trip.wallMillis - movedMillis;
    for (Position position : positions) {
      export.add(position.withReceivedAt(millis));
      export.markLogged(millis, 0, Rules.CURRENT, new Hindrance(0, 0, false, movedMillis));
    }
  }

  private static void add(Replay replay, PositionWriter export, AlertWriter out) {
    for (PositionCursor row = PositionCursor.over(export.toByteArray()); row.next(); ) {
      replay.waits().note(row);
    }
    replay.add(export.array(), 0, export.size(), out);
    export.clear();
  }
}
