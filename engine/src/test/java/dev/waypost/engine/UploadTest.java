package dev.waypost.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.engine.tick.Counter;
import dev.waypost.engine.tick.Tick;
import dev.waypost.model.Position;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;

/// Rows of one device that follow each other take a short way through the order stage. Another
/// device's repeats between them make them go the whole way, which must end in the same state.
class UploadTest {
  private static final Position BYSTANDER =
      Position.of(Trip.OPERATOR, "bystander", 1, Trip.START_MILLIS, 51, 11);

  private static final long[] CLOCK_STEPS = {
    -3_600_000, -60_000, -6_000, -4_900, 9_000, 70_000, 3_600_000
  };

  @Test
  void aBacklogLeavesTheSameStateWhetherOrNotItsRowsFollowEachOther() throws IOException {
    for (long seed = 0; seed < Long.getLong("seeds", 150); seed++) {
      play(seed);
    }
  }

  private static void play(long seed) throws IOException {
    var random = new SplittableRandom(seed);
    Trip together = Trip.nearA().send(BYSTANDER);
    Trip apart = Trip.nearA().send(BYSTANDER);
    List<Position> track = drive(random);
    int live = random.nextInt(1, 12);
    for (Trip trip : List.of(together, apart)) {
      trip.trickle(track.subList(0, live), 5).seconds(5L * (track.size() - live - seed % 3 * 10));
    }
    for (List<Position> part : uploads(track.subList(live, track.size()), random)) {
      boolean backlog = random.nextBoolean();
      together.send(Trip.join(part, Collections.nCopies(part.size(), BYSTANDER)), backlog);
      apart.send(parted(part), backlog);
      assertThat(Replica.bytes(together.engine.capture()))
          .withFailMessage("seed %d: the states differ after %s", seed, part)
          .isEqualTo(Replica.bytes(apart.engine.capture()));
      long[] millis = {0, 100, 900, 900, 4_000, 5_000L * part.size()};
      Duration pause = Duration.ofMillis(millis[random.nextInt(millis.length)]);
      Set<String> refused = random.nextBoolean() ? Set.of(Tick.EVERYONE) : Set.of();
      together.pass(pause, Set.of(), refused);
      apart.pass(pause, Set.of(), refused);
    }
    assertThat(together.alerts()).isEqualTo(apart.alerts());
    for (Counter counter : Counter.values()) {
      assertThat(together.count(counter)).as("seed %d", seed).isEqualTo(apart.count(counter));
    }
  }

  /// The rows on either side of a loss stay together, since that bears on its wait.
  private static List<Position> parted(List<Position> part) {
    List<Position> rows = new ArrayList<>();
    for (Position row : part) {
      if (!rows.isEmpty() && Math.abs(row.seq() - rows.getLast().seq()) == 1) {
        rows.add(BYSTANDER);
      }
      rows.add(row);
    }
    return Trip.join(rows, Collections.nCopies(2 * part.size() - rows.size(), BYSTANDER));
  }

  /// A drive through the zone. In half of them the tracker now and then goes wrong.
  private static List<Position> drive(SplittableRandom random) {
    boolean faulty = random.nextBoolean();
    long seq = new long[] {1, 700, 65_480}[random.nextInt(3)];
    long millis = Trip.START_MILLIS + (random.nextInt(4) == 0 ? clockStep(random) : 0);
    int jitterMillis = random.nextBoolean() ? 0 : 1_200;
    int oneLostIn = random.nextInt(4) == 0 ? 6 : 60;
    List<Position> track = new ArrayList<>();
    for (int i = 0, count = random.nextInt(40, 320); i < count; i++, seq++) {
      millis += 5_000 + random.nextInt(-jitterMillis, jitterMillis + 1);
      Trip.Place place = Trip.IN.east(40.0 * (i - 30));
      switch (faulty ? random.nextInt(300) : -1) {
        case 0 -> seq = 1;
        case 1 -> seq += 500;
        case 2, 3 -> millis += clockStep(random);
        case 4 -> place = Trip.FAR;
        case 5 -> place = new Trip.Place(0, 0);
        default -> {}
      }
      if (random.nextInt(oneLostIn) > 0) {
        track.add(Trip.at(place, seq, millis));
      }
    }
    return track;
  }

  private static long clockStep(SplittableRandom random) {
    return CLOCK_STEPS[random.nextInt(CLOCK_STEPS.length)];
  }

  /// A backlog in parts, in any order and either way round, of which one comes twice.
  private static List<List<Position>> uploads(List<Position> backlog, SplittableRandom random) {
    List<List<Position>> parts =
        new ArrayList<>(
            backlog.stream().gather(Gatherers.windowFixed(random.nextInt(3, 40))).toList());
    switch (random.nextInt(4)) {
      case 0 -> Collections.reverse(parts);
      case 1 -> Collections.rotate(parts, 1);
      case 2 -> Collections.shuffle(parts, random);
      default -> {}
    }
    if (random.nextBoolean()) {
      parts.replaceAll(List::reversed);
    }
    parts.add(random.nextInt(parts.size()), parts.get(random.nextInt(parts.size())));
    return parts;
  }
}
