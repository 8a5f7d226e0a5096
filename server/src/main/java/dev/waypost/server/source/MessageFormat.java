package dev.waypost.server.source;

/// What a source was said to hold. Records are read by their shape, so this decides nothing. It is
/// still taken and shown, and is part of the note beside each committed offset.
enum MessageFormat {
  POSITIONS,
  TRACCAR,
  OSMAND
}
