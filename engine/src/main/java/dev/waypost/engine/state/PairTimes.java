package dev.waypost.engine.state;

import dev.waypost.engine.storage.Spill;
import dev.waypost.engine.storage.StateReader;
import dev.waypost.engine.storage.StateWriter;
import dev.waypost.engine.storage.ZoneNotes;
import dev.waypost.geo.zone.Survivors;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/// The times of one device's alerts that were logged ahead of its positions, by zone. A backlog may
/// yet come that is timed before them, and no pair may go back in time.
///
/// They are kept with the [Pins], until the positions have caught up.
public final class PairTimes {
  /// The time of a pair that is not ahead.
  public static final long NONE = Long.MIN_VALUE;

  /// More zones share one entry, with the latest of their times.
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

  /// The zones of the shared entry, while there is one.
  private @Nullable ZoneNotes sharing;

  public static void noteEdit(Device device, int zone, long millis) {
    note(device, zone, new Times(millis, millis));
  }

  public static void noteLinger(Device device, int zone, long millis) {
    note(device, zone, new Times(NONE, millis));
  }

  private static void note(Device device, int zone, Times times) {

    PairTimes own = device.pairTimes();
    SortedMap<Integer, Times> all = own.byZone;
    all.merge(own.sharing == null ? zone : SHARED, times, Times::and);
    if (own.sharing != null) {
      own.sharing.put(zone, device.spill(), 1);
    } else if (all.size() > MOST) {
      ZoneNotes zones = new ZoneNotes(1);
      all.keySet().forEach(each -> zones.put(each, device.spill(), 1));
      own.sharing = zones;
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

  /// The zones that have such a time.
  public static void forEachZone(Device device, IntConsumer action) {
    if (device.has(Device.PINS)) {
      PairTimes own = device.pairTimes();
      if (own.sharing == null) {
        own.byZone.keySet().forEach(action::accept);
      } else {
        own.sharing.forEach((zone, _) -> action.accept(zone));
      }
    }
  }

  private static Times of(Device device, int zone) {
    if (!device.has(Device.PINS)) {
      return Times.NOT_AHEAD;
    }
    PairTimes own = device.pairTimes();
    boolean shares = own.sharing != null && own.sharing.get(zone) != null;
    return own.byZone.getOrDefault(shares ? SHARED : zone, Times.NOT_AHEAD);
  }

  /// Forgets the pairs that a position has caught up with, and returns whether any are left. An
  /// alert that is tentative may yet be dated back.
  public static boolean catchUp(Device device, long positionMillis) {
    long millis = Math.min(positionMillis, device.rows.tentatives.earliestMillis(device.index()));
    SortedMap<Integer, Times> all = device.pairTimes().byZone;
    all.entrySet()
        .removeIf(each -> each.getValue().lastMillis <= millis && !device.isPinned(each.getKey()));
    if (all.isEmpty()) {
      device.pairTimes().sharing = null;
    }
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

  /// Fills times that are empty.
  public void addAll(PairTimes other) {
    sharing = other.sharing == null ? null : other.sharing.copy();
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

  void renumber(Survivors survivors, Spill spill) {
    if (sharing != null) {
      sharing.renumber(survivors::zone, spill);
      return;
    }
    SortedMap<Integer, Times> moved = new TreeMap<>();
    byZone.forEach((zone, times) -> moved.put(survivors.zone(zone), times));
    byZone.clear();
    byZone.putAll(moved.tailMap(0));
  }

  /// An estimate.
  long heapBytes() {
    return 90L * byZone.size() + (sharing == null ? 0 : sharing.heapBytes());
  }

  void writeTo(StateWriter out) {

    out.each(
        byZone.entrySet(),
        each -> {
          out.bytes.varint(each.getKey());
          out.bytes.signed(each.getValue().editMillis).signed(each.getValue().lastMillis);
        });
    if (sharing != null) {
      sharing.writeTo(out, true);
    }
  }

  public void readFrom(StateReader in) {

    in.each(
        () -> byZone.put(in.bytes().count(), new Times(in.bytes().signed(), in.bytes().signed())));
    if (byZone.containsKey(SHARED)) {
      sharing = new ZoneNotes(1);
      sharing.readFrom(in, true);
    }
  }
}
