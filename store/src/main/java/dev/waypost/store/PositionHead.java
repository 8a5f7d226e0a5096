package dev.waypost.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.Hindrance;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/// The newest positions, as they arrived. They are sorted and coded only when they are written or
/// read, so the shard's own thread does no more than copy them, and a standby does nothing else.
final class PositionHead implements Head {
  /// A read sorts about so many of an operator's rows at a time.
  private static final int ROWS_PER_READ = 32_768;

  /// Rows that come from no entry are added about so many at a time.
  static final int BATCH_BYTES = 64 << 10;

  private final long afterStamp;
  private final SegmentSizes sizes;
  private final RowLog log;

  /// Only readers need each operator's [TrackSorter#keyOf] rows, so they fill this in, under its
  /// own lock.
  private final Map<String, RowKeys> byOperator = new HashMap<>();

  private record Listing(byte[] operator, RowKeys keys) {}

  /// Some of those, by a hash of the operator's name.
  private final Int2ObjectMap<Listing> recent = new Int2ObjectOpenHashMap<>(0);

  private int indexedBatches;

  PositionHead(long afterStamp, SegmentSizes sizes, long expectedBytes) {
    this.afterStamp = afterStamp;
    this.sizes = sizes;
    log = new RowLog(expectedBytes);
  }

  synchronized void append(long arrival, long version, PositionBatch batch) {
    log.add(arrival, version, batch);
  }

  /// Holds for the rows that are appended from now on.
  synchronized void setHindrances(Map<String, Hindrance> all) {
    log.setHindrances(all);
  }

  /// For rows that hold their own times and version.
  void append(PositionWriter rows) {
    if (rows.rows() > 0) {
      append(0, 0, new PositionBatch().decode(rows.array(), 0, rows.size()));
    }
  }

  synchronized long rowCount() {
    return log.rowCount();
  }

  synchronized long bytes() {
    return log.bytes();
  }

  @Override
  public synchronized boolean isEmpty() {
    return log.rowCount() == 0;
  }

  @Override
  public synchronized boolean isFull() {
    return log.rowCount() >= sizes.positions() || log.isFull();
  }

  private synchronized RowLog.Rows rows() {
    return log.rows();
  }

  /// In order of name.
  SortedSet<String> operators() {
    synchronized (byOperator) {
      index();
      return new TreeSet<>(byOperator.keySet());
    }
  }

  /// As [PositionSegment#forEach].
  boolean forEach(String operator, long fromRank, long toRank, CodedTrack.Visitor visitor)
      throws IOException {
    RowLog.Rows rows;
    long[] keys;
    int count;
    synchronized (byOperator) {
      rows = index();
      RowKeys known = byOperator.get(operator);
      if (known == null) {
        return true;
      }
      LongArrayList listed = toRank - fromRank == 1 ? known.ofRank(fromRank) : known.all;
      keys = listed.elements();
      count = listed.size();
    }
    var sorter = new TrackSorter(afterStamp, rows);
    var picked = new LongArrayList();
    // Ranks are even within a shard, but a reader may ask for more than it has.
    long step =
        toRank - fromRank == 1
            ? 1
            : Math.max(1, TrackSorter.rankSpan(keys, count) / (1 + count / ROWS_PER_READ));
    for (long from = fromRank, next; from < toRank; from = next) {
      long to = Math.min(from + step, toRank);
      next = toRank;
      picked.clear();
      for (int i = 0; i < count; i++) {
        long rank = TrackSorter.rankOf(keys[i]);
        if (rank >= to) {
          next = Math.min(next, rank);
        } else if (rank >= from) {
          picked.add(keys[i]);
        }
      }
      if (!sorter.forEach(picked.elements(), 0, picked.size(), visitor)) {
        return false;
      }
    }
    return true;
  }

  private RowLog.Rows index() {
    RowLog.Rows rows = rows();
    rows.forEach(
        indexedBatches,
        address ->
            keysOf(rows.keyBytes(address), rows.keyOffset(address))
                .all
                .add(TrackSorter.keyOf(rows, address)));
    indexedBatches = rows.batchCount();
    return rows;
  }

  /// The list for the operator of a [DeviceKey], mostly without making a string of its name.
  private RowKeys keysOf(byte[] bytes, int offset) {
    int hash = 0;
    for (int i = offset + DeviceKey.HEADER_BYTES, end = DeviceKey.deviceOffset(bytes, offset);
        i < end;
        i++) {
      hash = 31 * hash + bytes[i];
    }
    Listing listing = recent.get(hash);
    if (listing == null || !DeviceKey.hasOperator(bytes, offset, listing.operator)) {
      String name = DeviceKey.operator(bytes, offset);
      listing =
          new Listing(name.getBytes(UTF_8), byOperator.computeIfAbsent(name, _ -> new RowKeys()));
      recent.put(hash, listing);
    }
    return listing.keys;
  }

  @Override
  public Image capture() {
    RowLog.Rows rows = rows();
    return out -> {
      var segment = new PositionSegment.Writer(out);
      new TrackSorter(afterStamp, rows).forAll(segment::add);
      segment.finish();
    };
  }

  @Override
  public void load(PageReader file) throws IOException {
    var codec = new TrackCodec(afterStamp);
    var decoded = new PositionWriter();
    BooleanSupplier drain =
        () -> {
          if (decoded.size() >= BATCH_BYTES) {
            append(decoded);
            decoded.clear();
          }
          return true;
        };
    for (String operator : SegmentDirectory.readAll(file).keySet()) {
      PositionSegment.forEach(
          file, operator, 0, CodedTrack.RANKS, track -> codec.decode(track, decoded, drain));
    }
    append(decoded);
  }
}
