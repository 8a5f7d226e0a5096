package dev.waypost.server.api;

import dev.waypost.formats.FormatException;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.geo.shape.Bounds;
import dev.waypost.model.Degrees;
import dev.waypost.model.Ids;
import dev.waypost.server.http.Call;
import dev.waypost.server.problem.Problem;
import dev.waypost.server.sink.ZoneDetails;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Query parameters that several requests share.
public final class Params {
  private static final String DEGREES = "-?[0-9]{1,3}(\\.[0-9]+)?";

  private Params() {}

  /// A device's or zone's id, which may not be empty.
  static @Nullable String id(Call call, String name) {
    List<String> ids = ids(call, name);
    return ids.isEmpty() ? null : ids.getFirst();
  }

  /// Every value of a parameter that may be repeated. An empty one is refused, since passing over
  /// it would widen the answer.
  static List<String> ids(Call call, String name) {
    List<String> ids = call.params(name);
    ids.forEach(id -> Ids.encode(name, id));
    return ids;
  }

  /// The node's details if `include` asks for them, and else none.
  static ZoneDetails included(Call call, ZoneDetails available) {
    return ZoneDetails.areAmong(call.params("include")) ? available : ZoneDetails.NONE;
  }

  /// A time, or a date, which means its start in UTC.
  static @Nullable Long millis(Call call, String name) {
    String text = call.param(name);
    return text == null ? null : millis(text, name);
  }

  /// The same for a field of a body.
  public static long millis(String text, String name) {
    try {
      // An offset's plus sign, typed as it is in a URL, arrives as a space.
      return TimeReader.UNAMBIGUOUS.boundMillis(
          text.replaceFirst("(T[0-9:.]+) ([0-9:]+)$", "$1+$2"), name);
    } catch (FormatException _) {
      throw Problem.badRequest(name + " must be a time such as 2027-01-05T10:00:00Z, or a date");
    }
  }

  /// Refuses a period that ends before it begins.
  static void requireInOrder(Call call, String start, String end) {
    Long from = millis(call, start);
    Long to = millis(call, end);
    if (from != null && to != null && to < from) {
      throw Problem.badRequest(
          "the period ends before it begins: %s is %s, and %s is %s"
              .formatted(start, TimeReader.format(from), end, TimeReader.format(to)));
    }
  }

  /// A longitude and a latitude, as a box with no size, or null if the parameter is absent.
  static @Nullable Bounds point(Call call, String name) {
    String text = call.param(name);
    if (text == null) {
      return null;
    }
    double[] point = degrees(text);
    if (point.length != 2 || Math.abs(point[0]) > 180 || Math.abs(point[1]) > 90) {
      throw Problem.badRequest(name + " must be longitude,latitude in degrees");
    }
    int lonE7 = Degrees.toE7(point[0]);
    int latE7 = Degrees.toE7(point[1]);
    return new Bounds(lonE7, latE7, lonE7, latE7);
  }

  /// Up to four numbers with commas between, or none if the text is anything else.
  private static double[] degrees(String text) {
    return text.matches("%1$s(,%1$s){0,3}".formatted(DEGREES))
        ? Arrays.stream(text.split(",")).mapToDouble(Double::parseDouble).toArray()
        : new double[0];
  }

  /// `bbox`, as two boxes if it crosses the antimeridian, or none if it is absent.
  static List<Bounds> boxes(Call call) {
    String text = call.param("bbox");
    if (text == null) {
      return List.of();
    }
    double[] edges = degrees(text);
    if (edges.length != 4
        || Math.max(Math.abs(edges[0]), Math.abs(edges[2])) > 180
        || edges[1] < -90
        || edges[1] > edges[3]
        || edges[3] > 90) {
      throw Problem.badRequest("bbox must be west,south,east,north in degrees");
    }
    int[] e7 = Arrays.stream(edges).mapToInt(Degrees::toE7).toArray();
    return e7[0] <= e7[2]
        ? List.of(new Bounds(e7[0], e7[1], e7[2], e7[3]))
        : List.of(
            new Bounds(e7[0], e7[1], Degrees.MAX_LON_E7, e7[3]),
            new Bounds(-Degrees.MAX_LON_E7, e7[1], e7[2], e7[3]));
  }
}
