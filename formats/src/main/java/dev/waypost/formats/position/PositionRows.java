package dev.waypost.formats.position;

import java.io.IOException;
import java.util.function.Consumer;

/// One format's way of finding rows and their fields.
interface PositionRows {
  /// Puts the next row's fields into `row`, which is empty. A row too broken to have fields goes to
  /// `refused` and is passed over.
  ///
  /// @return false at the end
  /// @throws FormatException if there is no way to go on
  boolean next(PositionBuilder row, Consumer<BadRow> refused) throws IOException;

  /// Locates a cause for refusing the last row.
  BadRow refusal(String cause);
}
