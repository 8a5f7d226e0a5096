package dev.waypost.server.tracker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.waypost.formats.position.PositionOptions;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OsmAndQueryTest {
  /// The query comes with a character for each byte.
  @ParameterizedTest
  @CsvSource({
    "MÃ¼ller,Müller",
    "M%C3%BCller,Müller",
    "Müller,Müller",
    "depot;7,depot;7",
    "a;b;c;seq=1,a;b;c",
    "van;seq=1,van",
    "a;;b,a;;b",
    "%2B48600100200,+48600100200",
    "%20van+7%20,' van 7 '",
    "van&amp;seq=1;hdop=1,van"
  })
  void anIdIsTakenAsItWasSent(String inQuery, String id) {
    var out = new PositionWriter();
    new OsmAndQuery("id=" + inQuery + "&lat=52&lon=21", "")
        .writeTo(out, PositionOptions.DEFAULT, 0);

    PositionCursor row = out.cursor();
    assertThat(row.next()).isTrue();
    assertThat(row.toPosition().device()).isEqualTo(id);
  }

  @ParameterizedTest
  @CsvSource({"id=+48600100200,48600100200", "deviceid=van+7++,van 7"})
  void aBarePlusAtEitherEndIsNoPartOfAnId(String parameter, String id) {
    assertThat(new OsmAndQuery(parameter + "&lat=52&lon=21", "").device()).isEqualTo(id);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id=van;lat=52;lon=21;seq=7;",
        "id=van;lat=52;lon=21;seq=7;batt-level=80",
        "id=van;io.239=1;lat=52;;lon=21;seq=7;charging",
        "lat=52;lon=21;seq=7;id=van;",
        "id=van;;lat=52;lon=21;seq=7",
        "id=van&lat=52;&lon=21&seq=7;a[0]=1"
      })
  void aSemicolonOutsideAnIdJoinsParameters(String query) {
    var out = new PositionWriter();
    new OsmAndQuery(query, "").writeTo(out, PositionOptions.DEFAULT, 0);

    PositionCursor row = out.cursor();
    assertThat(row.next()).isTrue();
    assertThat(row.device()).isEqualTo("van");
    assertThat(row.toPosition().seq()).isEqualTo(7);
  }
}
