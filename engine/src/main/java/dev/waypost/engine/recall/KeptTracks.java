package dev.waypost.engine.recall;

import static dev.waypost.model.Position.ABSENT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.waypost.engine.storage.Spill;
import dev.waypost.model.DeviceKey;
import dev.waypost.model.Halves;
import dev.waypost.model.Position;
import dev.waypost.model.PositionBatch;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Stands in for the archive where there is none, as for a file. It keeps every position as it
/// came, in pages that go to a [Spill]. Each leads to the one before it of the same device.
public final class KeptTracks {
  // The words of a position. The first also has its count, in its low bits.
  private static final int PREVIOUS = 0;
  private static final int TIME = 1;
  private static final int PLACE = 2;
  private static final int ARRIVAL = 3;

  private static final int PAGE_WORDS = 1 << 19;
  private static final int STRETCH_POSITIONS = 256;

  /// Some positions that came one after another from one device.
  private static final class Stretch {
    final @Nullable Stretch before;
    long fromMillis = Long.MAX_VALUE;
    long toMillis = Long.MIN_VALUE;
    long lastAddress;
    int size;

    Stretch(@Nullable Stretch before) {
      this.before = before;
    }
  }

  private final Spill spill;
  private final Long2ObjectMap<Stretch> latest = new Long2ObjectOpenHashMap<>();
  private final List<MemorySegment> pages = new ArrayList<>();
  private final LongArrayList lastPage = new LongArrayList();
  private long firstArrivalMillis = Long.MAX_VALUE;

  public KeptTracks(Spill spill) {
    this.spill = spill;
  }

  public void add(PositionBatch rows, long arrivalMillis) {
    for (int row = 0; row < rows.size(); row++) {
      if (Position.hasFix(rows.latE7(row), rows.lonE7(row), rows.accuracyDm(row))) {
        boolean byNumber = rows.timeMillis(row) == ABSENT;
        firstArrivalMillis =
            byNumber ? firstArrivalMillis : Math.min(firstArrivalMillis, arrivalMillis);
        long place = Halves.pair(rows.latE7(row), rows.lonE7(row));
        add(
            withRoom(trackOf(rows.tableHash(row), byNumber)),
            byNumber ? rows.seq(row) : rows.timeMillis(row),
            place,
            arrivalMillis,
            Sighting.countOf(rows.seq(row)));
      }
    }
  }

  /// A device's positions with no times are a track of their own.
  private static long trackOf(long device, boolean byNumber) {
    return byNumber ? ~device : device;
  }

  private void add(Stretch stretch, long millis, long place, long arrivalMillis, int count) {
    long address = (long) pages.size() * PAGE_WORDS + lastPage.size();
    lastPage.add(stretch.lastAddress << Sighting.COUNT_BITS | (count + 1));
    lastPage.add(millis);
    lastPage.add(place);
    lastPage.add(arrivalMillis);
    stretch.lastAddress = address;
    stretch.fromMillis = Math.min(stretch.fromMillis, millis);
    stretch.toMillis = Math.max(stretch.toMillis, millis);
    stretch.size++;
    if (lastPage.size() == PAGE_WORDS) {
      MemorySegment words = MemorySegment.ofArray(lastPage.elements());
      pages.add(spill.keep(words.asSlice(0, (long) PAGE_WORDS * Long.BYTES).toArray(JAVA_BYTE)));
      lastPage.clear();
    }
  }

  private Stretch withRoom(long device) {
    Stretch stretch = latest.get(device);
    if (stretch == null || stretch.size == STRETCH_POSITIONS) {
      stretch = new Stretch(stretch);
      latest.put(device, stretch);
    }
    return stretch;
  }

  public Recall answer(LookUp lookUp) {
    long device = DeviceKey.tableHash(DeviceKey.of(lookUp.operator(), lookUp.device()), 0);
    List<Sighting> found = new ArrayList<>();
    for (Stretch stretch = latest.get(trackOf(device, lookUp.byNumber()));
        stretch != null;
        stretch = stretch.before) {
      if (stretch.fromMillis < lookUp.toMillis() && stretch.toMillis >= lookUp.fromMillis()) {
        readBackward(stretch, found);
      }
    }
    var comparison = new Comparison(lookUp);
    found.reversed().forEach(comparison::add);
    return comparison.answer(firstArrivalMillis);
  }

  private void readBackward(Stretch stretch, List<Sighting> into) {
    long at = stretch.lastAddress;
    for (int i = 0; i < stretch.size; i++) {
      long place = word(at + PLACE);
      int count = (int) (word(at + PREVIOUS) % (1 << Sighting.COUNT_BITS)) - 1;
      into.add(
          new Sighting(
              word(at + TIME), Halves.high(place), Halves.low(place), word(at + ARRIVAL), count));
      at = word(at + PREVIOUS) >>> Sighting.COUNT_BITS;
    }
  }

  private long word(long address) {
    int page = (int) (address / PAGE_WORDS);
    int index = (int) (address % PAGE_WORDS);
    return page == pages.size()
        ? lastPage.getLong(index)
        : pages.get(page).getAtIndex(JAVA_LONG_UNALIGNED, index);
  }
}
