package dev.waypost.server.tracker;

import static dev.waypost.formats.position.PositionField.ACCURACY_M;
import static dev.waypost.formats.position.PositionField.DEVICE;
import static dev.waypost.formats.position.PositionField.EPOCH;
import static dev.waypost.formats.position.PositionField.FLOOR;
import static dev.waypost.formats.position.PositionField.LAT;
import static dev.waypost.formats.position.PositionField.LON;
import static dev.waypost.formats.position.PositionField.SEQ;
import static dev.waypost.formats.position.PositionField.SPEED_KMH;
import static dev.waypost.formats.position.PositionField.SPEED_KNOTS;
import static dev.waypost.formats.position.PositionField.SPEED_MPS;
import static dev.waypost.formats.position.PositionField.TIME;
import static dev.waypost.formats.position.PositionField.VALID;

import dev.waypost.formats.position.PositionBuilder;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.value.Times;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.http.QueryText;
import dev.waypost.server.problem.Problem;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The query form of the OsmAnd protocol, as Traccar takes it: one fix, in the parameters of the
/// URL or of a form.
final class OsmAndQuery {
  /// The protocol reads a time with no zone in the server's. Ours is UTC on every node.
  private static final Times IN_UTC = new Times(ZoneOffset.UTC, null);

  /// A time of day, and the blank between it and an offset.
  private static final Pattern BLANK_FOR_PLUS =
      Pattern.compile(
          "(?i)((?:\\d:\\d\\d|[T ]\\d{6})(?:[.,]\\d{1,9})?(?: ?[AP]M)?(?: ?(?:UTC|GMT))? ?) (?=\\d)");

  private final Map<String, String> parameters = new HashMap<>();

  OsmAndQuery(@Nullable String query, String form) {
    add(form.strip());
    add(query == null ? "" : QueryText.ofRequest(query));
  }

  /// Throws a 400 if no device is named: that is a mistake of set-up, which no later fix will cure.
  ///
  /// @param nowMillis the time of a fix that has neither time nor counter, as the protocol has it
  /// @throws dev.waypost.model.MalformedException if the fix cannot be read
  void writeTo(PositionWriter out, PositionOptions options, long nowMillis) {
    if (device() == null) {
      throw Problem.badRequest("name the device with id=");
    }
    String[] location = parameters.getOrDefault("location", "").split(",", -1);
    boolean unordered = !parameters.containsKey("timestamp") && !parameters.containsKey("seq");
    new PositionBuilder(options.withTimes(IN_UTC))
        .set(DEVICE, device())
        .set(SEQ, parameters.get("seq"))
        .set(EPOCH, parameters.get("epoch"))
        .set(FLOOR, parameters.get("floor"))
        .set(TIME, unordered ? Long.toString(nowMillis) : timestamp())
        .set(LAT, location.length == 2 ? location[0] : parameters.get("lat"))
        .set(LON, location.length == 2 ? location[1] : parameters.get("lon"))
        .set(VALID, parameters.get("valid"))
        .set(ACCURACY_M, parameters.get("accuracy"))
        .set(SPEED_MPS, parameters.get("speed_mps"))
        .set(SPEED_KMH, parameters.get("speed_kmh"))
        .set(SPEED_KNOTS, parameters.get("speed"))
        .writeTo(out);
  }

  @Nullable String device() {
    return parameters.getOrDefault("id", parameters.get("deviceid"));
  }

  /// The plus of an offset that was not escaped arrives as a blank.
  private @Nullable String timestamp() {
    String text = parameters.get("timestamp");
    return text == null ? null : BLANK_FOR_PLUS.matcher(text).replaceFirst("$1+");
  }

  /// Some trackers join parameters with a semicolon, or with `&amp;`. Only an id keeps one, and
  /// only before text that is no parameter.
  private static String joinedByAmpersands(String encoded) {
    var joined = new StringBuilder();
    for (String parameters : encoded.split("&", -1)) {
      boolean inId = false;
      for (String piece : parameters.split(";", 0)) {
        boolean continues = inId && piece.indexOf('=') < 0;
        joined.append(continues ? ';' : '&').append(piece);
        inId = continues || isId(piece);
      }
    }
    return joined.toString();
  }

  /// A bare plus is a blank, so at either end of an id it is padding, or a phone number's sign that
  /// was not escaped. Semicolons at the end are a template's empty fields.
  private static String withBareId(String parameter) {
    if (!isId(parameter)) {
      return parameter;
    }
    int value = parameter.indexOf('=') + 1;
    int from = value;
    int to = parameter.length();
    while (from < to && parameter.charAt(from) == '+') {
      from++;
    }
    while (from < to && "+;".indexOf(parameter.charAt(to - 1)) >= 0) {
      to--;
    }
    return parameter.substring(0, value) + parameter.substring(from, to);
  }

  private static boolean isId(String parameter) {
    return parameter.startsWith("id=") || parameter.startsWith("deviceid=");
  }

  private void add(String encoded) {
    QueryText.decodeLeniently(
            Stream.of(joinedByAmpersands(encoded).split("&", -1))
                .map(OsmAndQuery::withBareId)
                .collect(Collectors.joining("&")))
        .forEach(
            (name, values) -> {
              if (!values.getLast().isBlank()) {
                parameters.put(name, values.getLast());
              }
            });
  }
}
