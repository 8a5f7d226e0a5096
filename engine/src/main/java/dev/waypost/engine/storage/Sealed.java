package dev.waypost.engine.storage;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.waypost.model.ByteWriter;
import dev.waypost.model.Checksums;
import dev.waypost.model.LittleEndian;
import java.lang.foreign.MemorySegment;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/// A block with places or devices' ids in it. Snapshots share blocks, so an erasure cannot
/// overwrite one. In a [Spill] each is therefore encrypted, with a key that only this object has.
public final class Sealed {
  private static final SecureRandom KEYS = new SecureRandom();

  /// No key is used for two blocks.
  private static final IvParameterSpec FIRST_COUNT = new IvParameterSpec(new byte[16]);

  /// Finding a cipher takes many times as long as a block does.
  private static final ThreadLocal<Cipher> CIPHERS = ThreadLocal.withInitial(Sealed::newCipher);

  /// What a thread's cipher is left with, so that it keeps no block's key.
  private static final SecretKeySpec NO_KEY = new SecretKeySpec(new byte[16], "AES");

  private final MemorySegment stored;

  /// Of its bytes as they were given, if they are encrypted.
  private final int checksum;

  /// Both are 0 if the block is not encrypted.
  private final long keyLow;

  private final long keyHigh;

  private Sealed(MemorySegment stored, long keyLow, long keyHigh, int checksum) {
    this.stored = stored;
    this.checksum = checksum;
    this.keyLow = keyLow;
    this.keyHigh = keyHigh;
  }

  static Sealed of(byte[] bytes, boolean encrypts, Spill spill) {
    if (!encrypts) {
      return plain(spill.keep(bytes));
    }
    byte[] key = new byte[2 * Long.BYTES];
    KEYS.nextBytes(key);
    long keyLow = LittleEndian.getLong(key, 0) | 1;
    long keyHigh = LittleEndian.getLong(key, Long.BYTES);
    int checksum = Checksums.of(bytes, 0, bytes.length);
    return new Sealed(spill.keep(crypt(bytes, keyLow, keyHigh)), keyLow, keyHigh, checksum);
  }

  /// For bytes that are on the heap, or that have nothing to hide.
  public static Sealed plain(MemorySegment bytes) {
    return new Sealed(bytes, 0, 0, 0);
  }

  /// @param copy begins with the bytes that were stored
  Sealed movedTo(MemorySegment copy) {
    return new Sealed(copy.asSlice(0, size()), keyLow, keyHigh, checksum);
  }

  boolean isPlain() {
    return keyLow == 0;
  }

  public int size() {
    return (int) stored.byteSize();
  }

  /// That of what [#open] gives.
  public int checksum() {
    return isPlain() ? Checksums.of(stored.asByteBuffer()) : checksum;
  }

  public byte[] open() {
    byte[] bytes = stored.toArray(JAVA_BYTE);
    return isPlain() ? bytes : crypt(bytes, keyLow, keyHigh);
  }

  /// The same, with no copy of a plain block.
  MemorySegment view() {
    return isPlain() ? stored : MemorySegment.ofArray(open());
  }

  /// It is its own inverse.
  private static byte[] crypt(byte[] bytes, long keyLow, long keyHigh) {
    var key = new SecretKeySpec(new ByteWriter(16).i64(keyLow).i64(keyHigh).toByteArray(), "AES");
    try {
      Cipher cipher = CIPHERS.get();
      cipher.init(Cipher.ENCRYPT_MODE, key, FIRST_COUNT);
      byte[] crypted = cipher.doFinal(bytes);
      cipher.init(Cipher.ENCRYPT_MODE, NO_KEY, FIRST_COUNT);
      return crypted;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Cipher newCipher() {
    try {
      return Cipher.getInstance("AES/CTR/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
