package dev.waypost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.server.malformed.MalformedList;
import dev.waypost.server.message.WayIn;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class NodeLogTest {
  @Test
  void theLogGetsNothingThatAnErasureWouldHaveToTake() {
    var way = new WayIn("mqtt", new MalformedList(() -> 0), new SimpleMeterRegistry());
    var log = new ByteArrayOutputStream();
    PrintStream usual = System.err;
    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      way.causesOf("acme", "phone-of-anna", new byte[0]).accept("lat '52.2297x' is no number");
    } finally {
      System.setErr(usual);
    }

    assertThat(log.toString(UTF_8)).contains("acme").doesNotContain("anna", "52.2297");
  }
}
