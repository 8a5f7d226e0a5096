package dev.waypost.engine.storage;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.waypost.model.ByteReader;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/// Room in a [Spill] for state that is put away and taken out again and again. Unlike [Stowed], it
/// writes over what it had, unless a snapshot may be reading that.
public final class Locker {
  private static final Sealed NOTHING = Sealed.plain(MemorySegment.NULL);

  private MemorySegment room = MemorySegment.NULL;
  private Sealed contents = NOTHING;
  private List<Sealed> blocks = List.of();
  private boolean shared;

  public boolean isEmpty() {
    return contents.size() == 0;
  }

  /// Returns how many more bytes of the spill that took.
  public long put(StateWriter state, Spill spill) {
    int length = state.bytes.size();
    blocks = List.copyOf(state.blocks);
    long takenBytes =
        shared || length > room.byteSize() ? take(new byte[length + length / 4], spill) : 0;
    overwrite(state.bytes.toByteArray(), spill);
    return takenBytes;
  }

  private void overwrite(byte[] bytes, Spill spill) {
    contents =
        Sealed.of(
            bytes,
            spill.outlivesErasures(),
            block -> room.asSlice(0, block.length).copyFrom(MemorySegment.ofArray(block)));
  }

  /// Takes new room, and returns its size.
  public long moveTo(Spill spill) {
    long takenBytes = take(room.toArray(JAVA_BYTE), spill);
    contents = contents.movedTo(room);
    return takenBytes;
  }

  private long take(byte[] bytes, Spill spill) {
    room = spill.keep(bytes);
    shared = false;
    return bytes.length;
  }

  /// Leaves it empty. The state's blocks stay where they are in the spill.
  public StateReader takeOut(Spill spill) {
    var bytes = new ByteReader(contents.open());
    var kept = new IdentityHashMap<Object, Sealed>(blocks.size());
    List<byte[]> copies = new ArrayList<>(blocks.size());
    for (Sealed block : blocks) {
      copies.add(block.open());
      kept.put(copies.getLast(), block);
    }
    contents = NOTHING;
    blocks = List.of();
    return new StateReader(bytes, copies.iterator(), new Reusing(spill, kept));
  }

  /// @param kept the blocks that are in the spill already, by the identity of their copies
  private record Reusing(Spill spill, Map<Object, Sealed> kept) implements Spill {
    @Override
    public MemorySegment keep(byte[] block) {
      Sealed same = kept.get(block);
      return same != null && same.isPlain() ? same.view() : spill.keep(block);
    }

    @Override
    public Sealed seal(byte[] block) {
      return kept.computeIfAbsent(block, _ -> spill.seal(block));
    }
  }

  /// An estimate.
  public long heapBytes() {
    long bytes = 100;
    for (Sealed block : blocks) {
      bytes += new Stowed(block).heapBytes();
    }
    return bytes;
  }

  /// Only if it is not empty.
  public void writeTo(StateWriter out) {
    shared = true;
    write(contents, blocks, out);
  }

  /// Writes some state as a locker that held it would.
  public static void writeAsPut(StateWriter state, StateWriter out) {
    write(Spill.HEAP.seal(state.bytes.toByteArray()), state.blocks, out);
  }

  private static void write(Sealed contents, List<Sealed> blocks, StateWriter out) {
    out.blocks.add(contents);
    out.each(blocks, out.blocks::add);
  }

  public static Locker readFrom(StateReader in) {
    var locker = new Locker();
    byte[] bytes = in.blocks().next();
    locker.take(new byte[bytes.length], in.spill());
    locker.overwrite(bytes, in.spill());
    List<Sealed> blocks = new ArrayList<>();
    in.each(() -> blocks.add(in.spill().seal(in.blocks().next())));
    locker.blocks = List.copyOf(blocks);
    return locker;
  }
}
