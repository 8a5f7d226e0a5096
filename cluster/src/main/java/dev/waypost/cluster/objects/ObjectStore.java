package dev.waypost.cluster.objects;

import dev.waypost.model.DurableFiles.Content;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// A place for files that appear whole or not at all. Names are relative, with `/` after a folder.
/// Reading a file that is not there throws [java.nio.file.NoSuchFileException]. `toString` gives
/// the place as a user writes it.
public interface ObjectStore {
  /// @param tag differs once the file has been replaced by other content
  record Stat(long sizeBytes, String tag) {}

  /// The files and folders directly in a folder, or at the top if that is empty, by their own
  /// names.
  Map<String, Stat> list(String folder) throws IOException;

  Optional<Stat> stat(String name) throws IOException;

  InputStream open(String name) throws IOException;

  /// `length` bytes from `offset`, or fewer only where the file ends.
  byte[] read(String name, long offset, int length) throws IOException;

  /// Creates or replaces a file. Once it returns, the store has confirmed that it keeps these very
  /// bytes. If `content` throws, nothing changes.
  void write(String name, Content content) throws IOException;

  /// As [#write], but returns false unless the file is still as `expected`, or absent if that is
  /// null. The caller must hold a [#claim].
  boolean replace(String name, @Nullable Stat expected, byte[] content) throws IOException;

  /// Does nothing if there is no such file.
  void delete(String name) throws IOException;

  /// Whether the store itself checks its files, so that one with an unchanged [Stat] is sound.
  boolean guardsContent();

  /// Whether a [#claim] keeps other writers out.
  default boolean locks() {
    return false;
  }

  /// Readies a folder for secrets, and keeps other writers out until the result is closed, as far
  /// as the store can do either. Empty if another writer holds the lock of this name.
  Optional<Closeable> claim(String folder, String lock) throws IOException;
}
