package dev.waypost.cluster.objects;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.waypost.model.DurableFiles;
import dev.waypost.model.DurableFiles.Content;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Files in a folder on this machine.
public record FolderStore(Path root) implements ObjectStore {
  @Override
  public Map<String, Stat> list(String folder) throws IOException {
    Map<String, Stat> found = new HashMap<>();
    for (Path file : DurableFiles.list(root.resolve(folder))) {
      statOf(file).ifPresent(stat -> found.put(String.valueOf(file.getFileName()), stat));
    }
    return found;
  }

  @Override
  public Optional<Stat> stat(String name) throws IOException {
    return statOf(root.resolve(name));
  }

  private static Optional<Stat> statOf(Path file) throws IOException {
    try {
      var attributes = Files.readAttributes(file, BasicFileAttributes.class);
      return Optional.of(new Stat(attributes.size(), attributes.lastModifiedTime().toString()));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public InputStream open(String name) throws IOException {
    return Files.newInputStream(root.resolve(name));
  }

  @Override
  public byte[] read(String name, long offset, int length) throws IOException {
    try (FileChannel file = FileChannel.open(root.resolve(name))) {
      return Channels.newInputStream(file.position(offset)).readNBytes(length);
    }
  }

  @Override
  public void write(String name, Content content) throws IOException {
    DurableFiles.write(root.resolve(name), content);
  }

  @Override
  public boolean replace(String name, @Nullable Stat expected, byte[] content) throws IOException {
    boolean unchanged = stat(name).equals(Optional.ofNullable(expected));
    if (unchanged) {
      write(name, out -> out.write(content));
    }
    return unchanged;
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(root.resolve(name));
  }

  @Override
  public boolean guardsContent() {
    return false;
  }

  @Override
  public boolean locks() {
    return true;
  }

  @Override
  public Optional<Closeable> claim(String folder, String lock) throws IOException {
    DurableFiles.createDirectories(root);
    Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
    DurableFiles.createDirectories(root.resolve(folder));
    FileChannel held = FileChannel.open(root.resolve(lock), CREATE, WRITE);
    try {
      if (held.tryLock() != null) {
        return Optional.of(held);
      }
    } catch (OverlappingFileLockException _) {
      // This process holds it.
    }
    held.close();
    return Optional.empty();
  }

  @Override
  public String toString() {
    return root.toString();
  }
}
