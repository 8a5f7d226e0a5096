package dev.waypost.formats.position;

import dev.waypost.formats.text.FieldNames;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/// What a column or JSON member can say about a position, and the names it goes by, best first.
/// Names with another common meaning are left out: `id` (a row's), `acc` (acceleration) and a
/// `speed` that gives no unit.
public enum PositionField implements FieldNames.Field {
  OPERATOR("operator operatorid operatorname"),
  DEVICE(
      "device deviceid uniqueid vehicle vehicleid veh vehid imei tracker trackerid asset assetid unitid"
          + " truck truckid busid devicename vehiclename vehiclenumber vehicleno plate licenseplate"
          + " registration vin mmsi unit"),
  SEQ("seq sequence seqno seqnum sequenceno sequencenumber counter"),
  TIME(
      "time timeutc utctime fixtime gpstime timestamp timestamputc datetime datetimeutc devicetime"
          + " recordedat timems timestampms unixtime epochms tst ts utc"),
  /// The day, where `time` holds only the time of day.
  DATE("date dateutc utcdate gpsdate day"),
  EPOCH("epoch"),
  LAT("lat latitude latitudens latdeg latitudedeg latitudedegrees gpslat gpslatitude y"),
  LON(
      "lon longitude lng long longitudeew londeg longitudedeg longitudedegrees gpslon gpslng gpslongitude x"),
  /// N or S, where that has a column of its own.
  LAT_REF(
      "latref ns northsouth latns latdir lathem lathemisphere latituderef latitudedirection gpslatituderef"),
  LON_REF(
      "lonref ew eastwest lonew londir lonhem lonhemisphere longituderef longitudedirection gpslongituderef"),
  ACCURACY_M("accuracym accuracy accuracymeters horizontalaccuracy gpsaccuracy hacc"),
  SPEED_MPS("speedmps speedms"),
  SPEED_KMH("speedkmh speedkph"),
  SPEED_MPH("speedmph"),
  SPEED_KNOTS("speedknots speedkn speedkt speedkts"),
  VALID("valid isvalid gpsvalid fixvalid validfix"),
  FLOOR("floor"),
  RECEIVED_AT("receivedat servertime"),
  /// What a cluster's export tells `replay`.
  CLUSTER_TIME("clustertime"),
  CLUSTER_EVENT("clusterevent"),
  CLUSTER_RULES("clusterrules"),
  CLUSTER_STOOD_MS("clusterstoodms"),
  CLUSTER_LEAD_MS("clusterleadms"),
  CLUSTER_REFUSING("clusterrefusing"),
  /// The sender gave its speed no unit.
  CLUSTER_GUESSED_SPEED("clusterguessedspeed");

  static final Set<String> VAGUE_DEVICE_NAMES =
      Set.of("unit", "tracker", "registration", "devicename", "vehiclename");

  public static final FieldNames.Usual<PositionField> NAMES =
      new FieldNames.Usual<>(PositionField.class);

  @SuppressWarnings("ImmutableEnumChecker") // List.of
  private final List<String> foldedNames;

  private final String label = name().toLowerCase(Locale.ROOT);

  PositionField(String foldedNames) {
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

  /// Whether a name of that rank is `x` or `y`, which come last.
  boolean isAxis(int rank) {
    return (this == LAT || this == LON) && rank >= foldedNames.size() - 1;
  }
}
