package dev.waypost.model;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/// The CRC-32C that guards every file and token.
public final class Checksums {
  private Checksums() {}

  public static int of(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  /// Of what remains in the parts, one after the other. It consumes them.
  public static int of(ByteBuffer... parts) {
    CRC32C crc = new CRC32C();
    for (ByteBuffer part : parts) {
      crc.update(part);
    }
    return (int) crc.getValue();
  }

  /// Of the rest of the stream, which stays open.
  public static int of(InputStream in) throws IOException {
    CheckedInputStream checked = new CheckedInputStream(in, new CRC32C());
    checked.transferTo(OutputStream.nullOutputStream());
    return (int) checked.getChecksum().getValue();
  }

  /// Appends the checksum of all that has been written.
  public static ByteWriter seal(ByteWriter out) {
    return out.i32(of(out.array(), 0, out.size()));
  }

  /// Whether the bytes end as [#seal] leaves them, with some content before.
  public static boolean isSealed(byte[] bytes) {
    int end = bytes.length - Integer.BYTES;
    return end > 0 && LittleEndian.getInt(bytes, end) == of(bytes, 0, end);
  }
}
