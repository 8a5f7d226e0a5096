package dev.waypost.store;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.LittleEndian;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/// The newest positions, coded as they arrive onto one [Track] per device.
///
/// A device has one record in an arena, so a position costs two cache misses: the table's and the
/// record's. Rows are taken in batches, so that those misses overlap.
///
/// ```
/// record = chain words | codec state | device key
/// ```
final class PositionHead implements Head {
  private static final int BATCH_ROWS = 32;

  private static final int STATE = TrackChain.WORDS;
  private static final int KEY = STATE + TrackCodec.STATE_WORDS;

  private final long afterStamp;
  private final SegmentSizes sizes;
  private final Arena records = new Arena();
  private final Arena chunks = new Arena();
  private final TrackChain chain = new TrackChain(chunks);
  private final TrackCodec codec = new TrackCodec();
  private final PositionCursor[] batch =
      Stream.generate(PositionCursor::new).limit(BATCH_ROWS).toArray(PositionCursor[]::new);
  private final long[] hashes = new long[BATCH_ROWS];
  private final long[] likely = new long[BATCH_ROWS];

  /// Each operator's tracks, as a rank above a record's 31-bit address.
  private final Map<String, LongArrayList> operators = new HashMap<>();

  /// Open addressing. An entry is the low half of a key's hash and a record's address, or 0.
  private long[] table = new long[256];

  private int tracks;
  private long rows;

  /// Where the loads that only warm the cache end up, so that the compiler keeps them.
  @SuppressWarnings("unused")
  private long warmed;

  PositionHead(long afterStamp, SegmentSizes sizes) {
    this.afterStamp = afterStamp;
    this.sizes = sizes;
  }

  synchronized void append(long arrivalSecond, byte[] bytes, int offset, int length) {
    int end = offset + length;
    for (int at = offset; at < end; ) {
      int count = 0;
      for (; count < BATCH_ROWS && at < end; count++) {
        PositionCursor row = batch[count].wrap(bytes, at, end - at);
        row.next();
        hashes[count] = row.keyHash();
        at += row.length();
      }
      warm(count);
      for (int i = 0; i < count; i++) {
        int record = recordOf(batch[i], hashes[i]);
        long[] page = records.page(record);
        int start = Arena.offset(record);
        chain.beginRow(page, start);
        codec.encode(batch[i], arrivalSecond, page, start + STATE, chain);
        chain.endRow(page, start);
      }
      rows += count;
    }
  }

  /// Loads the batch's table entries and then its records, in loops whose loads are independent.
  private void warm(int count) {
    int mask = table.length - 1;
    for (int i = 0; i < count; i++) {
      likely[i] = table[(int) hashes[i] & mask];
    }
    for (int i = 0; i < count; i++) {
      for (int at = (int) hashes[i];
          likely[i] != 0 && (int) (likely[i] >>> 32) != (int) hashes[i]; ) {
        likely[i] = table[++at & mask];
      }
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int record = (int) likely[i];
      if (record != 0) {
        long[] page = records.page(record);
        int start = Arena.offset(record);
        sum += page[start] + page[start + 7] + page[start + KEY + 1];
      }
    }
    warmed = sum;
  }

  private int recordOf(PositionCursor row, long hash) {
    int mask = table.length - 1;
    int at = (int) hash & mask;
    for (long entry; (entry = table[at]) != 0; at = (at + 1) & mask) {
      if ((int) (entry >>> 32) == (int) hash && hasKey((int) entry, row)) {
        return (int) entry;
      }
    }
    int record = newRecord(row, hash);
    table[at] = hash << 32 | record;
    if (++tracks > table.length / 2) {
      growTable();
    }
    return record;
  }

  /// A key starts with its lengths, so a key of another length differs in its first word.
  private boolean hasKey(int record, PositionCursor row) {
    long[] page = records.page(record);
    for (int word = 0; word * Long.BYTES < row.keyLength(); word++) {
      if (page[Arena.offset(record) + KEY + word] != keyWord(row, word)) {
        return false;
      }
    }
    return true;
  }

  /// Eight bytes of a row's key, padded with zeros. A row goes on for at least eight after its key.
  private static long keyWord(PositionCursor row, int word) {
    int bytes = Math.min(Long.BYTES, row.keyLength() - word * Long.BYTES);
    return LittleEndian.getLong(row.array(), row.offset() + word * Long.BYTES)
        & (-1L >>> (Long.SIZE - bytes * Byte.SIZE));
  }

  private int newRecord(PositionCursor row, long hash) {
    int keyWords = Math.ceilDiv(row.keyLength(), Long.BYTES);
    int record = records.allocate(KEY + Math.max(2, keyWords));
    for (int word = 0; word < keyWords; word++) {
      records.set(record + KEY + word, keyWord(row, word));
    }
    TrackCodec.begin(
        records.page(record), Arena.offset(record) + STATE, Track.startMillis(afterStamp));
    operators
        .computeIfAbsent(row.operator(), _ -> new LongArrayList())
        .add((hash >>> 32) << 31 | record);
    return record;
  }

  private void growTable() {
    long[] larger = new long[table.length * 2];
    int mask = larger.length - 1;
    for (long entry : table) {
      if (entry != 0) {
        int at = (int) (entry >>> 32) & mask;
        while (larger[at] != 0) {
          at = (at + 1) & mask;
        }
        larger[at] = entry;
      }
    }
    table = larger;
  }

  synchronized int tracks() {
    return tracks;
  }

  /// In order of name.
  synchronized List<String> operators() {
    return operators.keySet().stream().sorted().toList();
  }

  @Override
  public synchronized boolean isEmpty() {
    return rows == 0;
  }

  @Override
  public synchronized boolean isFull() {
    return sizes.isFull(rows, tracks);
  }

  @Override
  public synchronized Image capture() {
    Map<String, Tracks> all = new TreeMap<>();
    operators.keySet().forEach(operator -> all.put(operator, tracks(operator, 0, Track.RANKS)));
    return out -> {
      var segment = new PositionSegment.Writer(out);
      for (Map.Entry<String, Tracks> operator : all.entrySet()) {
        operator.getValue().forEach(segment::add);
        segment.endOperator(operator.getKey());
      }
      segment.finish();
    };
  }

  @Override
  public void load(PageReader file) throws IOException {
    var decoded = new PositionWriter();
    for (String operator : Directory.readAll(file).keySet()) {
      PositionSegment.forEach(
          file,
          operator,
          0,
          Track.RANKS,
          track -> {
            decoded.clear();
            track.decode(afterStamp, decoded);
            append(0, decoded.array(), 0, decoded.size());
            return true;
          });
    }
  }

  /// An operator's tracks with ranks from `fromRank` up to `toRank`, as they are now.
  synchronized Tracks tracks(String operator, long fromRank, long toRank) {
    LongArrayList all = operators.getOrDefault(operator, new LongArrayList());
    var chosen = new LongArrayList();
    for (int i = 0; i < all.size(); i++) {
      long rank = all.getLong(i) >>> 31;
      if (rank >= fromRank && rank < toRank) {
        chosen.add(all.getLong(i));
      }
    }
    long[] words = new long[chosen.size() * TrackChain.WORDS];
    for (int i = 0; i < words.length; i++) {
      words[i] = records.get(recordIn(chosen.getLong(i / TrackChain.WORDS)) + i % TrackChain.WORDS);
    }
    return new Tracks(chosen.toLongArray(), words, records.share(), chunks.share());
  }

  private static int recordIn(long rankAndRecord) {
    return (int) rankAndRecord & Integer.MAX_VALUE;
  }

  /// Some tracks as they were at one moment. Reading them takes no lock.
  record Tracks(long[] ranksAndRecords, long[] chainWords, Arena records, Arena chunks) {
    /// Visits them by rank, and returns whether it came to the end.
    boolean forEach(Track.Visitor visitor) throws IOException {
      // Records and chunks lie roughly in the order of the list, so it is cheaper to gather each
      // track
      // in that order, and to jump about only once a track, in the gathered bytes.
      var gathered = new ByteWriter(gatheredBytes());
      long[] order = new long[ranksAndRecords.length];
      for (int i = 0; i < order.length; i++) {
        order[i] = (ranksAndRecords[i] >>> 31) << 31 | gathered.size();
        copyKey(recordIn(ranksAndRecords[i]), gathered);
        int lengthAt = gathered.varint(TrackChain.rows(chainWords, i * TrackChain.WORDS)).size();
        TrackChain.copyBits(chainWords, i * TrackChain.WORDS, chunks, gathered.i32(0));
        gathered.patchI32(lengthAt, gathered.size() - lengthAt - Integer.BYTES);
      }
      Arrays.sort(order);
      var in = new ByteReader(gathered.array());
      for (long rankAndOffset : order) {
        in.position(recordIn(rankAndOffset));
        byte[] key = in.raw(DeviceKey.length(in.array(), in.position()));
        int rows = in.count();
        int length = in.i32();
        if (!visitor.visit(
            new Track(rankAndOffset >>> 31, key, rows, in.array(), in.position(), length))) {
          return false;
        }
      }
      return true;
    }

    /// Enough unless the keys are long.
    private int gatheredBytes() {
      int bytes = 0;
      for (int at = 0; at < chainWords.length; at += TrackChain.WORDS) {
        bytes += TrackChain.bytes(chainWords, at) + 48;
      }
      return bytes;
    }

    private void copyKey(int record, ByteWriter out) {
      int start = out.size();
      int end = start + DeviceKey.length(out.i64(records.get(record + KEY)).array(), start);
      for (int word = 1; out.size() < end; word++) {
        out.i64(records.get(record + KEY + word));
      }
      out.truncate(end);
    }
  }
}
