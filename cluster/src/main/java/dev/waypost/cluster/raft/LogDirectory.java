package dev.waypost.cluster.raft;

import dev.waypost.model.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/// Syncs the directory of Ratis's log. Ratis syncs its files but not their names, so a power cut
/// could otherwise take back a new segment, a term or a vote.
final class LogDirectory {
  private final Path directory;
  private volatile @Nullable File syncedSegment;
  private volatile long syncedTerm = -1;

  LogDirectory(Path directory) {
    this.directory = directory;
  }

  void sync() throws IOException {
    DurableFiles.sync(directory);
  }

  void syncTerm(long term) throws IOException {
    if (term != syncedTerm) {
      sync();
      syncedTerm = term;
    }
  }

  /// Syncs if the log has moved on to another segment, which shows as the last one being renamed.
  void syncOpenSegment() throws IOException {
    File known = syncedSegment;
    if (known == null || !known.exists()) {
      sync();
      syncedSegment =
          DurableFiles.list(directory).stream()
              .map(Path::toFile)
              .filter(file -> file.getName().startsWith("log_inprogress_"))
              .findAny()
              .orElse(null);
    }
  }

  /// After a truncation, a new segment may have the name of the old one.
  void forgetOpenSegment() {
    syncedSegment = null;
  }
}
