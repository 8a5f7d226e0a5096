package dev.waypost.formats.zone;

import dev.waypost.formats.text.FieldNames;
import java.util.List;
import java.util.Locale;

/// The properties and columns of a zone that mean something to us, and the names they go by, best
/// first.
public enum ZoneField implements FieldNames.Field {
  ID("id zoneid geofenceid fenceid"),
  OPERATOR("operator"),
  NAME("name zonename geofencename title zone geofence label"),
  TAGS("tags"),
  RADIUS_M("radiusm radiusmeters radiusmetres radius"),
  RADIUS_KM("radiuskm"),
  LINGER_S("lingers lingerseconds"),
  EXIT_MARGIN_M("exitmarginm"),
  CROSSINGS("crossings"),
  LINGER_WHEN_SILENT("lingerwhensilent"),
  EFFECTIVE_AT("effectiveat"),
  EFFECTIVE_UNTIL("effectiveuntil"),
  ONLY_DEVICES("onlydevices"),
  SILENT_AFTER_S("silentafters"),
  SPEEDING_ABOVE_MPS("speedingabovemps"),
  OPENING_HOURS("openinghours"),
  LOCKED("locked"),
  /// In CSV only, like [#LAT] and [#LON].
  GEOMETRY(
      "wkt geometry geom thegeom wktgeom geometrywkt geomwkt geojson shape polygon multipolygon boundary"),
  LAT("lat latitude centerlat centrelat centerlatitude centrelatitude y"),
  LON(
      "lon longitude lng long centerlon centrelon centerlng centrelng centerlongitude centrelongitude x");

  static final FieldNames.Usual<ZoneField> NAMES = new FieldNames.Usual<>(ZoneField.class);

  @SuppressWarnings("ImmutableEnumChecker") // List.of
  private final List<String> foldedNames;

  private final String label = name().toLowerCase(Locale.ROOT);

  ZoneField(String foldedNames) {
    this.foldedNames = List.of(foldedNames.split(" "));
  }

  @Override
  public String label() {
    return label;
  }

  @Override
  public List<String> foldedNames() {
    return foldedNames;
  }
}
