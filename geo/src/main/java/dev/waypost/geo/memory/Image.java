package dev.waypost.geo.memory;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/// An index as it is saved: a few fields, and flat blocks of memory that hold no pointers. Both are
/// read in the order in which they were written.
public final class Image {
  private Image() {}

  /// The blocks are not copied, and change with the next edit.
  public record Out(ByteWriter fields, List<MemorySegment> blocks) {
    public Out() {
      this(new ByteWriter(), new ArrayList<>());
    }

    void block(MemorySegment memory) {
      fields.varint(memory.byteSize());
      blocks.add(memory);
    }
  }

  /// @param nextBlock fills in memory of the block's size
  public record In(ByteReader fields, Consumer<MemorySegment> nextBlock) {
    MemorySegment block(LongFunction<MemorySegment> allocate) {
      MemorySegment memory = allocate.apply(fields.varint());
      nextBlock.accept(memory);
      return memory;
    }
  }
}
