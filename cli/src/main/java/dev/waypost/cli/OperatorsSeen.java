package dev.waypost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import org.jspecify.annotations.Nullable;

/// Notes whether rows all belong to one operator.
final class OperatorsSeen {
  private byte @Nullable [] first;
  private boolean several;

  void add(PositionWriter rows) {
    for (PositionCursor row = rows.cursor(); !several && row.next(); ) {
      if (first == null) {
        first = row.operator().getBytes(UTF_8);
      }
      several = !DeviceKey.hasOperator(row.array(), row.offset(), first);
    }
  }

  /// Null for none or several.
  @Nullable String only() {
    return first == null || several ? null : new String(first, UTF_8);
  }
}
