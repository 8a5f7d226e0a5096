package dev.waypost.cluster.upkeep;

import static dev.waypost.model.Position.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.model.Position;
import dev.waypost.model.PositionWriter;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class TrackerClocksTest {
  private static final long NOW = Instant.parse("2027-01-05T12:00:00Z").toEpochMilli();
  private static final long HOUR = 3_600_000;

  private final PositionWriter rows = new PositionWriter();

  @Test
  void aBacklogCountsAsItsEndDoes() {
    add("caught-up", 1, NOW - HOUR);
    add("caught-up", 2, NOW - 1_500);
    add("behind", 1, NOW);
    add("behind", 2, NOW - HOUR);

    assertThat(vote()).isEqualTo(new TrackerClocks.Vote(1, 2));
  }

  @Test
  void timesThatANodeMayHaveGivenProveNothing() {
    add("dated-by-a-node", ABSENT, NOW - 5_123);
    add("dated-by-a-node", ABSENT, NOW);
    add("timeless", 1, ABSENT);
    assertThat(vote()).isEqualTo(new TrackerClocks.Vote(0, 1));

    add("phone", ABSENT, NOW - 5_000);
    add("phone", ABSENT, NOW);
    assertThat(vote()).isEqualTo(new TrackerClocks.Vote(1, 2));
  }

  @Test
  void rowsFromBeforeALeapProveNothing() {
    rows.add(Position.of("acme", "van", 1, NOW - HOUR, 52, 21).withReceivedAt(NOW - HOUR));

    assertThat(vote()).isEqualTo(new TrackerClocks.Vote(0, 0));
  }

  private void add(String device, long seq, long timeMillis) {
    rows.add(Position.of("acme", device, seq, timeMillis, 52, 21).withReceivedAt(NOW));
  }

  private TrackerClocks.Vote vote() {
    var tally = new TrackerClocks.Tally(NOW);
    for (var row = rows.cursor(); row.next(); ) {
      assertThat(tally.take(row)).isTrue();
    }
    return tally.vote();
  }
}
