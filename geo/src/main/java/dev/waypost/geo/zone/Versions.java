package dev.waypost.geo.zone;

import static dev.waypost.geo.memory.Layouts.INT;
import static dev.waypost.geo.memory.Layouts.LONG;

import dev.waypost.geo.memory.Image;
import dev.waypost.geo.memory.Region;
import java.util.Arrays;
import java.util.stream.LongStream;

/// For each catalog version, its time and how many revisions existed after it. Version 0 is empty.
public final class Versions {
  private static final int ROW_BYTES = 12;

  private final Region rows;
  private volatile long current;

  /// The versions whose times are before those of their predecessors, in order.
  private volatile long[] setBacks = new long[0];

  private long latestMillis = Long.MIN_VALUE;

  public Versions(Region rows) {
    this.rows = rows;
    write(Long.MIN_VALUE, 0);
  }

  public long current() {
    return current;
  }

  /// Makes the next version visible. Its time is not before the last.
  public long publish(long timeMillis, int revisions) {
    return publishAt(Math.max(timeMillis, timeMillis(current)), revisions);
  }

  /// The same, at a time that may be earlier. That must be rare.
  public long publishAt(long timeMillis, int revisions) {
    long next = current + 1;
    write(timeMillis, revisions);
    note(next);
    current = next;
    return next;
  }

  private void note(long version) {
    latestMillis = Math.max(latestMillis, timeMillis(version));
    if (timeMillis(version) < timeMillis(version - 1)) {
      setBacks = LongStream.concat(Arrays.stream(setBacks), LongStream.of(version)).toArray();
    }
  }

  /// The greatest time of any version. For the writer.
  public long latestMillis() {
    return latestMillis;
  }

  public long timeMillis(long version) {
    return rows.memory().get(LONG, version * ROW_BYTES);
  }

  int revisionsBy(long version) {
    return rows.memory().get(INT, version * ROW_BYTES + Long.BYTES);
  }

  /// The last version, up to `newest`, whose time is not after this one.
  public long lastAt(long timeMillis, long newest) {
    long[] starts = setBacks;
    long high = newest;
    for (int i = starts.length - 1; i >= 0; i--) {
      if (starts[i] <= high && timeMillis(starts[i]) <= timeMillis) {
        return search(timeMillis, starts[i], high);
      }
      high = Math.min(high, starts[i] - 1);
    }
    return search(timeMillis, 0, high);
  }

  /// Searches back from the end, since most positions are recent.
  private long search(long timeMillis, long first, long last) {
    long high = last;
    long low = high;
    for (long step = 1; timeMillis(low) > timeMillis; step *= 4) {
      high = low - 1;
      low = Math.max(first, low - step);
    }
    while (low < high) {
      long middle = (low + high + 1) >>> 1;
      if (timeMillis(middle) <= timeMillis) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  public long bytes() {
    return rows.usedBytes();
  }

  public void save(Image.Out out) {
    rows.save(out);
  }

  public void load(Image.In in) {
    rows.load(in);
    current = rows.usedBytes() / ROW_BYTES - 1;
    LongStream.rangeClosed(1, current).forEach(this::note);
  }

  private void write(long timeMillis, int revisions) {
    long row = rows.allocate(ROW_BYTES);
    rows.memory().set(LONG, row, timeMillis);
    rows.memory().set(INT, row + Long.BYTES, revisions);
  }
}
