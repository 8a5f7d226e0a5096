package dev.waypost.server.sink;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/// How the sinks are doing in some shards.
///
/// @param caughtUpSlots in how many slots the sinks that are not named have nothing to deliver
record Statuses(Map<String, Outlet.Status> bySink, int caughtUpSlots) {
  static final Statuses NONE = new Statuses(Map.of(), 0);

  Outlet.Status of(String sinkId) {
    return bySink.getOrDefault(sinkId, new Outlet.Status(0, null, caughtUpSlots));
  }

  /// These together with those of other shards.
  Statuses plus(Statuses other) {
    Map<String, Outlet.Status> both = new HashMap<>();
    Stream.concat(bySink.keySet().stream(), other.bySink.keySet().stream())
        .forEach(id -> both.put(id, of(id).plus(other.of(id))));
    return new Statuses(both, caughtUpSlots + other.caughtUpSlots);
  }
}
