package dev.waypost.store;

import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/// Makes up for the archived segments that a backup could not copy, because their objects were
/// damaged or missing. An earlier backup may hold their entries in other files, from before they
/// were packed or rewritten. Empty segments take the place of the rest.
public final class LostSegments {
  private final Manifest manifest;
  private final Set<String> saved;
  private final SegmentFolder folder;
  private final Map<SegmentId.Kind, Long> latestMillis = new EnumMap<>(SegmentId.Kind.class);

  /// @param saved the names of the files that the backup has for this shard
  /// @param folder has those that stand in, and gets the empty ones
  public LostSegments(Manifest manifest, Collection<String> saved, SegmentFolder folder) {
    this.manifest = manifest;
    this.saved = Set.copyOf(saved);
    this.folder = folder;
  }

  /// Those of some files that can stand in for a lost one, in a shard with these slots.
  public static List<String> standIns(String lost, SlotRange slots, Collection<String> files) {
    return standIns(SegmentId.named(lost).orElseThrow(), slots, files).stream()
        .map(SegmentId::fileName)
        .toList();
  }

  private static List<SegmentId> standIns(
      SegmentId lost, SlotRange slots, Collection<String> files) {
    List<SegmentId> candidates =
        files.stream()
            .sorted(Comparator.reverseOrder())
            .flatMap(name -> SegmentId.named(name).stream())
            .filter(id -> id.overlaps(lost) && id.lastStamp() <= lost.lastStamp())
            .filter(id -> id.slots().from() <= slots.from() && id.slots().to() >= slots.to())
            .sorted(
                Comparator.comparingLong(SegmentId::afterStamp)
                    .thenComparingLong(id -> -id.lastStamp()))
            .toList();
    List<SegmentId> chain = new ArrayList<>();
    for (SegmentId each : candidates) {
      if (each.afterStamp()
          >= (chain.isEmpty() ? lost.afterStamp() : chain.getLast().lastStamp())) {
        chain.add(each);
      }
    }
    return chain;
  }

  /// The same history without them.
  public Manifest replace() throws IOException {
    if (manifest.segments().stream().noneMatch(this::isLost)) {
      return manifest;
    }
    // A file that stands in may be older than an erasure, so all are purged again.
    return new Manifest(
        manifest.slots(),
        manifest.stamp(),
        replaceIn(manifest.positions()),
        replaceIn(manifest.alerts()),
        manifest.alertsDroppedStamp(),
        Purge.Progress.NONE,
        manifest.lengths());
  }

  /// After [#replace], the latest time of a position or a visit that may be gone for good.
  public Map<SegmentId.Kind, Long> latestMillis() {
    return latestMillis;
  }

  private boolean isLost(SegmentId segment) {
    return segment.isArchived() && !saved.contains(segment.fileName());
  }

  private Manifest.Series replaceIn(Manifest.Series series) throws IOException {
    List<SegmentId> segments = new ArrayList<>();
    for (SegmentId segment : series.segments()) {
      if (!isLost(segment)) {
        segments.add(segment);
        continue;
      }
      long stamp = segment.afterStamp();
      for (SegmentId standIn : standIns(segment, manifest.slots(), saved)) {
        if (mayHoldErasedVisits(standIn)) {
          continue;
        }
        segments.addAll(fill(segment, stamp, standIn.afterStamp()));
        segments.add(standIn);
        stamp = standIn.lastStamp();
      }
      segments.addAll(fill(segment, stamp, segment.lastStamp()));
    }
    return new Manifest.Series(List.copyOf(segments), series.headAfterStamp());
  }

  /// An erasure that is done no longer knows which alerts from outside its period it took. A file
  /// that was made after it may have been made before it was purged.
  private boolean mayHoldErasedVisits(SegmentId standIn) {
    return standIn.kind() == SegmentId.Kind.ALERTS
        && standIn.afterStamp() < manifest.purged().throughStamp();
  }

  private List<SegmentId> fill(SegmentId lost, long afterStamp, long lastStamp) throws IOException {
    if (afterStamp == lastStamp) {
      return List.of();
    }
    var empty = SegmentId.hole(lost.kind(), manifest.slots(), afterStamp, lastStamp);
    folder.write(empty, out -> writeHole(empty, out));
    latestMillisOf(lost, lastStamp)
        .ifPresent(millis -> latestMillis.merge(lost.kind(), millis, Math::max));
    return List.of(empty);
  }

  static void writeHole(SegmentId hole, OutputStream out) throws IOException {
    Head nothing =
        switch (hole.kind()) {
          case POSITIONS ->
              new PositionHead(hole.afterStamp(), hole.slots(), SegmentSizes.DEFAULT, null);
          case ALERTS -> new AlertHead(hole.afterStamp(), SegmentSizes.DEFAULT);
        };
    nothing.capture().writeTo(new PageWriter(out));
  }

  /// The latest time that a lost object's entries up to a stamp may have had.
  public static OptionalLong latestMillisOf(SegmentId lost, long lastStamp) {
    return lost.object().times().lastMillisUpTo(lastStamp / 1000 + ExpiringTimes.MAX_AHEAD_MILLIS);
  }
}
