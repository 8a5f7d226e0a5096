package dev.waypost.record;

import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Town.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.zone.Zone;
import dev.waypost.geo.zone.ZoneRules;
import dev.waypost.model.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A transition that was logged at the end of an outage gets its exact time from the late backlog,
/// whichever rule of the filter or the order decides it. A van reports every 5 s, and a time is
/// written as the number of the position that was taken then, from 1.
class CorrectedTimesTest {
  private static final double IN = 0;
  private static final double EDGE = 72;
  private static final double OUT = 144;
  private static final double FAR = 3_500;
  private static final int STEP_MILLIS = 5_000;
  private static final Zone DEPOT = Zone.of(OPERATOR, "depot", Town.box(-EDGE, -111, EDGE, 111));

  @TempDir Path folder;

  private final CatalogWriter zones = CatalogWriter.inMemory();
  private final List<Position> backlog = new ArrayList<>();
  private LoneShard shard;
  private long taken;
  private long seq;

  @BeforeEach
  void openTheShard() throws IOException {
    zones.edit(START_MILLIS - 2000, List.of(DEPOT));
    shard = new LoneShard(zones, folder);
  }

  @Test
  void anEnter() throws IOException {
    live(OUT, 6).held(OUT, 10).held(IN, 10).live(IN, 20).upload(false).expect("depot 17-");
  }

  @Test
  void anExit() throws IOException {
    live(IN, 6).held(IN, 10).held(OUT, 10).live(OUT, 20).upload(false).expect("depot 1-17");
    assertThat(numberAt(shard.visits().getFirst().lastInsideAtMillis())).isEqualTo(16);
  }

  @Test
  void anExitFromTheMargin() throws IOException {
    live(IN, 6).live(EDGE + 3, 10).held(EDGE + 3, 10).held(FAR, 10).live(FAR, 20);
    upload(false).expect("depot 1-27");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10})
  void anEnterAfterAnOutageThatEndsWithAGlitch(int positionsFirst) throws IOException {
    live(OUT, 20).held(OUT, 10).held(IN, 20);
    shard.deliver(Delivery.timely(List.of(take(600, 0).withFloor(51))));
    live(IN, positionsFirst).upload(false).live(IN, 20).expect("depot 31-");
  }

  @Test
  void anEnterThatTheFilterHadDatedBack() throws IOException {
    var noise = new Random(1);
    for (int i = 0; i < 20; i++) {
      Position row = take(noise.nextGaussian(OUT, 1.4), noise.nextGaussian(0, 1.1));
      shard.deliver(Delivery.timely(List.of(row)));
    }
    held(OUT, 10).held(IN, 20).live(EDGE - 2, 20).upload(false).live(IN, 20).expect("depot 31-");
  }

  @Test
  void anEnterToABayThatIsStillUndecided() throws IOException {
    double bay = OUT + 300;
    zones.edit(
        START_MILLIS - 1000,
        IntStream.rangeClosed(-1, 1)
            .mapToObj(
                i ->
                    Zone.of(
                        OPERATOR,
                        "bay" + i,
                        Town.box(bay + 5 * i - 2.5, -11, bay + 5 * i + 2.5, 11)))
            .toList());
    live(OUT, 20).held(OUT, 10).held(bay, 20).live(bay, 15);
    assertThat(shard.visits()).isEmpty();
    upload(false).live(bay, 70).expect("bay0 31-");
  }

  @Test
  void bothEndsOfACrossing() throws IOException {
    zones.edit(
        START_MILLIS - 1000, List.of(DEPOT.withRules(ZoneRules.DEFAULT.withCrossings(true))));
    for (int i = 0; i < 24; i++) {
      var _ = i < 9 || i >= 19 ? live(60 * (i - 13), 1) : held(60 * (i - 13), 1);
    }
    shard.settle();
    upload(false).expect("depot 13-16");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEnterWithTheNumberThatWasNextBeforeAReboot(boolean newestFirst) throws IOException {
    live(OUT, 149).held(OUT, 50).seq = 0;
    held(OUT, 135).held(IN, 14).live(IN, 1).upload(newestFirst).live(IN, 20).expect("depot 335-");
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "15, false", "15, true"})
  void aRightEnterStaysIfTheBacklogHasAReboot(int ofOldCount, boolean newestFirst)
      throws IOException {
    live(OUT, 20).held(OUT, ofOldCount).seq = 0;
    held(OUT, 80).live(IN, 15).upload(newestFirst).live(IN, 20);
    expect("depot %d-".formatted(101 + ofOldCount));
  }

  /// The van is so many metres east of the depot's centre.
  private CorrectedTimesTest live(double east, int count) throws IOException {
    shard.deliver(Delivery.timely(IntStream.range(0, count).mapToObj(_ -> take(east, 0)).toList()));
    return this;
  }

  private CorrectedTimesTest held(double east, int count) {
    IntStream.range(0, count).forEach(_ -> backlog.add(take(east, 0)));
    return this;
  }

  private Position take(double east, double north) {
    long millis = START_MILLIS + STEP_MILLIS * taken++;
    return Position.of(OPERATOR, "van", ++seq, millis, Town.lat(north), Town.lon(east))
        .withAccuracy(5);
  }

  private CorrectedTimesTest upload(boolean newestFirst) throws IOException {
    shard.send(newestFirst ? backlog.reversed() : backlog);
    return this;
  }

  private void expect(String visit) throws IOException {
    assertThat(shard.settle().visits())
        .map(
            each ->
                "%s %d-%s"
                    .formatted(
                        each.zone(),
                        numberAt(each.enteredAtMillis()),
                        each.exitedAtMillis() == null ? "" : numberAt(each.endMillis())))
        .containsExactly(visit);
    shard.checkFeed();
  }

  private static long numberAt(long millis) {
    assertThat((millis - START_MILLIS) % STEP_MILLIS).isZero();
    return (millis - START_MILLIS) / STEP_MILLIS + 1;
  }
}
