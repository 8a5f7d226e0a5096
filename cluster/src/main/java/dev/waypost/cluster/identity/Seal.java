package dev.waypost.cluster.identity;

import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/// The inode of an empty folder, and when it was made. No copying tool can set either, so a state
/// whose seal is broken is a copy or was restored. Each generation has a new seal, so restoring
/// only the files that differ breaks it too. It is a folder because a file could outlive its
/// generation in a backup of hard links.
///
/// A new owner or mode moves the change time and not the time of birth. Where the file system keeps
/// no such time, that cannot be told from a copy which got the same inode.
record Seal(String name, long inode, long changedNanos) {
  static final String PREFIX = "seal-";

  /// Between a birth and the first change time, which access lists and labels may move.
  private static final long MAKING_NANOS = Duration.ofMillis(100).toNanos();

  static Seal create(Path folder, long generation) throws IOException {
    Path path = folder.resolve(PREFIX + generation);
    Files.deleteIfExists(path);
    DurableFiles.sync(Files.createDirectory(path));
    return of(path);
  }

  boolean isIntact(Path folder) throws IOException {
    Path path = folder.resolve(name);
    if (!Files.exists(path)) {
      return false;
    }
    Seal found = of(path);
    return equals(found) || (found.inode == inode && wasBornAsSealed(folder, path));
  }

  /// Whether nothing but a time of birth could tell if it is intact, and the file system has none.
  boolean isUndecidable(Path folder) throws IOException {
    Path path = folder.resolve(name);
    return Files.isDirectory(path) && of(path).inode == inode && !keepsBirths(folder);
  }

  /// Releases up to 0.3.0 sealed with a file. A backup that links to it is a younger folder.
  private boolean wasBornAsSealed(Path folder, Path path) throws IOException {
    long makingNanos = changedNanos - bornNanos(path);
    return makingNanos >= 0
        && makingNanos <= MAKING_NANOS
        && (Files.isDirectory(path) || bornNanos(folder) <= changedNanos)
        && keepsBirths(folder);
  }

  /// Without them the JDK gives the time of the last write, which a copy keeps.
  private static boolean keepsBirths(Path folder) throws IOException {
    Path probe = Files.createTempFile(folder, PREFIX, "");
    try {
      return bornNanos(Files.setLastModifiedTime(probe, FileTime.fromMillis(0))) > 0;
    } finally {
      Files.delete(probe);
    }
  }

  private static long bornNanos(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class)
        .creationTime()
        .to(TimeUnit.NANOSECONDS);
  }

  private static Seal of(Path path) throws IOException {
    Map<String, Object> found = Files.readAttributes(path, "unix:ino,ctime");
    return new Seal(
        String.valueOf(path.getFileName()),
        (Long) Objects.requireNonNull(found.get("ino")),
        ((FileTime) Objects.requireNonNull(found.get("ctime"))).to(TimeUnit.NANOSECONDS));
  }
}
