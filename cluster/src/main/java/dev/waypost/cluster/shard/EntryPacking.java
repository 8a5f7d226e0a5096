package dev.waypost.cluster.shard;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.pack.RowPacker;
import dev.waypost.model.pack.RowUnpacker;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/// Packs the rows of the entries that a replica logs, and unpacks those that it applies. An entry
/// of its own is remembered until it comes back, so only followers pay for unpacking.
public final class EntryPacking {
  /// More than an owner has in flight.
  private static final int MOST_REMEMBERED = 8;

  private record Made(byte[] packed, byte[] plain) {}

  private final Queue<Made> remembered = new ArrayDeque<>();
  private final RowUnpacker unpacker = new RowUnpacker();
  private byte[] scratch = new byte[0];

  /// For one owner's thread.
  public final class Packer {
    private final RowPacker packer = new RowPacker();
    private final ByteWriter out = new ByteWriter();

    /// The bytes to log for an encoded entry. They are the same while a member may run release
    /// 0.3.0, and if packing gains nothing.
    public byte[] pack(byte[] plain) {
      var rows = new ByteReader(plain);
      if (Entry.readFrom(rows).rules().isBeforeV4()) {
        return plain;
      }
      out.clear();
      out.raw(plain, 0, rows.position());
      if (!packer.pack(plain, rows.position(), rows.remaining(), out)) {
        return plain;
      }
      byte[] packed = out.toByteArray();
      Entry.markPacked(packed);
      remember(new Made(packed, plain));
      return packed;
    }
  }

  Packer newPacker() {
    return new Packer();
  }

  /// For the thread that applies. The rows are valid until its next call.
  ErasedArrivals.Rows read(ByteBuffer logged) {
    byte[] own = recall(logged);
    ByteReader rows = own == null ? copy(logged) : new ByteReader(own);
    return new ErasedArrivals.Rows(Entry.readFrom(rows, () -> unpacker), rows);
  }

  private ByteReader copy(ByteBuffer logged) {
    int length = logged.remaining();
    if (scratch.length < length) {
      scratch = new byte[length + length / 4];
    }
    logged.get(logged.position(), scratch, 0, length);
    return new ByteReader(scratch, 0, length);
  }

  private synchronized void remember(Made made) {
    if (remembered.size() == MOST_REMEMBERED) {
      remembered.remove();
    }
    remembered.add(made);
  }

  /// Entries come back in order, so those before this one were lost, and are forgotten too.
  private synchronized byte @Nullable [] recall(ByteBuffer logged) {
    while (!remembered.isEmpty() && Entry.isPacked(logged)) {
      Made made = remembered.remove();
      if (ByteBuffer.wrap(made.packed()).equals(logged)) {
        return made.plain();
      }
    }
    return null;
  }
}
