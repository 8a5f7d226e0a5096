package dev.waypost.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Halves;
import dev.waypost.model.SlotRange;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// The file form of positions: each operator's tracks by rank, in blocks, and then an index of
/// those blocks, which the [SegmentDirectory] finds.
///
/// ```
/// block = (varint bytes shared with the device id before | blob rest of the id | blob bits)*
/// index = (varint rise in last rank | varint offset of the block | varint its length)*
/// ```
final class PositionSegment {
  private static final int BLOCK_BYTES = 8 << 10;

  private PositionSegment() {}

  /// Visits an operator's tracks with ranks from `fromRank` up to `toRank`, and returns whether it
  /// came to the end of them.
  static boolean forEach(
      PageReader file, String operator, long fromRank, long toRank, CodedTrack.Visitor visitor)
      throws IOException {
    SegmentDirectory.Extent extent = SegmentDirectory.find(file, operator);
    if (extent == null) {
      return true;
    }
    byte[] name = operator.getBytes(UTF_8);
    return forEachBlock(
        file,
        readIndex(extent.read(file)),
        fromRank,
        toRank,
        block ->
            visitBlock(
                block,
                name,
                track ->
                    track.rank() < fromRank || track.rank() >= toRank || visitor.visit(track)));
  }

  /// Visits the track of the device with this key, if it has one, and returns whether to go on.
  static boolean forDevice(PageReader file, byte[] key, CodedTrack.Visitor visitor)
      throws IOException {
    long[] index =
        KeptIndexes.find(file, DeviceKey.operator(key, 0), extent -> readIndex(extent.read(file)));
    long rank = CodedTrack.rankOf(key, 0);
    return index == null
        || forEachBlock(file, index, rank, rank + 1, block -> visitIn(block, key, rank, visitor));
  }

  /// For each block, its last rank and its length as [Halves], and then its offset.
  private static long[] readIndex(ByteReader in) {
    var index = new LongArrayList();
    for (long lastRank = 0; in.hasMore(); ) {
      lastRank += in.varint();
      long offset = in.varint();
      index.add(Halves.pair((int) lastRank, in.count()));
      index.add(offset);
    }
    return index.toLongArray();
  }

  private static boolean forEachBlock(
      PageReader file,
      long[] index,
      long fromRank,
      long toRank,
      SegmentReads.Visitor<byte[]> visitor)
      throws IOException {
    int first = 0;
    for (int end = index.length / 2; first < end; ) {
      int middle = (first + end) >>> 1;
      if (index[2 * middle] >>> Integer.SIZE < fromRank) {
        first = middle + 1;
      } else {
        end = middle;
      }
    }
    long lastRank = first == 0 ? 0 : index[2 * first - 2] >>> Integer.SIZE;
    for (int at = 2 * first; at < index.length && lastRank < toRank; at += 2) {
      lastRank = index[at] >>> Integer.SIZE;
      if (!visitor.visit(file.read(index[at + 1], Halves.low(index[at])))) {
        return false;
      }
    }
    return true;
  }

  /// It compares ids as they lie, and so neither puts any together nor hashes it.
  private static boolean visitIn(byte[] block, byte[] key, long rank, CodedTrack.Visitor visitor)
      throws IOException {
    int device = DeviceKey.deviceOffset(key, 0);
    int matched = 0;
    for (var in = new ByteReader(block); in.hasMore(); ) {
      int shared = in.count();
      int restLength = in.count();
      int rest = in.skip(restLength);
      int length = in.count();
      int bits = in.skip(length);
      if (shared <= matched) {
        int differs =
            Arrays.mismatch(block, rest, rest + restLength, key, device + shared, key.length);
        if (differs < 0) {
          return visitor.visit(new CodedTrack(rank, key, block, bits, length));
        }
        matched = shared + differs;
      }
    }
    return true;
  }

  /// Writes a segment with what `rest` leaves of the tracks of these slots.
  static void copy(PageReader file, SlotRange slots, Rest rest, PageWriter out) throws IOException {
    var copy = new Writer(out);
    for (String operator : SegmentDirectory.readAll(file).keySet()) {
      forEach(
          file,
          operator,
          CodedTrack.firstRankOf(slots.from()),
          CodedTrack.firstRankOf(slots.to()),
          track -> {
            CodedTrack kept = rest.apply(track);
            return kept == null || copy.add(kept);
          });
    }
    copy.finish();
  }

  /// What is left of a track, or null for nothing.
  @FunctionalInterface
  interface Rest {
    @Nullable CodedTrack apply(CodedTrack track) throws IOException;
  }

  private static boolean visitBlock(byte[] block, byte[] operator, CodedTrack.Visitor visitor)
      throws IOException {
    var device = new ByteWriter();
    var key = new ByteWriter();
    for (var in = new ByteReader(block); in.hasMore(); ) {
      device.truncate(in.count());
      device.raw(in.blob());
      key.clear();
      DeviceKey.write(key, operator, device.array(), 0, device.size());
      int length = in.count();
      if (!visitor.visit(
          new CodedTrack(
              CodedTrack.rankOf(key.array(), 0),
              key.toByteArray(),
              block,
              in.skip(length),
              length))) {
        return false;
      }
    }
    return true;
  }

  /// Takes tracks by rank, of any operators.
  static final class Writer {
    private final PageWriter out;
    private final Map<String, Blocks> operators = new TreeMap<>();
    private final Long2ObjectMap<Blocks> byCode = new Long2ObjectOpenHashMap<>();

    Writer(PageWriter out) {
      this.out = out;
    }

    boolean add(CodedTrack track) throws IOException {
      long code = DeviceKey.operatorCode(track.key(), 0);
      Blocks blocks = byCode.get(code);
      if (blocks == null) {
        blocks = new Blocks();
        byCode.put(code, blocks);
        operators.put(DeviceKey.operator(track.key(), 0), blocks);
      }
      blocks.add(track);
      return true;
    }

    void finish() throws IOException {
      var directory = new SegmentDirectory();
      for (Map.Entry<String, Blocks> operator : operators.entrySet()) {
        operator.getValue().endBlock();
        directory.add(operator.getKey(), operator.getValue().index, 0, out);
      }
      directory.finish(out, PageReader.FORMAT);
    }

    /// One operator's.
    private final class Blocks {
      private final ByteWriter block = new ByteWriter();
      private final ByteWriter index = new ByteWriter(16);
      private final ByteWriter lastKey = new ByteWriter(0);
      private long lastRank;
      private long indexedRank;

      void add(CodedTrack track) throws IOException {
        if (block.size() >= BLOCK_BYTES) {
          endBlock();
        }
        byte[] key = track.key();
        int device = DeviceKey.deviceOffset(key, 0);
        int shared =
            block.size() == 0
                ? 0
                : Arrays.mismatch(key, device, key.length, lastKey.array(), device, lastKey.size());
        block.varint(shared).blob(key, device + shared, key.length - device - shared);
        block.blob(track.bits(), track.offset(), track.length());
        lastKey.clear();
        lastKey.raw(key);
        lastRank = track.rank();
      }

      void endBlock() throws IOException {
        index.varint(lastRank - indexedRank).varint(out.position()).varint(block.size());
        indexedRank = lastRank;
        out.write(block);
        block.clear();
      }
    }
  }
}
