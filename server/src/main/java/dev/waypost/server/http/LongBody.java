package dev.waypost.server.http;

import dev.waypost.server.problem.Problem;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/// A request's body that may be of any length, for a sender that cannot split it. What does not fit
/// in memory lies on disk, where it takes no more than it leaves free. Thread-safe, and it blocks.
final class LongBody {
  /// What a request is charged while such a body is received or read, which bounds their number.
  static final int CHARGED_BYTES = 32 << 20;

  private static final int START_BYTES = 16;

  private final Path folder;
  private @Nullable StagedBody staged;
  private volatile byte @Nullable [] start;
  private boolean closed;

  LongBody(Path folder) {
    this.folder = folder;
  }

  /// Whether any of it is on disk. Does not block.
  boolean isStaged() {
    return start != null;
  }

  synchronized void add(byte[] bytes, int length) {
    if (closed) {
      return;
    }
    try {
      if (staged == null) {
        staged = new StagedBody(folder, "this node's disk has no room for so long a body");
        start = Arrays.copyOf(bytes, START_BYTES);
      }
      staged.add(bytes, length, staged.sizeBytes());
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /// Reads all that was added and then `rest`, unpacked. It ends any earlier reading.
  synchronized InputStream open(byte[] rest, @Nullable String encoding) throws IOException {
    InputStream whole = new ByteArrayInputStream(rest);
    if (staged != null) {
      var keptOpen =
          new FilterInputStream(staged.fromStart()) {
            @Override
            public void close() {}
          };
      whole = new SequenceInputStream(keptOpen, whole);
    }
    byte[] first = start;
    return Compression.open(first == null ? rest : first, whole, encoding);
  }

  synchronized void close() {
    closed = true;
    if (staged != null) {
      staged.close();
    }
  }

  /// A failure of our own disk must not pass for a fault in the body.
  static Problem failure(IOException cause) {
    return cause instanceof ZipException || cause instanceof EOFException
        ? Compression.damaged(cause)
        : Problem.unavailable("this node's disk failed to hold the body: " + cause.getMessage());
  }
}
