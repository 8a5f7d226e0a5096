package dev.waypost.cluster.rescue;

import dev.waypost.cluster.shard.DroppedRows;
import dev.waypost.model.Erasure;
import dev.waypost.model.Position;
import dev.waypost.model.PositionCursor;
import dev.waypost.store.Erased;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Set;

/// Which dropped rows some erasures would have taken, had those rows stayed in their logs.
public final class ErasedRows {
  private final Erased erased;

  public ErasedRows(Collection<Erasure> orders) {
    erased =
        new Erased(
            orders.stream()
                .map(order -> new Erased.Logged(order, order.orderedMillis() * 1000, 0, Set.of()))
                .toList());
  }

  boolean has(PositionCursor row) {
    long millis = row.timeMillis() == Position.ABSENT ? row.receivedAtMillis() : row.timeMillis();
    return erased.of(row.array(), row.offset()).stream()
        .map(Erased.Logged::order)
        .filter(order -> order.overlaps(millis, millis))
        .anyMatch(order -> Math.min(millis, row.loggedAtMillis()) < order.orderedMillis());
  }

  /// A dropped checkpoint counts unread, since it has a shard's whole history.
  public boolean mayBeIn(DroppedRows dropped) throws IOException {
    try {
      for (Path file : dropped.files()) {
        if (Files.isDirectory(file) || !DroppedRows.read(file).with(this::has).isEmpty()) {
          return true;
        }
      }
      return false;
    } catch (NoSuchFileException _) {
      return mayBeIn(dropped);
    }
  }
}
