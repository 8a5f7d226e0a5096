package dev.waypost.legacy.frozen.storage;

import dev.waypost.legacy.frozen.tick.Rules;
import dev.waypost.model.ByteReader;
import java.util.Iterator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Reads what a [StateWriter] captured.
///
/// @param layout see [StateWriter#layout]
public record StateReader(ByteReader bytes, Iterator<byte[]> blocks, Spill spill, Rules layout) {
  public StateReader(ByteReader bytes, Iterator<byte[]> blocks, Spill spill) {
    this(bytes, blocks, spill, Rules.CURRENT);
  }

  /// Whether release 0.1.0 wrote it, so that later fields are not there.
  public boolean isV1() {
    return layout.isV1();
  }

  /// Whether it is laid out for release 0.2.0 or an earlier one.
  public boolean isBeforeV3() {
    return layout.isBeforeV3();
  }

  public void each(Runnable readOne) {
    for (int left = bytes.count(); left > 0; left--) {
      readOne.run();
    }
  }

  public <T> @Nullable T optional(Supplier<T> read) {
    return bytes.bool() ? read.get() : null;
  }
}
