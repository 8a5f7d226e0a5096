package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.SECOND;
import static dev.waypost.model.Position.ABSENT;
import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Van.DOCK;
import static dev.waypost.record.Van.minute;
import static dev.waypost.record.Van.trip;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Position;
import dev.waypost.model.Rules;
import dev.waypost.store.Selection;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/// However a sound tracker's positions come, a review blames no clock, and gets its visits right.
class SoundClocksTest extends WithVan {
  enum Sends {
    BOTH,
    TIME,
    SEQ
  }

  /// @param cameMillis when each position comes, from the start
  private static List<Delivery> deliveries(
      List<Position> trip, Sends sends, long everyMillis, IntToLongFunction cameMillis) {
    return IntStream.range(0, trip.size())
        .mapToObj(
            i ->
                new Delivery(
                    Story.copy(
                        trip.get(i),
                        sends == Sends.TIME ? ABSENT : i + 1,
                        sends == Sends.SEQ ? ABSENT : minute(0) + i * everyMillis),
                    minute(0) + 150 + cameMillis.applyAsLong(i)))
        .toList();
  }

  /// It drives east at 10 m/s, and is in the dock for 20 s from a second on.
  private static List<Position> drive(int positions, int everySeconds, int entersAt) {
    return IntStream.range(0, positions)
        .mapToObj(
            i ->
                Position.of(
                    OPERATOR,
                    Story.DEVICE,
                    1,
                    1,
                    Town.lat(i % 3),
                    Town.lon(10 * (i * everySeconds - entersAt) - 95)))
        .toList();
  }

  private void assertVisitsAsIn(List<Delivery> timely) throws IOException {
    LoneShard twin = new Van(Files.createTempDirectory(folder, "twin")).shard;
    twin.edit(DOCK);
    List<String> wanted =
        twin.deliver(timely).settle().visits().stream().map(Trial::times).toList();
    assertThat(wanted).isNotEmpty();
    assertThat(shard.visits()).map(Trial::times).isEqualTo(wanted);
    assertThat(Unjudged.since(shard.record.notes, OPERATOR, 0)).isEmpty();
  }

  /// Nine positions come one every 2 s, and the live ones queue behind them.
  @ParameterizedTest
  @EnumSource(names = {"BOTH", "TIME"})
  void aSlowBacklogIsNoStepBack(Sends sends) throws IOException {
    List<Position> trip = drive(70, 3, 30);
    shard.edit(DOCK);
    IntToLongFunction cameMillis =
        i ->
            SECOND
                * (i >= 6 && i < 15 ? 109 + 2 * i : i > 40 ? Math.max(3 * i, 57 + 2 * i) : 3 * i);
    shard.deliver(deliveries(trip, sends, 3 * SECOND, cameMillis)).settle();
    assertVisitsAsIn(deliveries(trip, sends, 3 * SECOND, i -> 3 * SECOND * i));
  }

  /// After 75 s one position is retried, and a second later the queue comes, with two late ones.
  @Test
  void aRetryAfterAnOutageIsNoSecondClock() throws Exception {
    List<Delivery> timely = deliveries(drive(160, 1, 30), Sends.BOTH, SECOND, i -> SECOND * i);
    List<Delivery> all = new ArrayList<>(timely.subList(0, 24));
    all.addAll(timely.subList(38, 54));
    all.add(new Delivery(timely.get(54).position(), minute(0) + 130 * SECOND));
    List<Delivery> queue = new ArrayList<>(timely.subList(55, 131));
    queue.add(8, timely.get(30));
    queue.add(26, timely.get(31));
    queue.forEach(each -> all.add(new Delivery(each.position(), minute(0) + 131 * SECOND)));
    all.addAll(timely.subList(131, 160));
    shard.deliver(all);
    Selection period = Selection.of(OPERATOR).withDevice(Story.DEVICE).between(0, minute(60));
    assertThat(SoundStretches.of(shard.archive(), Window.read(shard.archive(), period, 0), null))
        .hasSize(1);
  }

  /// It reports every 2 s, and stands before its outage and after it. It gives whole minutes, or
  /// repeats its last fix while it stands.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timesThatRepeatUnderARisingCounterAreNoStuckClock(boolean isRounded) throws IOException {
    List<Delivery> timely = new ArrayList<>();
    for (int i = 0; i < 70; i++) {
      int fix = i < 10 ? Math.min(i, 3) : Math.min(i, 50);
      long millis = minute(0) + (isRounded ? 60 * (i / 30) : 2 * fix) * SECOND;
      double lon = Town.lon(-400 + 20 * (fix < 10 ? fix : fix - 6));
      var position = Position.of(OPERATOR, Story.DEVICE, i + 1, millis, Town.lat(fix % 3), lon);
      timely.add(new Delivery(position.withFloor(i + 1), minute(0) + 2 * SECOND * i + 150));
    }
    List<Delivery> live = new ArrayList<>(timely);
    live.subList(10, 28).clear();
    shard.edit(DOCK);
    shard.deliver(live).send(timely.subList(10, 28).stream().map(Delivery::position).toList());
    shard.settle();
    assertVisitsAsIn(timely);
  }

  /// The last three of an outage's positions come within their wait, and the others late. Those
  /// count as taken at even steps from minute 7 to minute 22.2.
  @Test
  void withNoTimesABacklogInTwoPartsSplitsAStay() throws IOException {
    shard.edit(DOCK);
    IntToLongFunction cameMillis =
        i -> minutes(i >= 8 && i < 19 ? 35 : i >= 19 && i < 22 ? 22.2 : i);
    shard.deliver(deliveries(trip(40, 2, 11, 16, 30), Sends.SEQ, 0, cameMillis)).settle();
    assertThat(van.visits()).containsExactly("2 to 12", "18 to 30");
    assertThat(Unjudged.since(shard.record.notes, OPERATOR, 0)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withNoTimesThoseBeforeTheFirstAreTakenAtItsPace(boolean isRetried) throws IOException {
    shard.edit(DOCK);
    List<Delivery> all =
        deliveries(trip(40, 5, 10, 25, 30), Sends.SEQ, 0, i -> minutes(i < 20 ? 45 : i));
    shard.deliver(all).settle();
    if (isRetried) {
      shard.send(List.of(all.get(7).position(), all.get(12).position())).settle();
      assertThat(Jobs.preview(shard, van.job())).isEqualTo(Jobs.Preview.NOTHING);
    }
    assertThat(van.visits()).containsExactly("5 to 10", "25 to 30");
    assertThat(Unjudged.since(shard.record.notes, OPERATOR, 0)).isEmpty();
  }

  /// When each comes, in seconds, or `-` if it is lost. One backlog comes newest first, with a
  /// hole, from before the first position. The other trickles into its gap at the pace of live
  /// ones.
  @ParameterizedTest
  @CsvSource({
    "250.3 250.2 - - - 250.1 250 210 240 270 300 330 360 390",
    "0 110 120 130.1 140.1 150 160 170 180 190 345 1564 345 130 140 1564 160.1"
  })
  void withNoTimesAPartOfABacklogIsNoNewCount(String arrivals) throws IOException {
    String[] seconds = arrivals.split(" ", -1);
    List<Delivery> all =
        deliveries(
            trip(seconds.length, 0),
            Sends.SEQ,
            0,
            i ->
                seconds[i].equals("-")
                    ? -SECOND
                    : Math.round(SECOND * Double.parseDouble(seconds[i])));
    shard.edit(DOCK);
    shard.deliver(all.stream().filter(each -> each.millis() > minute(0)).toList()).settle();
    assertThat(shard.visits()).hasSize(1);
    assertThat(Unjudged.since(shard.record.notes, OPERATOR, 0)).isEmpty();
  }

  /// The track was judged by the last release's rules, and its backlog comes after the upgrade.
  @ParameterizedTest
  @EnumSource(Sends.class)
  void anUpgradeKeepsWhatWasDecidedAndStillCorrects(Sends sends) throws IOException {
    shard = new LoneShard(shard.zones, Files.createTempDirectory(folder, "old"), Rules.V6);
    shard.edit(DOCK);
    List<Position> trip = trip(60, 2, 11, 16, 30, 40, 50);
    List<Delivery> timely = deliveries(trip, sends, minutes(1), SoundClocksTest::minutes);
    List<Delivery> live = new ArrayList<>(timely);
    live.subList(8, 19).clear();
    var decided = shard.deliver(live).settle().visits();
    shard.upgrade();
    assertThat(Jobs.preview(shard, Jobs.begin(shard, minute(0), minute(60))))
        .isEqualTo(Jobs.Preview.NOTHING);

    shard.send(timely.subList(8, 19).stream().map(Delivery::position).toList()).settle();
    assertThat(shard.visits()).hasSize(3).endsWith(decided.getLast());
    assertVisitsAsIn(timely);
    assertThat(Jobs.preview(shard, Jobs.begin(shard, minute(0), minute(90))))
        .isEqualTo(Jobs.Preview.NOTHING);
  }

  private static long minutes(double count) {
    return Math.round(count * 60 * SECOND);
  }
}
