package dev.waypost.engine.storage;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.waypost.model.ByteReader;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;

/// Room in a [Spill] for state that is put away and taken out again and again. Unlike [Stowed], it
/// writes over what it had, unless a snapshot may be reading that.
public final class Locker {
  private MemorySegment room = MemorySegment.NULL;
  private int length;
  private List<MemorySegment> blocks = List.of();
  private boolean shared;

  public boolean isEmpty() {
    return length == 0;
  }

  /// Returns how many more bytes of the spill that took.
  public long put(StateWriter state, Spill spill) {
    length = state.bytes.size();
    blocks = List.copyOf(state.blocks);
    if (shared || length > room.byteSize()) {
      return take(Arrays.copyOf(state.bytes.toByteArray(), length + length / 4), spill);
    }
    MemorySegment.copy(state.bytes.array(), 0, room, JAVA_BYTE, 0, length);
    room.asSlice(length).fill((byte) 0); // What is gone may have been erased.
    return 0;
  }

  /// Takes new room, and returns its size.
  public long moveTo(Spill spill) {
    return take(room.toArray(JAVA_BYTE), spill);
  }

  private long take(byte[] contents, Spill spill) {
    room = spill.keep(contents);
    shared = false;
    return contents.length;
  }

  /// Leaves it empty. The state's blocks stay where they are in the spill.
  public StateReader takeOut(Spill spill) {
    var bytes = new ByteReader(room.asSlice(0, length).toArray(JAVA_BYTE));
    var kept = new IdentityHashMap<byte[], MemorySegment>(blocks.size());
    List<byte[]> copies = new ArrayList<>(blocks.size());
    for (MemorySegment block : blocks) {
      copies.add(block.toArray(JAVA_BYTE));
      kept.put(copies.getLast(), block);
    }
    length = 0;
    blocks = List.of();
    return new StateReader(
        bytes, copies.iterator(), copy -> kept.computeIfAbsent(copy, spill::keep));
  }

  /// An estimate.
  public long heapBytes() {
    long bytes = 100;
    for (MemorySegment block : blocks) {
      bytes += new Stowed(block).heapBytes();
    }
    return bytes;
  }

  /// Only if it is not empty.
  public void writeTo(StateWriter out) {
    shared = true;
    out.blocks.add(room.asSlice(0, length));
    out.each(blocks, out.blocks::add);
  }

  public static Locker readFrom(StateReader in) {
    var locker = new Locker();
    locker.length = (int) locker.take(in.blocks().next(), in.spill());
    List<MemorySegment> blocks = new ArrayList<>();
    in.each(() -> blocks.add(in.spill().keep(in.blocks().next())));
    locker.blocks = List.copyOf(blocks);
    return locker;
  }
}
