package dev.waypost.geo.zone;

import static dev.waypost.geo.memory.Layouts.INT;
import static dev.waypost.geo.memory.Layouts.LONG;

import dev.waypost.geo.memory.Image;
import dev.waypost.geo.memory.Region;

/// For each catalog version, its time and how many revisions existed after it. Version 0 is empty.
public final class Versions {
  private static final int ROW_BYTES = 12;

  private final Region rows;
  private volatile long current;

  public Versions(Region rows) {
    this.rows = rows;
    write(Long.MIN_VALUE, 0);
  }

  public long current() {
    return current;
  }

  /// Makes the next version visible. Times never go back, so that they can be searched.
  public long publish(long timeMillis, int revisions) {
    long next = current + 1;
    write(Math.max(timeMillis, timeMillis(current)), revisions);
    current = next;
    return next;
  }

  public long timeMillis(long version) {
    return rows.memory().get(LONG, version * ROW_BYTES);
  }

  int revisionsBy(long version) {
    return rows.memory().get(INT, version * ROW_BYTES + Long.BYTES);
  }

  /// Searches back from the present, since most positions are recent.
  public long lastAt(long timeMillis) {
    long high = current;
    long low = high;
    for (long step = 1; timeMillis(low) > timeMillis; step *= 4) {
      high = low - 1;
      low = Math.max(0, low - step);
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
  }

  private void write(long timeMillis, int revisions) {
    long row = rows.allocate(ROW_BYTES);
    rows.memory().set(LONG, row, timeMillis);
    rows.memory().set(INT, row + Long.BYTES, revisions);
  }
}
