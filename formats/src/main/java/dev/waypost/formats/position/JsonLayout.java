package dev.waypost.formats.position;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.waypost.formats.text.LenientJson;
import dev.waypost.formats.text.TextInput;
import dev.waypost.formats.value.Slice;
import java.io.IOException;
import java.util.regex.Pattern;

/// How a JSON text of positions is broken into lines, which decides what broken syntax costs.
enum JsonLayout {
  DOCUMENT,
  LINES,
  WRAPPED_LINES;

  private static final Pattern DOCUMENT_START =
      Pattern.compile("\\[|\\{$|\\{\\s*\"" + Wrapper.MEMBER + "\"");

  /// It is one of lines if one of the first is a whole object.
  static JsonLayout of(TextInput text) throws IOException {
    var view = new Slice();
    int at = 0;
    for (int i = 0; i < LenientJson.SNIFFED_LINES; i++) {
      int end = text.lineEnd(at, LenientJson.SNIFFED_CHARS);
      Slice content = text.view(view, at, end).trim();
      if (DOCUMENT_START.matcher(content).lookingAt()) {
        return DOCUMENT;
      }
      int length = content.length();
      int last = length > 1 && content.charAt(length - 1) == ',' ? length - 2 : length - 1;
      if (length > 0 && content.charAt(0) == '{' && content.charAt(last) == '}') {
        boolean wrapped = (i > 0 || nestsAnObject(content)) && beginsWrapperOfManyLines(text);
        return wrapped ? WRAPPED_LINES : LINES;
      }
      at = text.afterLineEnd(end);
    }
    return DOCUMENT;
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
  static boolean beginsWrapperOfManyLines(TextInput text) throws IOException {
    var view = new Slice();
    int at = 0;
    for (int i = 0; i < LenientJson.SNIFFED_LINES; i++) {
      int end = text.lineEnd(at, LenientJson.SNIFFED_CHARS);
      Slice head = text.view(view, 0, end);
      try (JsonParser json = LenientJson.FACTORY.createParser(head.array(), head.start(), end)) {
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
}
