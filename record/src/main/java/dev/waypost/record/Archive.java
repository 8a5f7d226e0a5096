package dev.waypost.record;

import dev.waypost.engine.EditIndex;
import dev.waypost.store.ShardHistory;
import dev.waypost.store.VisitLog;
import java.util.function.ToLongFunction;

/// Where a review finds the past.
///
/// @param visits the history's, with whatever is kept aside for them
/// @param keptFromMillis by operator, the time from which retention has dropped no position or
///   visit
/// @param hasTrueClock false if the times of arrival were made from the positions' own
public record Archive(
    ShardHistory history,
    VisitLog visits,
    EditIndex edits,
    Recomputed recomputed,
    ToLongFunction<String> keptFromMillis,
    boolean hasTrueClock) {}
