package dev.waypost.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/// A node's way to the bytes of archived segments. It remembers the last ranges that it read, so a
/// reader finds there what its [SegmentReadAhead] has asked for. Safe for any thread.
public final class ArchiveReads {
  public static final ArchiveReads NONE = new ArchiveReads(Buckets.NONE, _ -> {});

  private static final long MOST_KEPT_BYTES = 64 << 20;

  private record Range(SegmentId segment, long offset, int length) {}

  private final Buckets buckets;
  private final Executor ahead;
  private final Set<SegmentId> lost = ConcurrentHashMap.newKeySet();
  private final AtomicLong damages = new AtomicLong();

  /// The least recently used first. A cache that favours frequent keys would turn away what has
  /// been read ahead.
  private final SequencedMap<Range, CompletableFuture<byte[]>> kept = new LinkedHashMap<>();

  private long keptBytes;

  /// @param ahead runs reads ahead, many at once
  public ArchiveReads(Buckets buckets, Executor ahead) {
    this.buckets = buckets;
    this.ahead = ahead;
  }

  Buckets buckets() {
    return buckets;
  }

  Executor ahead() {
    return ahead;
  }

  /// How many reads have met an object that is damaged or missing.
  public long damages() {
    return damages.get();
  }

  /// The objects that reads have found so.
  Set<SegmentId> lost() {
    return lost;
  }

  /// As [SegmentFolder#chunk], of an archived segment.
  public byte[] chunk(SegmentId segment, long offset) throws IOException {
    long left = segment.object().sizeBytes() - offset;
    return fetch(new Range(segment, offset, Math.clamp(left, 0, SegmentFolder.CHUNK_BYTES)));
  }

  /// Reads a whole object from the store itself, and throws [DamagedSegmentException] if any of it
  /// is wrong.
  public void verify(SegmentId segment) throws IOException {
    try (PageReader pages = open(segment, false)) {
      pages.verify();
    }
    lost.remove(segment);
  }

  PageReader open(SegmentId segment) {
    return open(segment, true);
  }

  private PageReader open(SegmentId segment, boolean remembers) {
    PageReader.Source source =
        new PageReader.Source() {
          @Override
          public int read(ByteBuffer into, long offset) throws IOException {
            var range = new Range(segment, offset, into.remaining());
            byte[] bytes = remembers ? recall(range) : fetch(range);
            into.put(bytes);
            return bytes.length;
          }

          @Override
          public DamagedSegmentException damaged(String fault) {
            return damageOf(segment, fault);
          }

          @Override
          public void close() {}
        };
    return new PageReader(segment.url(), source, segment.object().sizeBytes());
  }

  private byte[] recall(Range range) throws IOException {
    var own = new CompletableFuture<byte[]>();
    CompletableFuture<byte[]> first = keep(range, own);
    if (first == null) {
      try {
        own.complete(fetch(range));
        return own.join();
      } catch (IOException | RuntimeException | Error e) {
        forget(range.segment);
        own.completeExceptionally(e);
        throw e;
      }
    }
    try {
      return first.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
    }
  }

  private byte[] fetch(Range range) throws IOException {
    SegmentId segment = range.segment;
    try {
      byte[] bytes =
          buckets.read(segment.object().place(), segment.objectName(), range.offset, range.length);
      if (bytes.length != range.length) {
        throw damageOf(segment, "it is cut short");
      }
      return bytes;
    } catch (NoSuchFileException _) {
      throw damageOf(segment, "the object is missing");
    }
  }

  /// Nothing of it is kept, so that a sound copy counts as soon as someone has put it back.
  private DamagedSegmentException damageOf(SegmentId segment, String fault) {
    damages.incrementAndGet();
    lost.add(segment);
    forget(segment);
    return new DamagedSegmentException(segment.url(), fault);
  }

  /// Returns the read of this range that was there. If there was none, it keeps the one given.
  private synchronized @Nullable CompletableFuture<byte[]> keep(
      Range range, CompletableFuture<byte[]> read) {
    CompletableFuture<byte[]> first = kept.remove(range);
    keptBytes += first == null ? range.length : 0;
    kept.put(range, first == null ? read : first);
    while (keptBytes > MOST_KEPT_BYTES) {
      keptBytes -= kept.pollFirstEntry().getKey().length;
    }
    return first;
  }

  private synchronized void forget(SegmentId segment) {
    for (Range range :
        kept.keySet().stream().filter(each -> each.segment.equals(segment)).toList()) {
      kept.remove(range);
      keptBytes -= range.length;
    }
  }
}
