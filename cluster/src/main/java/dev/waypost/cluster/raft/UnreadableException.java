package dev.waypost.cluster.raft;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;

/// A replica's file opens, but the disk does not give its bytes. That may be a bad sector or a
/// passing fault, so it is no proof of damage.
final class UnreadableException extends IOException {
  @FunctionalInterface
  interface Reading<T> {
    T from(InputStream in) throws IOException;
  }

  private UnreadableException(Path file, IOException cause) {
    super("the disk cannot read " + file + ": " + cause.getMessage(), cause);
  }

  /// Throws this for any failure of `reading`.
  static <T> T unlessRead(Path file, Reading<T> reading) throws IOException {
    try (InputStream in = new FileInputStream(file.toFile())) {
      try {
        return reading.from(in);
      } catch (IOException e) {
        throw new UnreadableException(file, e);
      }
    }
  }

  static byte[] unlessRead(Path file) throws IOException {
    return unlessRead(file, InputStream::readAllBytes);
  }
}
