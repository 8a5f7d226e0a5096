package dev.waypost.geo.memory;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/// Where the index of a [ZoneCatalog] lives.
public interface Memory {
  /// Outside the heap, and freed by the garbage collector.
  Memory PLAIN =
      new Memory() {
        @Override
        public Region newRegion() {
          return Region.inMemory();
        }

        @Override
        public MemorySegment newTable(long bytes) {
          return Arena.ofAuto().allocate(bytes, Long.BYTES);
        }
      };

  /// An empty region, which will be written mostly near its end.
  Region newRegion();

  /// Zeros for a hash table, which will be written all over.
  MemorySegment newTable(long bytes);
}
