/// Reads zones from GeoJSON, CSV and KML, and writes them. Start at `ZoneReader`.
package dev.waypost.formats.zone;
