package dev.waypost.model;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// What the log holds of an alert's zones, besides what users see.
///
/// @param openingRevision the revision of the enter that began its stay
/// @param dropped for revisions that it names and that a compaction has dropped, the state of the
///   zone that describes each, as the catalog encodes it
public record ZoneTrace(int openingRevision, Map<Notice.OpenZone, byte[]> dropped) {
  /// For one silence, or one position's alerts. A state that does not fit is left out.
  public static final int MOST_DROPPED_BYTES = 32 << 10;

  /// The revisions whose tags an alert has.
  public static List<Notice.OpenZone> namedBy(Alert alert) {
    if (alert.notice() instanceof Notice.Silence silence) {
      return silence.zones();
    }
    var own = new Notice.OpenZone(alert.zone(), alert.revision());
    ZoneTrace trace = alert.type() == Alert.Type.EXIT ? alert.trace() : null;
    return trace == null || trace.openingRevision == alert.revision()
        ? List.of(own)
        : List.of(own, new Notice.OpenZone(alert.zone(), trace.openingRevision));
  }

  public static void writeDropped(Map<Notice.OpenZone, byte[]> dropped, ByteWriter out) {
    out.varint(dropped.size());
    dropped.forEach(
        (zone, state) -> out.text(zone.id()).varint(zone.revision()).blob(state, 0, state.length));
  }

  public static Map<Notice.OpenZone, byte[]> readDropped(ByteReader in) {
    Map<Notice.OpenZone, byte[]> dropped = new LinkedHashMap<>();
    for (int left = in.count(); left > 0; left--) {
      dropped.put(new Notice.OpenZone(in.text(), in.count()), in.blob());
    }
    return dropped;
  }
}
