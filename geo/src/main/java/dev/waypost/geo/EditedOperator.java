package dev.waypost.geo;

import dev.waypost.geo.zone.OperatorZones;

/// What one catalog version did to one operator's zones.
///
/// @param undated whether any of its revisions has no `effective_at`
/// @param effectiveMillis the distinct `effective_at` of the others, ascending
public record EditedOperator(OperatorZones zones, boolean undated, long[] effectiveMillis) {}
