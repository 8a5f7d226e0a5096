package dev.waypost.geo.grid;

/// How the index trades memory for speed. No answer depends on these.
///
/// @param tileBudgetBytes the most heap that compiled tiles may hold
/// @param crowdedEntries a cell that costs more to scan than this many small entries gets tiles
/// @param splitWork a tile is split once searches have read its entries this many times over
public record IndexOptions(long tileBudgetBytes, int crowdedEntries, int splitWork) {
  public static final IndexOptions DEFAULT =
      new IndexOptions(Runtime.getRuntime().maxMemory() / 8, 96, 40);
}
