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
}
