package dev.waypost.cluster.route;

import dev.waypost.cluster.control.Control;
import dev.waypost.cluster.control.ErasureOrders;
import dev.waypost.cluster.owner.RefusedException;
import dev.waypost.cluster.shard.ErasedRows;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.PositionCursor;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/// Keeps a batch that lay in a cut link from bringing back what was erased meanwhile. Its shard
/// would drop only the rows that are dated before the erasure, and a tracker's clock may be ahead.
///
/// @param agreedMillis the clock by which erasures are dated
record Postmarks(Control control, LongSupplier agreedMillis) {
  /// Above the most by which two nodes' agreed clocks differ.
  private static final long PROMPT_MILLIS = 5_000;

  /// Begins a request.
  void begin(ByteWriter request) {
    request.i64(agreedMillis.getAsLong());
  }

  /// Refuses such parcels and saves the others. A sender that still waits then sends its own again.
  Function<Parcel, CompletableFuture<?>> guard(
      long sentMillis, Function<Parcel, CompletableFuture<?>> save) {
    long nowMillis = agreedMillis.getAsLong();
    if (nowMillis - sentMillis <= PROMPT_MILLIS) {
      return save;
    }
    var erased = new ErasedRows(control.view().list(ErasureOrders.ALL).values());
    return parcel -> {
      for (var row = PositionCursor.over(parcel.rows()); row.next(); ) {
        if (erased.has(row, sentMillis) && !erased.has(row, nowMillis)) {
          return CompletableFuture.failedFuture(RefusedException.notOwner(parcel.slots()));
        }
      }
      return save.apply(parcel);
    };
  }
}
