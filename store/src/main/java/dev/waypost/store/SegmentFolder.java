package dev.waypost.store;

import static java.util.stream.Collectors.toSet;

import dev.waypost.model.ChunkArrays;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.MalformedException;
import dev.waypost.model.UncachedOutput;
import dev.waypost.store.PageReader.Use;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The folder that holds one replica's segment files, and the ways they get there: written, fetched
/// from another replica, or linked from a shard that split.
///
/// A file appears under its name only when it is whole and synced, and never changes afterwards.
/// Any thread may call.
public final class SegmentFolder {
  /// The most that [#chunk] returns.
  public static final int CHUNK_BYTES = ChunkArrays.BYTES;

  private static final String UNFINISHED = ".tmp";

  private final Path path;
  private volatile Consumer<Runnable> waiter = Runnable::run;
  private final ArchiveReads archive;

  /// As in [Manifest#lengths], for all the manifests in use.
  private final Map<String, Long> lengths = new ConcurrentHashMap<>();

  private volatile Copies copies = (_, _) -> Optional.empty();

  /// Another folder's [#chunk], wherever that folder is.
  @FunctionalInterface
  public interface Source {
    int chunk(String fileName, long offset, byte[] into) throws IOException;
  }

  /// The other replicas' copies of this folder's files.
  @FunctionalInterface
  public interface Copies {
    /// Whether any copy goes on beyond a length. Empty if none can be asked. It may block.
    Optional<Boolean> isAnyLonger(String fileName, long length);
  }

  /// One that cannot read archived segments.
  public SegmentFolder(Path path) throws IOException {
    this(path, ArchiveReads.NONE);
  }

  public SegmentFolder(Path path, ArchiveReads archive) throws IOException {
    this.archive = archive;
    this.path = DurableFiles.createDirectories(path);
  }

  public ArchiveReads archive() {
    return archive;
  }

  public Path file(SegmentId segment) {
    return path.resolve(segment.fileName());
  }

  /// From now on, a file of this manifest is damaged unless it has the length that is listed.
  public void expect(Manifest manifest) {
    manifest.lengths().forEach((name, length) -> lengths.merge(name, length, Math::max));
  }

  public void compareWith(Copies others) {
    copies = others;
  }

  /// Releases before 0.4.0 listed no lengths, and a pack that is cut after its first part is a
  /// whole segment. So such a file is compared with the other copies before it is first used.
  /// Release 0.4.0 may have listed the length of a cut copy, which a whole pack overrules.
  private @Nullable Long lengthOf(SegmentId segment) throws IOException {
    String name = segment.fileName();
    if (segment.isRepacked()) {
      Long listed = lengths.get(name);
      long length = sizeBytes(segment);
      if (listed == null ? isKnownWhole(segment) : (length > listed && isWholePack(segment))) {
        lengths.put(name, length);
      }
    }
    return lengths.get(name);
  }

  /// The names of those that may have been cut after their first part, as far as this folder knows.
  public List<String> unconfirmed(Collection<SegmentId> segments) throws IOException {
    List<String> names = new ArrayList<>();
    for (SegmentId segment : segments) {
      if (segment.isRepacked()
          && !lengths.containsKey(segment.fileName())
          && sizeBytes(segment) > 0
          && !isWholePack(segment)) {
        names.add(segment.fileName());
      }
    }
    return names;
  }

  /// False if no other copy could be compared with it.
  private boolean isKnownWhole(SegmentId segment) throws IOException {
    if (isPack(segment)) {
      return true;
    }
    Optional<Boolean> isCut = copies.isAnyLonger(segment.fileName(), sizeBytes(segment));
    if (isCut.orElse(false)) {
      throw new DamagedSegmentException(file(segment), "another replica has more of it");
    }
    return isCut.isPresent();
  }

  private boolean isWholePack(SegmentId segment) throws IOException {
    try {
      return isPack(segment);
    } catch (DamagedSegmentException _) {
      return false;
    }
  }

  private boolean isPack(SegmentId segment) throws IOException {
    try (PageReader pages = PageReader.of(file(segment), null)) {
      return pages.isPack();
    }
  }

  /// For a new manifest. It leaves out those that nobody has confirmed.
  Map<String, Long> lengthsOf(Manifest.Series positions, Manifest.Series alerts) {
    Map<String, Long> listed = new HashMap<>();
    for (SegmentId segment : Manifest.segmentsOf(positions, alerts)) {
      Long known = lengths.get(segment.fileName());
      if (segment.isRepacked() && !segment.isArchived() && known != null) {
        listed.put(segment.fileName(), known);
      }
    }
    return listed;
  }

  /// The manifest's segments that are not here.
  public List<SegmentId> missing(Manifest manifest) {
    return manifest.local().stream().filter(segment -> !Files.exists(file(segment))).toList();
  }

  /// Reads a segment file from `offset`, and returns how many bytes: [#CHUNK_BYTES], or fewer at
  /// its end.
  public int chunk(String fileName, long offset, byte[] into) throws IOException {
    if (SegmentId.madeStampOf(fileName) < 0) {
      throw new MalformedException("not the name of a segment: " + fileName);
    }
    return chunkOf(path.resolve(fileName), offset, into);
  }

  /// As [#chunk], of any file.
  public static int chunkOf(Path file, long offset, byte[] into) throws IOException {
    return DiskThreads.run(
        () -> {
          try (FileChannel channel = FileChannel.open(file)) {
            return Channels.newInputStream(channel.position(offset))
                .readNBytes(into, 0, CHUNK_BYTES);
          }
        });
  }

  /// Copies a segment here, over any file of that name, if every page of the copy passes its check.
  public void fetch(SegmentId segment, Source source) throws IOException {
    writeByDraft(
        segment,
        copy -> {
          UncachedOutput.fill(copy, out -> copyChunks(source, segment, out));
          verify(segment, copy);
        });
  }

  private static void copyChunks(Source source, SegmentId segment, OutputStream out)
      throws IOException {
    byte[] chunk = ChunkArrays.take();
    long offset = 0;
    for (int last = CHUNK_BYTES; last == CHUNK_BYTES; offset += last) {
      last = source.chunk(segment.fileName(), offset, chunk);
      out.write(chunk, 0, last);
    }
    ChunkArrays.giveBack(chunk);
  }

  private interface Drafting {
    /// Fills and syncs an empty file.
    void fill(Path draft) throws IOException;
  }

  private void writeByDraft(SegmentId segment, Drafting drafting) throws IOException {
    Path draft = newDraft(segment);
    try {
      drafting.fill(draft);
      DurableFiles.move(draft, file(segment));
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /// An empty file, which a restart deletes.
  Path newDraft(SegmentId segment) throws IOException {
    return Files.createTempFile(path, segment.fileName(), UNFINISHED);
  }

  /// Takes the manifest's segments from a folder on the same disk, without copying them.
  public void linkFrom(SegmentFolder other, Manifest manifest) throws IOException {
    for (SegmentId segment : missing(manifest)) {
      Files.createLink(file(segment), other.file(segment));
    }
    DurableFiles.sync(path);
  }

  /// Links a sound file of a segment from one of these folders on the same disk, and returns
  /// whether there was one. The parts of a shard that has split all list its earlier files.
  public boolean share(SegmentId segment, List<Path> folders) throws IOException {
    // A spool's name does not say whose it is.
    for (Path other : segment.spooled().isEmpty() ? folders : List.<Path>of()) {
      Path same = other.resolve(segment.fileName());
      try {
        verify(segment, same);
        Files.createLink(file(segment), same);
        DurableFiles.sync(path);
        return true;
      } catch (DamagedSegmentException | FileSystemException _) {
        // That replica lacks it, has just deleted it, or needs a repair itself.
      }
    }
    return false;
  }

  /// Reads a whole segment file, and throws [DamagedSegmentException] if any of it is wrong.
  public static void verify(Path file, Manifest listing) throws IOException {
    verify(file, listing.lengths().get(String.valueOf(file.getFileName())), Use.CACHED);
  }

  void verify(SegmentId segment) throws IOException {
    verify(segment, Use.PASSING);
  }

  /// It compares a file with the other copies even if its length is listed.
  void verify(SegmentId segment, Use use) throws IOException {
    if (segment.isRepacked() && lengths.containsKey(segment.fileName())) {
      var _ = isKnownWhole(segment);
    }
    verify(file(segment), lengthOf(segment), use);
  }

  void verify(SegmentId segment, Path file) throws IOException {
    verify(file, lengths.get(segment.fileName()), Use.PASSING);
  }

  private static void verify(Path file, @Nullable Long length, Use use) throws IOException {
    DiskThreads.run(
        () -> {
          try (var reader = PageReader.of(file, length, use)) {
            reader.verify();
            return true;
          }
        });
  }

  PageReader open(SegmentId segment) throws IOException {
    return open(segment, Use.CACHED);
  }

  PageReader open(SegmentId segment, Use use) throws IOException {
    return segment.isArchived()
        ? archive.open(segment)
        : PageReader.of(file(segment), lengthOf(segment), use);
  }

  /// `waiter` is handed each wait for an earlier segment's write, and must run it on that thread.
  public void awaitWritesWith(Consumer<Runnable> waiter) {
    this.waiter = waiter;
  }

  void await(Runnable wait) {
    waiter.accept(wait);
  }

  /// The size of a segment's file, or 0 if it has none at the moment.
  long sizeBytes(SegmentId segment) {
    return segment.isArchived() ? 0 : file(segment).toFile().length();
  }

  /// Two checkpoints with no entry between them write the same file, so writes take turns.
  synchronized void write(SegmentId segment, DurableFiles.Content pages) throws IOException {
    if (segment.isRepacked()) {
      DiskThreads.run(
          () -> {
            writeByDraft(segment, draft -> UncachedOutput.fill(draft, pages));
            return true;
          });
      lengths.put(segment.fileName(), Files.size(file(segment)));
    } else {
      DurableFiles.write(file(segment), pages); // Replicas and reviews are about to read it.
    }
  }

  /// Deletes the segments that the manifest has outlived. Newer ones stay.
  void deleteOutlived(Manifest manifest) throws IOException {
    Set<String> listed = manifest.local().stream().map(SegmentId::fileName).collect(toSet());
    for (String name : fileNames()) {
      long made = SegmentId.madeStampOf(name);
      if (made >= 0 && made <= manifest.stamp() && !listed.contains(name)) {
        Files.deleteIfExists(path.resolve(name));
        lengths.remove(name);
      }
    }
  }

  /// Whether a segment that begins before a stamp is here, whole or not, that a manifest lacks.
  boolean hasUnlistedBefore(long stamp, Manifest manifest) throws IOException {
    Set<String> listed = manifest.local().stream().map(SegmentId::fileName).collect(toSet());
    return fileNames().stream()
        .anyMatch(name -> !listed.contains(name) && SegmentId.beginsBefore(name, stamp));
  }

  /// Deletes what a crash left half written.
  void deleteUnfinished() throws IOException {
    for (String name : fileNames()) {
      if (name.endsWith(UNFINISHED)) {
        Files.deleteIfExists(path.resolve(name));
      }
    }
  }

  private List<String> fileNames() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files.map(file -> String.valueOf(file.getFileName())).toList();
    }
  }
}
