package dev.waypost.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import java.io.IOException;
import java.util.Arrays;

/// The file form of positions: each operator's tracks by rank, in blocks, and then an index of
/// those blocks, which the [Directory] finds.
///
/// ```
/// block = (varint bytes shared with the device id before | blob rest of the id | varint rows | blob bits)*
/// index = varint offset of the first block | (varint rise in last rank | varint block length)*
/// ```
final class PositionSegment {
  private static final int BLOCK_BYTES = 8 << 10;

  private PositionSegment() {}

  /// Visits an operator's tracks with ranks from `fromRank` up to `toRank`, and returns whether it
  /// came to the end of them.
  static boolean forEach(
      PageReader file, String operator, long fromRank, long toRank, Track.Visitor visitor)
      throws IOException {
    Directory.Extent extent = Directory.find(file, operator);
    if (extent == null) {
      return true;
    }
    ByteReader index = extent.read(file);
    long offset = index.varint();
    for (long lastRank = 0; index.hasMore() && lastRank < toRank; ) {
      lastRank += index.varint();
      int length = index.count();
      if (lastRank >= fromRank
          && !visitBlock(
              file.read(offset, length),
              operator.getBytes(UTF_8),
              track -> track.rank() < fromRank || track.rank() >= toRank || visitor.visit(track))) {
        return false;
      }
      offset += length;
    }
    return true;
  }

  private static boolean visitBlock(byte[] block, byte[] operator, Track.Visitor visitor)
      throws IOException {
    var device = new ByteWriter();
    var key = new ByteWriter();
    for (var in = new ByteReader(block); in.hasMore(); ) {
      device.truncate(in.count());
      device.raw(in.blob());
      key.clear();
      DeviceKey.write(key, operator, device.array(), 0, device.size());
      int rows = in.count();
      int length = in.count();
      if (!visitor.visit(
          new Track(
              Track.rankOf(key.array()),
              key.toByteArray(),
              rows,
              block,
              in.skip(length),
              length))) {
        return false;
      }
    }
    return true;
  }

  /// Takes each operator's tracks in turn, by rank.
  static final class Writer {
    private final PageWriter out;
    private final Directory directory = new Directory();
    private final ByteWriter block = new ByteWriter(2 * BLOCK_BYTES);
    private final ByteWriter index = new ByteWriter();
    private byte[] lastKey = new byte[0];
    private long lastRank;
    private long indexedRank;
    private long rows;

    Writer(PageWriter out) {
      this.out = out;
    }

    boolean add(Track track) throws IOException {
      if (block.size() >= BLOCK_BYTES) {
        endBlock();
      }
      byte[] key = track.key();
      int device = DeviceKey.deviceOffset(key, 0);
      int shared =
          block.size() == 0
              ? 0
              : Arrays.mismatch(key, device, key.length, lastKey, device, lastKey.length);
      block.varint(shared).blob(key, device + shared, key.length - device - shared);
      block.varint(track.rows()).blob(track.bits(), track.offset(), track.length());
      lastKey = key;
      lastRank = track.rank();
      rows += track.rows();
      return true;
    }

    void endOperator(String operator) throws IOException {
      endBlock();
      directory.add(operator, index, rows, out);
      index.clear();
      indexedRank = 0;
      rows = 0;
    }

    void finish() throws IOException {
      directory.finish(out);
    }

    private void endBlock() throws IOException {
      if (index.size() == 0) {
        index.varint(out.position());
      }
      index.varint(lastRank - indexedRank).varint(block.size());
      indexedRank = lastRank;
      out.write(block);
      block.clear();
    }
  }
}
