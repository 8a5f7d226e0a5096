package dev.waypost.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A segment on its way to disk, or there already. Until it is written, readers use what it is made
/// from: the head that was cut, or the segment that it thins.
final class Segment<H extends Head> {
  /// What an unwritten segment is made from. It has `head` or `original`, not both.
  record Draft<H extends Head>(@Nullable H head, @Nullable Segment<H> original, Head.Image image) {}

  private final SegmentId id;
  private volatile @Nullable Draft<H> draft;
  private CompletableFuture<Void> writing = CompletableFuture.completedFuture(null);

  Segment(SegmentId id, @Nullable Draft<H> draft) {
    this.id = id;
    this.draft = draft;
  }

  SegmentId id() {
    return id;
  }

  @Nullable Draft<H> draft() {
    return draft;
  }

  /// Its id, and those of the segments that it is still read from.
  Stream<SegmentId> withOriginals() {
    Draft<H> source = draft;
    Segment<H> original = source == null ? null : source.original();
    return Stream.concat(
        Stream.of(id), original == null ? Stream.empty() : original.withOriginals());
  }

  /// Writes the file, unless that is done or under way. A write that failed is tried again.
  synchronized CompletableFuture<Void> write(SegmentFolder folder, Executor executor) {
    if (writing.isDone() && draft != null) {
      writing = CompletableFuture.runAsync(() -> writeNow(folder), executor);
    }
    return writing;
  }

  /// Waits for a write that is under way, however it ends.
  void awaitWrite(SegmentFolder folder) {
    CompletableFuture<Void> current;
    synchronized (this) {
      current = writing;
    }
    if (!current.isDone()) {
      folder.await(() -> current.exceptionally(_ -> null).join());
    }
  }

  private void writeNow(SegmentFolder folder) {
    Draft<H> source = draft;
    try {
      if (source != null) {
        folder.write(id, out -> source.image().writeTo(new PageWriter(out)));
        draft = null;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write segment " + id.fileName(), e);
    }
  }
}
