package dev.waypost.catalog;

import java.util.concurrent.atomic.AtomicLong;

/// What one generation's index or journal holds of the memory that all generations share. Safe for
/// any thread.
final class MemoryShare {
  /// The bytes that no generation holds.
  record Budget(AtomicLong forIndexes, AtomicLong forJournals) {
    Budget(long bytesForEach) {
      this(new AtomicLong(bytesForEach), new AtomicLong(bytesForEach));
    }
  }

  private final long exemptBytes;
  private AtomicLong free;
  private long bytes;

  /// @param exemptBytes so many do not count, as a file will be mapped over them
  MemoryShare(AtomicLong free, long exemptBytes) {
    this.free = free;
    this.exemptBytes = exemptBytes;
  }

  static MemoryShare none() {
    return new MemoryShare(new AtomicLong(), 0);
  }

  synchronized long countedBytes() {
    return Math.max(0, bytes - exemptBytes);
  }

  /// The size that it could have now.
  synchronized long mostBytes() {
    return exemptBytes + countedBytes() + free.get();
  }

  /// Returns false, and changes nothing, if too little is free.
  synchronized boolean resize(long newBytes) {
    long more = Math.max(0, newBytes - exemptBytes) - countedBytes();
    boolean fits = free.getAndUpdate(left -> left >= more ? left - more : left) >= more;
    bytes = fits ? newBytes : bytes;
    return fits;
  }

  synchronized boolean changeBy(long difference) {
    return resize(bytes + difference);
  }

  /// Leaves all that it holds to the other generations.
  synchronized void leave() {
    free.addAndGet(countedBytes());
    free = new AtomicLong();
  }
}
