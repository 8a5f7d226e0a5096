package dev.waypost.formats;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.ProxyInputStream;

/// Unpacks gzip to the last byte. The JDK's stream takes whatever it cannot read after a whole
/// member for the end.
public final class Gzip {
  private Gzip() {}

  /// Damage is thrown as a [ZipException].
  public static InputStream open(InputStream packed) throws IOException {
    try {
      var members =
          GzipCompressorInputStream.builder()
              .setInputStream(new BufferedInputStream(packed, 1 << 16))
              .setDecompressConcatenated(true)
              .get();
      return new ProxyInputStream(members) {
        @Override
        protected void handleIOException(IOException e) throws IOException {
          throw damaged(e);
        }
      };
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  private static ZipException damaged(IOException cause) {
    var damaged = new ZipException(cause.getMessage());
    damaged.initCause(cause);
    return damaged;
  }
}
