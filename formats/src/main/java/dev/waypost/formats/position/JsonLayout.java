package dev.waypost.formats.position;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.waypost.formats.text.LenientJson;
import dev.waypost.formats.text.TextInput;
import dev.waypost.formats.value.Slice;
import java.io.IOException;
import java.io.Reader;
import java.util.regex.Pattern;

/// How a JSON text of positions is broken into lines, which decides what broken syntax costs.
final class JsonLayout {
  private static final Pattern DOCUMENT_START =
      Pattern.compile("\\[|\\{$|\\{\\s*\"" + Wrapper.MEMBER + "\"");

  private JsonLayout() {}

  /// It is one of lines, and not one document, if one of the first looks like a whole object.
  static boolean isOfLines(TextInput text) throws IOException {
    var view = new Slice();
    int at = 0;
    for (int i = 0; i < LenientJson.SNIFFED_LINES; i++) {
      int end = text.lineEnd(at, LenientJson.SNIFFED_CHARS);
      Slice content = text.view(view, at, end).trim();
      if (end >= LenientJson.SNIFFED_CHARS || DOCUMENT_START.matcher(content).lookingAt()) {
        return false;
      }
      int length = content.length();
      int last = length > 1 && content.charAt(length - 1) == ',' ? length - 2 : length - 1;
      if (length > 0 && content.charAt(0) == '{' && content.charAt(last) == '}') {
        return true;
      }
      at = text.afterLineEnd(end);
    }
    return false;
  }

  /// Whether sound JSON leads from the first line, which ends at `lineEnd`, into a wrapper's rows
  /// on a later one. No line is awaited once the first object has ended or is broken.
  static boolean beginsWrapperOfManyLines(TextInput text, int lineEnd) throws IOException {
    if (JsonLines.openBraces(text.view(new Slice(), 0, lineEnd)) <= 0) {
      return false;
    }
    var ahead = new Peeking(text, lineEnd + LenientJson.SNIFFED_CHARS);
    try (JsonParser json = LenientJson.FACTORY.createParser(ahead)) {
      return wrapsBeyondItsLine(json);
    } catch (JsonProcessingException cutOrBroken) {
      return false;
    }
  }

  private static boolean wrapsBeyondItsLine(JsonParser json) throws IOException {
    // How deep a row's members lie, once a wrapper's array has begun.
    int rowDepth = 0;
    if (json.nextToken() == JsonToken.START_OBJECT) {
      int firstLine = json.currentTokenLocation().getLineNr();
      while (!json.getParsingContext().inRoot()) {
        JsonToken token = json.nextToken();
        int depth = json.getParsingContext().getNestingDepth() - (token.isStructStart() ? 1 : 0);
        boolean beyond = json.currentTokenLocation().getLineNr() > firstLine;
        if (token == JsonToken.START_ARRAY
            && (depth == 1 || (depth == rowDepth && !beyond))
            && Wrapper.MEMBER.equals(json.currentName())) {
          rowDepth = depth + 2;
        }
        // A row that is cut short may take the next line for a value, but does not end soundly.
        if (beyond && depth < rowDepth) {
          return true;
        }
      }
    }
    return false;
  }

  /// Hands out the start of a text, at most a line at a time, and consumes none of it.
  private static final class Peeking extends Reader {
    private final TextInput text;
    private final int limit;
    private int at;

    Peeking(TextInput text, int limit) {
      this.text = text;
      this.limit = limit;
    }

    @Override
    public int read(char[] into, int offset, int length) throws IOException {
      if (at == limit || text.peek(at) == TextInput.END) {
        return -1;
      }
      int end = Math.max(at + 1, text.lineEnd(at, Math.min(limit, at + length)));
      Slice part = text.view(new Slice(), at, end);
      System.arraycopy(part.array(), part.start(), into, offset, part.length());
      at = end;
      return part.length();
    }

    /// The text goes on.
    @Override
    public void close() {}
  }
}
