package dev.waypost.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.Hindrance;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.BitSet;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// The newest positions. They are sorted and coded only when they are written or read. A standby
/// seldom does either, so its rows are not even dealt into bins until then.
final class PositionHead implements Head {
  /// Rows that come from no entry are added about so many at a time.
  static final int BATCH_BYTES = 64 << 10;

  private final long afterStamp;
  private final SegmentSizes sizes;
  private boolean mayBeLong;
  private final RowLog log;
  private final UndealtRows undealt;

  /// The bins in which each operator has rows. Only those who read a whole operator need this, so
  /// they fill it in. Its lock covers the next two fields too.
  private final Long2ObjectMap<BitSet> binsByOperator = new Long2ObjectOpenHashMap<>(0);

  private final SortedSet<String> operators = new TreeSet<>();

  /// For each bin, the address up to which its operators are listed.
  private final int[] listed = new int[RowLog.BINS];

  /// It expects rows of these `slots`, and goes on from the `previous` head.
  PositionHead(
      long afterStamp, SlotRange slots, SegmentSizes sizes, @Nullable PositionHead previous) {
    this.afterStamp = afterStamp;
    this.sizes = sizes;
    log = new RowLog(slots, previous == null ? 0 : previous.log.words());
    undealt = new UndealtRows(log, previous == null ? 0 : previous.undealt.words());
    if (previous != null) {
      log.changeHindrances(previous.log.latestHindrances());
    }
  }

  /// @param isRead whether the head is likely to be read or written
  void append(long arrival, long version, PositionBatch batch, boolean isRead) {
    if (batch.size() > 0) {
      undealt.add(log.count(arrival, version, batch), batch, !isRead);
    }
  }

  private RowLog.Rows rows(int firstBin, int endBin) {
    undealt.deal();
    return log.rows(firstBin, endBin);
  }

  /// These operators have these in the rows that are appended from now on.
  void changeHindrances(Map<String, Hindrance> changed) {
    log.changeHindrances(changed);
  }

  /// For rows that hold their own times and version.
  void append(PositionWriter rows) {
    if (rows.rows() > 0) {
      append(0, 0, new PositionBatch().decode(rows.array(), 0, rows.size()), true);
    }
  }

  long rowCount() {
    return log.rowCount();
  }

  @Override
  public boolean isEmpty() {
    return log.rowCount() == 0;
  }

  @Override
  public boolean isFull() {
    return log.rowCount() >= (mayBeLong ? sizes.longPositions() : sizes.positions())
        || log.isFull(mayBeLong);
  }

  /// Whether the last entry's rules have [dev.waypost.model.Provision#ROUNDS_ARE_LONGER].
  void setMayBeLong(boolean may) {
    mayBeLong = may;
  }

  /// In order of name.
  SortedSet<String> operators() {
    synchronized (binsByOperator) {
      listOperators(rows(0, RowLog.BINS));
      return new TreeSet<>(operators);
    }
  }

  /// As [PositionSegment#forEach].
  boolean forEach(String operator, long fromRank, long toRank, CodedTrack.Visitor visitor)
      throws IOException {
    RowLog.Rows rows;
    BitSet bins;
    synchronized (binsByOperator) {
      rows = rows(0, RowLog.BINS);
      listOperators(rows);
      if (!operators.contains(operator)) {
        return true;
      }
      bins = binsByOperator.get(DeviceKey.operatorCode(operator)).get(0, log.binOf(toRank - 1) + 1);
    }
    byte[] name = operator.getBytes(UTF_8);
    var sorter = new BinSorter(afterStamp, rows);
    for (int bin = bins.nextSetBit(log.binOf(fromRank)); bin >= 0; bin = bins.nextSetBit(bin + 1)) {
      if (!sorter
          .take(bin, 0)
          .forEach(key -> DeviceKey.hasOperator(key, 0, name), fromRank, toRank, visitor)) {
        return false;
      }
    }
    return true;
  }

  /// Visits the track of the device with this key, if it has one, and returns whether to go on.
  boolean forDevice(byte[] key, CodedTrack.Visitor visitor) throws IOException {
    int bin = log.binOf(CodedTrack.rankOf(key, 0));
    return new BinSorter(afterStamp, rows(bin, bin + 1))
        .takeDevice(bin, log.wordsOf(key))
        .forEach(_ -> true, 0, CodedTrack.RANKS, visitor);
  }

  private void listOperators(RowLog.Rows rows) {
    var sorter = new BinSorter(afterStamp, rows);
    for (int bin = 0; bin < RowLog.BINS; bin++) {
      if (rows.end(bin) > listed[bin]) {
        sorter.take(bin, listed[bin]);
        for (int device = 0; device < sorter.deviceCount(); device++) {
          binsOf(sorter.keyOf(device)).set(bin);
        }
        listed[bin] = rows.end(bin);
      }
    }
  }

  private BitSet binsOf(byte[] key) {
    long code = DeviceKey.operatorCode(key, 0);
    BitSet bins = binsByOperator.get(code);
    if (bins == null) {
      bins = new BitSet();
      binsByOperator.put(code, bins);
      operators.add(DeviceKey.operator(key, 0));
    }
    return bins;
  }

  @Override
  public Image capture() {
    RowLog.Rows rows = rows(0, RowLog.BINS);
    return out -> {
      var segment = new PositionSegment.Writer(out);
      var sorter = new BinSorter(afterStamp, rows);
      for (int bin = 0; bin < RowLog.BINS; bin++) {
        if (rows.end(bin) > 0) {
          sorter.take(bin, 0).forEach(_ -> true, 0, CodedTrack.RANKS, segment::add);
        }
      }
      segment.finish();
    };
  }

  @Override
  public void recycle() {
    undealt.recycle();
    log.recycle();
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
