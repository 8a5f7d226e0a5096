package dev.waypost.cluster.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import javax.crypto.KDF;
import javax.crypto.spec.HKDFParameterSpec;

/// The one secret that a cluster's nodes share. Their TLS key and the admin key derive from it, so
/// a new node needs nothing else.
public final class JoinSecret {
  /// Anyone who reaches a peer port sees the derived public key and can test guesses against it.
  private static final int MIN_LENGTH = 20;

  private static final String ADMIN_PREFIX = "wp_admin_";

  private final String text;
  private final boolean isNew;

  /// Ignores white space at either end, such as the newline that ends a file.
  public JoinSecret(String text) {
    this(text, false);
  }

  private JoinSecret(String text, boolean isNew) {
    this.isNew = isNew;
    this.text = text.strip();
    if (this.text.length() < MIN_LENGTH) {
      throw new IllegalArgumentException(
          "the join secret needs at least %d characters, and has %d; make one with: openssl rand -hex 32"
              .formatted(MIN_LENGTH, this.text.length()));
    }
  }

  public static JoinSecret random() {
    byte[] bytes = new byte[32];
    new SecureRandom().nextBytes(bytes);
    return new JoinSecret(HexFormat.of().formatHex(bytes), true);
  }

  /// Whether it was made up in this process, so that no earlier cluster can have it.
  public boolean isNew() {
    return isNew;
  }

  public String text() {
    return text;
  }

  /// A new cluster's admin key.
  public String adminKey() {
    return adminKey(0);
  }

  /// One of a series of admin keys, which sort by `serial`. None reveals another or the secret.
  public String adminKey(long serial) {
    HexFormat hex = HexFormat.of();
    return ADMIN_PREFIX
        + hex.toHexDigits(serial)
        + hex.formatHex(derive("admin key " + serial, 20));
  }

  /// The serial of one of this secret's admin keys, or -1 for any other text.
  public long serialOf(String adminKey) {
    if (!adminKey.matches(ADMIN_PREFIX + "[0-9a-f]{56}")) {
      return -1;
    }
    long serial =
        HexFormat.fromHexDigitsToLong(adminKey, ADMIN_PREFIX.length(), ADMIN_PREFIX.length() + 16);
    return MessageDigest.isEqual(adminKey.getBytes(UTF_8), adminKey(serial).getBytes(UTF_8))
        ? serial
        : -1;
  }

  /// Key material for one purpose, the same on every node.
  public byte[] derive(String purpose, int lengthBytes) {
    try {
      return KDF.getInstance("HKDF-SHA256")
          .deriveData(
              HKDFParameterSpec.ofExtract()
                  .addIKM(text.getBytes(UTF_8))
                  .thenExpand(("waypost 1 " + purpose).getBytes(UTF_8), lengthBytes));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
