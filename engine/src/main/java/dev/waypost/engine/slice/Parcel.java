package dev.waypost.engine.slice;

import dev.waypost.engine.ShardEngine;
import dev.waypost.engine.storage.Sealed;
import dev.waypost.engine.storage.Spill;
import dev.waypost.model.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.List;

/// The saved state of one slice, which any threads can load. What is too much for the heap lies in
/// a [Spill].
///
/// ```
/// parcel: (i32 length, bytes)* | i32 0
/// ```
final class Parcel {
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int MOST_ON_HEAP = 32 << 20;

  private interface Blocks {
    void add(byte[] bytes, int length) throws IOException;
  }

  private final Spill spill;
  private final List<Sealed> blocks = new ArrayList<>();
  private long size;

  private Parcel(Spill spill) {
    this.spill = spill;
  }

  static Parcel of(ShardEngine.Saved state, Spill spill) throws IOException {
    var parcel = new Parcel(spill);
    cut(state, (bytes, length) -> parcel.add(Arrays.copyOf(bytes, length)));
    return parcel;
  }

  private void add(byte[] block) {
    size += block.length;
    blocks.add((size <= MOST_ON_HEAP ? Spill.HEAP : spill).seal(block));
  }

  static void write(ShardEngine.Saved state, DataOutputStream out) throws IOException {
    cut(
        state,
        (bytes, length) -> {
          out.writeInt(length);
          out.write(bytes, 0, length);
        });
    out.writeInt(0);
  }

  private static void cut(ShardEngine.Saved state, Blocks blocks) throws IOException {
    var cutter = new Cutter(blocks);
    state.writeTo(cutter);
    cutter.endBlock();
  }

  /// All blocks but the last are full, so equal states give equal bytes however they are written.
  private static final class Cutter extends OutputStream {
    private final Blocks blocks;
    private final byte[] block = new byte[BLOCK_BYTES];
    private int used;

    Cutter(Blocks blocks) {
      this.blocks = blocks;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int done = 0; done < length; ) {
        int more = Math.min(length - done, BLOCK_BYTES - used);
        System.arraycopy(bytes, offset + done, block, used, more);
        done += more;
        used += more;
        if (used == BLOCK_BYTES) {
          endBlock();
        }
      }
    }

    void endBlock() throws IOException {
      if (used > 0) {
        blocks.add(block, used);
        used = 0;
      }
    }
  }

  static Parcel read(DataInputStream in, Spill spill) throws IOException {
    var parcel = new Parcel(spill);
    for (int length = nextLength(in); length > 0; length = nextLength(in)) {
      byte[] block = new byte[length];
      in.readFully(block);
      parcel.add(block);
    }
    return parcel;
  }

  static void skip(DataInputStream in) throws IOException {
    for (int length = nextLength(in); length > 0; length = nextLength(in)) {
      in.skipNBytes(length);
    }
  }

  private static int nextLength(DataInputStream in) throws IOException {
    int length = in.readInt();
    if (length < 0 || length > BLOCK_BYTES) {
      throw new MalformedException("a slice's state has a block of " + length + " bytes");
    }
    return length;
  }

  @SuppressWarnings("JdkObsolete") // SequenceInputStream takes nothing else.
  InputStream open() {
    Iterator<Sealed> left = blocks.iterator();
    return new SequenceInputStream(
        new Enumeration<InputStream>() {
          @Override
          public boolean hasMoreElements() {
            return left.hasNext();
          }

          @Override
          public InputStream nextElement() {
            return new ByteArrayInputStream(left.next().open());
          }
        });
  }
}
