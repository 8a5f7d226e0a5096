package dev.waypost.cluster.raft;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.waypost.model.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/// A log index that the replica is known to have synced, and the last term that it can have acted
/// in.
///
/// A log cut short looks just like one that was never written further. This mark tells them apart.
/// Its index is raised only after the log is synced, and is itself synced before those entries are
/// confirmed. Each number is one aligned word with its own check bits, so a write cannot tear.
final class FlushMark {
  private static final int TERM = 0;
  private static final int NEXT_INDEX = Long.BYTES;
  private static final int BYTES = 2 * Long.BYTES;
  private static final int CHECK_BITS = 20;

  /// A sync that takes this long can outlast an election, and the next election has a new term. So
  /// after one, terms are synced ahead of need. A restart skips those that were not used.
  private static final Duration SLOW_SYNC = RatisSettings.ELECTION_MIN.dividedBy(2);

  private static final int TERMS_AHEAD = 16;

  /// Raises the index for the log's writer. A mapped page that changes at each entry costs a fault
  /// and an interrupt of every core that runs the process, which is more than the sync. Other
  /// threads go through the mapping, since an interrupt of theirs would close a channel.
  final class Writer implements Closeable {
    private final FileChannel channel;
    private final ByteBuffer bytes =
        ByteBuffer.allocateDirect(Long.BYTES).order(ByteOrder.nativeOrder());

    private Writer(FileChannel channel) {
      this.channel = channel;
    }

    void raise(long index) throws IOException {
      synchronized (FlushMark.this) {
        if (index > index()
            && channel.write(bytes.clear().putLong(0, word(index + 1)), NEXT_INDEX) < Long.BYTES) {
          throw new IOException("cannot write " + file);
        }
      }
    }

    void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }

  private final Path file;
  private final MemorySegment words;
  private volatile long syncedTerm = -1;
  private boolean slow;

  private FlushMark(Path file, MemorySegment words) {
    this.file = file;
    this.words = words;
  }

  static void create(Path file) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES).order(ByteOrder.nativeOrder());
    DurableFiles.write(file, out -> out.write(bytes.putLong(word(0)).putLong(word(0)).array()));
  }

  static FlushMark open(Path file) throws IOException {
    if (!Files.exists(file) || UnreadableException.unlessRead(file).length != BYTES) {
      throw new DamageException(file + " is missing or cut short");
    }
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      FlushMark mark =
          new FlushMark(
              file, channel.map(FileChannel.MapMode.READ_WRITE, 0, BYTES, Arena.ofAuto()));
      if (!mark.isIntact(TERM) || !mark.isIntact(NEXT_INDEX)) {
        throw new DamageException(file + " fails its check");
      }
      return mark;
    }
  }

  Writer newWriter() throws IOException {
    return new Writer(FileChannel.open(file, WRITE));
  }

  long term() {
    return read(TERM);
  }

  long index() {
    return read(NEXT_INDEX) - 1;
  }

  /// Does not block if that term is on disk already.
  void syncTerm(long term) {
    if (term > syncedTerm) {
      raiseTerm(term);
    }
  }

  boolean hasSynced(long term) {
    return term <= syncedTerm;
  }

  private synchronized void raiseTerm(long term) {
    if (term > syncedTerm) {
      long latest = Math.max(slow ? term + TERMS_AHEAD : term, term());
      long startNanos = System.nanoTime();
      words.set(JAVA_LONG, TERM, word(latest));
      words.force();
      slow = System.nanoTime() - startNanos > SLOW_SYNC.toNanos();
      syncedTerm = latest;
    }
  }

  synchronized void raise(long index) {
    if (index > index()) {
      words.set(JAVA_LONG, NEXT_INDEX, word(index + 1));
    }
  }

  void sync() {
    words.force();
  }

  /// Called before a truncation counts as done. It syncs in any case, as a process that was killed
  /// may have lowered it only in memory.
  synchronized void lowerTo(long index) {
    words.set(JAVA_LONG, NEXT_INDEX, word(Math.min(index, index()) + 1));
    words.force();
  }

  private long read(int offset) {
    return words.get(JAVA_LONG, offset) >>> CHECK_BITS;
  }

  private boolean isIntact(int offset) {
    return words.get(JAVA_LONG, offset) == word(read(offset));
  }

  private static long word(long value) {
    return value << CHECK_BITS | ((value + 1) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - CHECK_BITS);
  }
}
