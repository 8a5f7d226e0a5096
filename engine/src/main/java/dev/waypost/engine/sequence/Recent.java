package dev.waypost.engine.sequence;

import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.model.Halves;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/// Hashes of a device's latest positions, while it is out of the ordinary. They tell a copy from a
/// new position where the ends of a [Run] cannot. With 32 bits, one in 17 million new ones would be
/// dropped.
public final class Recent {
  public static final int MOST = 256;

  /// So many are searched as quickly as they are sieved.
  private static final int FEW = 16;

  private final LongArrayList hashes = new LongArrayList(0);

  /// A Bloom filter of the hashes, once they are more than a few. It only saves time.
  private long @Nullable [] sieve;

  /// How many have been put in it, with those that have gone since.
  private int sieved;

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
    if (sieve != null && sieved < 2 * MOST) {
      mark(sieve, hash);
    } else if (hashes.size() > FEW) {
      sieve = new long[Long.SIZE];
      sieved = 0;
      for (int i = 0; i < hashes.size(); i++) {
        mark(sieve, hashes.getLong(i));
      }
    }
  }

  private void mark(long[] words, long hash) {
    words[wordOf(hash)] |= bitsOf(hash);
    sieved++;
  }

  private static int wordOf(long hash) {
    return (int) (hash >>> 58);
  }

  private static long bitsOf(long hash) {
    return 1L << (hash >>> 52) | 1L << (hash >>> 46) | 1L << (hash >>> 40) | 1L << (hash >>> 34);
  }

  public boolean contains(long hash) {
    return (sieve == null || (~sieve[wordOf(hash)] & bitsOf(hash)) == 0)
        && hashes.lastIndexOf(hash) >= 0;
  }

  public boolean isEmpty() {
    return hashes.isEmpty();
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
    sieve = null;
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
