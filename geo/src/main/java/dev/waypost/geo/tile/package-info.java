/// Quadtrees and edge lists, compiled on demand for crowded cells.
package dev.waypost.geo.tile;
