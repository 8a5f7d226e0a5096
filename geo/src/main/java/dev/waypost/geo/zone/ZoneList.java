package dev.waypost.geo.zone;

import static dev.waypost.geo.memory.Layouts.INT;

import dev.waypost.geo.memory.Region;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;

/// The handles of all zones of one operator that have any revision, oldest first. They lie outside
/// the heap, in chunks of a region that all operators share. One thread adds; any may read.
public final class ZoneList {
  private static final int CHUNK = 256;
  private static final long CHUNK_BYTES = (long) CHUNK * Integer.BYTES;

  private final Region region;
  private final IntArrayList chunks = new IntArrayList(0);
  private int size;

  ZoneList(Region region) {
    this.region = region;
  }

  public synchronized void add(int zone) {
    if (size % CHUNK == 0) {
      chunks.add((int) (region.allocate(CHUNK_BYTES) / CHUNK_BYTES));
    }
    region.memory().set(INT, address(chunks.topInt(), size++), zone);
  }

  /// [Revisions#NONE] if it is empty.
  public synchronized int first() {
    return size == 0 ? Revisions.NONE : region.memory().get(INT, address(chunks.getInt(0), 0));
  }

  /// Those that were added before the call.
  public synchronized IntStream stream() {
    int[] own = chunks.toIntArray();
    MemorySegment memory = region.memory();
    return IntStream.range(0, size).map(i -> memory.get(INT, address(own[i / CHUNK], i)));
  }

  private static long address(int chunk, int index) {
    return chunk * CHUNK_BYTES + (long) (index % CHUNK) * Integer.BYTES;
  }

  synchronized void save(ByteWriter out) {
    out.varint(size);
    chunks.forEach(out::varint);
  }

  synchronized void load(ByteReader in) {
    size = in.count();
    for (int i = 0; i < size; i += CHUNK) {
      chunks.add(in.count());
    }
  }
}
