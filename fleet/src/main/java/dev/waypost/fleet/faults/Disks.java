package dev.waypost.fleet.faults;

import dev.waypost.fleet.world.Dice;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/// What can happen to a stopped node's folder.
final class Disks {
  private static final int GARBAGE_BYTES = 16;

  /// Where a node keeps what it no longer trusts, and so never reads.
  private static final String SET_ASIDE = "set-aside";

  private Disks() {}

  /// As `cp -a`.
  static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  /// Damages one file, and says how.
  static String damage(Path folder, Dice dice) throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.walk(folder)) {
      files =
          paths
              .filter(
                  path ->
                      Files.isRegularFile(path)
                          && !folder.relativize(path).toString().contains(SET_ASIDE)
                          && path.toFile().length() > 0)
              .sorted()
              .toList();
    }
    Path file = files.get(dice.nextInt(files.size()));
    String name = folder.relativize(file).toString();
    long offset = dice.nextLong(usedBytes(file));
    double how = dice.nextDouble();
    if (how < 0.15) {
      Files.delete(file);
      return "deleted " + name;
    }
    try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
      if (how < 0.4) {
        open.setLength(offset);
        return "cut " + name + " to " + offset + " bytes";
      }
      byte[] garbage = new byte[(int) Math.min(GARBAGE_BYTES, open.length() - offset)];
      dice.nextBytes(garbage);
      open.seek(offset);
      open.write(garbage);
      return "overwrote " + name + " at byte " + offset;
    }
  }

  /// Logs are allocated ahead and filled with zeros, where damage would mostly be wasted.
  private static int usedBytes(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int used = bytes.length;
    while (used > 1 && bytes[used - 1] == 0) {
      used--;
    }
    return used;
  }
}
