package dev.waypost.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.security.SecureRandom;
import java.util.Arrays;

/// The bytes that name a device. They open every position row and every alert group.
///
/// ```
/// u8 operator length - 1 | u8 device length - 1 | operator UTF-8 | device UTF-8
/// ```
///
/// The top 16 bits of their XXH3-64 hash are the device's slot.
public final class DeviceKey {
  public static final int HEADER_BYTES = 2;

  private static final Hasher64 XXH3 = Hashing.xxh3_64();
  private static final Hasher64 SECRET = Hashing.komihash5_0(new SecureRandom().nextLong());

  private DeviceKey() {}

  /// Throws [MalformedException] if either id breaks the rule of [Ids].
  public static byte[] of(String operator, String device) {
    byte[] operatorBytes = Ids.encode("operator", operator);
    byte[] deviceBytes = Ids.encode("device", device);
    ByteWriter key = new ByteWriter(HEADER_BYTES + operatorBytes.length + deviceBytes.length);
    write(key, operatorBytes, deviceBytes, 0, deviceBytes.length);
    return key.array();
  }

  /// Writes a key from ids that are known to be valid.
  public static void write(ByteWriter out, byte[] operator, byte[] device, int offset, int length) {
    out.u8(operator.length - 1).u8(length - 1).raw(operator).raw(device, offset, length);
  }

  /// The same, from buffers that each hold one id.
  public static void write(ByteWriter out, ByteWriter operator, ByteWriter device) {
    out.u8(operator.size() - 1).u8(device.size() - 1);
    out.raw(operator.array(), 0, operator.size()).raw(device.array(), 0, device.size());
  }

  /// Passes over the key at the reader's position and returns its length.
  public static int skip(ByteReader in) {
    int length = length(in.array(), in.skip(HEADER_BYTES));
    in.skip(length - HEADER_BYTES);
    return length;
  }

  public static int length(byte[] bytes, int offset) {
    return HEADER_BYTES + operatorLength(bytes, offset) + deviceLength(bytes, offset);
  }

  /// The operator's bytes start [#HEADER_BYTES] after the key's.
  public static int operatorLength(byte[] bytes, int offset) {
    return (bytes[offset] & 0xff) + 1;
  }

  public static int deviceOffset(byte[] bytes, int offset) {
    return offset + HEADER_BYTES + operatorLength(bytes, offset);
  }

  public static int deviceLength(byte[] bytes, int offset) {
    return (bytes[offset + 1] & 0xff) + 1;
  }

  public static String operator(byte[] bytes, int offset) {
    return new String(bytes, offset + HEADER_BYTES, operatorLength(bytes, offset), UTF_8);
  }

  public static String device(byte[] bytes, int offset) {
    return new String(bytes, deviceOffset(bytes, offset), deviceLength(bytes, offset), UTF_8);
  }

  /// Whether the key belongs to the operator with these bytes.
  public static boolean hasOperator(byte[] bytes, int offset, byte[] operator) {
    int from = offset + HEADER_BYTES;
    return Arrays.equals(bytes, from, deviceOffset(bytes, offset), operator, 0, operator.length);
  }

  /// Whether the keys at two offsets belong to one operator.
  public static boolean sameOperator(byte[] bytes, int a, int b) {
    return sameOperator(bytes, a, bytes, b);
  }

  public static boolean sameOperator(byte[] one, int a, byte[] other, int b) {
    return Arrays.equals(
        one,
        a + HEADER_BYTES,
        deviceOffset(one, a),
        other,
        b + HEADER_BYTES,
        deviceOffset(other, b));
  }

  /// Whether two rows are of one device.
  public static boolean same(byte[] one, int a, byte[] other, int b) {
    int length = length(one, a);
    if (length < Long.BYTES || length > 2 * Long.BYTES) {
      return Arrays.equals(one, a, a + length, other, b, b + length(other, b));
    }
    int last = length - Long.BYTES;
    return LittleEndian.getLong(one, a) == LittleEndian.getLong(other, b)
        && LittleEndian.getLong(one, a + last) == LittleEndian.getLong(other, b + last);
  }

  /// A number that stands for the key's operator in memory, like a [#tableHash]. A name of up to
  /// eight bytes is its own number, since none holds a zero.
  public static long operatorCode(byte[] bytes, int offset) {
    return code(bytes, offset + HEADER_BYTES, operatorLength(bytes, offset));
  }

  public static long operatorCode(String operator) {
    byte[] name = operator.getBytes(UTF_8);
    return code(name, 0, name.length);
  }

  private static long code(byte[] bytes, int from, int length) {
    if (length > Long.BYTES) {
      return SECRET.hashBytesToLong(bytes, from, length);
    }
    long word =
        from + Long.BYTES <= bytes.length
            ? LittleEndian.getLong(bytes, from)
            : LittleEndian.getLong(Arrays.copyOfRange(bytes, from, from + Long.BYTES), 0);
    return word & (-1L >>> (Long.SIZE - Byte.SIZE * length));
  }

  public static long hash(byte[] bytes, int offset) {
    return XXH3.hashBytesToLong(bytes, offset, length(bytes, offset));
  }

  /// A hash for tables in memory. It differs from process to process, so that no one can choose ids
  /// that collide, and must never reach anything that is stored or compared.
  public static long tableHash(byte[] bytes, int offset) {
    return SECRET.hashBytesToLong(bytes, offset, length(bytes, offset));
  }

  public static int slot(long hash) {
    return (int) (hash >>> 48);
  }

  public static int slot(String operator, String device) {
    return slot(hash(of(operator, device), 0));
  }
}
