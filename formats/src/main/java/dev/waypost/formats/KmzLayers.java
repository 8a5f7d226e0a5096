package dev.waypost.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.apache.commons.io.input.BoundedInputStream;

/// The KML documents of a KMZ archive, one after another.
final class KmzLayers extends InputStream {
  /// An archive must not be a way round the limit on a request.
  private static final int MAX_UNPACKED_BYTES = 32 << 20;

  /// Not the `._` files in which macOS keeps attributes.
  private static final Pattern LAYER = Pattern.compile("(?i)(.*/)?(?!\\._)[^/]*\\.kml");

  private final BoundedInputStream packed;
  private final ZipInputStream zip;
  private final Set<String> layerNames = new HashSet<>();
  private final List<String> paths = new ArrayList<>();
  private long layerBytes;
  private long otherBytes;

  KmzLayers(InputStream archive) throws IOException {
    packed = BoundedInputStream.builder().setInputStream(archive).get();
    // Names that are not marked as UTF-8 are in some code page, and only their endings matter.
    zip = new ZipInputStream(packed, ISO_8859_1);
    if (!nextLayer()) {
      throw notKmz();
    }
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = zip.read(into, offset, length);
    while (count < 0 && nextLayer()) {
      count = zip.read(into, offset, length);
    }
    layerBytes += Math.max(0, count);
    if (layerBytes > MAX_UNPACKED_BYTES) {
      throw new FormatException("this KMZ holds over 32 MiB of KML: unpack it first");
    }
    return count;
  }

  /// Whether a link leads to one of the documents read so far.
  boolean holds(String link) {
    return link.indexOf(':') < 0 && layerNames.contains(fileName(link));
  }

  /// Of the documents read so far, counted from 0. Any more were joined to the last.
  String path(int number) {
    return paths.get(Math.min(number, paths.size() - 1));
  }

  private static String fileName(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  private boolean nextLayer() throws IOException {
    for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
      if (LAYER.matcher(entry.getName()).matches()) {
        layerNames.add(fileName(entry.getName()));
        paths.add(entry.getName());
        return true;
      }
      // Passing over an entry unpacks it. Images hardly grow by that.
      for (long count = zip.skip(1 << 16); count > 0; count = zip.skip(1 << 16)) {
        otherBytes += count;
        if (otherBytes > MAX_UNPACKED_BYTES + packed.getCount()) {
          throw notKmz();
        }
      }
    }
    return false;
  }

  private static FormatException notKmz() {
    return new FormatException(
        "this is a ZIP archive: unpack it, save a spreadsheet as CSV, or convert a shapefile to"
            + " GeoJSON");
  }

  @Override
  public void close() throws IOException {
    zip.close();
  }
}
