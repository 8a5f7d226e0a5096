package dev.waypost.store;

import static dev.waypost.store.PageReader.CONTENT_BYTES;
import static dev.waypost.store.PageReader.PAGE_BYTES;

import dev.waypost.model.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/// Writes a segment's content as the checksummed pages that [PageReader] describes.
final class PageWriter {
  private static final int BUFFERED_PAGES = 64;

  private final OutputStream out;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFERED_PAGES * PAGE_BYTES);
  private long position;
  private long page;

  PageWriter(OutputStream out) {
    this(out, 0);
  }

  /// For the end of a file that has so many pages already.
  PageWriter(OutputStream out, long firstPage) {
    this.out = out;
    page = firstPage;
  }

  /// The offset in the content of the next byte written.
  long position() {
    return position;
  }

  void write(ByteWriter bytes) throws IOException {
    write(bytes.array(), 0, bytes.size());
  }

  void write(byte[] bytes, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      int room = CONTENT_BYTES - buffer.position() % PAGE_BYTES;
      int count = Math.min(room, length - done);
      buffer.put(bytes, offset + done, count);
      done += count;
      position += count;
      if (count == room) {
        endPage();
      }
    }
  }

  /// Ends the file with `root`, the few bytes from which a reader finds everything else.
  void finish(ByteWriter root) throws IOException {
    finish(root, PageReader.FORMAT);
  }

  void finish(ByteWriter root, int format) throws IOException {
    int padding =
        (int)
            Math.floorMod(
                -(position + root.size() + PageReader.TRAILER_BYTES), (long) CONTENT_BYTES);
    ByteBuffer end = ByteBuffer.allocate(padding + root.size() + PageReader.TRAILER_BYTES);
    end.position(padding).put(root.array(), 0, root.size()).putInt(root.size());
    end.putInt(format)
        .putLong(
            page + Math.ceilDiv(buffer.position() % PAGE_BYTES + end.capacity(), CONTENT_BYTES));
    write(end.array(), 0, end.capacity());
    flush();
  }

  private void endPage() throws IOException {
    buffer.putInt(PageReader.checksum(page++, buffer.array(), buffer.position() - CONTENT_BYTES));
    if (!buffer.hasRemaining()) {
      flush();
    }
  }

  private void flush() throws IOException {
    out.write(buffer.array(), 0, buffer.position());
    buffer.clear();
  }
}
