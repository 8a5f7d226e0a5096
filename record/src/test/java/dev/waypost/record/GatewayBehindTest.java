package dev.waypost.record;

import static dev.waypost.engine.tick.Limits.SECOND;
import static dev.waypost.model.Position.ABSENT;
import static dev.waypost.record.Town.OPERATOR;
import static dev.waypost.record.Van.DOCK;
import static dev.waypost.record.Van.minute;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// An outage of ours leaves a gateway over a minute behind. It then sends three positions at a
/// time, so that the last of one request and the first of the next seem to come live.
class GatewayBehindTest extends WithVan {
  private static final int OUTAGE_AT = 30;
  private static final int LATE = 62;

  /// What else is odd about a track whose clock is sound.
  enum Oddity {
    DIFFERING_COPY,
    DIFFERING_COPY_WITH_SEQ,
    GLITCH,
    WRAP;

    /// The van goes to and fro through the dock, and reports every second.
    Position at(int second) {
      long seq =
          switch (this) {
            case DIFFERING_COPY_WITH_SEQ -> second + 1;
            case WRAP -> (char) (second - 50);
            default -> ABSENT;
          };
      return placed(seq, second, this == GLITCH && second == 50 ? 900 : second % 3);
    }
  }

  private static Position placed(long seq, int second, double north) {
    return Position.of(
        OPERATOR,
        Story.DEVICE,
        seq,
        minute(0) + second * SECOND,
        Town.lat(north),
        Town.lon(250 * Math.cos(second / 14.0)));
  }

  private static long cameMillis(int second) {
    if (second < OUTAGE_AT) {
      return minute(0) + second * SECOND + 100;
    }
    int request = (second - OUTAGE_AT) / 3;
    return minute(0) + 115 * SECOND + 2_600L * request;
  }

  @ParameterizedTest
  @EnumSource
  void itsDelayIsNoStepOfTheClock(Oddity oddity) throws IOException {
    List<Position> trip = IntStream.range(0, 150).mapToObj(oddity::at).toList();
    List<Delivery> all = new ArrayList<>();
    for (int i = 0; i < trip.size(); i++) {
      all.add(new Delivery(trip.get(i), cameMillis(i == LATE ? 130 : i)));
    }
    if (oddity == Oddity.DIFFERING_COPY || oddity == Oddity.DIFFERING_COPY_WITH_SEQ) {
      all.add(new Delivery(placed(trip.get(50).seq(), 50, 220), cameMillis(100)));
    }
    shard.edit(DOCK);
    shard.deliver(all).settle();

    LoneShard twin = new Van(Files.createTempDirectory(folder, "twin")).shard;
    twin.edit(DOCK);
    twin.deliver(Delivery.timely(trip)).settle();
    assertThat(shard.reviews).isNotEmpty();
    assertThat(shard.visits())
        .hasSize(4)
        .map(Trial::times)
        .isEqualTo(twin.visits().stream().map(Trial::times).toList());
    assertThat(Unjudged.since(shard.record.notes, OPERATOR, 0)).isEmpty();
  }
}
