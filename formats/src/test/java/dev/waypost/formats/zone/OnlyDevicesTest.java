package dev.waypost.formats.zone;

import static dev.waypost.formats.Inputs.zones;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OnlyDevicesTest {
  private static final ZoneOptions OF_NODE = ZoneOptions.DEFAULT.withSpelling((_, _) -> false);

  @ParameterizedTest
  @ValueSource(strings = {"NULL", "\\N", "#N/A", "NaN"})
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

  private static @Nullable List<String> inCell(String cell) {
    return devices(
        "id,lat,lon,radius_m,only_devices\njob,1,2,9,\"" + cell.replace("\"", "\"\"") + "\"\n",
        OF_NODE);
  }

  private static @Nullable List<String> devices(String file, ZoneOptions options) {
    return zones(file, options).zones().getFirst().rules().onlyDevices();
  }
}
