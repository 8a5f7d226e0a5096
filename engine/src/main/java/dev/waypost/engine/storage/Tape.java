package dev.waypost.engine.storage;

import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/// [Chunk]s in sheets that a [Spill] has lent, so that a snapshot leaves no garbage. One thread
/// fills it, and then any may write it out.
public final class Tape {
  private record Piece(int length, List<Sealed> blocks) {}

  private final Spill spill;
  private final List<byte[]> sheets = new ArrayList<>();
  private final List<Piece> pieces = new ArrayList<>();
  private long size;
  private boolean released;

  public Tape(Spill spill) {
    this.spill = spill;
  }

  public void add(StateWriter state) {
    int length = state.bytes.size();
    pieces.add(new Piece(length, List.copyOf(state.blocks)));
    for (int done = 0; done < length; ) {
      int at = (int) (size % Spill.SHEET_BYTES);
      if (at == 0) {
        sheets.add(spill.lendSheet());
      }
      int count = Math.min(length - done, Spill.SHEET_BYTES - at);
      System.arraycopy(state.bytes.array(), done, sheets.getLast(), at, count);
      done += count;
      size += count;
    }
  }

  public synchronized void writeTo(DataOutputStream out) throws IOException {
    if (released) {
      throw new IOException("the snapshot has been given up");
    }
    long offset = 0;
    for (Piece piece : pieces) {
      out.writeInt(piece.length);
      for (long end = offset + piece.length; offset < end; ) {
        int at = (int) (offset % Spill.SHEET_BYTES);
        int count = (int) Math.min(end - offset, Spill.SHEET_BYTES - at);
        out.write(sheets.get((int) (offset / Spill.SHEET_BYTES)), at, count);
        offset += count;
      }
      Chunk.writeBlocks(piece.blocks, out);
    }
  }

  /// Gives its sheets back, once nobody is writing it out.
  public synchronized void release() {
    released = true;
    sheets.forEach(spill::takeBack);
    sheets.clear();
  }
}
