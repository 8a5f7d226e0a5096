package dev.waypost.catalog;

import dev.waypost.geo.zone.ZoneRevision;
import java.util.List;

/// A zone as its editors see it at one moment.
///
/// @param shown the revision in force or, if the zone does not exist yet, its first shape to come
/// @param pending the revisions that will follow that one, by date
/// @param latest the number of the last revision that was saved
public record SavedZone(ZoneRevision shown, List<ZoneRevision> pending, int latest) {}
