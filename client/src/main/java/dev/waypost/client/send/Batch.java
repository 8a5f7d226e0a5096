package dev.waypost.client.send;

import dev.waypost.model.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// The rows of one or more sends, for one shard.
///
/// @param parts in the order of the rows. Each holds its receipt once
/// @param sealedNanos when it was closed, by [System#nanoTime]
record Batch(byte[] rows, List<Part> parts, long sealedNanos) {
  /// The rows of one send, which go on until the next part's.
  record Part(Receipt receipt, int offset) {}

  /// Joins batches, which are in order.
  static Batch join(List<Batch> batches) {
    if (batches.size() == 1) {
      return batches.getFirst();
    }
    ByteWriter rows = new ByteWriter();
    List<Part> parts = new ArrayList<>();
    for (Batch batch : batches) {
      batch.parts.forEach(part -> parts.add(new Part(part.receipt, rows.size() + part.offset)));
      rows.raw(batch.rows);
    }
    return new Batch(rows.toByteArray(), parts, batches.getLast().sealedNanos);
  }

  List<Receipt> receipts() {
    return parts.stream().map(Part::receipt).toList();
  }

  /// Returns a batch for each part.
  List<Batch> split() {
    List<Batch> pieces = new ArrayList<>();
    for (int i = 0; i < parts.size(); i++) {
      byte[] own = Arrays.copyOfRange(rows, parts.get(i).offset, end(i));
      pieces.add(new Batch(own, List.of(new Part(parts.get(i).receipt, 0)), sealedNanos));
    }
    return pieces;
  }

  /// Returns the sends that have a row at any of these offsets.
  Set<Receipt> sendsAt(BitSet offsets) {
    return IntStream.range(0, parts.size())
        .filter(i -> !offsets.get(parts.get(i).offset, end(i)).isEmpty())
        .mapToObj(i -> parts.get(i).receipt)
        .collect(Collectors.toSet());
  }

  private int end(int part) {
    return part + 1 < parts.size() ? parts.get(part + 1).offset : rows.length;
  }
}
