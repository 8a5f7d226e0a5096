package dev.waypost.formats.archive;

import dev.waypost.formats.FormatException;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.input.ProxyInputStream;

/// The text of the KML documents of a KMZ archive, one after another with a byte order mark
/// between. Those of a KMZ within it come after its own.
public final class KmzLayers extends Reader {
  /// An archive must not be a way round the limit on a request.
  private static final int MAX_UNPACKED_BYTES = 32 << 20;

  /// What opening a layer counts for.
  private static final int LEAST_LAYER_BYTES = 512;

  /// Not the `._` files in which macOS keeps attributes.
  private static final Pattern LAYER = Pattern.compile("(?i)(.*/)?(?!\\._)[^/]*\\.kml");

  private static final Pattern INNER_ARCHIVE = Pattern.compile("(?i)(.*/)?(?!\\._)[^/]*\\.kmz");

  private final ZipArchives zip;
  private final IOFunction<InputStream, Reader> decoder;
  private final Set<String> layerNames = new HashSet<>();
  private final List<String> paths = new ArrayList<>();
  private Reader layer = Reader.nullReader();
  private long unpackedBytes;

  /// Entries may overlap, and packed bytes need not unpack to anything.
  private long packedBytes;

  public KmzLayers(InputStream archive, IOFunction<InputStream, Reader> decoder)
      throws IOException {
    this.decoder = decoder;
    zip = new ZipArchives(archive);
    try {
      if (!nextLayer()) {
        throw new FormatException(
            "this is a ZIP archive: unpack it, save a spreadsheet as CSV, or convert a shapefile to"
                + " GeoJSON");
      }
    } catch (IOException | RuntimeException e) {
      zip.close();
      throw e;
    }
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    int count = layer.read(into, offset, length);
    if (count < 0 && nextLayer()) {
      into[offset] = '\ufeff';
      return 1;
    }
    return count;
  }

  /// Whether a link leads to one of the documents read so far.
  public boolean holds(String link) {
    return link.indexOf(':') < 0 && layerNames.contains(fileName(link));
  }

  /// Of the documents read so far, counted from 0. Any more were joined to the last.
  public String path(int number) {
    return paths.get(Math.min(number, paths.size() - 1));
  }

  private static String fileName(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  private boolean nextLayer() throws IOException {
    for (ZipEntry entry = zip.next(); entry != null; entry = zip.next()) {
      if (LAYER.matcher(entry.getName()).matches()) {
        paths.add(pathOf(entry));
        layer.close();
        layer = decoder.apply(unpack(entry));
        return true;
      }
      if (INNER_ARCHIVE.matcher(entry.getName()).matches()) {
        zip.add(unpack(entry), pathOf(entry));
      }
    }
    return false;
  }

  /// The documents of an inner archive go by its path, as the links to them do.
  private String pathOf(ZipEntry entry) {
    return zip.path().isEmpty() ? entry.getName() : zip.path();
  }

  private InputStream unpack(ZipEntry entry) throws IOException {
    layerNames.add(fileName(entry.getName()));
    packedBytes += Math.max(LEAST_LAYER_BYTES, entry.getCompressedSize());
    requireRoom(packedBytes);
    return new Unpacked(entry, new CheckedInputStream(zip.open(entry), new CRC32()));
  }

  private static void requireRoom(long bytes) {
    if (bytes > MAX_UNPACKED_BYTES) {
      throw new FormatException("this KMZ holds over 32 MiB of KML or KMZ: unpack it first");
    }
  }

  @Override
  public void close() throws IOException {
    zip.close();
  }

  /// An entry's bytes, counted against the limit and checked at their end.
  private final class Unpacked extends ProxyInputStream {
    private final ZipEntry entry;
    private final CheckedInputStream checked;

    Unpacked(ZipEntry entry, CheckedInputStream checked) {
      super(checked);
      this.entry = entry;
      this.checked = checked;
    }

    @Override
    protected void afterRead(int count) throws IOException {
      if (count < 0 && checked.getChecksum().getValue() != entry.getCrc()) {
        throw new ZipException(entry.getName() + " has a wrong checksum");
      }
      unpackedBytes += Math.max(0, count);
      requireRoom(unpackedBytes);
    }
  }
}
