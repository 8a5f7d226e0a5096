package dev.waypost.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/// The rule for operator, device and zone ids: 1 to 256 bytes of UTF-8 with no control character.
/// The last part lets [AlertIds] join ids with line feeds.
public final class Ids {
  public static final int MAX_BYTES = 256;
  public static final String DEFAULT_OPERATOR = "default";

  private Ids() {}

  /// Returns the id's bytes. `what` names the kind of id in the refusal.
  public static byte[] encode(String what, String id) {
    byte[] bytes = id.getBytes(UTF_8);
    check(what, bytes, 0, bytes.length);
    return bytes;
  }

  /// Throws [MalformedException] unless the bytes are a valid id.
  public static void check(String what, byte[] bytes, int offset, int length) {
    if (length == 0) {
      throw new MalformedException(what + " is empty");
    }
    if (length > MAX_BYTES) {
      throw new MalformedException(what + " has " + length + " bytes; the limit is " + MAX_BYTES);
    }
    for (int i = offset; i < offset + length; i++) {
      if (bytes[i] < ' ') {
        checkBeyondAscii(what, bytes, offset, length);
        return;
      }
    }
  }

  /// A quick test for the bytes of one or more ids. If it is false, [#check] decides.
  static boolean isPlainAscii(byte[] bytes, int offset, int length) {
    if (length < Long.BYTES) {
      return false;
    }
    int last = offset + length - Long.BYTES;
    long flaws = flaws(bytes, offset) | flaws(bytes, last);
    for (int i = offset + Long.BYTES; i < last; i += Long.BYTES) {
      flaws |= flaws(bytes, i);
    }
    return flaws == 0;
  }

  /// Not 0 if one of eight bytes is beyond ASCII or below a space.
  private static long flaws(byte[] bytes, int offset) {
    long word = LittleEndian.getLong(bytes, offset);
    return (word | (word - 0x2020202020202020L)) & 0x8080808080808080L;
  }

  private static void checkBeyondAscii(String what, byte[] bytes, int offset, int length) {
    String text = new String(bytes, offset, length, UTF_8);
    byte[] again = text.getBytes(UTF_8);
    if (!Arrays.equals(again, 0, again.length, bytes, offset, offset + length)) {
      throw new MalformedException(what + " is not UTF-8");
    }
    if (text.chars().anyMatch(c -> c < ' ')) {
      throw new MalformedException(what + " holds a control character");
    }
  }
}
