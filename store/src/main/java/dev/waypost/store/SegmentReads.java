package dev.waypost.store;

import dev.waypost.store.PageReader.Use;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/// Opens segments for reading, wherever each is at the moment, and reports the damaged ones.
///
/// @param current the history's segments as they are now
record SegmentReads(
    SegmentFolder folder, Supplier<List<SegmentId>> current, Consumer<SegmentId> onDamage) {
  /// Returns whether to go on.
  @FunctionalInterface
  interface Visitor<S> {
    boolean visit(S source) throws IOException;
  }

  /// Visits what an unwritten segment is made from, or else each part of its file. Returns whether
  /// it came to the end.
  <H extends Head> boolean forEach(Segment<H> segment, Visitor<H> ofHead, Visitor<Pack.Part> ofPart)
      throws IOException {
    Segment.Draft<H> draft = segment.draft();
    if (draft != null && draft.head() != null) {
      return ofHead.visit(draft.head());
    }
    if (draft != null && draft.original() != null) {
      return forEach(draft.original(), ofHead, ofPart);
    }
    return forEachPart(segment.id(), ofPart);
  }

  boolean forEachPart(SegmentId segment, Visitor<Pack.Part> visitor) throws IOException {
    return DiskThreads.run(segment.isArchived(), () -> readParts(segment, Use.CACHED, visitor));
  }

  private boolean readParts(SegmentId segment, Use use, Visitor<Pack.Part> visitor)
      throws IOException {
    boolean opened = false;
    try (PageReader file = folder.open(segment, use)) {
      opened = true;
      return Pack.forEach(segment, file, visitor);
    } catch (DamagedSegmentException e) {
      List<SegmentId> successors = opened ? List.of() : successorsOf(segment);
      if (successors.isEmpty()) {
        if (!segment.isArchived()) { // No replica has a copy to repair an object from.
          onDamage.accept(segment);
        }
        throw e;
      }
      for (SegmentId successor : successors) {
        if (!forEachPart(
            successor,
            part ->
                !segment.overlaps(part.afterStamp(), part.lastStamp()) || visitor.visit(part))) {
          return false;
        }
      }
      return true;
    }
  }

  /// The files that hold all of a segment, if it has been repacked or archived since the reader saw
  /// it listed.
  private List<SegmentId> successorsOf(SegmentId gone) {
    List<SegmentId> now = current.get().stream().filter(gone::overlaps).toList();
    boolean whole =
        !now.isEmpty()
            && !now.contains(gone)
            && now.stream()
                .allMatch(
                    each -> each.isRepacked() || each.isArchived() || each.isSpoolOfTheSame(gone))
            && now.getFirst().afterStamp() <= gone.afterStamp();
    return whole ? now : List.of();
  }

  boolean isTooLongAPack(SegmentId segment, Packing packing) throws IOException {
    return segment.isRepacked()
        && !segment.isArchived()
        && packing.isTooLong(segment)
        && !forEachPart(segment, part -> part.lastStamp() == segment.lastStamp());
  }

  /// Writes a pack of these segments, which follow one another.
  void merge(List<SegmentId> run, SegmentId merged) throws IOException {
    folder.write(merged, out -> writePack(run, out));
  }

  private void writePack(List<SegmentId> run, OutputStream out) throws IOException {
    Pack pack = new Pack(out);
    for (SegmentId segment : run) {
      readParts(
          segment,
          Use.PASSING,
          part -> {
            pack.add(part);
            return true;
          });
    }
    pack.finish();
  }

  /// Writes another replica's pack from the segments that are here, if they make it up exactly.
  void mergeIfHeld(SegmentId pack) throws IOException {
    List<SegmentId> run = current.get().stream().filter(pack::overlaps).toList();
    long stamp = pack.afterStamp();
    for (SegmentId segment : run) {
      if (segment.afterStamp() != stamp
          || !segment.slots().equals(pack.slots())
          || !segment.spooled().isEmpty()
          || segment.isArchived()
          || !Files.exists(folder.file(segment))) {
        return;
      }
      stamp = segment.lastStamp();
    }
    if (run.size() > 1 && stamp == pack.lastStamp()) {
      merge(run, pack);
    }
  }
}
