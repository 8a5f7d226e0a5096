package dev.waypost.engine;

import dev.waypost.model.ByteReader;
import java.util.Iterator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Reads what a [StateWriter] captured.
///
/// @param layout the newest rules of the release that wrote it
record StateReader(ByteReader bytes, Iterator<byte[]> blocks, Spill spill, Rules layout) {
  StateReader(ByteReader bytes, Iterator<byte[]> blocks, Spill spill) {
    this(bytes, blocks, spill, Rules.CURRENT);
  }

  /// Whether release 0.1.0 wrote it, so that later fields are not there.
  boolean isV1() {
    return layout.isV1();
  }

  void each(Runnable readOne) {
    for (int left = bytes.count(); left > 0; left--) {
      readOne.run();
    }
  }

  <T> @Nullable T optional(Supplier<T> read) {
    return bytes.bool() ? read.get() : null;
  }
}
