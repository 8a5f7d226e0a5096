package dev.waypost.store;

import dev.waypost.model.SlotRange;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/// Thins expired segments to the alerts that some sink has yet to receive. The next checkpoint does
/// that for a local one. An archived one stays whole until the owner has read it on another thread,
/// so that no checkpoint or split needs the store.
public final class Spools {
  /// About so much is held in memory for one checkpoint.
  private static final long MOST_BYTES = 8 << 20;

  /// A call reads no more, so that other shards get their turn.
  private static final int MOST_SEGMENTS = 100;

  private final AlertLog alerts;
  private final SegmentReads reads;
  private final SegmentSizes sizes;
  private final Map<SegmentId, byte[]> thinned = new ConcurrentHashMap<>();

  Spools(AlertLog alerts, SegmentReads reads, SegmentSizes sizes) {
    this.alerts = alerts;
    this.reads = reads;
    this.sizes = sizes;
  }

  /// Null if nothing is left. It reads nothing.
  @Nullable Segment<AlertHead> restOf(Segment<AlertHead> expired, Retention retention, long stamp) {
    SegmentId id = expired.id();
    List<String> awaiting = retention.awaiting(id);
    if (awaiting.isEmpty()) {
      return null;
    }
    if (awaiting.equals(id.spooled())) {
      return expired;
    }
    return id.isArchived()
        ? new Segment<>(id.toBeThinnedTo(awaiting), null)
        : new Segment<>(
            id.thinnedTo(awaiting, stamp),
            new Segment.Draft<>(null, expired, imageOf(expired, awaiting)));
  }

  private Head.Image imageOf(Segment<AlertHead> expired, List<String> operators) {
    return out -> {
      var rest = new AlertHead(expired.id().afterStamp(), sizes);
      alerts.forEachPart(
          expired,
          0,
          records -> {
            rest.copy(records, Set.copyOf(operators)::contains, SlotRange.ALL);
            return true;
          });
      rest.capture().writeTo(out);
    };
  }

  /// Readies some of the spools that are still whole for the next checkpoint. A hole stays as it
  /// is, so that readers hear of it. For one thread.
  public void thin() throws IOException {
    List<SegmentId> whole =
        reads.current().get().stream()
            .filter(id -> id.awaitsThinning() && !id.isHole())
            .limit(MOST_SEGMENTS)
            .toList();
    thinned.keySet().retainAll(whole);
    for (SegmentId id : whole) {
      if (!thinned.containsKey(id)
          && thinned.values().stream().mapToLong(bytes -> bytes.length).sum() < MOST_BYTES) {
        var out = new ByteArrayOutputStream();
        imageOf(new Segment<>(id, null), id.spooled()).writeTo(new PageWriter(out));
        thinned.put(id, out.toByteArray());
      }
    }
  }

  /// Whether a checkpoint would list any new file.
  public boolean awaitsCheckpoint() {
    return !thinned.isEmpty() && reads.current().get().stream().anyMatch(thinned::containsKey);
  }

  /// The same history, with the spools that are ready. It writes their files.
  Manifest listIn(Manifest manifest) throws IOException {
    if (thinned.isEmpty()) {
      return manifest;
    }
    List<SegmentId> segments = new ArrayList<>();
    for (SegmentId id : manifest.alerts().segments()) {
      byte[] bytes = thinned.get(id);
      segments.add(bytes == null ? id : id.thinnedTo(id.spooled(), manifest.stamp()));
      if (bytes != null) {
        reads.folder().write(segments.getLast(), out -> out.write(bytes));
      }
    }
    var series = new Manifest.Series(List.copyOf(segments), manifest.alerts().headAfterStamp());
    return manifest.withFiles(manifest.positions(), series, manifest.purged(), reads.folder());
  }
}
