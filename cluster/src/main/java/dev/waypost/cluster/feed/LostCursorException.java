package dev.waypost.cluster.feed;

/// A cursor lies beyond what a restore brought back, so its reader may hold what is now gone.
public final class LostCursorException extends RuntimeException {
  private final String backupTakenAt;
  private final String resumeCursor;

  LostCursorException(String backupTakenAt, FeedCursor atEndOfBackup) {
    super(
        "this cluster was restored from the backup taken at %s, and this cursor lies beyond it: what was read since then may be gone"
            .formatted(backupTakenAt));
    this.backupTakenAt = backupTakenAt;
    resumeCursor = atEndOfBackup.toString();
  }

  public String backupTakenAt() {
    return backupTakenAt;
  }

  /// A cursor that skips nothing which has been logged since the restore.
  public String resumeCursor() {
    return resumeCursor;
  }
}
