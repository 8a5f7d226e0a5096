package dev.waypost.cluster.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.Checksums;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.UnknownFormatException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;

/// One replica's files.
///
/// ```
/// identity      its incarnation, and the founding voters if it is one of them
/// checkpoint    see CheckpointFile
/// save          see SaveFile
/// flushed       see FlushMark
/// UUID/current  Ratis's log
/// suspect       only while the replica is being set aside: the reason
/// overruled     only while its checkpoint and log are being deleted
/// ```
///
/// The machine may keep files of its own beside these. The format in `identity`, which is read
/// first, also stands for `flushed` and Ratis's files.
final class ReplicaFolder {
  private static final int FORMAT = 1;
  private static final int COPIES_KEPT = 2;
  static final String REASON = "reason";

  /// An empty file in a copy that was already set aside when its group was overridden.
  static final String PASSED_OVER = "passed-over";

  private static final SecureRandom RANDOM = new SecureRandom();

  /// The reason for which release 0.4.0 set aside replicas that only lacked a part of the catalog.
  static final Pattern LACKED_ZONES =
      Pattern.compile("the zones of catalog version \\d+ are no longer kept");

  /// `founders` is empty for a replica that waits to be added by a leader.
  record Identity(long incarnation, List<Voter> founders) {
    static Identity blank() {
      return new Identity(RANDOM.nextLong(1, Long.MAX_VALUE), List.of());
    }
  }

  private final String group;
  private final Path root;
  private final Path setAside;
  private final UUID groupId;

  ReplicaFolder(String group, Path root, Path setAside) {
    this.group = group;
    this.root = root;
    this.setAside = setAside;
    groupId = UUID.nameUUIDFromBytes(group.getBytes(UTF_8));
  }

  Path root() {
    return root;
  }

  UUID groupId() {
    return groupId;
  }

  Path checkpoint() {
    return root.resolve("checkpoint");
  }

  Path incomingCheckpoint() {
    return root.resolve("checkpoint.incoming");
  }

  Path save() {
    return root.resolve("save");
  }

  Path flushMark() {
    return root.resolve("flushed");
  }

  Path log() {
    return root.resolve(groupId.toString()).resolve("current");
  }

  boolean exists() {
    return Files.isDirectory(root);
  }

  /// Whether it has a checkpoint, or has had an entry.
  boolean holdsData() throws IOException {
    return Files.exists(checkpoint()) || LogInspector.hasSegments(log());
  }

  /// Writes the files of a replica that has not run yet.
  void format(Identity identity) throws IOException {
    DurableFiles.createDirectories(log());
    FlushMark.create(flushMark());
    write(identity);
  }

  private void write(Identity identity) throws IOException {
    ByteWriter bytes = new ByteWriter().u8(FORMAT).i64(identity.incarnation());
    Voter.writeAll(bytes, identity.founders());
    Checksums.seal(bytes);
    DurableFiles.write(root.resolve("identity"), out -> out.write(bytes.toByteArray()));
  }

  /// A killed process may have made or renamed files without syncing their folders. They count from
  /// now on.
  void syncNames() throws IOException {
    // Without this file, Ratis would delete the folder and make another, whose name is not synced.
    Path unused = DurableFiles.createDirectories(log()).resolve("raft-meta");
    if (Files.exists(checkpoint()) && !Files.isDirectory(unused)) {
      // Guards the data against release 0.1.0, should someone start it here. It reads its term from
      // this file, and stops at a folder. If it went on, it would take the segments for damage.
      Files.deleteIfExists(unused);
      Files.createDirectory(unused);
    } else if (!Files.exists(unused)) {
      Files.createFile(unused);
    }
    for (String folder : List.of(groupId + "/current", groupId.toString(), ".", "..", "../..")) {
      DurableFiles.sync(root.resolve(folder));
    }
  }

  Identity identity() throws IOException {
    Path file = root.resolve("identity");
    if (!Files.exists(file)) {
      throw new DamageException(file + " is missing");
    }
    byte[] bytes = UnreadableException.unlessRead(file);
    if (!Checksums.isSealed(bytes)) {
      throw new DamageException(file + " fails its checksum");
    }
    ByteReader in = new ByteReader(bytes);
    UnknownFormatException.unlessEqual(file, in.u8(), FORMAT);
    return new Identity(in.i64(), Voter.readAll(in));
  }

  /// From now on, even after a crash, the replica is not started from these files.
  void markSuspect(String reason) throws IOException {
    DurableFiles.write(suspect(), out -> out.write((reason + "\n").getBytes(UTF_8)));
  }

  boolean isSuspect() {
    return Files.exists(suspect());
  }

  /// If the replica is marked suspect, moves its files away for inspection and leaves it blank.
  void setAsideIfSuspect() throws IOException {
    if (!isSuspect()) {
      return;
    }
    String now = Instant.now().truncatedTo(ChronoUnit.MILLIS).toString().replace(':', '-');
    Path copy = DurableFiles.createDirectories(setAside.resolve(now));
    DurableFiles.write(copy.resolve(REASON), out -> Files.copy(suspect(), out));
    for (Path file : DurableFiles.list(root)) {
      if (!file.equals(suspect())) {
        DurableFiles.move(file, copy.resolve(file.getFileName()));
      }
    }
    format(Identity.blank());
    DurableFiles.deleteTree(suspect());
    if (new ReplicaFolder(group, copy, setAside).holdsData()) {
      deleteOldCopiesBut(copy);
    }
  }

  private void deleteOldCopiesBut(Path copy) throws IOException {
    List<Path> copies = DurableFiles.list(setAside);
    for (Path old : copies.subList(0, Math.max(0, copies.size() - COPIES_KEPT))) {
      if (!old.equals(copy)) {
        DurableFiles.deleteTree(old);
      }
    }
  }

  /// From now on, even after a crash, the replica is not started from its checkpoint and log.
  void markOverruled() throws IOException {
    DurableFiles.write(overruled(), _ -> {});
  }

  /// Empties a replica that is so marked. It stays the same voter, in the same term, since the
  /// group may have no majority without it.
  void emptyIfOverruled() throws IOException {
    if (Files.exists(overruled())) {
      write(new Identity(identity().incarnation(), List.of()));
      FlushMark.open(flushMark()).lowerTo(-1);
      LogInspector.discardFrom(log(), 0);
      DurableFiles.deleteTree(checkpoint());
      DurableFiles.deleteTree(overruled());
    }
  }

  /// As [RaftGroup#replay], while nothing runs these files.
  void replay(LogViewer viewer) throws IOException {
    long index = -1;
    if (Files.exists(checkpoint())) {
      index = CheckpointFile.verify(checkpoint()).last().getIndex();
      try (InputStream state = CheckpointFile.openState(checkpoint())) {
        viewer.restore(state);
      }
    }
    LogInspector.forEachAfter(log(), index, viewer::apply);
  }

  /// See [RaftHost#bringBack].
  void bringBack() throws IOException {
    if (holdsData()) {
      throw new IOException(root + " holds data, so no copy can take its place");
    }
    ReplicaFolder copy =
        newestCopy().orElseThrow(() -> new IOException(setAside + " holds no copy of " + group));
    copy.write(Identity.blank());
    replaceBy(copy);
  }

  /// Whether it has held nothing since release 0.4.0 set sound files aside.
  boolean wasSetAsideInError() throws IOException {
    Optional<Path> reason =
        newestCopy().map(copy -> copy.root.resolve(REASON)).filter(Files::exists);
    return reason.isPresent()
        && LACKED_ZONES.matcher(Files.readString(reason.get()).strip()).matches()
        && !holdsData();
  }

  /// Puts such files back as the voter that they were, which to Raft has only been down.
  void undoSetAsideInError() throws IOException {
    if (wasSetAsideInError()) {
      replaceBy(newestCopy().orElseThrow());
    }
  }

  void markCopiesPassedOver() throws IOException {
    for (Path path : DurableFiles.list(setAside)) {
      if (new ReplicaFolder(group, path, setAside).holdsData()) {
        DurableFiles.write(path.resolve(PASSED_OVER), _ -> {});
      }
    }
  }

  /// Of those that were set aside and hold data.
  Optional<ReplicaFolder> newestCopy() throws IOException {
    for (Path path : DurableFiles.list(setAside).reversed()) {
      ReplicaFolder copy = new ReplicaFolder(group, path, setAside);
      if (copy.holdsData()) {
        return Optional.of(copy);
      }
    }
    return Optional.empty();
  }

  private void replaceBy(ReplicaFolder copy) throws IOException {
    DurableFiles.deleteTree(root);
    DurableFiles.move(copy.root, root);
    DurableFiles.deleteTree(root.resolve(REASON));
    DurableFiles.deleteTree(root.resolve(PASSED_OVER));
    DurableFiles.deleteTree(root.resolve(SoundCopy.SEARCHED));
  }

  private Path overruled() {
    return root.resolve("overruled");
  }

  private Path suspect() {
    return root.resolve("suspect");
  }
}
