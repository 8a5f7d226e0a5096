package dev.waypost.formats;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.Objects;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/// The entries of a ZIP archive, or of several that were joined. Only the directory at an archive's
/// end says where it and each entry lie, so it is read from a temporary file.
final class ZipArchives implements Closeable {
  private static final int MAX_ARCHIVES = 1_000;
  private static final int END_MARK = 0x06054b50;
  private static final int END_BYTES = 22;
  private static final int MAX_COMMENT_BYTES = 0xffff;
  private static final int ZIP64_LOCATOR_MARK = 0x07064b50;
  private static final int ZIP64_LOCATOR_BYTES = 20;
  private static final int ZIP64_END_BYTES = 56;

  private final FileChannel all =
      FileChannel.open(Files.createTempFile("waypost", ".kmz"), READ, WRITE, DELETE_ON_CLOSE);

  /// Where the archives end that are yet to be opened.
  private final Deque<Long> ends = new ArrayDeque<>();

  private @Nullable ZipFile zip;
  private Iterator<? extends ZipEntry> entries = Collections.emptyIterator();

  ZipArchives(InputStream bytes) throws IOException {
    try (bytes) {
      bytes.transferTo(Channels.newOutputStream(all));
      for (long end = all.size(); end > 0; end = startBefore(end)) {
        ends.addFirst(end);
        if (ends.size() > MAX_ARCHIVES) {
          throw new FormatException("over " + MAX_ARCHIVES + " ZIP archives are joined here");
        }
      }
      all.position(0);
    } catch (IOException | RuntimeException e) {
      all.close();
      throw e;
    }
  }

  /// Null after the last.
  @Nullable ZipEntry next() throws IOException {
    while (!entries.hasNext() && !ends.isEmpty()) {
      IOUtils.close(zip);
      zip = openUpTo(ends.removeFirst());
      entries = zip.entries().asIterator();
    }
    return entries.hasNext() ? entries.next() : null;
  }

  /// Unpacks the entry that [#next] last gave.
  InputStream open(ZipEntry entry) throws IOException {
    return Objects.requireNonNull(zip).getInputStream(entry);
  }

  private ZipFile openUpTo(long end) throws IOException {
    Path file = Files.createTempFile("waypost", ".kmz");
    try (OutputStream out = Files.newOutputStream(file)) {
      IOUtils.copyLarge(Channels.newInputStream(all), out, 0, end - all.position());
      // Names that are not marked as UTF-8 are in some code page, and only their endings matter.
      return new ZipFile(file.toFile(), ISO_8859_1);
    } finally {
      Files.deleteIfExists(file);
    }
  }

  /// Where the last archive before `end` starts, by its closing record. 0 if it has none.
  private long startBefore(long end) throws IOException {
    long from = Math.max(0, end - MAX_COMMENT_BYTES - END_BYTES - ZIP64_LOCATOR_BYTES);
    ByteBuffer tail = ByteBuffer.allocate((int) (end - from)).order(LITTLE_ENDIAN);
    IOUtils.readFully(all.position(from), tail);
    for (int at = tail.capacity() - END_BYTES; at >= 0; at--) {
      if (tail.getInt(at) == END_MARK) {
        int locator = at - ZIP64_LOCATOR_BYTES;
        long directoryBytes = Integer.toUnsignedLong(tail.getInt(at + 12));
        long directoryOffset = Integer.toUnsignedLong(tail.getInt(at + 16));
        long start =
            locator >= 0 && tail.getInt(locator) == ZIP64_LOCATOR_MARK
                ? from + locator - ZIP64_END_BYTES - tail.getLong(locator + 8)
                : from + at - directoryBytes - directoryOffset;
        return Math.clamp(start, 0, from + at);
      }
    }
    return 0;
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(zip, all);
  }
}
