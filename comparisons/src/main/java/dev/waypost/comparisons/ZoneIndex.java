package dev.waypost.comparisons;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** One operator's zones. */
interface ZoneIndex {
  ZoneIndex EMPTY = (lat, lon, hits) -> {};

  void find(double lat, double lon, Hits hits);

  static Map<String, ZoneIndex> perOperator(
      List<PeerZone> zones, Function<List<PeerZone>, ZoneIndex> build) {
    return zones.stream()
        .collect(
            Collectors.groupingBy(
                PeerZone::operator, Collectors.collectingAndThen(Collectors.toList(), build)));
  }
}
