package dev.waypost.client.send;

import dev.waypost.client.WaypostException;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The rows of one or more sends, for one shard.
///
/// @param parts in the order of the rows. Each holds its receipt once
/// @param sealedNanos when it was closed, by [System#nanoTime]
record Batch(byte[] rows, List<Part> parts, long sealedNanos) {
  /// The rows of one send, which go on until the next part's.
  record Part(Receipt receipt, int offset) {}

  @FunctionalInterface
  interface Taker {
    void add(byte[] rows, int offset, int length, Receipt receipt);
  }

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

  static long bytesOf(List<Batch> batches) {
    return batches.stream().mapToLong(batch -> batch.rows.length).sum();
  }

  Batch withRows(byte[] others) {
    return new Batch(others, parts, sealedNanos);
  }

  /// Gives its rows, send by send, to something that holds them in its place.
  void handTo(Taker taker) {
    for (int i = 0; i < parts.size(); i++) {
      Part part = parts.get(i);
      taker.add(rows, part.offset, end(i) - part.offset, part.receipt);
      part.receipt.release();
    }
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

  boolean hasRowOf(byte[] operator) {
    for (PositionCursor row = PositionCursor.over(rows); row.next(); ) {
      if (DeviceKey.hasOperator(rows, row.offset(), operator)) {
        return true;
      }
    }
    return false;
  }

  /// Takes the place of this batch by some with only that operator's rows, and some with the rest.
  void separate(byte[] operator, List<Batch> its, List<Batch> others) {
    for (Batch piece : split()) {
      ByteWriter own = new ByteWriter();
      ByteWriter rest = new ByteWriter();
      for (PositionCursor row = PositionCursor.over(piece.rows); row.next(); ) {
        (DeviceKey.hasOperator(piece.rows, row.offset(), operator) ? own : rest)
            .raw(piece.rows, row.offset(), row.length());
      }
      if (own.size() == 0 || rest.size() == 0) {
        (own.size() == 0 ? others : its).add(piece);
      } else {
        piece.parts.getFirst().receipt.hold();
        its.add(new Batch(own.toByteArray(), piece.parts, sealedNanos));
        others.add(new Batch(rest.toByteArray(), piece.parts, sealedNanos));
      }
    }
  }

  /// Tells the sends that their rows in it are saved, or have failed.
  void settle(@Nullable Throwable failure) {
    for (Part part : parts) {
      if (failure == null) {
        part.receipt.release();
      } else {
        part.receipt.fail(WaypostException.from(failure));
      }
    }
  }

  /// Tells the sends that their rows in it have been given back unsaved.
  void giveUp(WaypostException cause) {
    parts.forEach(part -> part.receipt.onGivenUp(cause));
    settle(null);
  }

  private int end(int part) {
    return part + 1 < parts.size() ? parts.get(part + 1).offset : rows.length;
  }
}
