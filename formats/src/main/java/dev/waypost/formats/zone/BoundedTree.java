package dev.waypost.formats.zone;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.waypost.formats.FormatException;
import dev.waypost.formats.text.FieldNames;
import dev.waypost.formats.text.LenientJson;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Reads one JSON object as a tree, unless it is larger than any zone's properties may be. A tree
/// takes many times the memory of its text.
final class BoundedTree extends JsonParserDelegate {
  private final Set<String> partsOfHours = new HashSet<>();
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
    if (token == JsonToken.FIELD_NAME && isWithinHours() && !partsOfHours.add(currentName())) {
      throw new FormatException("opening_hours has " + currentName() + " twice: give it once");
    }
    return token;
  }

  /// A tree keeps only the last member of a name, which would open a site on a closed day.
  private boolean isWithinHours() {
    String parent = getParsingContext().getParent().getCurrentName();
    return parent != null
        && ZoneField.OPENING_HOURS.foldedNames().contains(FieldNames.fold(parent));
  }
}
