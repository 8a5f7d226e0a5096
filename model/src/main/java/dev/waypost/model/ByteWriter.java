package dev.waypost.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/// A growing buffer for the project's binary formats: little-endian numbers, LEB128 varints and
/// length-prefixed text. [ByteReader] reads them back. For one thread at a time.
public final class ByteWriter {
  private byte[] bytes;
  private int size;

  public ByteWriter() {
    this(256);
  }

  public ByteWriter(int capacity) {
    bytes = new byte[capacity];
  }

  public ByteWriter u8(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public ByteWriter bool(boolean value) {
    return u8(value ? 1 : 0);
  }

  public ByteWriter i32(int value) {
    reserve(Integer.BYTES);
    LittleEndian.putInt(bytes, size, value);
    size += Integer.BYTES;
    return this;
  }

  public ByteWriter i64(long value) {
    reserve(Long.BYTES);
    LittleEndian.putLong(bytes, size, value);
    size += Long.BYTES;
    return this;
  }

  /// Writes an unsigned varint. A negative value takes ten bytes.
  public ByteWriter varint(long value) {
    reserve(10);
    byte[] to = bytes;
    int at = size;
    long rest = value;
    while ((rest & ~0x7fL) != 0) {
      to[at++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    to[at++] = (byte) rest;
    size = at;
    return this;
  }

  /// Writes a zigzag varint, which is short for small values of either sign.
  public ByteWriter signed(long value) {
    return varint(Varints.zigzag(value));
  }

  /// Writes bytes with no length before them.
  public ByteWriter raw(byte[] from, int offset, int length) {
    reserve(length);
    System.arraycopy(from, offset, bytes, size, length);
    size += length;
    return this;
  }

  public ByteWriter raw(byte[] from) {
    return raw(from, 0, from.length);
  }

  /// Writes a varint length and then the bytes.
  public ByteWriter blob(byte[] from, int offset, int length) {
    return varint(length).raw(from, offset, length);
  }

  public ByteWriter blob(byte[] from) {
    return blob(from, 0, from.length);
  }

  public ByteWriter text(String value) {
    return blob(value.getBytes(UTF_8));
  }

  /// Overwrites four bytes already written, such as a length that was not known then.
  public void patchI32(int offset, int value) {
    LittleEndian.putInt(bytes, offset, value);
  }

  public int size() {
    return size;
  }

  /// Forgets everything after the first `newSize` bytes.
  public void truncate(int newSize) {
    size = newSize;
  }

  /// Takes in what has been put straight into the [#array], in room that was reserved.
  public ByteWriter extendTo(int newSize) {
    size = newSize;
    return this;
  }

  public void clear() {
    size = 0;
  }

  /// The buffer itself, valid up to [#size] and until the next write.
  public byte[] array() {
    return bytes;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  /// Makes room for at least this many more bytes.
  public void reserve(int more) {
    if (more > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, more), bytes.length * 2));
    }
  }
}
