package dev.waypost.engine.storage;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.waypost.model.ByteWriter;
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

  private final MemorySegment stored;

  /// Both are 0 if the block is not encrypted.
  private final long keyLow;

  private final long keyHigh;

  private Sealed(MemorySegment stored, long keyLow, long keyHigh) {
    this.stored = stored;
    this.keyLow = keyLow;
    this.keyHigh = keyHigh;
  }

  static Sealed of(byte[] bytes, boolean encrypts, Spill spill) {
    if (!encrypts) {
      return plain(spill.keep(bytes));
    }
    long keyLow = KEYS.nextLong() | 1;
    long keyHigh = KEYS.nextLong();
    return new Sealed(spill.keep(crypt(bytes, keyLow, keyHigh)), keyLow, keyHigh);
  }

  /// For bytes that are on the heap, or that have nothing to hide.
  public static Sealed plain(MemorySegment bytes) {
    return new Sealed(bytes, 0, 0);
  }

  /// @param copy begins with the bytes that were stored
  Sealed movedTo(MemorySegment copy) {
    return new Sealed(copy.asSlice(0, size()), keyLow, keyHigh);
  }

  boolean isPlain() {
    return keyLow == 0;
  }

  public int size() {
    return (int) stored.byteSize();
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
      Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
      cipher.init(Cipher.ENCRYPT_MODE, key, FIRST_COUNT);
      return cipher.doFinal(bytes);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
