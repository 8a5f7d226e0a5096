package dev.waypost.formats.zone;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.waypost.formats.FormatException;
import dev.waypost.formats.text.LenientJson;
import dev.waypost.formats.text.TextInput;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/// Zones from GeoJSON: Features or bare geometries, alone, one after another, in arrays or in
/// FeatureCollections. Holds one Feature at a time.
final class GeoJsonDrafts implements ZoneDraft.Source {
  private static final int MAX_EARLY_PENDING = 10_000;

  private final JsonParser json;
  private final long linesAbove;

  /// Pending revisions that came ahead of their Feature's other members.
  private final Queue<ZoneDraft> early = new ArrayDeque<>();

  /// Whether the parser is in a Feature's `pending`.
  private boolean inPending;

  GeoJsonDrafts(TextInput text) throws IOException {
    linesAbove = text.line() - 1;
    text.skipIndent();
    json = LenientJson.Trees.MAPPER.createParser(text);
  }

  @Override
  public @Nullable ZoneDraft next() throws IOException {
    if (!early.isEmpty()) {
      return early.remove();
    }
    try {
      for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
        if (token == JsonToken.FIELD_NAME) {
          // A member of a collection, after its features.
          String name = json.currentName();
          json.nextToken();
          readCollectionMember(name);
        } else if (token == JsonToken.START_OBJECT) {
          ZoneDraft draft = readObject();
          if (draft != null) {
            return draft;
          }
        } else if (token == JsonToken.END_ARRAY) {
          inPending = false;
        } else if (token.isScalarValue() && !inPending) {
          throw new FormatException(
              "line "
                  + line()
                  + ": expected a GeoJSON Feature, found "
                  + FormatException.quote(json.getText()));
        }
      }
      return null;
    } catch (StreamConstraintsException e) {
      boolean isText = String.valueOf(e.getMessage()).startsWith("String value");
      throw new FormatException(
          "line "
              + line()
              + ": "
              + (isText ? ZoneDraft.TOO_MANY_PROPERTIES : LenientJson.cause(e)));
    } catch (JsonProcessingException e) {
      throw new FormatException(
          "line "
              + (linesAbove + json.currentLocation().getLineNr())
              + ": "
              + LenientJson.cause(e));
    }
  }

  /// Null for a collection, leaving the parser at the start of its features.
  private @Nullable ZoneDraft readObject() throws IOException {
    ZoneDraft draft = new ZoneDraft(line());
    GeoJsonGeometry bare = new GeoJsonGeometry();
    GeoJsonGeometry nested = null;
    draft.pending = inPending;
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      JsonToken value = json.nextToken();
      if (name.equals("features") && value == JsonToken.START_ARRAY) {
        return null;
      } else if (name.equals("geometry") && value == JsonToken.START_OBJECT) {
        nested = new GeoJsonGeometry().read(json);
      } else if (name.equals("geometry") && value == JsonToken.VALUE_NULL) {
        draft.deletes = true;
      } else if (name.equals("properties") && value == JsonToken.START_OBJECT) {
        BoundedTree tree = new BoundedTree(json);
        draft.properties = read(tree);
        draft.propertyChars = tree.chars();
      } else if (name.equals("revision")
          && value == JsonToken.VALUE_NUMBER_INT
          && json.getNumberType() == JsonParser.NumberType.INT) {
        draft.revision = json.getIntValue();
      } else if (name.equals(ZoneIds.BY_SHAPE) && value == JsonToken.VALUE_STRING) {
        draft.idByShape = json.getText();
      } else if (value == JsonToken.VALUE_TRUE && !LaterRules.markedBy(name).isEmpty()) {
        draft.plain.addAll(LaterRules.markedBy(name));
      } else if (name.equals("edited_at") && value == JsonToken.VALUE_STRING) {
        draft.editedAt = json.getText();
      } else if (name.equals("pending") && value == JsonToken.START_ARRAY && !inPending) {
        inPending = true;
        if (nested != null && draft.id != null && draft.propertyChars > 0) {
          break; // As we write it. The revisions are read one by one, like a collection's.
        }
        readEarlyPending();
      } else if (name.equals("id") && value.isScalarValue() && value != JsonToken.VALUE_NULL) {
        draft.id = json.getText();
      } else if (name.equals("crs")) {
        readCollectionMember(name);
      } else if (name.equals("radius_m")
          || name.equals("linger_s")
          || name.equals("effective_at")) {
        draft.fault = name + " belongs inside \"properties\"";
        json.skipChildren();
      } else {
        bare.readMember(name, json);
      }
    }
    if (bare.type().equals("Topology")) {
      throw new FormatException("this is TopoJSON: convert it to GeoJSON");
    }
    try {
      if (nested != null || bare.hasContent()) {
        draft.geometry = (nested != null ? nested : bare).build();
        draft.deletes = false;
      }
    } catch (FormatException e) {
      draft.fault = e.getMessage();
    }
    return draft;
  }

  private void readEarlyPending() throws IOException {
    long start = json.currentLocation().getCharOffset();
    for (JsonToken token = json.nextToken();
        token != JsonToken.END_ARRAY;
        token = json.nextToken()) {
      if (token != JsonToken.START_OBJECT) {
        json.skipChildren();
        continue;
      }
      ZoneDraft revision = readObject();
      if (revision == null
          || early.size() == MAX_EARLY_PENDING
          || json.currentLocation().getCharOffset() - start > ZoneDraft.MAX_PROPERTY_CHARS) {
        throw new FormatException(
            "line "
                + line()
                + ": so long a \"pending\" must hold Features, and come last in its own");
      }
      early.add(revision);
    }
    inPending = false;
  }

  private ObjectNode read(BoundedTree tree) throws IOException {
    try {
      return tree.read();
    } catch (FormatException | NumberFormatException e) {
      throw new FormatException("line " + line() + ": " + e.getMessage());
    }
  }

  private void readCollectionMember(String name) throws IOException {
    if (!name.equals("crs") || json.currentToken() != JsonToken.START_OBJECT) {
      json.skipChildren();
      return;
    }
    GeoJsonGeometry.requireDegrees(read(new BoundedTree(json)));
  }

  private long line() {
    return linesAbove + json.currentTokenLocation().getLineNr();
  }
}
