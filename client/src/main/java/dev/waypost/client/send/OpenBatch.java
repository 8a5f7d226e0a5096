package dev.waypost.client.send;

import dev.waypost.model.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/// Gathers one shard's rows into batches. Guarded by the sender's lock.
final class OpenBatch {
  static final int FULL_BYTES = 128 << 10;

  /// A batch is dated by its newest rows, so a stalled lane does not gather for longer in one.
  private static final long SPAN_NANOS = TimeUnit.SECONDS.toNanos(5);

  /// Rows that have waited less are taken to be new.
  private static final long FRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private final Consumer<Batch> onSealed;
  private final ByteWriter rows = new ByteWriter();
  private final List<Batch.Part> parts = new ArrayList<>();

  OpenBatch(Consumer<Batch> onSealed) {
    this.onSealed = onSealed;
  }

  /// Whether two sends' rows may travel in one batch.
  static boolean isNear(Batch.Part first, Receipt later) {
    return later.sinceNanos - first.receipt().sinceNanos <= SPAN_NANOS;
  }

  void add(byte[] from, int offset, int length, Receipt receipt) {
    if (rows.size() >= FULL_BYTES || (!isEmpty() && !isNear(parts.getFirst(), receipt))) {
      seal();
    }
    if (isEmpty() || parts.getLast().receipt() != receipt) {
      receipt.hold();
      parts.add(new Batch.Part(receipt, rows.size()));
    }
    rows.raw(from, offset, length);
  }

  boolean isEmpty() {
    return parts.isEmpty();
  }

  void seal() {
    if (!isEmpty()) {
      long nowNanos = System.nanoTime();
      // If even its newest rows are old, the source is behind, and may have more that are as old.
      long newestNanos = parts.getLast().receipt().sinceNanos;
      long sealedNanos = nowNanos - newestNanos > FRESH_NANOS ? newestNanos : nowNanos;
      onSealed.accept(new Batch(rows.toByteArray(), List.copyOf(parts), sealedNanos));
      rows.clear();
      parts.clear();
    }
  }
}
