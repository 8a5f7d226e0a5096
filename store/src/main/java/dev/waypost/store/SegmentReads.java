package dev.waypost.store;

import java.io.IOException;
import java.util.function.Consumer;

/// Opens segments for reading, wherever each is at the moment, and reports the damaged ones.
record SegmentReads(SegmentFolder folder, Consumer<SegmentId> onDamage) {
  @FunctionalInterface
  interface Reading<S, R> {
    R from(S source) throws IOException;
  }

  <H extends Head, R> R read(
      Segment<H> segment, Reading<H, R> ofHead, Reading<PageReader, R> ofFile) throws IOException {
    Segment.Draft<H> draft = segment.draft();
    if (draft != null && draft.head() != null) {
      return ofHead.from(draft.head());
    }
    if (draft != null && draft.original() != null) {
      return read(draft.original(), ofHead, ofFile);
    }
    try (PageReader file = folder.open(segment.id())) {
      return ofFile.from(file);
    } catch (DamagedSegmentException e) {
      onDamage.accept(segment.id());
      throw e;
    }
  }
}
