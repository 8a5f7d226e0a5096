package dev.waypost.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/// Rewrites the files that hold erased history, some at each of the owner's checkpoints. As with a
/// [Repacker], no reader sees a difference, and the old files go when the new manifest is saved.
/// For one thread at a time.
///
/// Whatever keeps segments elsewhere than in the [SegmentFolder] must replace them in [#purge], and
/// have deleted the old ones before [ShardHistory#isRidOf] says so.
public final class Purge {
  /// A checkpoint waits for about this much reading and writing at most.
  private static final long MOST_BYTES = 128 << 20;

  /// What it takes to find one device's track.
  private static final long LOOK_UP_BYTES = 16 << 10;

  /// How far a manifest has come.
  ///
  /// @param throughStamp its files hold nothing of the erasures that were hidden up to this entry
  /// @param rewroteStamp the last checkpoint that replaced a file for an erasure
  public record Progress(long throughStamp, long rewroteStamp) {
    static final Progress NONE = new Progress(0, 0);
  }

  private final SegmentReads reads;

  /// The files that the pass under way has done with. A new owner looks at them again.
  private final Set<SegmentId> clean = new HashSet<>();

  /// That pass is for the erasures up to here. Later ones wait, so that it comes to an end.
  private long passStamp;

  private Erased pending = Erased.NOTHING;
  private long spentBytes;

  Purge(SegmentReads reads) {
    this.reads = reads;
  }

  /// Empty if the manifest's files hold nothing that was hidden by then.
  Optional<Manifest> run(Manifest manifest, Erased erased) throws IOException {
    Progress before = manifest.purged();
    if (passStamp <= before.throughStamp) {
      pending =
          new Erased(
              erased.hiddenAfter(before.throughStamp).all().stream()
                  .filter(each -> each.hiddenStamp() <= manifest.stamp())
                  .toList());
      passStamp = pending.all().stream().mapToLong(Erased.Logged::hiddenStamp).max().orElse(0);
      clean.clear();
    }
    if (pending.all().isEmpty()) {
      return Optional.empty();
    }
    spentBytes = 0;
    Manifest.Series positions = purge(manifest.positions(), manifest);
    Manifest.Series alerts = purge(manifest.alerts(), manifest);
    boolean isOver =
        clean.containsAll(positions.segments()) && clean.containsAll(alerts.segments());
    boolean isSame = positions.equals(manifest.positions()) && alerts.equals(manifest.alerts());
    var after =
        new Progress(
            isOver ? passStamp : before.throughStamp,
            isSame ? before.rewroteStamp : manifest.stamp());
    return Optional.of(manifest.withFiles(positions, alerts, after, reads.folder()));
  }

  private Manifest.Series purge(Manifest.Series series, Manifest manifest) throws IOException {
    List<SegmentId> segments = new ArrayList<>(series.segments());
    for (int i = 0; i < segments.size() && spentBytes < MOST_BYTES; i++) {
      SegmentId segment = segments.get(i);
      if (clean.contains(segment)
          || reads.forEachPart(segment, part -> isClean(segment.kind(), part))) {
        clean.add(segment);
      } else if (segment.madeStamp() < manifest.stamp()) { // Otherwise both would have one name.
        segments.set(i, rewrite(segment, manifest));
        clean.add(segments.get(i));
      }
    }
    return new Manifest.Series(List.copyOf(segments), series.headAfterStamp());
  }

  private boolean isClean(SegmentId.Kind kind, Pack.Part part) throws IOException {
    Set<String> operators = new HashSet<>();
    for (Erased.Logged each : pending.all()) {
      if (part.afterStamp() >= each.stamp()) {
        continue;
      }
      String operator = each.order().operator();
      if (kind == SegmentId.Kind.POSITIONS) {
        spentBytes += LOOK_UP_BYTES;
        if (!new TrackPurge(part, pending).leavesAlone(each.order())) {
          return false;
        }
      } else if (operators.add(operator)) {
        UnerasedRecords records = alertsOf(part);
        spentBytes += LOOK_UP_BYTES + records.weight(operator);
        if (!records.leavesAlone(operator)) {
          return false;
        }
      }
    }
    return true;
  }

  /// The copy has only the shard's own slots, as the other half of a split makes one too.
  private SegmentId rewrite(SegmentId old, Manifest manifest) throws IOException {
    var copy =
        new SegmentId(
            old.kind(),
            manifest.slots(),
            old.afterStamp(),
            old.lastStamp(),
            manifest.stamp(),
            old.spooled());
    boolean isPack = !reads.forEachPart(old, part -> part.lastStamp() == old.lastStamp());
    reads
        .folder()
        .write(
            copy,
            out -> {
              var pack = new Pack(out);
              reads.forEachPart(
                  old,
                  part -> {
                    pack.add(part, pages -> writeRest(copy, part, pages));
                    return true;
                  });
              if (isPack) {
                pack.finish();
              }
            });
    spentBytes += reads.folder().sizeBytes(old);
    return copy;
  }

  private void writeRest(SegmentId copy, Pack.Part part, PageWriter out) throws IOException {
    switch (copy.kind()) {
      case POSITIONS -> new TrackPurge(part, pending).writeTo(copy.slots(), out);
      case ALERTS -> AlertHead.copy(alertsOf(part), copy.slots(), out);
    }
  }

  private UnerasedRecords alertsOf(Pack.Part part) throws IOException {
    return new UnerasedRecords(new AlertSegment(part.pages(), part.afterStamp()), pending);
  }
}
