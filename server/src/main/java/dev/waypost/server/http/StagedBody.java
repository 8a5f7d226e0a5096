package dev.waypost.server.http;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.waypost.server.problem.Problem;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/// A body that is put together on disk: an answer whose length must be known before any of it
/// leaves, or a [LongBody]. The file has no name, so a crash leaves nothing behind. For one thread
/// at a time, though any may close it.
final class StagedBody implements AutoCloseable {
  private final File folder;
  private final FileChannel file;

  /// Twice what a node needs to go on taking positions.
  private final long reserveBytes;

  private final String refusal;

  /// `refusal` is the detail of the 503 for a disk that has no room.
  StagedBody(Path folder, String refusal) throws IOException {
    this.refusal = refusal;
    this.folder = folder.toFile();
    reserveBytes = Math.clamp(this.folder.getTotalSpace() / 10, 64L << 20, 4L << 30);
    file = FileChannel.open(Files.createTempFile(folder, "body", ""), READ, WRITE, DELETE_ON_CLOSE);
  }

  void add(byte[] bytes, int length) throws IOException {
    add(bytes, length, 0);
  }

  /// Leaves `spareBytes` free besides the node's reserve.
  void add(byte[] bytes, int length, long spareBytes) throws IOException {
    if (folder.getUsableSpace() < reserveBytes + spareBytes) {
      throw Problem.unavailable(refusal);
    }
    Channels.newOutputStream(file).write(bytes, 0, length);
  }

  long sizeBytes() throws IOException {
    return file.size();
  }

  InputStream fromStart() throws IOException {
    return Channels.newInputStream(file.position(0));
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException _) {
      // Nothing in it is needed any more.
    }
  }
}
