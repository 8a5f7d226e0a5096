package dev.waypost.formats.position;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.waypost.formats.value.Numbers;
import dev.waypost.formats.value.Slice;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Those members of one JSON object that mean something only in some [Dialect], by their paths,
/// such as `position/fixTime`. Reused from object to object.
final class ForeignMembers {
  private static final List<Dialect> DIALECTS = List.of(new Traccar(), new Gpsd(), new OwnTracks());
  private static final Set<String> WANTED =
      DIALECTS.stream().flatMap(dialect -> dialect.paths().stream()).collect(Collectors.toSet());

  private static final Set<String> MARKS =
      DIALECTS.stream().flatMap(dialect -> dialect.marks().stream()).collect(Collectors.toSet());

  private final Map<String, String> values = new HashMap<>();

  /// Whether an object with no nesting can be of a dialect only if it has a member of this name.
  static boolean mayMark(String name) {
    return MARKS.contains(name);
  }

  /// Whether such a member with this value is enough to look closer.
  static boolean marks(String name, Slice value) {
    return !name.equals(Gpsd.CLASS) || Gpsd.isClass(value.toString());
  }

  static boolean isWanted(String name) {
    return WANTED.contains(name);
  }

  /// Notes a member that [#isWanted], and has a text, number or boolean.
  void put(String name, String text) {
    values.put(name, text);
  }

  void clear() {
    values.clear();
  }

  /// Notes what is wanted of the value that `json` stands on, and reads to its end.
  void take(String path, JsonParser json) throws IOException {
    JsonToken first = json.currentToken();
    if (!WANTED.contains(path) || first == JsonToken.START_ARRAY) {
      json.skipChildren();
    } else if (first == JsonToken.START_OBJECT) {
      values.put(path + "/", "");
      for (String name; (name = json.nextFieldName()) != null; ) {
        json.nextToken();
        take(path + "/" + name, json);
      }
    } else if (first != JsonToken.VALUE_NULL) {
      values.put(path, json.getText());
    }
  }

  /// That of the object, if it has one. `row` holds the members that go by our own names.
  @Nullable Dialect dialect(PositionBuilder row) {
    if (!values.isEmpty()) {
      for (Dialect dialect : DIALECTS) {
        if (dialect.fits(this, row)) {
          return dialect;
        }
      }
    }
    return null;
  }

  /// A path that ends in a slash asks for an object.
  boolean has(String path) {
    return values.containsKey(path);
  }

  @Nullable String get(String path) {
    return values.get(path);
  }

  /// NaN if it is absent or no number.
  double number(String path) {
    return Numbers.orNaN(values.get(path));
  }

  /// For a sender that writes 0 where it does not know.
  @Nullable String ifPositive(String path) {
    return number(path) > 0 ? values.get(path) : null;
  }
}
