package dev.waypost.cluster.identity;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.waypost.cluster.peer.JoinSecret;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.model.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A node's data folder, locked against other processes.
///
/// ```
/// lock  secret  admin.key
/// state/                 the identity, and everything that Raft relies on
/// set-aside/state-N/     an earlier state/ that could not be trusted
/// ```
///
/// Raft assumes that disks remember. So a state that is damaged, copied or rolled back is moved
/// away whole before anything opens it, and the node starts over under a new id.
public final class DataFolder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);

  /// A folder in a state that is given up, with which the next state begins.
  public static final String BEQUEST = "bequest";

  private static final String SECRET = "secret";
  private static final String SET_ASIDE = "set-aside";
  private static final String SET_ASIDE_PREFIX = "state-";

  private final Path root;
  private final FileChannel lock;

  private DataFolder(Path root, FileChannel lock) {
    this.root = root;
    this.lock = lock;
  }

  public static DataFolder lock(Path root) throws IOException {
    if (Files.exists(root) && !Files.isDirectory(root)) {
      throw new IOException(root + " is not a folder");
    }
    DurableFiles.createDirectories(root);
    FileChannel lock = FileChannel.open(root.resolve("lock"), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException(root + " is in use by a running node");
    }
    return new DataFolder(root, lock);
  }

  public Path root() {
    return root;
  }

  /// Where all replicated data goes.
  public Path state() {
    return stateIn(root);
  }

  public static Path stateIn(Path root) {
    return root.resolve("state");
  }

  /// The folder's identity if it passes its checks. Otherwise a new one, in an empty state.
  public Identity identify() throws IOException {
    if (Files.exists(state().resolve(BEQUEST))) {
      setAside("its cluster was giving way to another");
    } else if (Files.exists(state())) {
      try {
        Optional<Identity> found = Identity.read(state());
        if (found.isPresent() && found.get().isSealIntact()) {
          return found.get();
        }
        if (found.isPresent() && found.get().isSealUndecidable()) {
          return found.get().inDoubt();
        }
        setAside(found.isPresent() ? "it is a copy, or was restored" : "it has no identity file");
      } catch (CheckedFile.DamagedException e) {
        setAside(String.valueOf(e.getMessage()));
      }
    }
    Path empty = root.resolve("state.tmp");
    DurableFiles.deleteTree(empty);
    Path draft =
        lastSetAside().map(last -> last.resolve(BEQUEST)).filter(Files::exists).orElse(empty);
    Identity.create(DurableFiles.createDirectories(draft));
    DurableFiles.move(draft, state());
    return Identity.read(state()).orElseThrow();
  }

  /// Moves the state out of reach and keeps it. Nothing may have it open.
  public void setAside(String reason) throws IOException {
    Path kept = moveStateAside();
    LOG.warn(
        "Cannot trust {}: {}. It is kept as {}, and this node starts over as a new one",
        state(),
        reason,
        kept);
  }

  public Optional<Path> lastSetAside() throws IOException {
    return keptStates().stream().findFirst();
  }

  /// An administrator's word that the data here is this node's latest, although it is a copy. If it
  /// was already set aside it is brought back, and what the node has stored since is set aside.
  ///
  /// @param holdsReplicas whether, as far as the present state knows, that node is still placed in
  ///   some group
  /// @throws IOException if it is too late for that
  public Identity vouchFor(Predicate<NodeId> holdsReplicas) throws IOException {
    Optional<Identity> present = Identity.read(state());
    long admittedAt = present.map(Identity::admittedAt).orElse(0L);
    SequencedMap<Path, Identity> kept = new LinkedHashMap<>();
    for (Path path : keptStates()) {
      try {
        Identity.read(path).ifPresent(identity -> kept.put(path, identity));
      } catch (CheckedFile.DamagedException e) {
        LOG.warn("{}, so that state cannot be brought back", e.getMessage());
      }
    }

    if (admittedAt == 0 && lastSetAside().isPresent()) {
      bringBack(
          newest(kept, identity -> identity.admittedAt() > 0)
              .or(() -> newest(kept, _ -> true))
              .orElseThrow(
                  () -> new IOException(setAsideFolder() + " has no state with an identity file")));
    } else if (present.isPresent() && present.get().isSealIntact()) {
      Optional<Path> wanted = newest(kept, identity -> holdsReplicas.test(identity.id()));
      Optional<Path> earlier =
          newest(kept, identity -> identity.admittedAt() > 0 && identity.admittedAt() < admittedAt);
      if (wanted.isPresent()) {
        bringBack(wanted.get());
      } else if (earlier.isPresent()) {
        throw new IOException(
            "%s was not brought back: its replicas have all been rebuilt, and this is now node %s"
                .formatted(earlier.get(), present.get().id()));
      }
    }

    Identity identity =
        Identity.read(state()).orElseThrow(() -> new IOException(root + " holds no node's data"));
    noteCopy(state());
    identity.vouchFor();
    return identity;
  }

  /// A file that exists while a state may be a copy whose original is still in use.
  public static Path copyNote(Path state) {
    return state.resolve("copied");
  }

  public static void noteCopy(Path state) throws IOException {
    if (!Files.exists(copyNote(state))) {
      DurableFiles.write(copyNote(state), _ -> {});
    }
  }

  public Optional<JoinSecret> secret() throws IOException {
    return secretIn(root);
  }

  public static Optional<JoinSecret> secretIn(Path root) throws IOException {
    return Files.exists(root.resolve(SECRET))
        ? Optional.of(new JoinSecret(Files.readString(root.resolve(SECRET))))
        : Optional.empty();
  }

  /// Saves the secret for later starts. A new folder also gets a new cluster's admin key.
  public void keep(JoinSecret secret) throws IOException {
    writePrivate(secretFile(), secret.text());
    if (!Files.exists(adminKeyFile())) {
      keepAdminKey(secret.adminKey());
    }
  }

  public synchronized void keepAdminKey(String key) throws IOException {
    writePrivate(adminKeyFile(), key);
  }

  public Path secretFile() {
    return root.resolve(SECRET);
  }

  public Path adminKeyFile() {
    return root.resolve("admin.key");
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private void bringBack(Path kept) throws IOException {
    if (Files.exists(state())) {
      moveStateAside();
    }
    DurableFiles.move(kept, state());
  }

  private Path moveStateAside() throws IOException {
    int number = lastSetAside().map(DataFolder::numberOf).orElse(0) + 1;
    Path kept = DurableFiles.createDirectories(setAsideFolder()).resolve(SET_ASIDE_PREFIX + number);
    DurableFiles.move(state(), kept);
    return kept;
  }

  private List<Path> keptStates() throws IOException {
    return keptBeside(state());
  }

  /// The earlier states that a node has set aside, the newest first.
  public static List<Path> keptBeside(Path state) throws IOException {
    return DurableFiles.list(state.resolveSibling(SET_ASIDE)).stream()
        .filter(path -> nameOf(path).matches(SET_ASIDE_PREFIX + "\\d{1,9}"))
        .sorted(Comparator.comparingInt(DataFolder::numberOf).reversed())
        .toList();
  }

  private static Optional<Path> newest(
      SequencedMap<Path, Identity> kept, Predicate<Identity> test) {
    return kept.entrySet().stream()
        .filter(each -> test.test(each.getValue()))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private Path setAsideFolder() {
    return root.resolve(SET_ASIDE);
  }

  private static int numberOf(Path kept) {
    return Integer.parseInt(nameOf(kept).substring(SET_ASIDE_PREFIX.length()));
  }

  private static String nameOf(Path path) {
    return String.valueOf(path.getFileName());
  }

  /// Leaves an equal file alone, so that a node can start on a full disk.
  private static void writePrivate(Path file, String line) throws IOException {
    byte[] bytes = (line + "\n").getBytes(UTF_8);
    if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), bytes)) {
      DurableFiles.write(
          file,
          out -> out.write(bytes),
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
  }
}
