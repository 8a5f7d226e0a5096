package dev.waypost.client.send;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// A temporary file for one sender's rows, which exists only while it holds some. It has no name
/// where the system allows that, so it ends with the process. It is no channel, since an interrupt
/// of one caller would close that. Guarded by the sender's lock.
final class SpillFile {
  private static final int PAGE_BYTES = 4 << 10;

  /// Where some rows lie.
  record Place(int page, int length) {
    private int endPage() {
      return page + Math.ceilDiv(length, PAGE_BYTES);
    }
  }

  private record Open(Path path, RandomAccessFile data) {}

  private final Path folder;
  private final long mostPages;
  private final BitSet used = new BitSet();
  private @Nullable Open file;

  SpillFile(Path folder, long mostBytes) {
    this.folder = folder;
    mostPages = mostBytes / PAGE_BYTES;
  }

  /// Returns null if the file is full or cannot be written. The rows then stay in memory.
  @Nullable Place write(byte[] rows) {
    Place place = firstFit(rows.length);
    if (place.endPage() > mostPages) {
      return null;
    }
    used.set(place.page(), place.endPage());
    try {
      file = file == null ? open() : file;
      seekTo(place).write(rows);
      return place;
    } catch (IOException _) {
      free(place);
      return null;
    }
  }

  byte[] read(Place place) throws IOException {
    byte[] rows = new byte[place.length()];
    seekTo(place).readFully(rows);
    return rows;
  }

  void free(Place place) {
    used.clear(place.page(), place.endPage());
    if (used.isEmpty() && file != null) {
      try {
        file.data().close();
        Files.deleteIfExists(file.path());
      } catch (IOException _) {
        // Nothing in it is needed.
      }
      file = null;
    }
  }

  private Place firstFit(int length) {
    var place = new Place(used.nextClearBit(0), length);
    for (int taken = used.nextSetBit(place.page());
        taken >= 0 && taken < place.endPage();
        taken = used.nextSetBit(place.page())) {
      place = new Place(used.nextClearBit(taken), length);
    }
    return place;
  }

  private Open open() throws IOException {
    Path path = Files.createTempFile(folder, "waypost-sender-", ".rows");
    try {
      return new Open(path, new RandomAccessFile(path.toFile(), "rw"));
    } finally {
      var _ = path.toFile().delete();
    }
  }

  private RandomAccessFile seekTo(Place place) throws IOException {
    RandomAccessFile data = Objects.requireNonNull(file).data();
    data.seek((long) place.page() * PAGE_BYTES);
    return data;
  }
}
