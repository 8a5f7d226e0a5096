package dev.waypost.store;

import static dev.waypost.store.WordLog.offset;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.Halves;
import dev.waypost.model.Hindrance;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.SlotRange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Map;

/// Rows of positions, dealt by their devices' ranks into bins that fit the processor's cache. So
/// neither adding a row nor sorting a bin waits for memory. Any thread may call.
///
/// ```
/// chunk  = the extent of its bin's chunk before | HeadRow*, in order of arrival
/// extent = the address of a chunk's first row, and that past its last
/// ```
final class RowLog {
  static final int BINS = 512;

  private static final int FEWEST_CHUNK_WORDS = 32;
  private static final int MOST_CHUNK_WORDS = 1024;

  /// Chunks grow with the log, and are so small that a bin has this many.
  private static final int CHUNKS_PER_BIN = 8;

  /// It also keeps the batches within what a row can name.
  private static final int MOST_BYTES = 192 << 20;

  private static final int MOST_BYTES_IF_LONG = 288 << 20;

  private final long firstRank;

  /// Bins for each rank, times 2^32.
  private final long binsPerRank;

  private final long expectedWords;
  private final WordLog chunks;
  private final LongKeys longKeys = new LongKeys();
  private final HindranceLog hindrances = new HindranceLog();

  // For the last chunk of each bin: its extent, and the address at which its room ends.
  private final long[] extents = new long[BINS];
  private final int[] limits = new int[BINS];

  private Logging[] batches = new Logging[16];
  private int batchCount;
  private int rowCount;
  private long bytes;
  private boolean recycled;

  /// Rows of other `slots` go into the first bin or the last.
  RowLog(SlotRange slots, long expectedWords) {
    this.expectedWords = expectedWords;
    firstRank = CodedTrack.firstRankOf(slots.from());
    binsPerRank = ((long) BINS << Integer.SIZE) / CodedTrack.firstRankOf(slots.size());
    chunks = new WordLog(expectedWords);
  }

  int binOf(long rank) {
    int bin = (int) (((rank - firstRank) * binsPerRank) >> Integer.SIZE);
    return Math.min(Math.max(bin, 0), BINS - 1);
  }

  synchronized long words() {
    return chunks.words();
  }

  /// These operators have these from the next batch on.
  synchronized void changeHindrances(Map<String, Hindrance> changed) {
    hindrances.add(batchCount, changed);
  }

  Map<String, Hindrance> latestHindrances() {
    return hindrances.latest();
  }

  /// Counts a batch that has rows, and returns its number, by which it is then to be dealt.
  synchronized int count(long arrival, long version, PositionBatch batch) {
    if (batchCount == batches.length) {
      batches = Arrays.copyOf(batches, 2 * batchCount);
    }
    batches[batchCount] = Logging.ofEntry(arrival, version, hindrances.ofEveryone());
    rowCount += batch.size();
    bytes += Long.BYTES + Integer.BYTES * (batch.size() + 1L) + batch.rowBytes();
    return batchCount++;
  }

  /// Batches come in the order of their numbers.
  synchronized void deal(int number, PositionBatch batch) {
    long receivedMillis = batches[number].receivedMillis();
    for (int row = 0; row < batch.size(); row++) {
      add(batch, row, number, receivedMillis);
    }
  }

  private void add(PositionBatch batch, int row, int number, long receivedMillis) {
    byte[] keys = batch.keys();
    int keyAt = batch.offset(row);
    int keyBytes = DeviceKey.length(keys, keyAt);
    int held =
        keyBytes < LongKeys.LEAST_BYTES ? LongKeys.NONE : longKeys.findOrAdd(keys, keyAt, keyBytes);
    int keyWords = held == LongKeys.NONE ? KeyWords.count(keyBytes) : KeyWords.FEWEST;
    int shape = HeadRow.shapeOf(batch, row, receivedMillis);
    int address =
        reserve(
            binOf(batch.keyHash(row) >>> Integer.SIZE),
            HeadRow.KEY + keyWords + HeadRow.extraWords(shape));
    long[] words = WordLog.block(chunks.blocks(), address);
    writeKey(keys, keyAt, keyBytes, held, words, offset(address) + HeadRow.KEY);
    HeadRow.write(batch, row, shape, number, receivedMillis, words, offset(address));
  }

  private static void writeKey(byte[] keys, int from, int length, int held, long[] words, int at) {
    if (held == LongKeys.NONE) {
      KeyWords.write(keys, from, length, words, at);
    } else {
      words[at] = 0;
      words[at + 1] = held;
    }
  }

  private int reserve(int bin, int words) {
    if (words > limits[bin] - Halves.low(extents[bin])) {
      addChunk(bin, words);
    }
    long extent = extents[bin];
    extents[bin] = extent + words;
    return Halves.low(extent);
  }

  private void addChunk(int bin, int leastWords) {
    long share = Math.max(expectedWords, chunks.words()) / (BINS * CHUNKS_PER_BIN);
    int words = Math.max(1 + leastWords, Math.clamp(share, FEWEST_CHUNK_WORDS, MOST_CHUNK_WORDS));
    int address = chunks.add(words);
    WordLog.block(chunks.blocks(), address)[offset(address)] = extents[bin];
    extents[bin] = Halves.pair(address + 1, address + 1);
    limits[bin] = address + words;
  }

  synchronized int rowCount() {
    return rowCount;
  }

  /// It counts rows in the form in which they are sent, as each release does, so that all replicas
  /// cut alike.
  synchronized boolean isFull(boolean mayBeLong) {
    return bytes >= (mayBeLong ? MOST_BYTES_IF_LONG : MOST_BYTES);
  }

  /// The words that its rows have for a key.
  synchronized long[] wordsOf(byte[] key) {
    long[] words = new long[KeyWords.count(key.length)];
    writeKey(key, 0, key.length, longKeys.find(key, 0, key.length), words, 0);
    return words;
  }

  /// Hands its memory on. Nothing may be reading it.
  synchronized void recycle() {
    recycled = true;
    chunks.recycle();
  }

  /// The bins from `firstBin` up to `endBin`, as they are now.
  synchronized Rows rows(int firstBin, int endBin) {
    if (recycled) {
      throw new IllegalStateException("Expected a head that is in use, found one that is gone");
    }
    return new Rows(firstBin, endBin);
  }

  /// Some bins as they were at one moment. Reading them takes no lock.
  final class Rows {
    final long[][] blocks = chunks.blocks();
    final byte[][] heldKeys = longKeys.keys();
    final Logging[] logged = batches;
    final HindranceLog hindered = hindrances;
    private final int firstBin;
    private final long[] lastExtents;

    private Rows(int firstBin, int endBin) {
      this.firstBin = firstBin;
      lastExtents = Arrays.copyOfRange(extents, firstBin, endBin);
    }

    /// Past a bin's last row, and not past any to come.
    int end(int bin) {
      return Halves.low(lastExtents[bin - firstBin]);
    }

    /// Lists in order the extents of a bin's rows from an address on.
    void list(int bin, int from, LongArrayList into) {
      into.clear();
      for (long extent = lastExtents[bin - firstBin]; Halves.low(extent) > from; ) {
        int start = Halves.high(extent);
        into.add(Halves.pair(Math.max(start, from), Halves.low(extent)));
        extent = WordLog.block(blocks, start)[offset(start) - 1];
      }
      LongArrays.reverse(into.elements(), 0, into.size());
    }
  }
}
