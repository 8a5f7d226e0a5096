package dev.waypost.geo;

/// How the states that an edit gives for a zone become revisions.
public enum EditRules {
  /// What the zone has already is passed over, and its pending revisions are made again after the
  /// new ones, so that they still take effect.
  KEEP_PENDING,
  /// As release 0.1.0 logged its edits: a new revision overrides all that wait for a later date,
  /// and a deletion never follows a deletion.
  OVERRIDE_PENDING,
  /// Each state is a revision.
  VERBATIM
}
