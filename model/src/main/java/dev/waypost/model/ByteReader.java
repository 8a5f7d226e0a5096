package dev.waypost.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/// Reads what [ByteWriter] wrote. Every read is checked against the limit and throws
/// [MalformedException] past it, so it is safe on untrusted bytes.
public final class ByteReader {
  private byte[] bytes;
  private int position;
  private int limit;

  public ByteReader() {
    this(new byte[0]);
  }

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    position = offset;
    limit = offset + length;
  }

  /// Starts again on other bytes.
  public ByteReader wrap(byte[] other, int offset, int length) {
    bytes = other;
    position = offset;
    limit = offset + length;
    return this;
  }

  public int u8() {
    return bytes[skip(1)] & 0xff;
  }

  public boolean bool() {
    return u8() != 0;
  }

  public int i32() {
    return LittleEndian.getInt(bytes, skip(Integer.BYTES));
  }

  public long i64() {
    return LittleEndian.getLong(bytes, skip(Long.BYTES));
  }

  /// Takes a number of up to eight bytes in one read, with no branch on its length.
  public long varint() {
    int at = position;
    if (limit - at >= Long.BYTES) {
      long word = LittleEndian.getLong(bytes, at);
      int length = Varints.lengthIn(word);
      if (length <= Long.BYTES) {
        position = at + length;
        return Varints.valueIn(word);
      }
    }
    return varintByBytes();
  }

  private long varintByBytes() {
    byte[] from = bytes;
    int at = position;
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && at < limit; shift += 7) {
      byte next = from[at++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        position = at;
        return value;
      }
    }
    throw new MalformedException("a number is cut short or too long");
  }

  /// Reads a varint that must fit a non-negative `int`.
  public int count() {
    long value = varint();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedException("a count is out of range: " + value);
    }
    return (int) value;
  }

  /// Reads a [#count] if `present` is 1, and gives -1 if it is 0. One of up to two bytes takes no
  /// branch on that, for fields that some rows have and others lack.
  int countIf(int present) {
    int at = position;
    if (limit - at >= Integer.BYTES) {
      int word = LittleEndian.getInt(bytes, at) & -present;
      if ((word & 0x8080) != 0x8080) {
        int more = word >>> 7 & 1;
        position = at + present + more;
        return (word & 0x7f) | (word >>> 1 & 0x3f80 & -more) | (present - 1);
      }
    }
    return present == 0 ? -1 : count();
  }

  public long signed() {
    return Varints.unzigzag(varint());
  }

  public byte[] raw(int length) {
    int start = skip(length);
    return Arrays.copyOfRange(bytes, start, start + length);
  }

  public byte[] blob() {
    return raw(count());
  }

  public String text() {
    int length = count();
    return new String(bytes, skip(length), length, UTF_8);
  }

  /// Passes over `length` bytes and returns the offset of the first in [#array].
  public int skip(int length) {
    int start = position;
    if (length < 0 || length > limit - start) {
      throw new MalformedException("the data is cut short");
    }
    position = start + length;
    return start;
  }

  public byte[] array() {
    return bytes;
  }

  public int position() {
    return position;
  }

  public void position(int offset) {
    position = offset;
  }

  public int remaining() {
    return limit - position;
  }

  public boolean hasMore() {
    return position < limit;
  }
}
