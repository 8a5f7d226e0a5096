package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.HOUR;
import static dev.waypost.engine.tick.Limits.MINUTE;
import static dev.waypost.engine.tick.Limits.SECOND;
import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Van.DOCK;
import static dev.waypost.record.Van.minute;
import static dev.waypost.record.Van.trip;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.Position;
import dev.waypost.model.SlotRange;
import dev.waypost.store.Selection;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// What a review cannot judge is named to its operator, and stays named.
class GivingUpTest extends WithVan {
  /// The position with which the van enters the dock for the second time.
  private static final int ENTER = 80;

  private static final long BACK_MILLIS = 150_500;

  /// A trip whose clock is set back at one position.
  private record Trip(
      boolean hasSeq, boolean isLive, long everyMillis, int stepsAt, long byMillis) {
    List<Delivery> deliveries() {
      List<Delivery> all = new ArrayList<>();
      for (Position row : trip(160, 20, 40, ENTER, 120)) {
        int i = all.size();
        long millis = minute(0) + i * everyMillis;
        Position sent =
            Story.copy(
                row, hasSeq ? row.seq() : Position.ABSENT, millis - (i < stepsAt ? 0 : byMillis));
        all.add(new Delivery(sent, isLive ? millis + 150 : minute(5_000) + 20L * i));
      }
      return all;
    }
  }

  /// So many positions from the enter on come 20 minutes after the last. Returns their times.
  private List<Long> sendWithStragglers(Trip trip, int count) throws IOException {
    List<Delivery> timely = trip.deliveries();
    List<Delivery> withheld = timely.subList(ENTER, ENTER + count);
    List<Position> late = withheld.stream().map(Delivery::position).toList();
    withheld.clear();
    shard.edit(DOCK);
    shard.deliver(timely).settle().send(late).settle();
    return late.stream().map(Position::timeMillis).toList();
  }

  private List<String> visitsInTime(Trip trip) throws IOException {
    LoneShard twin = new Van(Files.createDirectory(folder.resolve("twin"))).shard;
    twin.edit(DOCK);
    return twin.deliver(trip.deliveries()).settle().visits().stream().map(Trial::times).toList();
  }

  private List<Unjudged> named() {
    return Unjudged.since(shard.record.notes, OPERATOR, 0);
  }

  private void assertNamed(long millis) {
    assertThat(named()).anyMatch(each -> each.fromMillis() <= millis && millis <= each.toMillis());
  }

  /// The engine has forgotten their gap, and counts them as repeats.
  @ParameterizedTest
  @CsvSource({"2, 80, 1", "2, 83, 3", "5, 81, 3", "60, 80, 3", "60, 81, 1"})
  void stragglersAtAStepOfARecordingsClockAreNamed(int everySeconds, int stepsAt, int count)
      throws IOException {
    var trip = new Trip(true, false, everySeconds * SECOND, stepsAt, BACK_MILLIS);
    sendWithStragglers(trip, count).forEach(this::assertNamed);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void thoseJustAfterALiveDevicesStepArePlacedByOurClock(int count) throws IOException {
    var trip = new Trip(false, true, MINUTE, ENTER - 2, BACK_MILLIS);
    sendWithStragglers(trip, count);
    assertThat(shard.visits()).map(Trial::times).isEqualTo(visitsInTime(trip));
    assertThat(named()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, 81, 1", "false, 80, 3", "false, 83, 3"})
  void thoseWhoseGapHidesTheStepAreNamedOrRight(boolean hasSeq, int stepsAt, int count)
      throws IOException {
    var trip = new Trip(hasSeq, true, MINUTE, stepsAt, BACK_MILLIS);
    sendWithStragglers(trip, count);
    assertNamedOrRight(trip);
  }

  /// Some of its positions come at their own pace, a minute behind, as if the clock had gone back.
  @Test
  void aBacklogThatComesSlowlyIsNoStep() throws Exception {
    long[] cameSeconds = {70, 72, 73, 75, 76, 78, 79, 81, 82};
    List<Delivery> all = new Trip(true, true, 2 * SECOND, 0, 0).deliveries();
    shard.deliver(all.subList(0, 100));
    Selection device = Selection.of(OPERATOR).withDevice(Story.DEVICE);
    long lastMillis = all.get(99).millis();
    for (int i = 0; i < cameSeconds.length; i++) {
      long millis = lastMillis + cameSeconds[i] * SECOND;
      shard.deliver(List.of(new Delivery(all.get(100 + i).position(), millis)));
      Window window = Window.read(shard.archive(), device.between(minute(0), minute(60)), 0);
      assertThat(SoundStretches.of(shard.archive(), window, null)).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStepWithNoLatePositionIsNotNamed(boolean hasSeq) throws IOException {
    sendWithStragglers(new Trip(hasSeq, true, MINUTE, ENTER, BACK_MILLIS), 0);
    assertThat(shard.reviews).containsKey(Reviewer.Outcome.GIVEN_UP);
    assertThat(named()).isEmpty();
  }

  @Test
  void thoseThatAreTimedLaterThanAllTheRestAreNamedOrRight() throws IOException {
    var trip = new Trip(true, true, 2 * SECOND, ENTER + 3, HOUR + 500);
    sendWithStragglers(trip, 3);
    assertNamedOrRight(trip);
  }

  private void assertNamedOrRight(Trip trip) throws IOException {
    if (named().isEmpty()) {
      assertThat(shard.visits()).map(Trial::times).isEqualTo(visitsInTime(trip));
    }
  }

  private static Unjudged stretch(long fromMillis, long toMillis) {
    return new Unjudged(OPERATOR, Story.DEVICE, fromMillis, toMillis, Unjudged.Cause.NOT_KEPT);
  }

  private void giveUp(int fromMinute, int toMinute) {
    shard.record.log(
        ReviewVerdict.of(shard.dossiers().get(OPERATOR, Story.DEVICE), List.of())
            .leaving(minute(fromMinute), minute(toMinute), Unjudged.Cause.NOT_KEPT));
  }

  /// `replay` logs all its verdicts so.
  @Test
  void twoStretchesThatAreGivenUpInOneMillisecondAreBothNamed() throws IOException {
    van.drive(trip(60));
    giveUp(10, 20);
    giveUp(30, 40);
    assertThat(named())
        .containsExactly(stretch(minute(10), minute(20)), stretch(minute(30), minute(40)));
  }

  @Test
  void anErasureLeavesTheRestOfAStretchNamed() throws IOException {
    van.drive(trip(60));
    giveUp(10, 40);
    shard.erase(Story.DEVICE, minute(20), minute(21));
    assertThat(named())
        .containsExactly(stretch(minute(10), minute(20) - 1), stretch(minute(21), minute(40)));
  }

  /// No erasure of the device would reach it there.
  @Test
  void theOtherHalfOfASplitShardKeepsNoStretch() throws IOException {
    van.drive(trip(60));
    giveUp(10, 40);
    var _ =
        new Dossiers(shard.record.notes, new SlotRange(0, DeviceKey.slot(OPERATOR, Story.DEVICE)));
    assertThat(named()).isEmpty();
  }
}
