package dev.waypost.store;

import dev.waypost.model.DurableFiles;
import java.io.IOException;

/// The object stores that hold [Archived] segments. Calls block, and any thread may make them.
public interface Buckets {
  /// For a folder whose archived segments are never read.
  Buckets NONE =
      new Buckets() {
        @Override
        public byte[] read(String place, String name, long offset, int length) throws IOException {
          throw new IOException(place + " cannot be read from here");
        }

        @Override
        public void write(String place, String name, DurableFiles.Content content)
            throws IOException {
          throw new IOException(place + " cannot be written from here");
        }
      };

  /// `length` bytes from `offset`, or fewer only where the object ends.
  ///
  /// @throws java.nio.file.NoSuchFileException if there is no such object
  byte[] read(String place, String name, long offset, int length) throws IOException;

  /// Returns once the store has confirmed the content's checksum. If `content` throws, no object is
  /// made.
  void write(String place, String name, DurableFiles.Content content) throws IOException;
}
