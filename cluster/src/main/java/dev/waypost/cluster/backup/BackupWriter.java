package dev.waypost.cluster.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.waypost.cluster.objects.ObjectStore;
import dev.waypost.cluster.objects.ObjectStore.Stat;
import dev.waypost.model.DurableFiles.Content;
import dev.waypost.model.UnknownFormatException;
import dev.waypost.store.SegmentId;
import dev.waypost.store.SegmentStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/// Replaces the backup in a store by a newer one, so that one of the two is whole at every moment.
///
/// That holds also where no lock keeps writers apart. A writer finishes only if no other has since
/// it began. It then deletes only files that it wrote, or that were there before it copied any
/// shard. A segment among those that it does not need has left the cluster, so no later backup
/// needs it. All other files have names of their own, which a later backup takes only from the
/// list.
public final class BackupWriter implements Closeable {
  private static final String LOCK = "backup.lock";
  private static final String SEGMENT = ".segment";

  private final ObjectStore store;
  private final Closeable claim;
  private final @Nullable Stat earlierList;
  private final @Nullable Backup earlier;

  /// The files that were there at the beginning, and have not been written since.
  private final Map<String, Stat> found;

  private final Set<String> written = new HashSet<>();

  private BackupWriter(ObjectStore store, Closeable claim) throws IOException {
    this.store = store;
    this.claim = claim;
    earlierList = store.stat(Backup.LIST).orElse(null);
    earlier = Backup.usableIn(store).orElse(null);
    found = new HashMap<>(store.list(Backup.FILES));
  }

  /// Finishing deletes unlisted files, so the place must hold nothing else. A backup is known by
  /// its list too, since a bucket keeps no folder that has lost all its files.
  public static BackupWriter beginIn(ObjectStore store) throws IOException {
    Set<String> top = store.list("").keySet();
    if (!top.isEmpty() && !top.contains(Backup.FILES) && !isListed(store)) {
      throw new IOException(store + " holds something other than a backup; give an empty folder");
    }
    Closeable claim = store.claim(Backup.FILES, LOCK).orElse(null);
    if (claim == null) {
      throw new IOException(
          "another backup is being written to " + store + "; wait for it, or give another folder");
    }
    try {
      return new BackupWriter(store, claim);
    } catch (IOException | RuntimeException e) {
      claim.close();
      throw e;
    }
  }

  private static boolean isListed(ObjectStore store) throws IOException {
    try {
      return Backup.usableIn(store).isPresent();
    } catch (UnknownFormatException _) {
      return false;
    }
  }

  public Optional<Backup> earlier() {
    return Optional.ofNullable(earlier);
  }

  /// Throws if the store has a damaged list that does not name this cluster. One flipped bit can be
  /// mended by hand, so its files may still be all that is left of another.
  public void requireNoDamagedStranger(String clusterId) throws IOException {
    if (earlier != null || earlierList == null) {
      return;
    }
    try (InputStream list = store.open(Backup.LIST)) {
      if (!new String(list.readAllBytes(), ISO_8859_1).contains(clusterId)) {
        throw new IOException(
            "%s/%s is damaged, and may be of another cluster; give another folder, or delete that file to replace its backup"
                .formatted(store, Backup.LIST));
      }
    }
  }

  /// Those of the earlier backup, and of any that never finished.
  public List<String> foundSegments() {
    return found.keySet().stream().filter(name -> name.endsWith(SEGMENT)).sorted().toList();
  }

  /// Throws unless a segment that was found is sound.
  public void checkSegment(String name) throws IOException {
    check(
        name,
        out -> {
          try (InputStream in = Backup.open(store, name)) {
            SegmentStream.copy(name, in, out);
          }
        });
  }

  /// Throws unless a file of the earlier backup is there and sound.
  public void checkFile(Backup.Checked file) throws IOException {
    check(file.name(), out -> file.copyTo(store, out));
  }

  /// Reads the file through, unless the store can tell that it is as the earlier backup left it.
  private void check(String name, Content checkedCopy) throws IOException {
    Stat now = found.get(name);
    Stat listed = earlier == null ? null : earlier.stats().get(name);
    if (now != null) {
      Backup.requireSize(store, name, listed, now.sizeBytes());
    }
    if (!store.guardsContent() || now == null || !now.equals(listed)) {
      checkedCopy.writeTo(OutputStream.nullOutputStream());
    }
  }

  public Backup.Checked write(String name, Content content) throws IOException {
    var checksum = new CRC32C();
    store.write(Backup.path(name), out -> content.writeTo(new CheckedOutputStream(out, checksum)));
    found.remove(name);
    written.add(name);
    return new Backup.Checked(name, (int) checksum.getValue());
  }

  /// The size of a file that was found, or else 0.
  public long sizeBytes(String name) {
    Stat stat = found.get(name);
    return stat == null ? 0 : stat.sizeBytes();
  }

  /// Makes it the store's backup, and deletes the files that only earlier ones needed.
  public void finish(Backup backup) throws IOException {
    Map<String, Stat> present = store.list(Backup.FILES);
    if (!store.stat(Backup.LIST).equals(Optional.ofNullable(earlierList))) {
      throw overtaken();
    }
    Set<String> needed = backup.fileNames();
    Map<String, Stat> stats = new TreeMap<>();
    for (String name : needed) {
      Stat stat = present.get(name);
      if (stat == null) {
        throw new IOException(
            store + "/" + Backup.path(name) + " was deleted meanwhile; run the backup again");
      }
      stats.put(name, found.getOrDefault(name, stat));
    }
    if (!store.replace(Backup.LIST, earlierList, backup.withStats(stats).toBytes())) {
      throw overtaken();
    }
    Set<String> unneeded = new HashSet<>(found.keySet());
    unneeded.addAll(written);
    unneeded.removeAll(needed);
    for (String name : unneeded) {
      store.delete(Backup.FILES + "/" + name);
    }
  }

  /// In place of [#finish]: deletes what it wrote that no later backup can use, which is all but
  /// the finished segments. Where another writer may list a segment of the same name, all stay.
  public void abandon() throws IOException {
    Set<String> maybeUnfinished = new HashSet<>();
    if (store.locks() && store.stat(Backup.LIST).equals(Optional.ofNullable(earlierList))) {
      maybeUnfinished.addAll(SegmentId.newestAmong(written));
      earlier().map(Backup::fileNames).ifPresent(maybeUnfinished::removeAll);
    }
    for (String name : written) {
      if (!name.endsWith(SEGMENT) || maybeUnfinished.contains(name)) {
        store.delete(Backup.path(name));
      }
    }
  }

  private IOException overtaken() {
    return new IOException("another backup to " + store + " finished meanwhile, and is kept");
  }

  @Override
  public void close() throws IOException {
    claim.close();
  }
}
