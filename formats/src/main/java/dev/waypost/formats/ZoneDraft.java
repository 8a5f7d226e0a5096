package dev.waypost.formats;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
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

  final long line;
  ObjectNode properties = JsonNodeFactory.instance.objectNode();

  /// The id that the format itself carries, outside the properties.
  @Nullable String id;

  @Nullable Geometry geometry;

  /// Whether the geometry is null on purpose.
  boolean deletes;

  /// Whether "1.500" may mean 1500 where this comes from.
  boolean dotMayGroup;

  @Nullable String fault;

  ZoneDraft(long line) {
    this.line = line;
  }
}
