package dev.waypost.server.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.formats.position.PositionOptions;
import dev.waypost.model.PositionWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({
    "operator,,false,acme",
    "operator_id,,false,acme",
    "operator,acme,false,acme",
    "operator,rival,false,",
    "operator,rival,true,rival"
  })
  void osmAndsJsonNamesItsOperatorAsAnyMessageDoes(
      String member, @Nullable String keyOf, boolean ignores, @Nullable String savedFor) {
    read(
        """
        {"location": {"timestamp": 1772352000, "coords": {"latitude": 52, "longitude": 21}}, "%s": "acme", "operator_name": "Vodafone"}"""
            .formatted(member),
        PositionOptions.actingFor(keyOf, ignores));

    var row = rows.cursor();
    assertThat(row.next() ? row.operator() : null).isEqualTo(savedFor);
    assertThat(causes).hasSize(savedFor == null ? 1 : 0);
  }
}
