package dev.waypost.cli.replay;

import dev.waypost.engine.Replay;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.Rules;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.apache.commons.io.function.IORunnable;

/// Replays the edits of `zones export --history` among the positions, each when it was made.
///
/// Saved positions come device by device, so they are put back in order of arrival first. That
/// takes 16 bytes of memory for each.
public final class EditHistory {
  private static final int SECOND = 1000;

  /// The addresses of an edit's zones, and their revisions' numbers. A history that retention has
  /// cut begins at a later number than 1, and alerts' ids depend on it.
  private record Edit(LongList addresses, IntList numbers) {}

  private final CatalogWriter catalog;

  /// By their times.
  private final NavigableMap<Long, Edit> edits = new TreeMap<>();

  /// The edits that did more than create zones.
  private final Set<Long> redraws = new HashSet<>();

  private long lastArrivalMillis;
  private long upgradeMillis = Long.MAX_VALUE;

  public EditHistory(CatalogWriter catalog) {
    this.catalog = catalog;
  }

  public void add(Zone zone, int revision, long editedAtMillis) {
    Edit edit =
        edits.computeIfAbsent(
            editedAtMillis, _ -> new Edit(new LongArrayList(1), new IntArrayList(1)));
    edit.addresses.addAll(catalog.store(List.of(zone)));
    // An end is a revision of its own.
    for (int number = revision; edit.numbers.size() < edit.addresses.size(); number++) {
      edit.numbers.add(number);
    }
    if (revision != 1) {
      redraws.add(editedAtMillis);
    }
  }

  public boolean isEmpty() {
    return edits.isEmpty();
  }

  /// Without a cluster's word for it: whoever creates zones and sends positions within one second
  /// does so in that order.
  private long arrivalMillis(PositionCursor row) {
    if (row.loggedAtMillis() != Position.ABSENT) {
      return row.loggedAtMillis();
    }
    long millis = guessMillis(row);
    long nextSecond = millis - Math.floorMod(millis, SECOND) + SECOND;
    for (Long edit = edits.higherKey(millis);
        edit != null && edit < nextSecond && !redraws.contains(edit);
        edit = edits.higherKey(edit)) {
      millis = edit;
    }
    return millis;
  }

  /// Release 0.2.0 noted arrivals only to the second. Within that, a live position's own time is
  /// the best guess.
  private long guessMillis(PositionCursor row) {
    long received = row.receivedAtMillis();
    long time = row.timeMillis();
    if (received == Position.ABSENT) {
      lastArrivalMillis = time == Position.ABSENT ? lastArrivalMillis : time;
    } else if (received % SECOND != 0) {
      lastArrivalMillis = received;
    } else {
      boolean live = time != Position.ABSENT && time >= received && time < received + SECOND;
      lastArrivalMillis = live ? time : received + SECOND / 2;
    }
    return lastArrivalMillis;
  }

  /// Judges the rows, and makes the edits between them. Calls `drain` as alerts gather in `out`.
  public void play(HeldRows held, Replay replay, AlertWriter out, IORunnable drain)
      throws IOException {
    long[] places = held.places();
    long[] arrivals = new long[places.length];
    for (int i = 0; i < places.length; i++) {
      arrivals[i] = arrivalMillis(held.read(places[i]));
    }
    LongArrays.radixSort(arrivals, places);
    for (long place : places) {
      replay.waits().note(held.read(place));
    }
    for (int from = 0, to = 0; from < places.length; from = to) {
      while (nextMillis() <= arrivals[from]) {
        makeNext(replay, out);
      }
      for (long until = nextMillis(); to < places.length && arrivals[to] < until; ) {
        to++;
      }
      held.play(
          places,
          from,
          to,
          rows -> {
            replay.add(rows, 0, rows.length, out);
            drain.run();
          });
    }
    while (!edits.isEmpty()) {
      makeNext(replay, out);
    }
  }

  /// Has the rules of release 0.2.0 begin at a time.
  public void upgradeAt(long millis) {
    upgradeMillis = millis;
  }

  private long nextMillis() {
    return Math.min(upgradeMillis, nextEditMillis());
  }

  private void makeNext(Replay replay, AlertWriter out) {
    if (upgradeMillis < nextEditMillis()) {
      upgradeMillis = Long.MAX_VALUE;
      replay.moveOnTo(Rules.V2, out);
    } else {
      edit(replay, out);
    }
  }

  private long nextEditMillis() {
    return edits.isEmpty() ? Long.MAX_VALUE : edits.firstKey();
  }

  private void edit(Replay replay, AlertWriter out) {
    Map.Entry<Long, Edit> edit = edits.pollFirstEntry();
    replay.advanceTo(edit.getKey(), out);
    long last = catalog.catalog().version();
    long millis = Math.max(edit.getKey(), catalog.catalog().editTimeMillis(last));
    catalog.carry(last + 1, millis, edit.getValue().addresses, edit.getValue().numbers, List.of());
    replay.advanceTo(edit.getKey(), out);
  }
}
