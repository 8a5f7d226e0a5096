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

/// An answer that is put together on disk, so that its length is known before any of it leaves. The
/// file has no name, so a crash leaves nothing behind. For one thread.
final class StagedBody implements AutoCloseable {
  private final File folder;
  private final FileChannel file;

  /// Twice what a node needs to go on taking positions.
  private final long reserveBytes;

  StagedBody(Path folder) throws IOException {
    this.folder = folder.toFile();
    reserveBytes = Math.clamp(this.folder.getTotalSpace() / 10, 64L << 20, 4L << 30);
    file =
        FileChannel.open(Files.createTempFile(folder, "answer", ""), READ, WRITE, DELETE_ON_CLOSE);
  }

  void add(byte[] bytes, int length) throws IOException {
    if (folder.getUsableSpace() < reserveBytes) {
      throw Problem.unavailable(
          "this node's disk has no room for an export over HTTP/1.0; use HTTP/1.1, or a small limit");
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
