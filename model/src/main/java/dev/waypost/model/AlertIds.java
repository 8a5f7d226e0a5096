package dev.waypost.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/// The hashes that name episodes and alerts. Each is the start of the SHA-256 of its fields as
/// text, with a line feed after every field, so that `printf '%s\n' ... | sha256sum` gives it too.
public final class AlertIds {
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(AlertIds::sha256);

  private AlertIds() {}

  /// An alert's id: 32 hex digits.
  public static String id(
      String operator, String device, String zone, int revision, String episode, Alert.Type type) {
    return hash(
        operator
            + '\n'
            + device
            + '\n'
            + zone
            + '\n'
            + revision
            + '\n'
            + episode
            + '\n'
            + type.label()
            + '\n',
        16);
  }

  /// An episode's name, 16 hex digits, from the revision and position that opened it.
  public static String episode(
      String operator, String device, String zone, int revision, long epoch, long seq) {
    return hash(
        operator + '\n' + device + '\n' + zone + '\n' + revision + '\n' + epoch + '\n' + seq + '\n',
        8);
  }

  private static String hash(String fields, int bytes) {
    return HexFormat.of().formatHex(SHA_256.get().digest(fields.getBytes(UTF_8)), 0, bytes);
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
