/// Questions about a place or a step, answered from cells, tiles and shapes.
package dev.waypost.geo.search;
