package dev.waypost.store;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.Comparator;

/// A place in a shard's alert log: just before an alert of a group of an entry. It means the same
/// on every replica, and in both halves after a split.
public record AlertPlace(long stamp, int group, int alert) implements Comparable<AlertPlace> {
  /// Before the oldest alert that is kept, whichever that is.
  public static final AlertPlace START = new AlertPlace(0, 0, 0);

  private static final Comparator<AlertPlace> WITHIN_ENTRY =
      Comparator.comparingInt(AlertPlace::group).thenComparingInt(AlertPlace::alert);

  /// The place after all the alerts of the entry with this stamp.
  public static AlertPlace after(long stamp) {
    return new AlertPlace(stamp + 1, 0, 0);
  }

  public boolean isBefore(AlertPlace other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(AlertPlace other) {
    return stamp != other.stamp
        ? Long.compare(stamp, other.stamp)
        : WITHIN_ENTRY.compare(this, other);
  }

  public void writeTo(ByteWriter out) {
    out.varint(stamp).varint(group).varint(alert);
  }

  public static AlertPlace readFrom(ByteReader in) {
    return new AlertPlace(in.varint(), in.count(), in.count());
  }
}
