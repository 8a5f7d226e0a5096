package dev.waypost.formats.zone;

import static dev.waypost.formats.Inputs.zones;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OnlyDevicesTest {
  private static final ZoneOptions OF_NODE = ZoneOptions.DEFAULT.withSpelling((_, _) -> false);

  @ParameterizedTest
  @ValueSource(strings = {"NULL", "\\N", "#N/A", "NaN", "<Null>", "<NA>", "(null)"})
  void aDatabasesWordForNothingIsAnEmptyCell(String cell) {
    assertThat(inCell(cell)).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"None", "unknown", "?"})
  void aWordThatCouldAlsoMeanNoDeviceIsRefused(String cell) {
    assertThatThrownBy(() -> inCell(cell)).hasMessageContaining("all devices or none");
  }

  @Test
  void anArrayMayBePostgreSqls() {
    assertThat(inCell("{truck-7,\"van 8, old\",NULL}")).containsExactly("truck-7", "van 8, old");
    assertThat(inCell("{}")).isEmpty();
    assertThat(inCell("{a},{b}")).containsExactly("{a}", "{b}");
    assertThat(inCell("[\"NULL\"]")).containsExactly("NULL");
    String guid = "3f2504e0-4f89-11d3-9a0c-0305e82c3301";
    assertThat(inCell("{" + guid + "}")).containsExactly("{" + guid + "}", guid);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "['4711' 'van 8']",
        "['4711'\n 'van 8' None]",
        "['4711', 'van 8', nan]",
        "{'4711', 'van 8'}",
        "('4711', 'van 8',)",
        "[4711, van 8]",
        "[4711; van 8]",
        "(2:4711,van 8)",
        "c(\"4711\", \"van 8\")",
        "ARRAY['4711','van 8']",
        "WrappedArray(4711, van 8)",
        "\"4711\", \"van 8\"",
        "[\u201c4711\u201d, \u2018van 8\u2019]",
        "4711\nvan 8"
      })
  void aListIsReadAsItsToolMeantIt(String cell) {
    assertThat(inCell(cell)).containsExactly("4711", "van 8");
    assertThat(tags(cell)).endsWith("\"tags\":[\"4711\",\"van 8\"]}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "4711.0",
        "van-8, 4711.00",
        "[4711.0, 4712.0]",
        "3.56938035643809e+14",
        "3.56938035643809E14",
        "[4711 4712]",
        "['a' 'b' ... 'z']",
        "[a, b, ...]",
        "['a', 'b'",
        "[a, b",
        "[a, b], [c]",
        "[['a'], ['b']]",
        "[np.str_('a')]",
        "array(['a', 'b'], dtype=object)",
        "{'a': 1}",
        "(3:a,b)",
        "[NULL]",
        "#REF!"
      })
  void whatOnlyLooksLikeAListOrANumberIsNeverTakenForAnId(String cell) {
    assertThatThrownBy(() -> inCell(cell)).hasMessageContainingAll("only_devices", "[\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"van (old)", "(old) van", "[7] van", "O'Brien", "\"Big\" Joe", "12.10", "1E10"})
  void anIdMayHaveBracketsQuotesAndPoints(String id) {
    assertThat(inCell(id)).containsExactly(id);
    assertThat(inCell(id + ", b")).containsExactly(id, "b");
  }

  @Test
  void aJsonArraySettlesAnyDoubt() {
    assertThat(inCell("[\"4711.0\", \"[a\"]")).containsExactly("4711.0", "[a");
  }

  @Test
  void oneWordInBracketsIsReadBothWays() {
    assertThat(inCell("[van-8]")).containsExactly("[van-8]", "van-8");
  }

  @Test
  void tagsAreFreeTextAndNeverRefused() {
    assertThat(tags("(old stock)")).endsWith("\"tags\":[\"(old stock)\",\"old stock\"]}");
    assertThat(tags("[a, 2.0")).endsWith("\"tags\":[\"[a\",\"2.0\"]}");
  }

  @Test
  void devicesGivenAsTextInJsonWereTyped() {
    String json =
        "{'id':'job','revision':3,'properties':{'radius_m':9,'only_devices':'WX\u00a01'},'geometry':{'type':'Point','coordinates':[1,2]}}";
    assertThat(devices(json, OF_NODE)).containsExactly("WX\u00a01", "WX 1");
  }

  @Test
  void aNumberThatASpreadsheetHasCutIsRefused() {
    assertThatThrownBy(() -> inCell("3.56938E+14")).hasMessageContaining("only_devices");
  }

  @Test
  void aFileNamesADeviceAlsoAsItsPositionsWillBeSpelledButAProgramIsExact() {
    String json =
        "{'id':'job','properties':{'radius_m':9,'only_devices':['WX\u00a01']},'geometry':{'type':'Point','coordinates':[1,2]}}";
    assertThat(inCell("Ku\u0308hl")).containsExactly("Ku\u0308hl", "K\u00fchl");
    assertThat(devices(json, ZoneOptions.DEFAULT)).containsExactly("WX\u00a01", "WX 1");
    assertThat(devices(json, OF_NODE)).containsExactly("WX\u00a01");
  }

  @Test
  void blanksWithinQuotesArePartOfAnId() {
    String json =
        "{'id':'job','properties':{'radius_m':9,'only_devices':['van  ']},'geometry':{'type':'Point','coordinates':[1,2]}}";
    assertThat(devices(json, OF_NODE)).containsExactly("van  ");
    assertThat(devices(json, ZoneOptions.DEFAULT)).containsExactlyInAnyOrder("van  ", "van");
    assertThat(inCell("[\"van\\t\"]")).containsExactly("van");
    assertThat(inCell("van  , truck")).containsExactlyInAnyOrder("van", "truck");
  }

  @Test
  void tooManyToSaveWithAndWithoutTheirBlanksAreRefused() {
    List<String> padded = IntStream.range(0, 60).mapToObj("\"van-%d \""::formatted).toList();
    assertThatThrownBy(() -> inCell(padded.toString())).hasMessageContaining("a blank at an end");
  }

  private static @Nullable List<String> inCell(String cell) {
    return devices(table("only_devices", cell), OF_NODE);
  }

  private static String tags(String cell) {
    return zones(table("tags", cell), OF_NODE).zones().getFirst().propertiesJson();
  }

  private static String table(String column, String cell) {
    return "id,lat,lon,radius_m,%s\njob,1,2,9,\"%s\"\n"
        .formatted(column, cell.replace("\"", "\"\""));
  }

  private static @Nullable List<String> devices(String file, ZoneOptions options) {
    return zones(file, options).zones().getFirst().rules().onlyDevices();
  }
}
