package dev.waypost.geo.zone;

import org.jspecify.annotations.Nullable;

/// The properties of a zone that we act on, but that decide no alert.
///
/// @param openingHours a JSON object that has been checked
/// @param locked whether only the admin key may edit it
public record ZoneTerms(@Nullable String openingHours, boolean locked) {
  public static final ZoneTerms NONE = new ZoneTerms(null, false);
}
