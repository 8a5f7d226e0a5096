package dev.waypost.geo.zone;

/// A zone as it was saved.
///
/// @param number counts this zone's revisions from 1, deletions included
/// @param version the catalog version that made it, which is also the id of its edit
public record ZoneRevision(Zone zone, int number, long version, long editTimeMillis) {}
