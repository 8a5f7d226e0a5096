package dev.waypost.engine.state;

import dev.waypost.engine.sequence.Mark;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// A device's speeding. Episodes go by names that hold no handle, so a compaction leaves them
/// alone.
///
/// @param fast the episodes in which the position `at` was too fast
/// @param alerted those that have had their alert
/// @param trail the places that a speed is measured from: one that is several seconds old, the one
///   that will take its place, and the latest
/// @param repeat the last place that it repeated on the move, while that bears on its speed
/// @param stretches by episode, for as long as it has a `repeat`
public record Haste(
    Mark at,
    SortedSet<String> fast,
    SortedSet<String> alerted,
    List<Waypoint> trail,
    @Nullable Repeat repeat,
    SortedMap<String, Stretch> stretches) {
  /// A believed place, when the device was there, and its speed if the unit of that is a guess.
  public record Waypoint(long timeMillis, int latE7, int lonE7, int guessedDmps) {}

  /// Stands for the number of `fast` episodes if a trail comes first.
  private static final int HAS_TRAIL = Integer.MAX_VALUE;

  /// The same for a repeat, which comes before both.
  private static final int HAS_REPEAT = HAS_TRAIL - 1;

  void writeTo(ByteWriter out) {
    at.writeTo(out);
    if (repeat != null) {
      repeat.writeTo(out.varint(HAS_REPEAT));
      out.varint(stretches.size());
      stretches.forEach((name, stretch) -> stretch.writeTo(out.text(name)));
    }
    if (!trail.isEmpty()) {
      out.varint(HAS_TRAIL).varint(trail.size());
      trail.forEach(
          point ->
              out.signed(point.timeMillis)
                  .i32(point.latE7)
                  .i32(point.lonE7)
                  .varint(point.guessedDmps));
    }
    out.varint(fast.size());
    fast.forEach(out::text);
    out.varint(alerted.size());
    alerted.forEach(out::text);
  }

  static Haste readFrom(ByteReader in) {
    Mark at = Mark.readFrom(in);
    List<Waypoint> trail = new ArrayList<>();
    int fast = in.count();
    Repeat repeat = fast == HAS_REPEAT ? Repeat.readFrom(in) : null;
    SortedMap<String, Stretch> stretches = new TreeMap<>();
    for (int left = repeat == null ? 0 : in.count(); left > 0; left--) {
      stretches.put(in.text(), Stretch.readFrom(in));
    }
    fast = repeat == null ? fast : in.count();
    if (fast == HAS_TRAIL) {
      for (int left = in.count(); left > 0; left--) {
        trail.add(new Waypoint(in.signed(), in.i32(), in.i32(), in.count()));
      }
      fast = in.count();
    }
    return new Haste(at, readNames(in, fast), readNames(in, in.count()), trail, repeat, stretches);
  }

  private static SortedSet<String> readNames(ByteReader in, int count) {
    SortedSet<String> names = new TreeSet<>();
    for (int left = count; left > 0; left--) {
      names.add(in.text());
    }
    return names;
  }
}
