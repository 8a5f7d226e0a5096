package dev.waypost.model;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/// File operations that survive a power cut once they return.
public final class DurableFiles {
  /// Writes a file's content. It must not close `out`.
  @FunctionalInterface
  public interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  private static final int SCRATCH_BYTES = 1 << 20;
  private static final int SCRATCH_ALIGNMENT = 4_096;

  private DurableFiles() {}

  /// Creates or replaces `file` all at once, by way of `<file>.tmp`.
  public static void write(Path file, Content content, FileAttribute<?>... attributes)
      throws IOException {
    Path draft = draftOf(file);
    Files.deleteIfExists(draft);
    try {
      try (FileChannel channel = FileChannel.open(draft, Set.of(CREATE_NEW, WRITE), attributes)) {
        OutputStream out = new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 16);
        content.writeTo(out);
        out.flush();
        channel.force(true);
      }
      move(draft, file);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /// The same through an [UncachedOutput], for a large file that may never be read.
  public static void writeUncached(Path file, Content content) throws IOException {
    Path draft = draftOf(file);
    Files.deleteIfExists(draft);
    try {
      try (Arena arena = Arena.ofConfined();
          var out = new UncachedOutput(Files.createFile(draft), newScratch(arena))) {
        content.writeTo(out);
      }
      move(draft, file);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /// What an [UncachedOutput] needs to keep a disk busy.
  public static ByteBuffer newScratch(Arena arena) {
    return arena.allocate(SCRATCH_BYTES, SCRATCH_ALIGNMENT).asByteBuffer();
  }

  /// What a crash may leave of a file that was being written.
  public static Path draftOf(Path file) {
    return file.resolveSibling(file.getFileName() + ".tmp");
  }

  /// Renames a file or folder within one file system, replacing a file that is there.
  public static void move(Path from, Path to) throws IOException {
    Files.move(from, to, ATOMIC_MOVE);
    sync(parent(to));
    if (!parent(from).equals(parent(to))) {
      sync(parent(from));
    }
  }

  public static Path createDirectories(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      createDirectories(parent(folder));
      Files.createDirectories(folder);
      sync(parent(folder));
    }
    return folder;
  }

  /// Syncs a file's content, or a folder's list of names.
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  /// Deletes a file, or a folder and all in it, if it exists. This is not atomic.
  public static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.deleteIfExists(path);
        }
      }
      sync(parent(root));
    }
  }

  /// What is directly in a folder, in order of name. Empty if there is no such folder.
  public static List<Path> list(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> children = Files.list(folder)) {
      return children.sorted().toList();
    }
  }

  private static Path parent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
