package dev.waypost.formats.position;

import java.util.Set;

/// The JSON of a well-known sender. Its shape alone tells it, so it is read alike in a file, in a
/// request and on any topic.
sealed interface Dialect permits Traccar, Gpsd, OwnTracks {
  /// The members that it reads, and the objects that they lie in.
  Set<String> paths();

  /// If an object of this dialect has no nesting, it has one of these members.
  Set<String> marks();

  /// `row` holds the members that go by our own names.
  boolean fits(ForeignMembers members, PositionBuilder row);

  /// Completes the row. Returns false for a sound message that is about something else.
  ///
  /// @throws dev.waypost.formats.FormatException if it may hold a position that cannot be read
  boolean read(ForeignMembers members, PositionBuilder row);
}
