package dev.waypost.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaSettingsTest {
  @ParameterizedTest
  @CsvSource({"classic, 6000", "consumer, 45000", "CONSUMER, 45000"})
  void theSessionIsShortWhereverTheClientMaySetIt(String protocol, int millis) {
    var properties = Map.of("group.protocol", protocol);
    var source =
        new KafkaSource("s", null, "b:1", "t", MessageFormat.POSITIONS, "g", 1, properties, false);

    assertThat(new ConsumerConfig(KafkaSettings.ofConsumer(source)).getInt("session.timeout.ms"))
        .isEqualTo(millis);
  }

  @ParameterizedTest
  @CsvSource({"1", "12"})
  void theFetchesOfAllSourcesFitTheHeapTogether(int brokers) {
    var source =
        new KafkaSource("s", null, "b:1", "t", MessageFormat.POSITIONS, "g", 1, Map.of(), false);
    long each =
        new ConsumerConfig(KafkaSettings.ofConsumer(source, brokers)).getInt("fetch.max.bytes");

    assertThat(each * brokers * SourcesApi.MAX_SOURCES)
        .isLessThan(Runtime.getRuntime().maxMemory() / 10);
  }
}
