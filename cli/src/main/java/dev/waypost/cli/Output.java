package dev.waypost.cli;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/// Standard output for bulk results. Unlike `System.out` it is buffered, always takes UTF-8 as it
/// is, and does not hide a full disk or a reader that has gone.
final class Output extends OutputStream {
  /// The reader has gone, as `head` does. That is no failure to report.
  static final class ClosedException extends IOException {}

  private final OutputStream out = new FileOutputStream(FileDescriptor.out);

  private Output() {}

  /// Closing the result flushes it, and leaves standard output open.
  static OutputStream open() {
    return new BufferedOutputStream(new Output(), 1 << 16);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    try {
      out.write(bytes, offset, length);
    } catch (IOException e) {
      throw "Broken pipe".equals(e.getMessage()) ? new ClosedException() : e;
    }
  }
}
