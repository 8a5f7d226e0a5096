package dev.waypost.server.message;

import static dev.waypost.formats.position.PositionField.ACCURACY_M;
import static dev.waypost.formats.position.PositionField.DEVICE;
import static dev.waypost.formats.position.PositionField.EPOCH;
import static dev.waypost.formats.position.PositionField.LAT;
import static dev.waypost.formats.position.PositionField.LON;
import static dev.waypost.formats.position.PositionField.OPERATOR;
import static dev.waypost.formats.position.PositionField.SEQ;
import static dev.waypost.formats.position.PositionField.SPEED_MPS;
import static dev.waypost.formats.position.PositionField.TIME;
import static dev.waypost.formats.position.PositionField.VALID;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import dev.waypost.formats.position.PositionBuilder;
import dev.waypost.formats.position.PositionField;
import dev.waypost.formats.position.PositionOptions;
import dev.waypost.formats.text.FieldNames;
import dev.waypost.model.MalformedException;
import dev.waypost.model.PositionWriter;
import dev.waypost.server.http.ApiJson;
import dev.waypost.server.problem.Problem;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// The JSON form of the OsmAnd protocol. `location` is one fix, or an array of them from a client
/// that sends in batches. A batch is as long as the phone was offline, so no tree is built of it.
public final class OsmAndJson implements Closeable {
  private static final Set<String> WANTED =
      Set.of(
          "/device_id",
          "/timestamp",
          "/valid",
          "/coords",
          "/coords/latitude",
          "/coords/longitude",
          "/coords/accuracy",
          "/coords/speed",
          "/extras",
          "/extras/seq",
          "/extras/epoch",
          "/extras/valid");

  private static final byte[] LOCATION = "\"location\"".getBytes(US_ASCII);

  /// Beside one of these, a `location` only describes a row.
  private static final Pattern OWN_ROWS =
      Pattern.compile("(?i)(gps_?)?lat(itude)?(_?deg(rees)?)?|y|positions?");

  /// Parses a message from its start.
  public interface Message {
    JsonParser open() throws IOException;
  }

  private final PositionOptions options;
  private final Consumer<String> refused;
  private final PositionBuilder row;
  private final FieldNames<PositionField> names;
  private final @Nullable String device;
  private final @Nullable String operator;
  private final JsonParser in;
  private final boolean batch;
  private boolean ended;

  public OsmAndJson(byte[] message, PositionOptions options, Consumer<String> refused)
      throws StreamConstraintsException {
    this(() -> ApiJson.MAPPER.createParser(message), options, refused);
  }

  /// Reads the message once to its end, since the device may be named after the fixes.
  ///
  /// @throws MalformedException if the message is not JSON
  public OsmAndJson(Message message, PositionOptions options, Consumer<String> refused)
      throws StreamConstraintsException {
    this.options = options;
    this.refused = refused;
    row = new PositionBuilder(options);
    names = options.names();
    try (JsonParser whole = message.open()) {
      whole.nextToken();
      Map<String, String> head = valuesOf(whole, "");
      device = head.get("/device_id");
      operator = head.get("/operator");
      if (whole.nextToken() != null) {
        throw new MalformedException("the message is not JSON");
      }
      in = message.open();
      batch = moveToLocation(in) == JsonToken.START_ARRAY;
    } catch (StreamConstraintsException e) {
      throw e;
    } catch (IOException e) {
      throw new MalformedException("the message is not JSON");
    }
  }

  /// Whether a message is an object that has its fixes under `location`, and no `lat` of its own.
  public static boolean fits(byte[] message) {
    if (!namesLocation(message)) {
      return false;
    }
    boolean hasFixes = false;
    try (JsonParser in = ApiJson.MAPPER.createParser(message)) {
      in.nextToken();
      for (String name; (name = in.nextFieldName()) != null; in.skipChildren()) {
        boolean nested = in.nextToken().isStructStart();
        if (OWN_ROWS.matcher(name).matches()) {
          return false;
        }
        hasFixes |= nested && name.equals("location");
      }
    } catch (IOException _) {
      // The reader of whatever it seems so far says what is wrong.
    }
    return hasFixes;
  }

  /// Spares most messages the parser.
  private static boolean namesLocation(byte[] message) {
    for (int at = 0; at + LOCATION.length < message.length; at++) {
      if (message[at + LOCATION.length - 2] == 'n'
          && Arrays.equals(message, at, at + LOCATION.length, LOCATION, 0, LOCATION.length)) {
        return true;
      }
    }
    return false;
  }

  /// Throws a 400 if neither the message nor the options name one.
  public void requireDevice() {
    if ((device == null || device.isBlank()) && options.device() == null) {
      throw Problem.badRequest("name the device with device_id");
    }
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  /// Adds or refuses the next fix, or returns false at the end.
  public boolean next(PositionWriter out) throws IOException {
    if (ended || (batch && in.nextToken() == JsonToken.END_ARRAY)) {
      in.close();
      return false;
    }
    ended = !batch;
    Map<String, String> fix = valuesOf(in, "");
    row.clear();
    try {
      row.set(OPERATOR, operator)
          .set(OPERATOR, fix.get("/operator"))
          .set(DEVICE, device)
          .set(SEQ, fix.get("/extras/seq"))
          .set(EPOCH, fix.get("/extras/epoch"))
          .set(TIME, fix.get("/timestamp"))
          .set(LAT, fix.get("/coords/latitude"))
          .set(LON, fix.get("/coords/longitude"))
          .set(VALID, fix.get("/extras/valid"))
          .set(VALID, fix.get("/valid"))
          .set(ACCURACY_M, fix.get("/coords/accuracy"))
          .set(SPEED_MPS, fix.get("/coords/speed"))
          .writeTo(out);
    } catch (MalformedException e) {
      refused.accept(MessageReader.causeOf(e));
    }
    return true;
  }

  /// Returns the first token of its value, or null if the message has none.
  private static @Nullable JsonToken moveToLocation(JsonParser in) throws IOException {
    if (in.nextToken() != JsonToken.START_OBJECT) {
      return null;
    }
    for (String name; (name = in.nextFieldName()) != null; in.skipChildren()) {
      JsonToken first = in.nextToken();
      if (name.equals("location")) {
        return first;
      }
    }
    return null;
  }

  /// Reads to the end of the value that `in` stands on, and returns its wanted members by path.
  private Map<String, String> valuesOf(JsonParser in, String path) throws IOException {
    Map<String, String> values = new HashMap<>();
    if (!in.isExpectedStartObjectToken()) {
      in.skipChildren();
      return values;
    }
    int operatorRank = Integer.MAX_VALUE;
    for (String name; (name = in.nextFieldName()) != null; ) {
      String member = path + "/" + name;
      JsonToken first = in.nextToken();
      boolean hasText = first.isScalarValue() && first != JsonToken.VALUE_NULL;
      FieldNames.Match<PositionField> match = path.isEmpty() && hasText ? names.find(name) : null;
      if (match != null
          && match.field() == OPERATOR
          && match.rank() <= operatorRank
          && !in.getText().isBlank()) {
        operatorRank = match.rank();
        values.put("/operator", in.getText());
      } else if (!WANTED.contains(member)) {
        in.skipChildren();
      } else if (first.isStructStart()) {
        values.putAll(valuesOf(in, member));
      } else if (hasText) {
        values.put(member, in.getText());
      }
    }
    return values;
  }
}
