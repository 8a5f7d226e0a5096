package dev.waypost.geo;

/// How the states that an edit gives for a zone become revisions.
public enum EditRules {
  /// The zone gets the schedule that the states give, and keeps its other pending revisions. What
  /// it has already is passed over.
  SCHEDULE,
  /// As release 0.6.0 logs its edits: the same, but a lock guards only the present.
  UNGUARDED_SCHEDULE,
  /// As release 0.5.0 logs its edits: also, it takes for old history a later date of a shape that
  /// [#LOOSE_SCHEDULE] has passed over.
  UNMENDED_SCHEDULE,
  /// As release 0.4.0 logs its edits: also, a state is passed over even if the zone's next one cuts
  /// it short, and history that a compaction has dropped is taken for news.
  LOOSE_SCHEDULE,
  /// As release 0.2.0 logs its edits: each state is compared with the history by itself, and the
  /// pending revisions that it overrides are made again.
  KEEP_PENDING,
  /// As release 0.1.0 logged its edits: a new revision overrides all that wait for a later date,
  /// and a deletion never follows a deletion.
  OVERRIDE_PENDING,
  /// Each state is a revision.
  VERBATIM
}
