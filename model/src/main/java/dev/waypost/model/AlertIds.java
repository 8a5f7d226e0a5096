package dev.waypost.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/// The hashes that name episodes and alerts. Each is the start of the SHA-256 of its fields as
/// text, with a line feed after every field, so that `printf '%s\n' ... | sha256sum` gives it too.
public final class AlertIds {
  private static final ThreadLocal<Fields> FIELDS = ThreadLocal.withInitial(Fields::new);
  private static final int ID_BYTES = 16;

  private AlertIds() {}

  /// An alert's id: 32 hex digits.
  public static String id(
      String operator, String device, String zone, int revision, String episode, Alert.Type type) {
    Fields fields = FIELDS.get().add(operator).add(device).add(zone).add(revision);
    return HexFormat.of().formatHex(fields.add(episode).add(type.label()).hash(), 0, ID_BYTES);
  }

  /// An episode's name, 16 hex digits, from the revision and position that opened it.
  public static String episode(
      String operator, String device, String zone, int revision, long epoch, long seq) {
    return episode(
        FIELDS.get().add(operator).add(device).add(zone).episodeBits(revision, epoch, seq));
  }

  static String episode(long bits) {
    return HexFormat.of().toHexDigits(bits);
  }

  /// The same as a number, from the [DeviceKey] and the zone's id that lie in `bytes`.
  static long episodeBits(
      byte[] bytes, int key, int zone, int zoneLength, int revision, long epoch, long seq) {
    return FIELDS
        .get()
        .add(bytes, key + DeviceKey.HEADER_BYTES, DeviceKey.operatorLength(bytes, key))
        .add(bytes, DeviceKey.deviceOffset(bytes, key), DeviceKey.deviceLength(bytes, key))
        .add(bytes, zone, zoneLength)
        .episodeBits(revision, epoch, seq);
  }

  /// The text of one hash after another.
  private static final class Fields {
    private final MessageDigest digest = sha256();
    private final ByteWriter text = new ByteWriter();
    private final byte[] hash = new byte[digest.getDigestLength()];

    Fields add(byte[] bytes, int offset, int length) {
      text.raw(bytes, offset, length).u8('\n');
      return this;
    }

    Fields add(String field) {
      text.raw(field.getBytes(UTF_8)).u8('\n');
      return this;
    }

    Fields add(long number) {
      if (number < 0) {
        return add(Long.toString(number));
      }
      addDigits(number);
      text.u8('\n');
      return this;
    }

    private void addDigits(long number) {
      if (number >= 10) {
        addDigits(number / 10);
      }
      text.u8('0' + (int) (number % 10));
    }

    long episodeBits(int revision, long epoch, long seq) {
      return Long.reverseBytes(LittleEndian.getLong(add(revision).add(epoch).add(seq).hash(), 0));
    }

    /// It is valid until the next.
    byte[] hash() {
      digest.update(text.array(), 0, text.size());
      text.clear();
      try {
        digest.digest(hash, 0, hash.length);
      } catch (DigestException e) {
        throw new IllegalStateException(e);
      }
      return hash;
    }
  }

  /// A new SHA-256 digest, which every Java platform has.
  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
