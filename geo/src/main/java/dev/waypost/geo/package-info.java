/// The catalog of zones in memory, and its writer. The packages below depend one way: memory,
/// shape, zone, grid, tile, search.
package dev.waypost.geo;
