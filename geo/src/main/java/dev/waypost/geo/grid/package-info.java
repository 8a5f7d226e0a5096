/// The cells that list revisions by operator and place.
package dev.waypost.geo.grid;
