package dev.waypost.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.cluster.delay.Holdup;
import dev.waypost.cluster.owner.FlowKey;
import dev.waypost.model.Position;
import dev.waypost.server.ingest.Credit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// What lies unread in Kafka is our delay.
class KafkaDelayTest {
  private static final long MILLI = 1_000_000;
  private static final FlowKey FLOW = new FlowKey("acme", false);
  private static final TopicPartition PARTITION = new TopicPartition("positions", 0);

  private long nowMillis;
  private final Credit credit = new Credit(32 << 20, () -> nowMillis * MILLI);
  private final List<Duration> ages = new ArrayList<>();
  private final KafkaLag lag =
      new KafkaLag(
          age -> {
            ages.add(age);
            return credit.take(FLOW, 0);
          },
          () -> nowMillis * MILLI);

  @ParameterizedTest
  @CsvSource({"0,0,false", "120,120,false", "120,0,true", "7200,7200,true"})
  void rowsThatAgedInTheTopicWhileWeStalledAreLive(int takenAgo, int writtenAgo, boolean backlog) {
    long now = 1_800_000_000_000L;
    var batch = new KafkaBatch();
    batch.onRecord(now - writtenAgo * 1000L);
    batch.rows().add(Position.of("acme", "van", 1, now - takenAgo * 1000L, 52, 21));
    assertThat(batch.isBacklog(now)).isEqualTo(backlog);
  }

  @ParameterizedTest
  @CsvSource({
    "auto.offset.reset,latest,6000",
    "session.timeout.ms,20000,20000",
    "group.protocol,consumer,45000"
  })
  void afterAnOutageWaitsStandUntilADeadConsumersSessionHasEnded(
      String name, String value, long sessionMillis) {
    var source =
        new KafkaSource(
            "s",
            "acme",
            "b:1",
            "positions",
            MessageFormat.OSMAND,
            "g",
            3,
            Map.of(name, value),
            false);
    var outages = new KafkaOutages(() -> nowMillis == 5_000, _ -> credit.take(FLOW, 0));
    List<Holdup> reported = new ArrayList<>();
    for (; nowMillis < 100_000; nowMillis += 100) {
      outages.look(List.of(source), nowMillis * MILLI);
      reported.addAll(credit.tick());
    }
    assertThat(reported).extracting(Holdup::kind).containsOnly(Holdup.Kind.REFUSED);
    assertThat(reported.getFirst().untilNanos() / MILLI).isEqualTo(8_000);
    assertThat(reported.getLast().untilNanos() / MILLI).isEqualTo(7_900 + sessionMillis);
  }

  /// A record comes each millisecond, and takes three to save.
  @Test
  void aSlowConsumerIsAsLateAsItsNextRecordIsOld() {
    for (; nowMillis <= 30_000; nowMillis += 300) {
      lag.onSaved(PARTITION, nowMillis / 3, nowMillis - nowMillis / 3);
      lag.count();
    }
    assertThat(ages.getLast()).isBetween(Duration.ofSeconds(19), Duration.ofSeconds(20));

    lag.onSaved(PARTITION, 30_300, 0);
    lag.count();
    assertThat(reportedAfter(5_000)).isEmpty();
  }

  @Test
  void partitionsThatAreBeingMovedCountButNotForEver() {
    lag.onPartitionsRevoked(List.of(PARTITION));
    assertThat(reportedAfter(5_000)).extracting(Holdup::delayNanos).containsExactly(5_000 * MILLI);
    nowMillis += 15_000;
    lag.count();
    assertThat(reportedAfter(5_000)).isEmpty();
  }

  private List<Holdup> reportedAfter(long millis) {
    credit.tick();
    nowMillis += millis;
    return credit.tick();
  }
}
