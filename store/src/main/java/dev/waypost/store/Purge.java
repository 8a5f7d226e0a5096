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
/// [Archiving] does the same for archived segments, and a pass is over only once it has.
public final class Purge {
  /// A checkpoint waits for about this much reading and writing at most.
  private static final long MOST_BYTES = 128 << 20;

  /// How far a manifest has come.
  ///
  /// @param throughStamp its files hold nothing of the erasures that were hidden up to this entry
  /// @param rewroteStamp the last checkpoint that replaced a file for an erasure
  public record Progress(long throughStamp, long rewroteStamp) {
    static final Progress NONE = new Progress(0, 0);
  }

  private final SegmentReads reads;
  private final Archiving archiving;

  /// The files that the pass under way has done with. A new owner looks at them again.
  private final Set<SegmentId> clean = new HashSet<>();

  /// That pass is for the erasures up to here. Later ones wait, so that it comes to an end.
  private long passStamp;

  private Erased pending = Erased.NOTHING;
  private long copiedBytes;

  Purge(SegmentReads reads, Archiving archiving) {
    this.archiving = archiving;
    this.reads = reads;
  }

  /// Empty if the manifest's files hold nothing that was hidden by then.
  Optional<Manifest> run(Manifest manifest, Erased erased) throws IOException {
    Progress before = manifest.purged();
    if (passStamp <= before.throughStamp) {
      pending =
          new Erased(
              erased.hiddenAfter(before.throughStamp).all().stream()
                  .filter(each -> each.dueStamp() <= manifest.stamp())
                  .toList());
      passStamp = pending.all().stream().mapToLong(Erased.Logged::dueStamp).max().orElse(0);
      clean.clear();
    }
    if (pending.all().isEmpty()) {
      return Optional.empty();
    }
    copiedBytes = 0;
    var sieve = new Sieve(reads, pending, manifest.slots());
    Manifest.Series positions = purge(manifest.positions(), manifest, sieve);
    Manifest.Series alerts = purge(manifest.alerts(), manifest, sieve);
    boolean isOver =
        clean.containsAll(positions.segments()) && clean.containsAll(alerts.segments());
    boolean isSame = positions.equals(manifest.positions()) && alerts.equals(manifest.alerts());
    var after =
        new Progress(
            isOver ? passStamp : before.throughStamp,
            isSame ? before.rewroteStamp : manifest.stamp());
    return Optional.of(manifest.withFiles(positions, alerts, after, reads.folder()));
  }

  private Manifest.Series purge(Manifest.Series series, Manifest manifest, Sieve sieve)
      throws IOException {
    List<SegmentId> segments = new ArrayList<>(series.segments());
    for (int i = 0; i < segments.size() && copiedBytes + sieve.spentBytes() < MOST_BYTES; i++) {
      SegmentId segment = segments.get(i);
      if (clean.contains(segment)
          || (segment.isArchived()
              ? archiving.isClean(segment, passStamp)
              : sieve.isClean(segment))) {
        clean.add(segment);
      } else if (!segment.isArchived()
          && segment.madeStamp() < manifest.stamp()) { // Otherwise both would have one name.
        SegmentId copy = segment.rewritten(manifest.slots(), manifest.stamp());
        reads.folder().write(copy, out -> sieve.writeRest(segment, out));
        copiedBytes += reads.folder().sizeBytes(segment);
        segments.set(i, copy);
        clean.add(copy);
      }
    }
    return new Manifest.Series(List.copyOf(segments), series.headAfterStamp());
  }
}
