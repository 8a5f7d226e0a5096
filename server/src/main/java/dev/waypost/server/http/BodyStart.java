package dev.waypost.server.http;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/// The beginning of a body, and what it tells of the whole.
///
/// @param text unpacked, and cut off anywhere
/// @param wholeBytes the likely size of the whole body, unpacked
/// @param isAll whether the text is the whole body
public record BodyStart(byte[] text, int wholeBytes, boolean isAll) {
  /// So much of a body is read before it has its turn.
  static final int BYTES = 16 << 10;

  private static final int MAX_TEXT_BYTES = 64 << 10;
  private static final int CHUNK_BYTES = 512;

  /// `bodyBytes` is the size of the whole body as it is sent, and `ended` whether all has come.
  static BodyStart of(byte[] start, @Nullable String encoding, long bodyBytes, boolean ended) {
    if (!Compression.isPacked(start, encoding)) {
      return new BodyStart(start, (int) bodyBytes, ended);
    }
    var packed = new ByteArrayInputStream(start);
    byte[] text = new byte[MAX_TEXT_BYTES];
    int size = 0;
    try (Inflater inflater = Compression.inflater(start);
        InputStream in = Compression.unpacking(start, packed, inflater, CHUNK_BYTES)) {
      for (int count = 0; count >= 0 && size + count < text.length; ) {
        size += count;
        count = in.read(text, size, Math.min(CHUNK_BYTES, text.length - size));
      }
    } catch (IOException _) {
      // The head has ended. Any damage is reported when the whole is unpacked.
    }
    long unpackedBytes = bodyBytes * size / Math.max(1, start.length - packed.available());
    return new BodyStart(
        Arrays.copyOf(text, size),
        Math.clamp(unpackedBytes, (int) bodyBytes, BodyReceiver.MAX_BYTES),
        ended && size < MAX_TEXT_BYTES - CHUNK_BYTES);
  }
}
