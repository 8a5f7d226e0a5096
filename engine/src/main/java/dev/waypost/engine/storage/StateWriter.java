package dev.waypost.engine.storage;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Captured state. Blocks of held positions never change, so they are only referred to, and copied
/// when the `Snapshot` is written out.
public final class StateWriter {
  public final ByteWriter bytes = new ByteWriter();
  public final List<Sealed> blocks = new ArrayList<>();

  /// Whether equal state must give equal bytes. Otherwise it gives those of release 0.5.0.
  public final boolean isCanonical;

  public StateWriter() {
    this(false);
  }

  public StateWriter(boolean isCanonical) {
    this.isCanonical = isCanonical;
  }

  public static StateWriter canonical() {
    return new StateWriter(true);
  }

  /// Reads what has been written, until the next change. Each block is opened as it is taken.
  public StateReader open(Spill spill) {
    return new StateReader(
        new ByteReader(bytes.array(), 0, bytes.size()),
        blocks.stream().map(Sealed::open).iterator(),
        spill);
  }

  public void clear() {
    bytes.clear();
    blocks.clear();
  }

  /// For items whose own order may differ between replicas.
  public <T> void eachUnordered(Collection<T> items, Comparator<T> order, Consumer<T> write) {
    each(isCanonical && items.size() > 1 ? items.stream().sorted(order).toList() : items, write);
  }

  public <T> void each(Collection<T> items, Consumer<T> write) {
    int count = items.size();
    bytes.varint(count);
    if (count > 0) {
      items.forEach(write);
    }
  }

  public <T> void optional(@Nullable T item, Consumer<T> write) {
    bytes.bool(item != null);
    if (item != null) {
      write.accept(item);
    }
  }
}
