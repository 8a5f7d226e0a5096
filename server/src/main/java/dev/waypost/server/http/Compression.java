package dev.waypost.server.http;

import dev.waypost.formats.archive.Gzip;
import dev.waypost.server.problem.Problem;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/// Compressed bodies. Gzip is known by its content, and deflate by `Content-Encoding`.
final class Compression {
  private static final int CHUNK_BYTES = 64 << 10;

  /// Other values, such as the `utf-8` that some senders put there, do not mean compression.
  private static final Pattern UNSUPPORTED =
      Pattern.compile("\\b(br|zstd|compress|lz4|snappy|bzip2|xz)\\b", Pattern.CASE_INSENSITIVE);

  private Compression() {}

  static boolean isPacked(byte[] body, @Nullable String encoding) {
    return isGzip(body) || (isDeflate(encoding) && body.length > 0);
  }

  /// Stops one byte after `maxBytes`, so that the caller can tell a body that is too large.
  static byte[] unpack(byte[] body, @Nullable String encoding, int maxBytes) {
    requireSupported(encoding);
    if (!isPacked(body, encoding)) {
      return body;
    }
    try (InputStream in = open(body, new ByteArrayInputStream(body), encoding)) {
      byte[] unpacked = in.readNBytes(maxBytes + 1);
      if (isGzip(unpacked)) {
        throw Problem.badRequest("the body is compressed twice");
      }
      return unpacked;
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  /// Unpacks, if need be, the whole of a body that begins with `start`.
  static InputStream open(byte[] start, InputStream body, @Nullable String encoding)
      throws IOException {
    requireSupported(encoding);
    if (!isPacked(start, encoding)) {
      return body;
    }
    return isGzip(start) ? Gzip.open(body) : new Deflated(body, inflater(start));
  }

  static Problem damaged(IOException cause) {
    return Problem.badRequest("the compressed body is damaged or cut short: " + cause.getMessage());
  }

  private static void requireSupported(@Nullable String encoding) {
    if (encoding != null && UNSUPPORTED.matcher(encoding).find()) {
      throw new Problem(415, "Content-Encoding must be gzip or deflate");
    }
  }

  static Inflater inflater(byte[] body) {
    return new Inflater(!hasZlibHeader(body));
  }

  /// For a look at the start of a body that [#isPacked], which `packed` reads. It may miss damage.
  static InputStream unpacking(byte[] body, InputStream packed, Inflater inflater, int chunkBytes)
      throws IOException {
    return isGzip(body)
        ? new GZIPInputStream(packed, chunkBytes)
        : new InflaterInputStream(packed, inflater, chunkBytes);
  }

  private static boolean isGzip(byte[] bytes) {
    return bytes.length > 2 && bytes[0] == 0x1f && bytes[1] == (byte) 0x8b;
  }

  private static boolean isDeflate(@Nullable String encoding) {
    return encoding != null && encoding.toLowerCase(Locale.ROOT).contains("deflate");
  }

  /// RFC 9110 asks for one, and notes that some senders leave it out.
  private static boolean hasZlibHeader(byte[] bytes) {
    return bytes.length > 2
        && (bytes[0] & 0x0f) == 8
        && (((bytes[0] & 0xff) << 8) | (bytes[1] & 0xff)) % 31 == 0;
  }

  private static final class Deflated extends InflaterInputStream {
    private boolean ended;

    Deflated(InputStream packed, Inflater inflater) {
      super(packed, inflater, CHUNK_BYTES);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int count = super.read(into, offset, length);
      if (inf.finished() && !ended) {
        requirePadding(len - inf.getRemaining(), len);
        for (int more = in.read(buf); more >= 0; more = in.read(buf)) {
          requirePadding(0, more);
        }
        ended = true;
      }
      return count;
    }

    private void requirePadding(int from, int to) throws ZipException {
      for (int i = from; i < to; i++) {
        if (!Gzip.isPadding(buf[i])) {
          throw new ZipException("there is more after its end");
        }
      }
    }

    @Override
    public void close() throws IOException {
      try (var _ = inf) {
        super.close();
      }
    }
  }
}
