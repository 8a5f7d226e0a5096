package dev.waypost.cluster.identity;

import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/// The inode and change time of an empty file. No copying tool can set either, so a folder whose
/// seal is broken is a copy or was restored. Each generation has a new seal, so restoring only the
/// files that differ breaks it too.
record Seal(String name, long inode, long changedNanos) {
  static final String PREFIX = "seal-";

  static Seal create(Path folder, long generation) throws IOException {
    Path file = folder.resolve(PREFIX + generation);
    Files.write(file, new byte[0]);
    DurableFiles.sync(file);
    return of(file);
  }

  boolean isIntact(Path folder) throws IOException {
    Path file = folder.resolve(name);
    return Files.exists(file) && equals(of(file));
  }

  private static Seal of(Path file) throws IOException {
    Map<String, Object> found = Files.readAttributes(file, "unix:ino,ctime");
    return new Seal(
        String.valueOf(file.getFileName()),
        (Long) Objects.requireNonNull(found.get("ino")),
        ((FileTime) Objects.requireNonNull(found.get("ctime"))).to(TimeUnit.NANOSECONDS));
  }
}
