package dev.waypost.formats;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// Positions from JSON: an object, an array, `{"positions": [...]}`, or one object a line.
///
/// In the last form each line is read by itself, so broken syntax costs that line alone. In the
/// others it ends the reading, since nothing says where the next row starts.
final class JsonRows implements PositionRows {
  private static final Pattern DOCUMENT_START =
      Pattern.compile("\\[|\\{$|\\{\\s*\"" + Wrapper.MEMBER + "\"");

  private final TextInput text;
  private final PositionOptions options;
  private final FieldNames<PositionField> names;
  private final FieldNames<PositionField> plainNames;
  private final FlatObjects flat;
  private final boolean byLine;
  private final Slice view = new Slice();
  private @Nullable JsonParser parser;
  private @Nullable Wrapper wrapper;

  /// The token that follows the start of a wrapper's array, which has been read already.
  private @Nullable JsonToken firstItem;

  /// Whether the last object gave its device under a name that can mean nothing else.
  private boolean plainDevice;

  private int lineEnd = -1;
  private long line;
  private int item = -1;

  JsonRows(TextInput text, PositionOptions options) throws IOException {
    this.text = text;
    this.options = options;
    names = options.names();
    plainNames = options.plainNames();
    flat = new FlatObjects(names);
    byLine = isOnePerLine();
    if (!byLine) {
      parser = Json.FACTORY.createParser(text);
    }
  }

  /// True if one of the first lines is a whole object.
  private boolean isOnePerLine() throws IOException {
    int at = 0;
    for (int i = 0; i < Json.SNIFFED_LINES; i++) {
      int end = text.lineEnd(at, Json.SNIFFED_CHARS);
      Slice content = text.view(view, at, end).trim();
      if (DOCUMENT_START.matcher(content).lookingAt()) {
        return false;
      }
      int length = content.length();
      int last = length > 1 && content.charAt(length - 1) == ',' ? length - 2 : length - 1;
      if (length > 0 && content.charAt(0) == '{' && content.charAt(last) == '}') {
        return (i == 0 && !nestsAnObject(content)) || !beginsWrapperOfManyLines();
      }
      at = text.afterLineEnd(end);
    }
    return false;
  }

  private static boolean nestsAnObject(Slice object) {
    for (int i = 1; i < object.length(); i++) {
      if (object.charAt(i) == '{') {
        return true;
      }
    }
    return false;
  }

  /// Its lines may look like whole objects. No line is awaited once the first object has ended.
  private boolean beginsWrapperOfManyLines() throws IOException {
    int at = 0;
    for (int i = 0; i < Json.SNIFFED_LINES; i++) {
      int end = text.lineEnd(at, Json.SNIFFED_CHARS);
      Slice head = text.view(view, 0, end);
      try (JsonParser json = Json.FACTORY.createParser(head.array(), head.start(), end)) {
        return wrapsBeyondItsLine(json);
      } catch (JsonProcessingException cutOrBroken) {
        at = text.afterLineEnd(end);
      }
    }
    return false;
  }

  private static boolean wrapsBeyondItsLine(JsonParser json) throws IOException {
    boolean wraps = false;
    if (json.nextToken() == JsonToken.START_OBJECT) {
      int firstLine = json.currentTokenLocation().getLineNr();
      while (!json.getParsingContext().inRoot()) {
        wraps |=
            json.nextToken() == JsonToken.START_ARRAY
                && Wrapper.MEMBER.equals(json.currentName())
                && json.getParsingContext().getParent().getParent().inRoot();
        if (wraps && json.currentTokenLocation().getLineNr() > firstLine) {
          return true;
        }
      }
    }
    return false;
  }

  @Override
  public boolean next(PositionBuilder row, Consumer<BadRow> refused) throws IOException {
    while (true) {
      if (parser == null) {
        Slice content = nextLine(refused);
        if (content == null) {
          return false;
        }
        if (flat.read(content, row)) {
          return true;
        }
        row.clear();
        parser = Json.FACTORY.createParser(content.array(), content.start(), content.length());
      }
      JsonParser json = parser;
      try {
        if (nextObject(json, row, refused)) {
          return true;
        }
        if (!byLine) {
          return false;
        }
      } catch (JsonProcessingException e) {
        if (!byLine) {
          long at = text.line() - 1 + json.currentLocation().getLineNr();
          throw new FormatException("line " + at + ": " + Json.cause(e));
        }
        refused.accept(refusal(Json.cause(e)));
        row.clear();
      }
      json.close();
      parser = null;
      wrapper = null;
    }
  }

  @Override
  public BadRow refusal(String cause) {
    return new BadRow(line, item < 0 ? cause : "item " + (item + 1) + ": " + cause);
  }

  private @Nullable Slice nextLine(Consumer<BadRow> refused) throws IOException {
    while (true) {
      if (lineEnd >= 0) {
        text.skipLine(lineEnd);
        lineEnd = -1;
      }
      if (text.skipBlanks() == TextInput.END) {
        return null;
      }
      text.skipIndent();
      line = text.line();
      item = -1;
      lineEnd = text.lineEnd(0, PositionReader.MAX_ROW_CHARS);
      if (lineEnd < PositionReader.MAX_ROW_CHARS) {
        Slice content = text.view(view, 0, lineEnd).trim();
        boolean endsInComma = !content.isEmpty() && content.charAt(content.length() - 1) == ',';
        return content.wrap(
            content.array(), content.start(), content.end() - (endsInComma ? 1 : 0));
      }
      refused.accept(
          refusal("the row is longer than " + PositionReader.MAX_ROW_CHARS + " characters"));
    }
  }

  private boolean nextObject(JsonParser json, PositionBuilder row, Consumer<BadRow> refused)
      throws IOException {
    for (JsonToken token = nextToken(json); token != null; token = nextToken(json)) {
      if (token == JsonToken.FIELD_NAME) {
        readAfterRows(json);
      } else if (token == JsonToken.END_OBJECT) {
        wrapper = null;
      } else if (token == JsonToken.START_OBJECT) {
        locate(json, json.getParsingContext().getParent());
        if (readMembers(json, row, refused)) {
          if (wrapper != null) {
            wrapper.complete(row, plainDevice);
          }
          return true;
        }
        row.clear();
      } else if (token.isScalarValue()) {
        locate(json, json.getParsingContext());
        refused.accept(refusal("a position must be a JSON object"));
        if (byLine && item < 0) {
          return false;
        }
      }
    }
    return false;
  }

  private @Nullable JsonToken nextToken(JsonParser json) throws IOException {
    JsonToken token = firstItem != null ? firstItem : json.nextToken();
    firstItem = null;
    return token;
  }

  /// Reads a member of the wrapper.
  private void readAfterRows(JsonParser json) throws IOException {
    String name = json.currentName();
    FieldNames.Match<PositionField> match = names.find(name);
    JsonToken value = json.nextToken();
    if (wrapper != null
        && match != null
        && value.isScalarValue()
        && value != JsonToken.VALUE_NULL) {
      wrapper.requireNoNews(match.field(), json.getText(), plainNames.find(name) != null);
    }
    json.skipChildren();
  }

  private void locate(JsonParser json, JsonStreamContext container) {
    item = container.inArray() ? container.getCurrentIndex() : -1;
    if (!byLine) {
      line = text.line() - 1 + json.currentTokenLocation().getLineNr();
    }
  }

  /// Reads to the end of the object, or into the array if it turns out to be a wrapper.
  ///
  /// @return whether it is a row
  private boolean readMembers(JsonParser json, PositionBuilder row, Consumer<BadRow> refused)
      throws IOException {
    String fault = null;
    boolean wrapsNothing = false;
    plainDevice = false;
    FieldNames<PositionField> usable =
        wrapper != null && wrapper.hasPlainDevice() ? plainNames : names;
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      JsonToken value = json.nextToken();
      FieldNames.Match<PositionField> match = usable.find(name);
      if (value.isStructStart()) {
        if (value == JsonToken.START_ARRAY && name.equals(Wrapper.MEMBER)) {
          wrapsNothing = json.nextToken() == JsonToken.END_ARRAY;
          if (!wrapsNothing) {
            firstItem = json.currentToken();
            wrapper = new Wrapper(row, plainDevice, options);
            return false;
          }
        }
        json.skipChildren();
        if (name.equals("features")) {
          fault = "this is a GeoJSON collection, which is for zones, not positions";
        } else if (match != null && match.rank() == 0) {
          fault = match.field().label() + " must be text or a number";
        }
      } else if (match != null && value != JsonToken.VALUE_NULL) {
        char[] chars = json.getTextCharacters();
        int start = json.getTextOffset();
        row.set(match.field(), match.rank(), view.wrap(chars, start, start + json.getTextLength()));
        plainDevice |=
            match.field() == PositionField.DEVICE
                && !view.isEmpty()
                && plainNames.find(name) != null;
      }
    }
    if (fault != null) {
      refused.accept(refusal(fault));
    }
    return fault == null && (!wrapsNothing || row.has(PositionField.LAT));
  }
}
