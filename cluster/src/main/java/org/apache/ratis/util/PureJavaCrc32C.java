package org.apache.ratis.util;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/// Replaces Ratis's class of this name, which works the same sum out from tables. The processor's
/// instruction is about twenty times as fast, and a start checks every entry of every log.
public final class PureJavaCrc32C implements Checksum {
  private final CRC32C sum = new CRC32C();

  @Override
  public long getValue() {
    return sum.getValue();
  }

  @Override
  public void reset() {
    sum.reset();
  }

  @Override
  public void update(int value) {
    sum.update(value);
  }

  @Override
  public void update(byte[] bytes, int offset, int length) {
    sum.update(bytes, offset, length);
  }

  /// As in Ratis, the buffer's position stays.
  @Override
  public void update(ByteBuffer bytes) {
    sum.update(bytes.duplicate());
  }
}
