package dev.waypost.store;

import dev.waypost.model.DeviceKey;
import dev.waypost.model.PositionBatch;
import dev.waypost.model.PositionWriter;
import dev.waypost.model.SlotRange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/// The newest positions, as they arrived, dealt into [Bin]s by rank. They are sorted and coded only
/// when they are written or read, so the shard's own thread does no more than copy them.
final class PositionHead implements Head {
  private static final int BINS = 512;

  /// Every row holds its key, so long ids would otherwise take much memory.
  private static final long MAX_KEY_BYTES = 96 << 20;

  private final long afterStamp;
  private final SegmentSizes sizes;
  private final long firstRank;
  private final int binShift;
  private final Bin[] bins = Stream.generate(Bin::new).limit(BINS).toArray(Bin[]::new);
  private long rows;
  private long keyBytes;

  PositionHead(SlotRange slots, long afterStamp, SegmentSizes sizes) {
    this.afterStamp = afterStamp;
    this.sizes = sizes;
    firstRank = Track.firstRankOf(slots.from());
    binShift = Long.SIZE - Long.numberOfLeadingZeros(Track.firstRankOf(slots.size()) / BINS - 1);
  }

  synchronized void append(long arrivalSecond, PositionBatch batch) {
    rows += batch.size();
    for (int row = 0; row < batch.size(); row++) {
      int offset = batch.offset(row);
      int end = row + 1 < batch.size() ? batch.offset(row + 1) : batch.end();
      keyBytes += DeviceKey.length(batch.array(), offset);
      long rank = Track.rankOf(batch.array(), offset);
      bins[binOf(rank)].add(rank, arrivalSecond, batch.array(), offset, end - offset);
    }
  }

  private int binOf(long rank) {
    return Math.clamp((rank - firstRank) >> binShift, 0, BINS - 1);
  }

  synchronized long rows() {
    return rows;
  }

  @Override
  public synchronized boolean isEmpty() {
    return rows == 0;
  }

  @Override
  public synchronized boolean isFull() {
    return rows >= sizes.positions() || keyBytes >= MAX_KEY_BYTES;
  }

  private synchronized Bin.Rows rowsIn(int bin) {
    return bins[bin].rows();
  }

  /// In order of name.
  SortedSet<String> operators() {
    SortedSet<String> names = new TreeSet<>();
    for (int bin = 0; bin < BINS; bin++) {
      names.addAll(bins[bin].operators(rowsIn(bin)));
    }
    return names;
  }

  /// As [PositionSegment#forEach].
  boolean forEach(String operator, long fromRank, long toRank, Track.Visitor visitor)
      throws IOException {
    var sorter = new TrackSorter(afterStamp);
    for (int bin = binOf(fromRank); bin <= binOf(toRank - 1); bin++) {
      Bin.Rows held = rowsIn(bin);
      IntArrayList addresses = bins[bin].addressesOf(operator, held);
      addresses.removeIf(at -> held.rank(at) < fromRank || held.rank(at) >= toRank);
      if (!sorter.forEach(held, addresses, visitor)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public synchronized Image capture() {
    List<Bin.Rows> all = Arrays.stream(bins).map(Bin::rows).toList();
    return out -> {
      var segment = new PositionSegment.Writer(out);
      var sorter = new TrackSorter(afterStamp);
      var addresses = new IntArrayList();
      for (Bin.Rows held : all) {
        sorter.forEach(held, held.addresses(addresses), segment::add);
      }
      segment.finish();
    };
  }

  @Override
  public void load(PageReader file) throws IOException {
    var codec = new TrackCodec(afterStamp);
    var batch = new PositionBatch();
    var decoded = new PositionWriter();
    for (String operator : Directory.readAll(file).keySet()) {
      PositionSegment.forEach(
          file,
          operator,
          0,
          Track.RANKS,
          track -> {
            decoded.clear();
            codec.decode(track, decoded);
            append(0, batch.decode(decoded.array(), 0, decoded.size()));
            return true;
          });
    }
  }
}
