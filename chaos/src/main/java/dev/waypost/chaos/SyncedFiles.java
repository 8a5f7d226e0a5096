package dev.waypost.chaos;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/// A copy of what each file and folder held when it was last synced, by inode. A file's sync keeps
/// its bytes but not its name, and a folder's keeps its names but not their bytes, which is all
/// that POSIX promises. The copies are sound whenever the process is killed.
final class SyncedFiles {
  private static final int BLOCK_BYTES = 4096;

  private final Path store;

  SyncedFiles(Path store) {
    this.store = store;
  }

  /// Names an inode, also after its number has been used again.
  static String idOf(Path file) throws IOException {
    Map<String, Object> attributes =
        Files.readAttributes(file, "unix:ino,creationTime,isDirectory");
    long born =
        attributes.get("creationTime") instanceof FileTime time ? time.to(TimeUnit.NANOSECONDS) : 0;
    String kind = Boolean.TRUE.equals(attributes.get("isDirectory")) ? "d" : "f";
    return kind + attributes.get("ino") + "-" + born;
  }

  static boolean isFolder(String id) {
    return id.startsWith("d");
  }

  /// The names in a folder at this moment, with their ids.
  static Map<String, String> presentNames(Path folder) throws IOException {
    while (true) {
      List<Path> children = children(folder);
      Map<String, String> names = new TreeMap<>();
      try {
        for (Path child : children) {
          if (!Files.isSymbolicLink(child)) {
            names.put(String.valueOf(child.getFileName()), idOf(child));
          }
        }
        if (children.equals(children(folder))) {
          return names;
        }
      } catch (NoSuchFileException _) {
        // A file that is being renamed must be seen under one of its names.
      }
    }
  }

  static List<Path> children(Path folder) throws IOException {
    try (Stream<Path> children = Files.list(folder)) {
      return children.sorted().toList();
    }
  }

  static void deleteTree(Path root) throws IOException {
    if (Files.isDirectory(root, NOFOLLOW_LINKS)) {
      for (Path child : children(root)) {
        deleteTree(child);
      }
    }
    Files.deleteIfExists(root);
  }

  /// @param appendOnly spares comparing more than the last block, which matters for large logs
  synchronized void keep(Path file, boolean appendOnly) throws IOException {
    String id = idOf(file);
    Path copy = store.resolve(id);
    if (isFolder(id)) {
      List<String> lines = new ArrayList<>();
      presentNames(file).forEach((name, child) -> lines.add(child + " " + name));
      Files.move(Files.write(store.resolve("draft"), lines), copy, ATOMIC_MOVE);
      return;
    }
    try (RandomAccessFile out = new RandomAccessFile(copy.toFile(), "rw");
        InputStream in = new FileInputStream(file.toFile())) {
      long from =
          appendOnly
              ? Math.max(0, Math.min(out.length(), Files.size(file)) - BLOCK_BYTES)
              : Files.mismatch(file, copy);
      if (from >= 0) {
        in.skipNBytes(from);
        out.seek(from);
        byte[] buffer = new byte[1 << 16];
        for (int length = in.read(buffer); length >= 0; length = in.read(buffer)) {
          out.write(buffer, 0, length);
        }
        out.setLength(out.getFilePointer());
      }
    }
  }

  void keepTree(Path root) throws IOException {
    keep(root, false);
    if (Files.isDirectory(root)) {
      for (Path child : children(root)) {
        keepTree(child);
      }
    }
  }

  synchronized boolean isSynced(String id, Path file) throws IOException {
    Path copy = store.resolve(id);
    return Files.exists(copy) ? Files.mismatch(file, copy) < 0 : Files.size(file) == 0;
  }

  /// Empty for a file that was never synced.
  synchronized byte[] bytes(String id) throws IOException {
    Path copy = store.resolve(id);
    return Files.exists(copy) ? Files.readAllBytes(copy) : new byte[0];
  }

  /// Empty for a folder that was never synced.
  synchronized Map<String, String> names(String id) throws IOException {
    Path copy = store.resolve(id);
    Map<String, String> names = new TreeMap<>();
    for (String line : Files.exists(copy) ? Files.readAllLines(copy) : List.<String>of()) {
      String[] words = line.split(" ", 2);
      names.put(words[1], words[0]);
    }
    return names;
  }
}
