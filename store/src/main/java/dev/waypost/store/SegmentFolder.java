package dev.waypost.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.toSet;

import dev.waypost.model.MalformedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/// The folder that holds one replica's segment files, and the ways they get there: written, fetched
/// from another replica, or linked from a shard that split.
///
/// A file appears under its name only when it is whole and synced, and never changes afterwards.
/// Any thread may call.
public final class SegmentFolder {
  /// The most that [#chunk] returns.
  public static final int CHUNK_BYTES = 2 << 20;

  private static final String UNFINISHED = ".unfinished";

  private final Path path;

  /// Another folder's [#chunk], wherever that folder is.
  @FunctionalInterface
  public interface Source {
    byte[] chunk(String fileName, long offset) throws IOException;
  }

  @FunctionalInterface
  private interface Filler {
    void fill(Path file, FileChannel channel) throws IOException;
  }

  public SegmentFolder(Path path) throws IOException {
    this.path = Files.createDirectories(path).toAbsolutePath();
    sync(this.path.resolve(".."));
  }

  public Path file(SegmentId segment) {
    return path.resolve(segment.fileName());
  }

  /// The manifest's segments that are not here.
  public List<SegmentId> missing(Manifest manifest) {
    return manifest.segments().stream().filter(segment -> !Files.exists(file(segment))).toList();
  }

  /// The bytes of a segment file from `offset`: [#CHUNK_BYTES] of them, or fewer at its end.
  public byte[] chunk(String fileName, long offset) throws IOException {
    if (SegmentId.madeStampOf(fileName) < 0) {
      throw new MalformedException("not the name of a segment: " + fileName);
    }
    try (FileChannel channel = FileChannel.open(path.resolve(fileName))) {
      return Channels.newInputStream(channel.position(offset)).readNBytes(CHUNK_BYTES);
    }
  }

  /// Copies a segment here, over any file of that name, if every page of the copy passes its check.
  public void fetch(SegmentId segment, Source source) throws IOException {
    install(
        segment,
        (file, channel) -> {
          byte[] chunk;
          do {
            chunk = source.chunk(segment.fileName(), channel.position());
            for (var rest = ByteBuffer.wrap(chunk); rest.hasRemaining(); ) {
              channel.write(rest);
            }
          } while (chunk.length == CHUNK_BYTES);
          verify(file);
        });
  }

  /// Takes the manifest's segments from a folder on the same disk, without copying them.
  public void linkFrom(SegmentFolder other, Manifest manifest) throws IOException {
    for (SegmentId segment : missing(manifest)) {
      Files.createLink(file(segment), other.file(segment));
    }
    sync(path);
  }

  /// Reads a whole segment file, and throws [DamagedSegmentException] if any of it is wrong.
  public static void verify(Path file) throws IOException {
    try (var reader = new PageReader(file)) {
      reader.verify();
    }
  }

  PageReader open(SegmentId segment) throws IOException {
    return new PageReader(file(segment));
  }

  void write(SegmentId segment, Head.Image image) throws IOException {
    install(segment, (_, channel) -> image.writeTo(new PageWriter(channel)));
  }

  /// Deletes the segments that the manifest has outlived. Newer ones stay.
  void deleteOutlived(Manifest manifest) throws IOException {
    Set<String> listed = manifest.segments().stream().map(SegmentId::fileName).collect(toSet());
    for (String name : fileNames()) {
      long made = SegmentId.madeStampOf(name);
      if (made >= 0 && made <= manifest.stamp() && !listed.contains(name)) {
        Files.deleteIfExists(path.resolve(name));
      }
    }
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

  private void install(SegmentId segment, Filler filler) throws IOException {
    Path unfinished = Files.createTempFile(path, segment.fileName(), UNFINISHED);
    try (FileChannel channel = FileChannel.open(unfinished, WRITE)) {
      filler.fill(unfinished, channel);
      channel.force(true);
      Files.move(unfinished, file(segment), ATOMIC_MOVE);
      sync(path);
    } finally {
      Files.deleteIfExists(unfinished);
    }
  }

  private static void sync(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
