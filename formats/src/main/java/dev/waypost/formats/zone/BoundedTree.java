package dev.waypost.formats.zone;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.waypost.formats.FormatException;
import dev.waypost.formats.text.LenientJson;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/// Reads one JSON object as a tree, unless it is larger than any zone's properties may be. A tree
/// takes many times the memory of its text.
final class BoundedTree extends JsonParserDelegate {
  private int chars;

  BoundedTree(JsonParser json) {
    super(json);
  }

  /// Reads the object that the parser stands at the start of.
  ObjectNode read() throws IOException {
    return LenientJson.Trees.MAPPER.readTree(this);
  }

  /// Less than the length of the text that was read.
  int chars() {
    return chars;
  }

  @Override
  public @Nullable JsonToken nextToken() throws IOException {
    JsonToken token = super.nextToken();
    chars += token == null ? 0 : Math.max(1, getTextLength()) + (token.isStructStart() ? 0 : 1);
    if (chars > ZoneDraft.MAX_PROPERTY_CHARS) {
      throw new FormatException(ZoneDraft.TOO_MANY_PROPERTIES);
    }
    return token;
  }
}
