package dev.waypost.geo.grid;

import dev.waypost.model.HeapPlan;
import java.util.function.LongSupplier;

/// How the index trades memory for speed. No answer depends on these.
///
/// @param tileBudgetBytes the most heap that compiled tiles may hold now
/// @param crowdedEntries a cell that costs more to scan than this many small entries gets tiles
/// @param splitWork a tile is split once searches have read its entries this many times over
public record IndexOptions(LongSupplier tileBudgetBytes, int crowdedEntries, int splitWork) {
  public static final IndexOptions DEFAULT =
      new IndexOptions(() -> HeapPlan.HERE.bytes(HeapPlan.Part.TILES), 96, 40);
}
