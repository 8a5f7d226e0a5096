package dev.waypost.formats.zone;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.waypost.formats.FormatException;
import dev.waypost.formats.text.LenientJson;
import dev.waypost.formats.text.Xml;
import dev.waypost.geo.shape.Shape;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Geometry;

/// A zone as its file gives it, before it is understood or checked.
final class ZoneDraft {
  /// One format's way of finding zones.
  interface Source {
    /// Null at the end. What is wrong with one zone goes into its [#fault].
    ///
    /// @throws FormatException if there is no way to go on
    @Nullable ZoneDraft next() throws IOException;
  }

  static final int MAX_PROPERTY_CHARS = LenientJson.MAX_STRING_CHARS;

  static final String TOO_MANY_PROPERTIES = "a zone's properties are over the limit of 1.8 MB";

  static final int MAX_SHAPE_CHARS = Xml.MAX_TEXT_CHARS;

  /// What a property takes in memory besides its text, counted in characters.
  private static final int MEMBER_CHARS = 4;

  final long line;
  ObjectNode properties = JsonNodeFactory.instance.objectNode();

  /// The id that the format itself carries, outside the properties.
  @Nullable String id;

  /// From `zones import`, for an id that was made of a name: see [ZoneReader.Naming#byShape].
  @Nullable String idByShape;

  @Nullable Geometry geometry;

  /// Whether the geometry is null on purpose.
  boolean deletes;

  /// Whether "1.500" may mean 1500 where this comes from.
  boolean dotMayGroup;

  @Nullable String fault;

  /// Whether it is from a KMZ within a KMZ, which is often a model or a pin. A fault then costs
  /// only itself.
  boolean attached;

  /// The size of the properties.
  int propertyChars;

  /// What an export says of it: its number, or 0; when it was saved; whether it is another's
  /// `pending`.
  int revision;

  @Nullable String editedAt;
  boolean pending;

  /// The [LaterRules] whose names are plain data here.
  final Set<ZoneField> plain = EnumSet.noneOf(ZoneField.class);

  ZoneDraft(long line) {
    this.line = line;
  }

  void put(String name, String value) {
    propertyChars += name.length() + value.length() + MEMBER_CHARS;
    if (propertyChars > MAX_PROPERTY_CHARS) {
      propertyChars = MAX_PROPERTY_CHARS;
      fault = TOO_MANY_PROPERTIES;
    } else {
      properties.put(name, value);
    }
  }

  static FormatException tooManyVertices(long count) {
    return new FormatException("it has " + count + " vertices; the limit is " + Shape.MAX_VERTICES);
  }

  /// Whether it is a revision in an export of history, which nobody has typed.
  boolean isFromHistory() {
    return revision > 0 && editedAt != null;
  }
}
