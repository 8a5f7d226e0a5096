package dev.waypost.store;

import static java.util.Objects.requireNonNull;

import dev.waypost.model.ByteReader;
import dev.waypost.model.Checksums;
import dev.waypost.model.UncachedInput;
import dev.waypost.model.UnknownFormatException;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/// Reads any part of a segment file, checking the pages that it touches and no others.
///
/// ```
/// file    = page*
/// page    = 4,092 bytes of content, then their CRC-32C xor the page's number
/// content = body, padding, root, root length (4), format (4), page count (8)
/// ```
///
/// One thread uses a reader. It remembers the last pages read, so nearby reads cost one system
/// call.
final class PageReader implements Closeable {
  static final int PAGE_BYTES = 4096;
  static final int CONTENT_BYTES = PAGE_BYTES - Integer.BYTES;
  static final int TRAILER_BYTES = 16;

  /// "WPS" and the version of the segment format.
  static final int FORMAT = 0x57505301;

  /// The next, which only an alert segment with [AlertIndex]es has.
  static final int INDEXED_FORMAT = FORMAT + 1;

  /// "WPK" and the version of the format of a [Pack].
  static final int PACK_FORMAT = 0x57504b01;

  private static final int MAX_PAGES_PER_READ = 64;

  /// Where the pages lie.
  interface Source extends Closeable {
    /// As [FileChannel#read(ByteBuffer, long)].
    int read(ByteBuffer into, long offset) throws IOException;

    DamagedSegmentException damaged(String fault);
  }

  private interface Reads {
    int read(ByteBuffer into, long offset) throws IOException;
  }

  private record OnDisk(Path file, Reads reads, Closeable opened) implements Source {
    @Override
    public int read(ByteBuffer into, long offset) throws IOException {
      try {
        return reads.read(into, offset);
      } catch (ClosedChannelException e) {
        throw e;
      } catch (IOException e) {
        throw damaged("the disk cannot read it: " + e.getMessage());
      }
    }

    @Override
    public DamagedSegmentException damaged(String fault) {
      return new DamagedSegmentException(file, fault);
    }

    @Override
    public void close() throws IOException {
      opened.close();
    }
  }

  /// The pages that were last read, by their numbers in the whole file.
  private static final class Window {
    ByteBuffer pages = ByteBuffer.allocate(0);
    long first;
    int count;
  }

  /// The last page has the root, so its checksum stands for the layout of all before it.
  private record Identity(String file, long pageCount, int lastChecksum, long offsetPages) {}

  /// The buffer of the file that a thread has last closed, for its next.
  private static final ThreadLocal<@Nullable ByteBuffer> SPARE = new ThreadLocal<>();

  private final String name;
  private final Source source;
  private final long offsetPages;
  private final long pageCount;
  private final PageReader whole;
  private final Window window;
  private @Nullable Identity identity;

  /// How a file is read.
  enum Use {
    /// In parts, or again soon.
    CACHED,
    /// Once through. In the page cache it would cost a fresh page for each of its own, push out
    /// what is needed, and hide damage on the disk.
    PASSING
  }

  static PageReader of(Path file, @Nullable Long length) throws IOException {
    return of(file, length, Use.CACHED);
  }

  /// @param length what the file's must be, if that is known
  static PageReader of(Path file, @Nullable Long length, Use use) throws IOException {
    try {
      if (use == Use.PASSING) {
        var in = new UncachedInput(file);
        return new PageReader(
            file.toString(), new OnDisk(file, in::read, in), length == null ? in.size() : length);
      }
      FileChannel in = FileChannel.open(file);
      return new PageReader(
          file.toString(), new OnDisk(file, in::read, in), length == null ? in.size() : length);
    } catch (NoSuchFileException e) {
      throw new DamagedSegmentException(file, "the file is missing");
    }
  }

  PageReader(String name, Source source, long length) {
    this.name = name;
    this.source = source;
    offsetPages = 0;
    pageCount = length / PAGE_BYTES;
    whole = this;
    window = new Window();
  }

  private PageReader(PageReader whole, long offsetPages, long pageCount) {
    name = whole.name;
    source = whole.source;
    this.offsetPages = offsetPages;
    this.pageCount = pageCount;
    this.whole = whole;
    window = source instanceof OnDisk ? whole.window : new Window();
  }

  /// Reads some of the pages as if they were a file. It needs no closing. The slices of a file on
  /// disk are for its own thread.
  PageReader slice(long first, long count) {
    return new PageReader(this, first, count);
  }

  long pageCount() {
    return pageCount;
  }

  /// Equal for readers of the same pages, or null if they are not on disk.
  @Nullable Object identity() throws IOException {
    if (!(source instanceof OnDisk)) {
      return null;
    }
    Identity file = whole.identity;
    if (file == null) {
      whole.trailer();
      file = requireNonNull(whole.identity);
    }
    return new Identity(name, file.pageCount, file.lastChecksum, offsetPages);
  }

  static int checksum(long page, byte[] bytes, int offset) {
    return Checksums.of(bytes, offset, CONTENT_BYTES) ^ (int) page;
  }

  /// The bytes given to [PageWriter#finish].
  ByteReader root() throws IOException {
    int rootBytes = trailer().getInt(0);
    return new ByteReader(read(pageCount * CONTENT_BYTES - TRAILER_BYTES - rootBytes, rootBytes));
  }

  boolean isPack() throws IOException {
    return trailer().getInt(Integer.BYTES) == PACK_FORMAT;
  }

  boolean isIndexed() throws IOException {
    return trailer().getInt(Integer.BYTES) == INDEXED_FORMAT;
  }

  private ByteBuffer trailer() throws IOException {
    ByteBuffer trailer =
        ByteBuffer.wrap(read(pageCount * CONTENT_BYTES - TRAILER_BYTES, TRAILER_BYTES));
    int format = trailer.getInt(Integer.BYTES);
    int newest = format >>> Byte.SIZE == PACK_FORMAT >>> Byte.SIZE ? PACK_FORMAT : INDEXED_FORMAT;
    int known = format == FORMAT ? FORMAT : newest;
    if (trailer.getLong(Long.BYTES) != pageCount || format >>> Byte.SIZE != known >>> Byte.SIZE) {
      throw source.damaged("it is cut short");
    }
    UnknownFormatException.unlessEqual(name, (byte) format, (byte) known);
    identity =
        new Identity(name, pageCount, window.pages.getInt(at(pageCount - 1) + CONTENT_BYTES), 0);
    return trailer;
  }

  byte[] read(long offset, int length) throws IOException {
    if (offset < 0 || offset + length > pageCount * CONTENT_BYTES) {
      throw source.damaged("it is cut short");
    }
    byte[] bytes = new byte[length];
    long lastPage = (offset + length - 1) / CONTENT_BYTES;
    for (int done = 0; done < length; ) {
      long page = (offset + done) / CONTENT_BYTES;
      if (offsetPages + page < window.first || offsetPages + page >= window.first + window.count) {
        load(page, lastPage + 1);
      }
      int inPage = (int) ((offset + done) % CONTENT_BYTES);
      int count = Math.min(CONTENT_BYTES - inPage, length - done);
      window.pages.get(at(page) + inPage, bytes, done, count);
      done += count;
    }
    return bytes;
  }

  /// Where a page that is loaded starts in the window.
  private int at(long page) {
    return (int) (offsetPages + page - window.first) * PAGE_BYTES;
  }

  /// Checks every page.
  void verify() throws IOException {
    if (!isPack()) {
      copyTo(OutputStream.nullOutputStream());
      return;
    }
    Pack.forEach(
        this,
        part -> {
          part.pages().verify();
          return true;
        });
  }

  /// Copies the pages of a plain segment, and checks each.
  void copyTo(OutputStream out) throws IOException {
    root();
    for (long page = 0; page < pageCount; page += window.count) {
      load(page, pageCount);
      out.write(window.pages.array(), 0, window.count * PAGE_BYTES);
    }
  }

  private void load(long from, long to) throws IOException {
    // A reader that has come to the very next page is scanning, so read further ahead each time.
    boolean isScanning = offsetPages + from == window.first + window.count;
    long ahead = isScanning ? Math.min(2L * window.count, pageCount - from) : 0;
    int count = (int) Math.min(Math.max(to - from, ahead), MAX_PAGES_PER_READ);
    if (window.pages.capacity() < count * PAGE_BYTES) {
      window.pages = newBuffer(count * PAGE_BYTES);
    }
    window.count = 0;
    ByteBuffer pages = window.pages;
    for (pages.clear().limit(count * PAGE_BYTES); pages.hasRemaining(); ) {
      if (source.read(pages, (offsetPages + from) * PAGE_BYTES + pages.position()) < 0) {
        throw source.damaged("it is cut short");
      }
    }
    for (int i = 0; i < count; i++) {
      if (pages.getInt(i * PAGE_BYTES + CONTENT_BYTES)
          != checksum(from + i, pages.array(), pages.arrayOffset() + i * PAGE_BYTES)) {
        throw source.damaged("page " + (offsetPages + from + i) + " fails its checksum");
      }
    }
    window.first = offsetPages + from;
    window.count = count;
  }

  private ByteBuffer newBuffer(int bytes) {
    ByteBuffer spare = source instanceof OnDisk ? SPARE.get() : null;
    if (spare == null || spare.capacity() < bytes) {
      return ByteBuffer.allocate(bytes);
    }
    SPARE.set(null);
    return spare;
  }

  @Override
  public void close() throws IOException {
    if (source instanceof OnDisk && window.pages.capacity() > 0) {
      SPARE.set(window.pages);
      window.pages = ByteBuffer.allocate(0);
      window.count = 0;
    }
    source.close();
  }
}
