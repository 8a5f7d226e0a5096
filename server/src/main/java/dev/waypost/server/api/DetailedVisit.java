package dev.waypost.server.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.waypost.server.sink.ZoneDetails;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A visit with its zone's properties. They are looked up as it is written, so that a page never
/// holds them all.
record DetailedVisit(@JsonUnwrapped ShownVisit visit, @JsonIgnore ZoneDetails details) {
  static final String FIELD = "zone_properties";

  /// The visits themselves if no details are wanted.
  static List<?> of(List<ShownVisit> visits, ZoneDetails details) {
    return details.equals(ZoneDetails.NONE)
        ? visits
        : visits.stream().map(visit -> new DetailedVisit(visit, details)).toList();
  }

  @JsonRawValue
  @JsonProperty(FIELD)
  @Nullable String zoneProperties() {
    long insideMillis = Instant.parse(visit.lastInsideAt()).toEpochMilli();
    return details.of(visit.operator(), visit.zone(), visit.revision(), insideMillis);
  }
}
