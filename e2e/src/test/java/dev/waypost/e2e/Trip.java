package dev.waypost.e2e;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;

/// One van's trip into a depot and out again, and its fixes as each kind of sender spells them. It
/// has no counter, since most trackers have none.
final class Trip {
  static final String ZONES =
      """
      {"type":"Feature","id":"depot","properties":{"linger_s":60},
       "geometry":{"type":"Polygon","coordinates":[[[10,50],[10.002,50],[10.002,50.002],[10,50.002],[10,50]]]}}
      """;

  /// What Traccar forwards of a device that has yet to get a fix.
  static final String TRACCAR_HEARTBEAT =
      """
      {"position":{"fixTime":"1980-01-06T00:00:00.000+00:00","valid":false,"latitude":0.0,"longitude":0.0,\
      "speed":0.0,"accuracy":0.0},"device":{"uniqueId":"van"}}
      """;

  static final List<Fix> FIXES = fixes();

  record Fix(Instant time, String lon) {
    String csv() {
      return "van,%s,50.001,%s,6".formatted(time, lon);
    }

    String json() {
      return "{\"device\":\"van\"," + jsonWithoutDevice().substring(1);
    }

    String jsonWithoutDevice() {
      return "{\"time\":\"%s\",\"lat\":50.001,\"lon\":%s,\"accuracy_m\":6}".formatted(time, lon);
    }

    String gpx() {
      return "<trkpt lat=\"50.001\" lon=\"%s\"><time>%s</time><extensions><accuracy>6</accuracy></extensions></trkpt>"
          .formatted(lon, time);
    }

    String osmAndQuery() {
      return "id=van&timestamp=%d&lat=50.001&lon=%s&bearing=90&accuracy=6&batt=80"
          .formatted(time.getEpochSecond(), lon);
    }

    String osmAndJson() {
      return """
          {"device_id":"van","location":{"timestamp":"%s","is_moving":true,"coords":{"latitude":50.001,\
          "longitude":%s,"speed":-1,"heading":-1,"accuracy":6,"altitude":110},"battery":{"level":0.8}}}\
          """
          .formatted(time, lon);
    }

    String traccar() {
      return """
          {"position":{"id":0,"attributes":{"motion":true},"deviceId":3,"protocol":"teltonika",\
          "serverTime":"2027-01-06T00:00:00.000+00:00","fixTime":"%s","valid":true,\
          "latitude":50.001,"longitude":%s,"altitude":110.0,"speed":0.0,"course":90.0,"address":null,\
          "accuracy":6.0,"network":null},"device":{"id":3,"name":"Van 7","uniqueId":"van"}}\
          """
          .formatted(time.toString().replace("Z", ".000+00:00"), lon);
    }
  }

  private Trip() {}

  static String lines(Function<Fix, String> spelling) {
    return FIXES.stream().map(spelling).collect(Collectors.joining("\n", "", "\n"));
  }

  private static List<Fix> fixes() {
    List<Fix> fixes = new ArrayList<>();
    for (int i = 0; i < 30; i++) {
      // Drives in, stands for 100 s, and drives on.
      double lon = 9.996 + 0.001 * (Math.min(i, 5) + Math.max(0, i - 24));
      fixes.add(
          new Fix(
              Instant.parse("2026-03-01T08:00:00Z").plusSeconds(5L * i),
              String.format(Locale.ROOT, "%.4f", lon + 0.0002)));
    }
    return List.copyOf(fixes);
  }
}
