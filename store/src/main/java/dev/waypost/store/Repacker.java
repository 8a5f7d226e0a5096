package dev.waypost.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/// Rewrites the files of one checkpoint as a [Packing] says, and gives the manifest that lists the
/// new ones. It changes how the history is stored, and nothing that the shard reads. The old files
/// stay until that manifest is saved.
final class Repacker {
  /// A checkpoint waits for no more copying than this. The rest is left to later ones.
  private static final long MOST_BYTES = 256 << 20;

  /// Narrowing takes longer than copying, and needs room until the other half has done so too.
  private static final long MOST_NARROWED_BYTES = 32 << 20;

  private final SegmentReads reads;
  private final SegmentFolder folder;
  private final Packing packing;
  private final Manifest manifest;
  private final long sharedStamp;
  private long copiedBytes;

  /// @param sharedStamp only segments made up to here are merged: the other replicas have those,
  ///   and can merge their own copies
  Repacker(SegmentReads reads, Packing packing, Manifest manifest, long sharedStamp) {
    this.reads = reads;
    this.packing = packing;
    this.manifest = manifest;
    this.sharedStamp = sharedStamp;
    folder = reads.folder();
  }

  Manifest run() throws IOException {
    return manifest.withFiles(
        repack(manifest.positions()), repack(manifest.alerts()), manifest.purged(), folder);
  }

  private Manifest.Series repack(Manifest.Series series) throws IOException {
    List<SegmentId> segments = new ArrayList<>();
    for (SegmentId segment : series.segments()) {
      if (copiedBytes < MOST_NARROWED_BYTES
          && segment.madeStamp() <= sharedStamp
          && !segment.isHole()
          && packing.isTooWide(segment, manifest.slots())) {
        segments.addAll(narrow(segment));
      } else if (copiedBytes < MOST_BYTES && reads.isTooLongAPack(segment, packing)) {
        segments.addAll(unpack(segment));
      } else {
        segments.add(segment);
      }
    }
    List<SegmentId> shared =
        segments.stream()
            .takeWhile(each -> each.lastStamp() <= Math.min(sharedStamp, series.headAfterStamp()))
            .toList();
    for (List<SegmentId> run : packing.plan(shared, this::mayMerge, folder::sizeBytes)) {
      if (copiedBytes < MOST_BYTES) {
        int first = Collections.indexOfSubList(segments, run);
        segments.subList(first, first + run.size()).clear();
        segments.add(first, merge(run));
      }
    }
    return new Manifest.Series(List.copyOf(segments), series.headAfterStamp());
  }

  /// The halves of a split share their earlier files, and would each get a copy.
  private boolean mayMerge(SegmentId segment) {
    return segment.spooled().isEmpty()
        && !segment.isHole()
        && !segment.isArchived()
        && segment.madeStamp() <= sharedStamp
        && segment.slots().equals(manifest.slots());
  }

  private SegmentId merge(List<SegmentId> run) throws IOException {
    SegmentId pack =
        run.getFirst()
            .repacked(run.getFirst().afterStamp(), run.getLast().lastStamp(), manifest.stamp());
    reads.merge(run, pack);
    copiedBytes += folder.sizeBytes(pack);
    return pack;
  }

  /// Writes a file for each part, even if nothing is left of it, so that every place stays valid.
  private List<SegmentId> narrow(SegmentId wide) throws IOException {
    List<SegmentId> parts = new ArrayList<>();
    reads.forEachPart(
        wide,
        part -> {
          parts.add(
              new SegmentId(
                  wide.kind(),
                  manifest.slots(),
                  part.afterStamp(),
                  part.lastStamp(),
                  manifest.stamp(),
                  List.of()));
          folder.write(
              parts.getLast(),
              out -> {
                switch (wide.kind()) {
                  case POSITIONS ->
                      PositionSegment.copy(
                          part.pages(), manifest.slots(), track -> track, new PageWriter(out));
                  case ALERTS ->
                      AlertHead.copy(
                          new AlertSegment(part.pages(), part.afterStamp()),
                          manifest.slots(),
                          new PageWriter(out));
                }
              });
          return true;
        });
    copiedBytes += folder.sizeBytes(wide);
    return parts;
  }

  private List<SegmentId> unpack(SegmentId pack) throws IOException {
    List<SegmentId> parts = new ArrayList<>();
    reads.forEachPart(
        pack,
        part -> {
          parts.add(pack.repacked(part.afterStamp(), part.lastStamp(), manifest.stamp()));
          folder.write(parts.getLast(), part.pages()::copyTo);
          return true;
        });
    copiedBytes += folder.sizeBytes(pack);
    return parts;
  }
}
