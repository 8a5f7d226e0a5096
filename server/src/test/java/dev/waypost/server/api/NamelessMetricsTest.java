package dev.waypost.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NamelessMetricsTest {
  @Test
  void eachSeriesKeepsItsGreatestValueAndNoName() {
    String named =
        """
        # TYPE fill gauge
        fill{limit="zones",operator="acme"} 0.5
        fill{limit="zones",operator="a\\",operator=\\"b\\"} 7\\\\"} 0.9
        fill{limit="zones",operator="rival"} 0.6
        fill{limit="memory",operator=""} 0.0
        lag{operator="acme",sink="7f"} 12.0
        held 3.0
        """;

    assertThat(NamelessMetrics.of(named))
        .isEqualTo(
            """
            # TYPE fill gauge
            fill{limit="zones"} 0.9
            fill{limit="memory"} 0.0
            lag{sink="7f"} 12.0
            held 3.0
            """);
  }
}
