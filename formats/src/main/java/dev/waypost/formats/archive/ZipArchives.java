package dev.waypost.formats.archive;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.waypost.formats.FormatException;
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
import java.util.zip.ZipException;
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

  /// Where an archive lies in that file, and its path if it was an entry of another.
  private record Part(long start, long end, String path) {}

  private final Deque<Part> unopened = new ArrayDeque<>();
  private int archives;
  private String path = "";

  private @Nullable ZipFile zip;
  private Iterator<? extends ZipEntry> entries = Collections.emptyIterator();

  ZipArchives(InputStream bytes) throws IOException {
    try {
      add(bytes, "");
    } catch (IOException | RuntimeException e) {
      all.close();
      throw e;
    }
  }

  /// Adds the archives in `bytes`, whose entries come after all those so far.
  void add(InputStream bytes, String entryPath) throws IOException {
    long first = all.size();
    try (bytes) {
      bytes.transferTo(Channels.newOutputStream(all.position(first)));
    }
    Deque<Part> parts = new ArrayDeque<>();
    for (long end = all.size(); end > first; end = parts.getFirst().start()) {
      parts.addFirst(new Part(startBefore(end, first), end, entryPath));
      if (++archives > MAX_ARCHIVES) {
        throw new FormatException("over " + MAX_ARCHIVES + " ZIP archives are joined here");
      }
    }
    unopened.addAll(parts);
  }

  /// The path of the archive that holds the last entry. Empty unless it lies within another.
  String path() {
    return path;
  }

  /// Null after the last.
  @Nullable ZipEntry next() throws IOException {
    while (!entries.hasNext() && !unopened.isEmpty()) {
      IOUtils.close(zip);
      Part part = unopened.removeFirst();
      path = part.path();
      zip = open(part);
      entries = zip.entries().asIterator();
    }
    return entries.hasNext() ? entries.next() : null;
  }

  /// Unpacks the entry that [#next] last gave.
  InputStream open(ZipEntry entry) throws IOException {
    return Objects.requireNonNull(zip).getInputStream(entry);
  }

  private ZipFile open(Part part) throws IOException {
    Path file = Files.createTempFile("waypost", ".kmz");
    try (OutputStream out = Files.newOutputStream(file)) {
      IOUtils.copyLarge(
          Channels.newInputStream(all.position(part.start())), out, 0, part.end() - part.start());
      // Names that are not marked as UTF-8 are in some code page, and only their endings matter.
      return new ZipFile(file.toFile(), ISO_8859_1);
    } finally {
      Files.deleteIfExists(file);
    }
  }

  /// Where the last archive before `end` starts, by its closing record. `first` if it has none.
  private long startBefore(long end, long first) throws IOException {
    long from = Math.max(first, end - MAX_COMMENT_BYTES - END_BYTES - ZIP64_LOCATOR_BYTES);
    ByteBuffer tail = ByteBuffer.allocate((int) (end - from)).order(LITTLE_ENDIAN);
    IOUtils.readFully(all.position(from), tail);
    for (int at = tail.capacity() - END_BYTES; at >= 0; at--) {
      if (tail.getInt(at) == END_MARK) {
        requireNoArchive(tail, at + END_BYTES + Short.toUnsignedInt(tail.getShort(at + 20)));
        int locator = at - ZIP64_LOCATOR_BYTES;
        long directoryBytes = Integer.toUnsignedLong(tail.getInt(at + 12));
        long directoryOffset = Integer.toUnsignedLong(tail.getInt(at + 16));
        long start =
            locator >= 0 && tail.getInt(locator) == ZIP64_LOCATOR_MARK
                ? from + locator - ZIP64_END_BYTES - tail.getLong(locator + 8)
                : from + at - directoryBytes - directoryOffset;
        return Math.clamp(start, first, from + at);
      }
    }
    return first;
  }

  /// An archive that is cut off has no closing record, and would pass for padding.
  private static void requireNoArchive(ByteBuffer tail, int from) throws ZipException {
    for (int at = from; at < tail.capacity() - 1; at++) {
      if (tail.get(at) == 'P' && tail.get(at + 1) == 'K') {
        throw new ZipException("an archive is cut off");
      }
    }
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(zip, all);
  }
}
