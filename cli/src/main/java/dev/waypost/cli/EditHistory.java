package dev.waypost.cli;

import dev.waypost.engine.Replay;
import dev.waypost.geo.CatalogWriter;
import dev.waypost.geo.EditRules;
import dev.waypost.geo.zone.Zone;
import dev.waypost.model.AlertWriter;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;

/// Replays the edits of `zones export --history` among the positions, each when it was made.
///
/// Saved positions come device by device, so they are put back in order of arrival first. The rows
/// wait in a temporary file, and take 16 bytes of memory each.
final class EditHistory implements Closeable {
  private static final int SECOND = 1000;
  private static final int BATCH_BYTES = 64 << 10;
  private static final int LENGTH_BITS = 16;

  private final CatalogWriter catalog;

  /// The addresses of each edit's zones, by its time.
  private final NavigableMap<Long, LongList> edits = new TreeMap<>();

  /// The edits that did more than create zones.
  private final Set<Long> redraws = new HashSet<>();

  private final LongArrayList arrivals = new LongArrayList();

  /// Where each row lies in the file, and its length.
  private final LongArrayList places = new LongArrayList();

  private @Nullable FileChannel file;
  private long lastArrivalMillis;

  EditHistory(CatalogWriter catalog) {
    this.catalog = catalog;
  }

  void add(Zone zone, int revision, long editedAtMillis) {
    edits
        .computeIfAbsent(editedAtMillis, _ -> new LongArrayList())
        .addAll(catalog.store(List.of(zone)));
    if (revision != 1) {
      redraws.add(editedAtMillis);
    }
  }

  boolean isEmpty() {
    return edits.isEmpty();
  }

  /// Keeps rows until [#play].
  void hold(PositionWriter rows) throws IOException {
    if (file == null) {
      file =
          FileChannel.open(
              Files.createTempFile("waypost-replay", ".rows"),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
    }
    long start = file.position();
    for (PositionCursor row = rows.cursor(); row.next(); ) {
      arrivals.add(arrivalMillis(row));
      places.add((start + row.offset()) << LENGTH_BITS | row.length());
    }
    Channels.newOutputStream(file).write(rows.array(), 0, rows.size());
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
  void play(Replay replay, AlertWriter out, IORunnable drain) throws IOException {
    LongArrays.radixSort(arrivals.elements(), places.elements(), 0, arrivals.size());
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment rows =
          file == null
              ? MemorySegment.NULL
              : file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
      byte[] batch = new byte[2 * BATCH_BYTES];
      for (int i = 0; i < arrivals.size(); ) {
        while (nextEditMillis() <= arrivals.getLong(i)) {
          edit(replay, out);
        }
        long untilMillis = nextEditMillis();
        int size = 0;
        for (;
            i < arrivals.size() && arrivals.getLong(i) < untilMillis && size < BATCH_BYTES;
            i++) {
          int length = (int) places.getLong(i) & ((1 << LENGTH_BITS) - 1);
          MemorySegment.copy(
              rows, ValueLayout.JAVA_BYTE, places.getLong(i) >>> LENGTH_BITS, batch, size, length);
          size += length;
        }
        replay.add(batch, 0, size, out);
        drain.run();
      }
    }
    while (!edits.isEmpty()) {
      edit(replay, out);
    }
  }

  private long nextEditMillis() {
    return edits.isEmpty() ? Long.MAX_VALUE : edits.firstKey();
  }

  private void edit(Replay replay, AlertWriter out) {
    Map.Entry<Long, LongList> edit = edits.pollFirstEntry();
    replay.advanceTo(edit.getKey(), out);
    catalog.edit(edit.getKey(), edit.getValue(), EditRules.VERBATIM);
    replay.advanceTo(edit.getKey(), out);
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
