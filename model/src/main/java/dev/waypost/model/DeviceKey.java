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
    return Arrays.equals(
        bytes,
        a + HEADER_BYTES,
        deviceOffset(bytes, a),
        bytes,
        b + HEADER_BYTES,
        deviceOffset(bytes, b));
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
