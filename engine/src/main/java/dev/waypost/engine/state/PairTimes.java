package dev.waypost.engine.state;

import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import java.util.SortedMap;
import java.util.TreeMap;

/// The times of one device's alerts that were logged ahead of its positions, by zone. A backlog may
/// yet come that is timed before them, and no pair may go back in time.
///
/// They are kept with the [Pins], until the positions have caught up.
public final class PairTimes {
  /// The time of a pair that is not ahead.
  public static final long NONE = Long.MIN_VALUE;

  /// More zones share one entry, which holds for the pairs that are pinned or have lingered.
  private static final int MOST = 32;

  private static final int SHARED = Integer.MAX_VALUE;

  /// A pair's last alert that an edit explains, and its last of any kind.
  private record Times(long editMillis, long lastMillis) {
    static final Times NOT_AHEAD = new Times(NONE, NONE);

    Times and(Times other) {
      return new Times(
          Math.max(editMillis, other.editMillis), Math.max(lastMillis, other.lastMillis));
    }
  }

  private final SortedMap<Integer, Times> byZone = new TreeMap<>();

  public static void noteEdit(Device device, int zone, long millis) {
    note(device, zone, new Times(millis, millis));
  }

  public static void noteLinger(Device device, int zone, long millis) {
    note(device, zone, new Times(NONE, millis));
  }

  private static void note(Device device, int zone, Times times) {
    if (device.isBeforeV3()) {
      return;
    }
    SortedMap<Integer, Times> all = device.pairTimes().byZone;
    all.merge(all.containsKey(SHARED) ? SHARED : zone, times, Times::and);
    if (all.size() > MOST) {
      Times latest = all.values().stream().reduce(times, Times::and);
      all.clear();
      all.put(SHARED, latest);
    }
  }

  /// When an edit last opened or closed the pair, if that was ahead of the positions.
  public static long editMillis(Device device, int zone) {
    return of(device, zone).editMillis;
  }

  /// The time that no alert of the pair may come before.
  public static long lastMillis(Device device, int zone) {
    return of(device, zone).lastMillis;
  }

  private static Times of(Device device, int zone) {
    if (!device.has(Device.PINS)) {
      return Times.NOT_AHEAD;
    }
    SortedMap<Integer, Times> all = device.pairTimes().byZone;
    boolean shares =
        all.containsKey(SHARED) && (device.isPinned(zone) || hasLingered(device, zone));
    return all.getOrDefault(shares ? SHARED : zone, Times.NOT_AHEAD);
  }

  private static boolean hasLingered(Device device, int zone) {
    Episodes open = device.episodes();
    int pair = open == null ? Episodes.NONE : open.find(zone);
    return open != null && pair != Episodes.NONE && open.lingered(pair);
  }

  /// Forgets the pairs that a position has caught up with, and returns whether any are left. An
  /// alert that is tentative may yet be dated back.
  public static boolean catchUp(Device device, long positionMillis) {
    long millis = Math.min(positionMillis, device.rows.tentatives.earliestMillis(device.index()));
    SortedMap<Integer, Times> all = device.pairTimes().byZone;
    all.entrySet()
        .removeIf(each -> each.getValue().lastMillis <= millis && !device.isPinned(each.getKey()));
    return !all.isEmpty();
  }

  /// Forgets the pins of a device that is retired, and keeps the times that its backlog could yet
  /// come before.
  public static void unpinAll(Device device) {
    if (device.has(Device.PINS)) {
      device.pins().clear();
      device.extras(Device.PINS).pinnedAt = null;
      if (!catchUp(device, device.believedTimeMillis())) {
        device.drop(Device.PINS);
      }
    }
  }

  public void addAll(PairTimes other) {
    byZone.putAll(other.byZone);
  }

  /// Moves every time by `shiftMillis`, but not beyond `latestMillis`.
  void shift(long shiftMillis, long latestMillis) {
    byZone.replaceAll(
        (_, times) ->
            new Times(
                times.editMillis == NONE
                    ? NONE
                    : Math.min(times.editMillis + shiftMillis, latestMillis),
                Math.min(times.lastMillis + shiftMillis, latestMillis)));
  }

  /// An estimate.
  long heapBytes() {
    return 90L * byZone.size();
  }

  void writeTo(StateWriter out) {
    if (!out.isBeforeV3()) {
      out.each(
          byZone.entrySet(),
          each -> {
            out.bytes.varint(each.getKey());
            out.bytes.signed(each.getValue().editMillis).signed(each.getValue().lastMillis);
          });
    }
  }

  void readFrom(StateReader in) {
    if (!in.isBeforeV3()) {
      in.each(
          () ->
              byZone.put(in.bytes().count(), new Times(in.bytes().signed(), in.bytes().signed())));
    }
  }
}
