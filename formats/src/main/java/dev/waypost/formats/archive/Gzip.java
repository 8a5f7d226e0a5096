package dev.waypost.formats.archive;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;

/// Unpacks gzip to the last byte: its members, and the padding that may follow each. The JDK's
/// stream takes whatever it cannot read after a whole member for the end.
public final class Gzip extends InputStream {
  private final InputStream packed;
  private InputStream member;

  private Gzip(InputStream file) throws IOException {
    packed = new BufferedInputStream(file, 1 << 16);
    member = new GzipCompressorInputStream(CloseShieldInputStream.wrap(packed));
  }

  /// Damage is thrown as a [ZipException].
  public static InputStream open(InputStream packed) throws IOException {
    try {
      return new Gzip(packed);
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  /// Whether a byte after a packed stream holds nothing: a tape's zero, or a sender's line end.
  public static boolean isPadding(int next) {
    return next == 0 || next == ' ' || next == '\t' || next == '\r' || next == '\n';
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    try {
      int count = member.read(into, offset, length);
      while (count < 0 && skipPadding()) {
        member.close();
        member = new GzipCompressorInputStream(CloseShieldInputStream.wrap(packed));
        count = member.read(into, offset, length);
      }
      return count;
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  /// Returns whether anything follows.
  private boolean skipPadding() throws IOException {
    int next;
    do {
      packed.mark(1);
      next = packed.read();
    } while (isPadding(next));
    packed.reset();
    return next > 0;
  }

  @Override
  public void close() throws IOException {
    try (packed) {
      member.close();
    }
  }

  private static ZipException damaged(IOException cause) {
    var damaged = new ZipException(cause.getMessage());
    damaged.initCause(cause);
    return damaged;
  }
}
