package dev.waypost.server.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.formats.position.PositionOptions;
import dev.waypost.model.PositionWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MessageReaderTest {
  private final PositionWriter rows = new PositionWriter();
  private final List<String> causes = new ArrayList<>();

  @Test
  void aYearOfNineDigitsCostsOnlyItsOwnRow() {
    read(
        """
        {"time": "1 Jan 999999999 10:00Z", "lat": 1, "lon": 1}
        {"time": "1 Jan 2026 10:00Z", "lat": 1, "lon": 1}
        """,
        PositionOptions.DEFAULT);
    assertThat(causes).singleElement().asString().contains("is not a time");
    assertThat(rows.rows()).isOne();
  }

  @Test
  void xmlThatItsParserHasNoWordsForIsPassedOver() {
    read("<!DOCTYPE gpx [\u0001]><gpx/>", PositionOptions.DEFAULT);
    assertThat(causes).singleElement().asString().contains("malformed XML");
  }

  @Test
  void soIsAMessageOnWhichAReaderFailsInAnyOtherWay() {
    read(
        "device,seq,lat,lon\nvan\u00a07,1,1,1\n",
        PositionOptions.DEFAULT.asFile(
            (_, _) -> {
              throw new IllegalStateException();
            }));
    assertThat(causes).containsExactly("the message cannot be read: IllegalStateException");
  }

  private void read(String message, PositionOptions options) {
    new MessageReader(message.getBytes(UTF_8), options.withDevice("van"), causes::add)
        .readAll(rows);
  }
}
