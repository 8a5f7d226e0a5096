package dev.waypost.geo.memory;

import static dev.waypost.geo.memory.Layouts.LONG;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.security.SecureRandom;

/// An open-addressed table from keys to non-zero ints, for one writer and lock-free readers. A slot
/// holds only a hash and a value, 8 bytes; the key is wherever the value points.
public final class HashSlots {
  public static final int ABSENT = 0;

  public interface Matcher {
    boolean matches(int value, long key);
  }

  private final Memory index;
  private volatile MemorySegment table;
  private long size;
  private long seed = new SecureRandom().nextLong();

  public HashSlots(Memory index) {
    this.index = index;
    this.table = newTable(64);
  }

  public int find(int hash, long key, Matcher matcher) {
    MemorySegment table = this.table;
    for (long at = home(table, hash); ; at = after(table, at)) {
      long slot = table.get(LONG, at);
      if (slot == 0) {
        return ABSENT;
      }
      if ((int) (slot >>> 32) == hash) {
        VarHandle.acquireFence();
        if (matcher.matches((int) slot, key)) {
          return (int) slot;
        }
      }
    }
  }

  /// As [#find] for many hashes, but trusting them: for look-ahead. The cache misses overlap.
  /// Returns a sum of what it read, which the caller must keep.
  public long guessAll(int[] hashes, int count, int[] values) {
    MemorySegment table = this.table;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += table.get(LONG, home(table, hashes[i]));
    }
    for (int i = 0; i < count; i++) {
      values[i] = guess(table, hashes[i]);
    }
    VarHandle.acquireFence();
    return sum;
  }

  private static int guess(MemorySegment table, int hash) {
    for (long at = home(table, hash); ; at = after(table, at)) {
      long slot = table.get(LONG, at);
      if (slot == 0 || (int) (slot >>> 32) == hash) {
        return (int) slot;
      }
    }
  }

  /// The first slot that a search would read, for look-ahead.
  public long peek(int hash) {
    MemorySegment table = this.table;
    return table.get(LONG, home(table, hash));
  }

  /// Publishes `value`, and all that was written before, in place of `old`, which may be [#ABSENT].
  public void put(int hash, int old, int value) {
    if (old == ABSENT && ++size * Long.BYTES * 10 > table.byteSize() * 7) {
      grow();
    }
    VarHandle.releaseFence();
    replace(table, hash, old == ABSENT ? 0 : slot(hash, old), slot(hash, value));
  }

  /// Goes into every hash, so that no operator can choose ids or places that collide.
  public long seed() {
    return seed;
  }

  public void save(Image.Out out) {
    out.fields().i64(seed).varint(size);
    out.block(table);
  }

  public void load(Image.In in) {
    seed = in.fields().i64();
    size = in.fields().varint();
    table = in.block(index::newTable);
  }

  public long bytes() {
    return table.byteSize();
  }

  private void grow() {
    MemorySegment old = table;
    MemorySegment larger = newTable(2 * old.byteSize() / Long.BYTES);
    for (long at = 0; at < old.byteSize(); at += Long.BYTES) {
      long slot = old.get(LONG, at);
      if (slot != 0) {
        replace(larger, (int) (slot >>> 32), 0, slot);
      }
    }
    table = larger;
  }

  private MemorySegment newTable(long slots) {
    return index.newTable(slots * Long.BYTES);
  }

  private static void replace(MemorySegment table, int hash, long old, long slot) {
    long at = home(table, hash);
    while (table.get(LONG, at) != old) {
      at = after(table, at);
    }
    table.set(LONG, at, slot);
  }

  private static long slot(int hash, int value) {
    return (long) hash << 32 | Integer.toUnsignedLong(value);
  }

  /// Slots follow the order of their hashes, so growing reads and writes both tables in sequence.
  private static long home(MemorySegment table, int hash) {
    return (Integer.toUnsignedLong(hash) * (table.byteSize() >>> 3)) >>> 32 << 3;
  }

  private static long after(MemorySegment table, long at) {
    return (at + Long.BYTES) & (table.byteSize() - 1);
  }
}
