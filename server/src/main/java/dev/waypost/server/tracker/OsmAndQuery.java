package dev.waypost.server.tracker;

import static dev.waypost.formats.position.PositionField.ACCURACY_M;
import static dev.waypost.formats.position.PositionField.CLUSTER_GUESSED_SPEED;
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

import dev.waypost.formats.FormatException;
import dev.waypost.formats.position.Hdop;
import dev.waypost.formats.position.PositionBuilder;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.value.Numbers;
import dev.waypost.formats.value.TimeReader;
import dev.waypost.model.GuessedSpeed;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.http.QueryText;
import dev.waypost.server.problem.Problem;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The query form of the OsmAnd protocol, as Traccar takes it: one fix, in the parameters of the
/// URL or of a form.
final class OsmAndQuery {
  /// The protocol reads a time with no zone in the server's. Ours is UTC on every node.
  private static final TimeReader IN_UTC = new TimeReader(ZoneOffset.UTC, null);

  /// A time of day, and the blank between it and an offset.
  private static final Pattern BLANK_FOR_PLUS =
      Pattern.compile(
          "(?i)((?:\\d:\\d\\d|[T ]\\d{6})(?:[.,]\\d{1,9})?(?: ?[AP]M)?(?: ?(?:UTC|GMT))? ?) (?=\\d)");

  private static final Pattern MILLIS = Pattern.compile("\\d{13}");

  /// As modems print a day and its time. As milliseconds, it would be in the 27th century.
  private static final Pattern COMPACT = Pattern.compile("^(20\\d{6})(\\d{6}(\\.\\d+)?)$");

  /// A `time` with a day in it. Other senders' may be a time of day, or the time since a start.
  private static final Pattern DATED =
      Pattern.compile(
          "1\\d{9}(\\d{3})?([.,]\\d+)?|20\\d{6}([T ]\\d{4}|\\d{6}).*|.*(\\d{4}[-/.]\\w+[-/.]\\d|[-/. ]\\d{4}[T, ]).*\\d:\\d\\d.*");

  private final Map<String, String> parameters = new HashMap<>();
  private final @Nullable String userAgent;

  OsmAndQuery(@Nullable String query, String form) {
    this(query, form, null);
  }

  OsmAndQuery(@Nullable String query, String form, @Nullable String userAgent) {
    this.userAgent = userAgent;
    add(form.strip());
    add(query == null ? "" : QueryText.ofRequest(query));
  }

  /// Throws a 400 if no device is named: that is a mistake of set-up, which no later fix will cure.
  ///
  /// @param nowMillis the time of a fix that has neither time nor counter, as the protocol has it
  /// @throws dev.waypost.model.MalformedException if the fix cannot be read
  void writeTo(PositionWriter out, PositionOptions options, LongSupplier nowMillis) {
    if (device() == null) {
      throw Problem.badRequest("name the device with id=");
    }
    String[] location = parameters.getOrDefault("location", "").split(",", -1);
    String time = timestamp();
    boolean unordered = time == null && !parameters.containsKey("seq");
    new PositionBuilder(options.withTimes(IN_UTC))
        .set(DEVICE, device())
        .set(SEQ, parameters.get("seq"))
        .set(EPOCH, parameters.get("epoch"))
        .set(FLOOR, parameters.get("floor"))
        .set(TIME, unordered ? Long.toString(nowMillis.getAsLong()) : time)
        .set(LAT, location.length == 2 ? location[0] : first("lat", "latitude"))
        .set(LON, location.length == 2 ? location[1] : first("lon", "longitude", "long", "lng"))
        .set(VALID, parameters.get("valid"))
        .set(ACCURACY_M, accuracy())
        .set(SPEED_MPS, ifNumber(isGpsLoggersOwnUrl() ? first("spd", "s") : first("spd")))
        .set(speedIsInMps() ? SPEED_MPS : SPEED_KNOTS, parameters.get("speed"))
        .set(SPEED_MPS, parameters.get("speed_mps"))
        .set(SPEED_KMH, ifNumber(parameters.get("spd_kph")))
        .set(SPEED_KMH, parameters.get("speed_kmh"))
        .set(
            CLUSTER_GUESSED_SPEED,
            (hasOnlyPlainSpeed() && speedIsInMps()) ? GuessedSpeed.MPS.word() : null)
        .writeTo(out);
  }

  private boolean hasOnlyPlainSpeed() {
    return parameters.containsKey("speed")
        && first("speed_mps", "speed_kmh", "spd", "spd_kph") == null;
  }

  /// GPSLogger's `acc` is in metres. A tracker's is its ignition, which is as small as a true HDOP.
  private @Nullable String accuracy() {
    String stated = Hdop.accuracy(first("accuracy", "accuracy_m"), parameters.get("acc"));
    return Hdop.accuracy(stated, parameters.get("hdop"));
  }

  /// The protocol's `speed` is in knots, and so is Traccar Client's. Two apps fill it with metres a
  /// second all the same. OsmAnd shows itself by an `hdop` in place of `accuracy` beside a time in
  /// milliseconds, and GPSLogger by its own names or by how it sends.
  private boolean speedIsInMps() {
    boolean osmAnd =
        parameters.containsKey("hdop")
            && !parameters.containsKey("accuracy")
            && MILLIS.matcher(parameters.getOrDefault("timestamp", "")).matches();
    boolean gpsLogger = first("aid", "prov") != null || isSentAsByGpsLogger();
    return (osmAnd || gpsLogger) && !parameters.containsKey("speed_kmh");
  }

  /// It goes by the name of its HTTP library, as Traccar Client does not, and prints Android's
  /// `float` as it is. Another app with that library has had to work out its knots.
  private boolean isSentAsByGpsLogger() {
    String speed = parameters.get("speed");
    return userAgent != null
        && userAgent.startsWith("okhttp/")
        && Float.toString((float) Numbers.orNaN(speed)).equals(speed);
  }

  /// Elsewhere an `s` may be anything.
  private boolean isGpsLoggersOwnUrl() {
    return Stream.of("lat", "longitude", "time").allMatch(parameters::containsKey);
  }

  @Nullable String first(String... names) {
    for (String name : names) {
      if (parameters.containsKey(name)) {
        return parameters.get(name);
      }
    }
    return null;
  }

  /// A name that is not the protocol's may have another meaning, and must not cost the fix.
  private static @Nullable String ifNumber(@Nullable String text) {
    return Double.isNaN(Numbers.orNaN(text)) ? null : text;
  }

  boolean onlyNamesItsSender() {
    return Set.of("u", "d", "device", "operator").containsAll(parameters.keySet());
  }

  @Nullable String operator() {
    return parameters.get("operator");
  }

  @Nullable String device() {
    return first("id", "deviceid", "aid");
  }

  /// The plus of an offset that was not escaped arrives as a blank.
  private @Nullable String timestamp() {
    String text = parameters.get("timestamp");
    if (text != null) {
      return respelled(text);
    }
    String time = parameters.get("time");
    try {
      return time != null && DATED.matcher(time).matches()
          ? Long.toString(IN_UTC.millis(respelled(time), "time"))
          : null;
    } catch (FormatException _) {
      return null; // Its order of day and month, for one, must not cost the fix.
    }
  }

  private static String respelled(String time) {
    String plussed = BLANK_FOR_PLUS.matcher(time).replaceFirst("$1+");
    return COMPACT.matcher(plussed).replaceFirst("$1T$2");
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
