package dev.waypost.record;

import dev.waypost.engine.EditIndex;
import dev.waypost.store.ShardHistory;
import dev.waypost.store.VisitLog;

/// Where a review finds the past.
///
/// @param visits the history's, with whatever is kept aside for them
/// @param hasTrueClock false if the times of arrival were made from the positions' own
public record Archive(
    ShardHistory history,
    VisitLog visits,
    EditIndex edits,
    Recomputed recomputed,
    boolean hasTrueClock) {}
