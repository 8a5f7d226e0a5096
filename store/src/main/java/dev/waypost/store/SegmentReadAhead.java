package dev.waypost.store;

import java.io.IOException;
import java.util.List;

/// Goes through segments in order, while other threads fetch what the reader will want of the
/// archived ones among the next. One look-up is three or four requests in a row, and a day has over
/// a thousand parts to look in.
final class SegmentReadAhead {
  /// It reads further ahead the further it has come, so a short page wastes little.
  private static final int GROWTH = 4;

  private static final int MOST_SEGMENTS = 32;

  private final SegmentFolder folder;
  private final SegmentReads.Visitor<Pack.Part> rehearsal;
  private volatile boolean over;

  /// @param rehearsal makes the first reads that the reader will make of a part
  SegmentReadAhead(SegmentFolder folder, SegmentReads.Visitor<Pack.Part> rehearsal) {
    this.folder = folder;
    this.rehearsal = rehearsal;
  }

  /// Returns whether it came to the end. It can be called once.
  <H extends Head> boolean forEach(
      List<Segment<H>> segments, SegmentReads.Visitor<Segment<H>> reader) throws IOException {
    int next = 0;
    int archivedRead = 0;
    try {
      for (int i = 0; i < segments.size(); i++) {
        if (segments.get(i).id().isArchived()) {
          int end =
              Math.min(segments.size(), i + 1 + Math.min(MOST_SEGMENTS, GROWTH * archivedRead++));
          for (next = Math.max(next, i); next < end; next++) {
            begin(segments.get(next).id());
          }
        }
        if (!reader.visit(segments.get(i))) {
          return false;
        }
      }
      return true;
    } finally {
      over = true;
    }
  }

  /// The reader of an object holds nothing open, so its parts can be read after it is closed.
  private void begin(SegmentId segment) {
    if (segment.isArchived()) {
      aside(
          () -> {
            try (PageReader object = folder.open(segment)) {
              return Pack.forEach(
                  segment,
                  object,
                  part -> {
                    aside(() -> rehearsal.visit(part));
                    return true;
                  });
            }
          });
    }
  }

  private void aside(DiskThreads.Read<Boolean> read) {
    folder
        .archive()
        .ahead()
        .execute(
            () -> {
              try {
                if (!over) {
                  read.run();
                }
              } catch (IOException _) {
                // The reader makes the same request, if it comes so far, and reports how that ends.
              }
            });
  }
}
