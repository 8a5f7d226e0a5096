package dev.waypost.store;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;

/// A file that holds a run of segments, each page as it was, so that merging codes nothing again
/// and every place in the history stays valid.
///
/// ```
/// pack  = the pages of each part | pages whose root is the index
/// index = (varint after stamp | varint last stamp | varint pages)*
/// ```
final class Pack {
  /// What was once a segment of its own. It can be read while its file is open.
  record Part(long afterStamp, long lastStamp, PageReader pages) {}

  private final OutputStream out;
  private final ByteWriter index = new ByteWriter();
  private long pages;

  Pack(OutputStream out) {
    this.out = out;
  }

  /// Visits the parts of a pack, oldest first, and returns whether it came to the end of them.
  static boolean forEach(PageReader pack, SegmentReads.Visitor<Part> visitor) throws IOException {
    long first = 0;
    for (ByteReader in = pack.root(); in.hasMore(); ) {
      Part part = new Part(in.varint(), in.varint(), pack.slice(first, in.varint()));
      if (!visitor.visit(part)) {
        return false;
      }
      first += part.pages().pageCount();
    }
    return true;
  }

  /// The same for any segment. One that is no pack is its own only part.
  static boolean forEach(SegmentId segment, PageReader file, SegmentReads.Visitor<Part> visitor)
      throws IOException {
    return (segment.isRepacked() && file.isPack())
        ? forEach(file, visitor)
        : visitor.visit(new Part(segment.afterStamp(), segment.lastStamp(), file));
  }

  void add(Part part) throws IOException {
    part.pages().copyTo(out);
    list(part, part.pages().pageCount());
  }

  /// Adds a part with other content. One part with no [#finish] makes a plain segment.
  void add(Part part, Head.Image content) throws IOException {
    var writer = new PageWriter(out);
    content.writeTo(writer);
    list(part, writer.position() / PageReader.CONTENT_BYTES);
  }

  private void list(Part part, long pageCount) {
    index.varint(part.afterStamp()).varint(part.lastStamp()).varint(pageCount);
    pages += pageCount;
  }

  void finish() throws IOException {
    new PageWriter(out, pages).finish(index, PageReader.PACK_FORMAT);
  }
}
