package dev.waypost.cli.replay;

import static dev.waypost.model.Position.ABSENT;

import dev.waypost.cli.replay.DeviceOrder.Row;
import dev.waypost.model.PositionCursor;
import dev.waypost.model.PositionWriter;
import dev.waypost.record.Unjudged;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.commons.io.function.IOConsumer;

/// Plays a file that does not say when its rows came. If each device's rows are in their
/// [DeviceOrder], that is the file's own order. Otherwise they are put in it, and the devices are
/// merged by time, which takes 32 bytes of memory for each row.
public final class FileOrder {
  private final HeldRows held;

  /// By the hash of a device's key, its last `seq` and time.
  private final Long2ObjectMap<long[]> lasts = new Long2ObjectOpenHashMap<>();

  /// The numbers of the rows of each device whose counter or clock ever goes back.
  private final Long2ObjectMap<IntArrayList> doubted = new Long2ObjectOpenHashMap<>();

  private final List<Unjudged> guesses = new ArrayList<>();
  private boolean hasArrivalTimes;

  public FileOrder(HeldRows held) {
    this.held = held;
  }

  /// Whether any of these rows says when it came.
  public static boolean hasArrivalTimes(PositionWriter rows) {
    for (PositionCursor row = rows.cursor(); row.next(); ) {
      if (row.receivedAtMillis() != ABSENT) {
        return true;
      }
    }
    return false;
  }

  public void play(IOConsumer<byte[]> batches) throws IOException {
    held.play(this::survey);
    if (!hasArrivalTimes && !doubted.isEmpty()) {
      long[] places = held.places();
      if (sortDevices(places)) {
        held.play(merged(places), 0, places.length, batches);
        return;
      }
    }
    held.play(batches);
  }

  /// The stretches that were played in an order which the file does not settle.
  public List<Unjudged> guesses() {
    return guesses;
  }

  private void survey(byte[] batch) {
    for (PositionCursor row = PositionCursor.over(batch); row.next(); ) {
      hasArrivalTimes |= row.receivedAtMillis() != ABSENT;
      long device = row.keyHash();
      long[] last = lasts.computeIfAbsent(device, _ -> new long[] {ABSENT, ABSENT});
      if (row.seq() < last[0] || row.timeMillis() < last[1]) {
        doubted.computeIfAbsent(device, _ -> new IntArrayList());
      }
      last[0] = row.seq();
      last[1] = row.timeMillis();
    }
  }

  /// Rearranges each doubted device's places among themselves, and returns whether any moved.
  private boolean sortDevices(long[] places) throws IOException {
    for (int i = 0; i < places.length; i++) {
      IntArrayList own = doubted.get(held.read(places[i]).keyHash());
      if (own != null) {
        own.add(i);
      }
    }
    boolean moved = false;
    for (IntArrayList own : doubted.values()) {
      long[] before = own.intStream().mapToLong(i -> places[i]).toArray();
      List<Row> rows = new ArrayList<>();
      for (long place : before) {
        rows.add(Row.of(held.read(place)));
      }
      DeviceOrder.Found found = DeviceOrder.of(rows);
      if (found.guessedMillis().getCount() > 0) {
        PositionCursor any = held.read(before[0]);
        guesses.add(
            new Unjudged(
                any.operator(),
                any.device(),
                found.guessedMillis().getMin(),
                found.guessedMillis().getMax(),
                Unjudged.Cause.ORDER));
      }
      int[] order = found.order();
      for (int i = 0; i < order.length; i++) {
        places[own.getInt(i)] = before[order[i]];
        moved |= order[i] != i;
      }
    }
    return moved;
  }

  /// A row takes its turn at the earliest time that it or a later row of its device has, so that no
  /// device's order changes.
  private long[] merged(long[] places) throws IOException {
    long[] turns = new long[places.length];
    var earliest = new Long2LongOpenHashMap();
    earliest.defaultReturnValue(Long.MAX_VALUE);
    for (int i = places.length - 1; i >= 0; i--) {
      PositionCursor row = held.read(places[i]);
      long millis = Row.of(row).timeMillis();
      turns[i] = Math.min(earliest.get(row.keyHash()), millis == ABSENT ? Long.MAX_VALUE : millis);
      earliest.put(row.keyHash(), turns[i]);
    }
    long[] order = LongStream.range(0, places.length).toArray();
    LongArrays.radixSort(turns, order);
    for (int i = 0; i < order.length; i++) {
      order[i] = places[(int) order[i]];
    }
    return order;
  }
}
