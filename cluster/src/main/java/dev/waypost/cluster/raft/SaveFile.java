package dev.waypost.cluster.raft;

import dev.waypost.cluster.raft.CheckpointFile.Header;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A replica's save: a [CheckpointFile] of a later entry than its checkpoint, which only shortens a
/// replay. It is never sent, and no log is trimmed for it, so nothing is lost with it.
///
/// It goes before the checkpoint is replaced. So whatever an erasure has taken out of the
/// checkpoint is in no save either.
final class SaveFile {
  private static final Logger LOG = LoggerFactory.getLogger(SaveFile.class);

  private final Path file;
  private final Machine machine;
  private volatile @Nullable Header header;
  private volatile CompletableFuture<Void> writing = CompletableFuture.completedFuture(null);

  /// Shows the machine, which has been restored, any save that an earlier run has left.
  SaveFile(ReplicaFolder folder, Machine machine, @Nullable Header checkpoint) throws IOException {
    file = folder.save();
    this.machine = machine;
    DurableFiles.deleteTree(DurableFiles.draftOf(file));
    if (!Files.exists(file)) {
      return;
    }
    try (var state = CheckpointFile.openState(file)) {
      Header found = CheckpointFile.headerOf(file);
      if (checkpoint != null && found.last().compareTo(checkpoint.last()) > 0) {
        header = machine.onSaveFound(state) ? found : null;
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("{} cannot be read, so more of the log will be replayed: {}", file, e.toString());
    }
    if (header == null) {
      delete();
    }
  }

  Path path() {
    return file;
  }

  /// Null if there is none.
  @Nullable Header header() {
    return header;
  }

  boolean isBeingWritten() {
    return !writing.isDone();
  }

  /// For when no checkpoint or save is being written. A failure leaves the last save, and is only
  /// logged.
  void startWriting(Header next, Machine.Capture capture, Executor thread) {
    writing = CompletableFuture.runAsync(() -> write(next, capture), thread);
  }

  void awaitWritten() {
    writing.handle((_, _) -> null).join();
  }

  private void write(Header next, Machine.Capture capture) {
    try {
      CheckpointFile.write(file, next, capture);
      header = next;
      capture.saved();
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not write {}: {}", file, e.toString());
    }
  }

  /// Also one that is being written.
  void delete() throws IOException {
    awaitWritten();
    header = null;
    machine.onSaveGone();
    DurableFiles.deleteTree(file);
  }
}
