/// Reads positions from CSV, JSON and GPX, and writes them. Start at `PositionReader`.
package dev.waypost.formats.position;
