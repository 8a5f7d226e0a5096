package dev.waypost.cluster.shard;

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

/// Which rows some erasures would have taken, had those rows been in their shards' logs since they
/// came.
public final class ErasedRows {
  private final Erased erased;

  public ErasedRows(Collection<Erasure> orders) {
    erased =
        new Erased(
            orders.stream()
                .map(order -> new Erased.Logged(order, order.orderedMillis() * 1000, 0, Set.of()))
                .toList());
  }

  /// For a row that says when it was logged.
  public boolean has(PositionCursor row) {
    return has(row, row.loggedAtMillis());
  }

  public boolean has(PositionCursor row, long cameMillis) {
    long stated = row.timeMillis() == Position.ABSENT ? row.receivedAtMillis() : row.timeMillis();
    long millis = stated == Position.ABSENT ? cameMillis : stated;
    return erased.of(row.array(), row.offset()).stream()
        .anyMatch(erasure -> erasure.coversRow(row, millis, cameMillis));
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
