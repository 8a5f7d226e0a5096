package dev.waypost.record;

import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Town.START_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.Position;
import dev.waypost.record.Reviewer.Thrift;
import dev.waypost.store.Visit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A van reports every 10 s, and leaves its depot in an outage. Its backlog is late.
class GatewaysTest {
  private static final int STEP_MILLIS = 10_000;
  private static final int LEAVES = 30;
  private static final int GLITCH = 63;

  @TempDir Path folder;

  private LoneShard shard;
  private boolean hasSeq = true;
  private int glitchPositions;
  private int glitchMeters;

  @BeforeEach
  void drawTheDepot() throws IOException {
    CatalogWriter zones = CatalogWriter.inMemory();
    zones.edit(
        START_MILLIS - 1000, List.of(Zone.of(OPERATOR, "depot", Town.box(-100, -100, 100, 100))));
    shard = new LoneShard(zones, folder);
  }

  @ParameterizedTest
  @CsvSource({
    "false, 1, 1100",
    "false, 2, 700",
    "false, 2, 1100",
    "false, 2, 2000",
    "true, 2, 1100"
  })
  void aGlitchAmidPositionsThatTwoGatewaysShareIsNoSecondClock(
      boolean counts, int positions, int meters) throws IOException {
    glitchPositions = positions;
    glitchMeters = meters;
    hasSeq = counts;
    send(IntStream.range(0, 25));
    send(IntStream.range(40, 61));
    send(IntStream.of(61, GLITCH, 65));
    send(IntStream.of(62, 64, 66));
    send(IntStream.range(67, 80));
    send(IntStream.range(25, 40));

    shard.settle();

    assertTheStayEndsWhenItLeft();
  }

  @Test
  void aBusyNodeAwaitsNoMoreOfATrackWhileSomeoneWaitsForItsReview() throws IOException {
    shard.thrift = Thrift.MOST;
    send(IntStream.range(0, 25));
    send(IntStream.range(40, 46));
    shard.passUntil(shard.nowMillis() + 90_000);
    send(IntStream.range(25, 40));
    shard.passUntil(shard.nowMillis() + 10_000);

    assertThat(shard.reviewer.unsettled(OPERATOR)).hasSize(1);
    shard.passUntil(shard.nowMillis() + 1_000);

    assertThat(shard.reviewer.unsettled(OPERATOR)).isEmpty();
    assertTheStayEndsWhenItLeft();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRetiredVanIsReviewedThoughItIsBackAndHasNoPlaceYet(boolean hasFix) throws IOException {
    shard.reviewing = false;
    send(IntStream.range(0, 25));
    send(IntStream.range(40, 60));
    send(IntStream.range(25, 40));
    shard.retire("van");
    Position back = hasFix ? position(61) : Position.of(OPERATOR, "van", 61, timeOf(60), 0, 0);
    shard.deliver(List.of(new Delivery(back, back.timeMillis())));

    Reviewer.Result result =
        shard
            .reviewer
            .review(new Reviewer.Case(OPERATOR, "van"), shard.nowMillis(), Thrift.NONE)
            .orElseThrow();
    shard.record.log(result.verdict());

    assertThat(result.outcome()).isEqualTo(Reviewer.Outcome.JUDGED);
    assertTheStayEndsWhenItLeft();

    shard.reviewing = true;
    send(IntStream.range(62, 80));
    shard.settle();

    assertThat(shard.reviews).doesNotContainKey(Reviewer.Outcome.GIVEN_UP);
    assertTheStayEndsWhenItLeft();
  }

  private void assertTheStayEndsWhenItLeft() throws IOException {
    assertThat(shard.visits()).map(Visit::endMillis).containsExactly(timeOf(LEAVES));
    shard.checkFeed();
  }

  /// Each comes when it is taken, or at once if that has passed.
  private void send(IntStream numbers) throws IOException {
    shard.deliver(numbers.mapToObj(i -> new Delivery(position(i), timeOf(i))).toList());
  }

  private Position position(int number) {
    boolean isGlitch = number >= GLITCH && number < GLITCH + glitchPositions;
    double east = number < LEAVES ? 0 : 400 + (isGlitch ? glitchMeters : 0);
    long seq = hasSeq ? number + 1L : Position.ABSENT;
    return Position.of(OPERATOR, "van", seq, timeOf(number), Town.lat(0), Town.lon(east));
  }

  private static long timeOf(int number) {
    return START_MILLIS + (long) STEP_MILLIS * number;
  }
}
