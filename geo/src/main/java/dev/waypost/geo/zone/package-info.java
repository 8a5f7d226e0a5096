/// Zones, their revisions, and which revision governs a position.
package dev.waypost.geo.zone;
