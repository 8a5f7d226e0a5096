package dev.waypost.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.Hindrance;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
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

  /// Filled in when it is first needed. Its lock covers the next three fields too.
  private final RowKeys keys = new RowKeys();

  /// Only those who read a whole operator need these, so they fill them in.
  private final Long2ObjectMap<LongArrayList> keysByOperator = new Long2ObjectOpenHashMap<>(0);

  private final SortedSet<String> operators = new TreeSet<>();
  private int listedKeys;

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
    synchronized (keys) {
      listByOperator(rows());
      return new TreeSet<>(operators);
    }
  }

  /// As [PositionSegment#forEach].
  boolean forEach(String operator, long fromRank, long toRank, CodedTrack.Visitor visitor)
      throws IOException {
    if (toRank - fromRank == 1) {
      return forEachOfRank(operator, fromRank, visitor);
    }
    RowLog.Rows rows;
    long[] own;
    int count;
    synchronized (keys) {
      rows = rows();
      listByOperator(rows);
      if (!operators.contains(operator)) {
        return true;
      }
      LongArrayList listed = keysByOperator.get(DeviceKey.operatorCode(operator));
      own = listed.elements();
      count = listed.size();
    }
    var sorter = new TrackSorter(afterStamp, rows);
    var picked = new LongArrayList();
    // Ranks are even within a shard, but a reader may ask for more than it has.
    long step = Math.max(1, TrackSorter.rankSpan(own, count) / (1 + count / ROWS_PER_READ));
    for (long from = fromRank, next; from < toRank; from = next) {
      long to = Math.min(from + step, toRank);
      next = toRank;
      picked.clear();
      for (int i = 0; i < count; i++) {
        long rank = TrackSorter.rankOf(own[i]);
        if (rank >= to) {
          next = Math.min(next, rank);
        } else if (rank >= from) {
          picked.add(own[i]);
        }
      }
      if (!sorter.forEach(picked.elements(), 0, picked.size(), visitor)) {
        return false;
      }
    }
    return true;
  }

  private boolean forEachOfRank(String operator, long rank, CodedTrack.Visitor visitor)
      throws IOException {
    RowLog.Rows rows;
    LongArrayList found;
    synchronized (keys) {
      rows = rows();
      keys.catchUp(rows);
      found = keys.ofRank(rank);
    }
    byte[] name = operator.getBytes(UTF_8);
    found.removeIf(
        (long key) ->
            !DeviceKey.hasOperator(rows.keyBytes((int) key), rows.keyOffset((int) key), name));
    return found.isEmpty()
        || new TrackSorter(afterStamp, rows).forEach(found.elements(), 0, found.size(), visitor);
  }

  private void listByOperator(RowLog.Rows rows) {
    keys.catchUp(rows);
    for (; listedKeys < rows.count(); listedKeys++) {
      long key = keys.all.getLong(listedKeys);
      byte[] bytes = rows.keyBytes((int) key);
      int offset = rows.keyOffset((int) key);
      long code = DeviceKey.operatorCode(bytes, offset);
      LongArrayList own = keysByOperator.get(code);
      if (own == null) {
        own = new LongArrayList();
        keysByOperator.put(code, own);
        operators.add(DeviceKey.operator(bytes, offset));
      }
      own.add(key);
    }
  }

  @Override
  public Image capture() {
    RowLog.Rows rows = rows();
    return out -> {
      var segment = new PositionSegment.Writer(out);
      long[] all;
      synchronized (keys) {
        keys.catchUp(rows);
        all = keys.all.elements();
      }
      new TrackSorter(afterStamp, rows).forAll(all, rows.count(), segment::add);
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
