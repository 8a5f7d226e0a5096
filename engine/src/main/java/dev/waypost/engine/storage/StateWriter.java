package dev.waypost.engine.storage;

import dev.waypost.model.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Captured state. Blocks of held positions never change, so they are only referred to, and copied
/// when the `Snapshot` is written out.
public final class StateWriter {
  public final ByteWriter bytes = new ByteWriter();
  public final List<Sealed> blocks = new ArrayList<>();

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
