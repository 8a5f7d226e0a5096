package dev.waypost.engine.storage;

import dev.waypost.model.ByteReader;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Reads what a [StateWriter] captured.
public record StateReader(ByteReader bytes, Iterator<byte[]> blocks, Spill spill) {

  /// For state that has no blocks.
  public static StateReader of(byte[] bytes) {
    return of(new ByteReader(bytes));
  }

  public static StateReader of(ByteReader bytes) {
    return new StateReader(bytes, Collections.emptyIterator(), Spill.HEAP);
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
