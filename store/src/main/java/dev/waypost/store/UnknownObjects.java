package dev.waypost.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/// Finds the archived objects that hold entries which a shard never had, because an override went
/// on without them.
///
/// Replicas cut their segments at the same entries, and no rewriting moves the end of a part. So an
/// object is the shard's own exactly if one of the shard's parts ends where it does.
public final class UnknownObjects {
  private final ShardHistory history;
  private final Retention byAge;
  private final SegmentReads reads;
  private final Map<SegmentId.Kind, NavigableMap<Long, SegmentId>> byEnd =
      new EnumMap<>(SegmentId.Kind.class);

  /// @param byAge what is past its age, though a quiet shard may have dropped nothing
  public UnknownObjects(ShardHistory history, Retention byAge) {
    this.history = history;
    this.byAge = byAge;
    reads = new SegmentReads(history.folder(), history::segments, _ -> {});
    history.segments().forEach(id -> endsOf(id.kind()).put(id.lastStamp(), id));
  }

  private NavigableMap<Long, SegmentId> endsOf(SegmentId.Kind kind) {
    return byEnd.computeIfAbsent(kind, _ -> new TreeMap<>());
  }

  /// It leaves out those that retention has passed.
  public List<String> among(List<String> objectNames) throws IOException {
    List<String> unknown = new ArrayList<>();
    for (String name : objectNames) {
      SegmentId object = SegmentId.named(name).orElse(null);
      if (object != null
          && object.slots().overlaps(history.slots())
          && !hasExpired(object)
          && !isOwn(object)) {
        unknown.add(name);
      }
    }
    return unknown;
  }

  private boolean hasExpired(SegmentId object) {
    return object.lastStamp() <= byAge.throughStamp(object.kind())
        || object.lastStamp() <= history.expiring().droppedThroughStamp(object.kind());
  }

  private boolean isOwn(SegmentId object) throws IOException {
    long end = object.lastStamp();
    Map.Entry<Long, SegmentId> holder = endsOf(object.kind()).ceilingEntry(end);
    if (holder == null || holder.getKey() == end) {
      return holder != null;
    }
    try {
      return holder.getValue().isRepacked()
          && !reads.forEachPart(holder.getValue(), part -> part.lastStamp() != end);
    } catch (DamagedSegmentException _) {
      return false; // The object may be the last sound copy.
    }
  }
}
