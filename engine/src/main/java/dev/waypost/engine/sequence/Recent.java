package dev.waypost.engine.sequence;

import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.model.Halves;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/// Hashes of a device's latest positions, while it is out of the ordinary. They tell a copy from a
/// new position where the ends of a [Run] cannot. With 32 bits, one in 17 million new ones would be
/// dropped.
public final class Recent {
  public static final int MOST = 256;

  private final LongArrayList hashes = new LongArrayList(0);

  /// Every position from this turn on is here.
  private long sinceTurn = Long.MAX_VALUE;

  /// For a position as it was sent.
  public static long hash(Fix fix) {
    return hash(
        fix.seq, fix.ownTime ? fix.timeMillis : Run.NO_TIME, Halves.pair(fix.latE7, fix.lonE7));
  }

  public static long hash(long seq, long timeMillis, long place) {
    long hash = (seq ^ place * 31) * 0x9e3779b97f4a7c15L;
    return (hash ^ hash >>> 29 ^ timeMillis) * 0xbf58476d1ce4e5b9L;
  }

  public void add(long hash, long turn) {
    if (hashes.size() == MOST) {
      hashes.removeElements(0, MOST / 8);
      sinceTurn = turn - hashes.size();
    }
    sinceTurn = Math.min(sinceTurn, turn);
    hashes.add(hash);
  }

  public boolean contains(long hash) {
    return hashes.lastIndexOf(hash) >= 0;
  }

  public boolean endsWith(long hash) {
    return !hashes.isEmpty() && hashes.topLong() == hash;
  }

  /// Whether every position of a run is here.
  public boolean covers(Run run) {
    return run.firstTurn >= sinceTurn;
  }

  public void clear() {
    hashes.clear();
    hashes.trim();
    sinceTurn = Long.MAX_VALUE;
  }

  /// An estimate.
  long heapBytes() {
    return 60 + 10L * hashes.size();
  }

  void writeTo(StateWriter out) {
    out.each(hashes, hash -> out.bytes.i64(hash));
    out.bytes.varint(hashes.isEmpty() ? 0 : sinceTurn);
  }

  void readFrom(StateReader in) {
    in.each(() -> hashes.add(in.bytes().i64()));
    long turn = in.bytes().varint();
    sinceTurn = hashes.isEmpty() ? Long.MAX_VALUE : turn;
  }
}
