package dev.waypost.cluster.identity;

import dev.waypost.cluster.peer.NodeId;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Who this node is, how far its disk has come, and how far it has seen its peers' disks come.
///
/// A node keeps raising its generation on disk and then tells its peers. If it later starts from a
/// lower one than a peer remembers, its disk has gone back in time. Thread-safe.
public final class Identity {
  private static final String FILE = "identity";

  /// More generations than a node gets through in a century.
  private static final long LEAP = 1L << 32;

  /// What a node says of its disk.
  ///
  /// @param run random, and new at each start
  /// @param atStart the generation that this run found on disk
  public record Generation(long run, long atStart, long now) {}

  /// @param admittedAt the control version at which the node knew itself a member, or 0
  /// @param founded whether the node is past creating the replicas of a new cluster
  /// @param told the last generation that each peer confirmed; absent up to release 0.4.0
  /// @param upgradedMillis see [#upgradedMillis]; absent up to release 0.5.0
  private record Stored(
      NodeId id,
      long generation,
      Seal seal,
      long admittedAt,
      boolean founded,
      Map<String, Generation> peers,
      @Nullable Map<String, Long> told,
      @Nullable Long upgradedMillis) {}

  private final Path folder;
  private final NodeId id;
  private final long run = new SecureRandom().nextLong();
  private final long atStart;
  private final Map<String, Generation> peers;
  private final Map<String, Long> told;
  private final long upgradedMillis;
  private volatile Stored stored;
  private volatile boolean unwritable;

  private Identity(Path folder, Stored stored) {
    this.folder = folder;
    this.stored = stored;
    id = stored.id();
    atStart = stored.generation();
    peers = new ConcurrentHashMap<>(stored.peers());
    told = new ConcurrentHashMap<>(Objects.requireNonNullElse(stored.told(), Map.of()));
    upgradedMillis =
        Objects.requireNonNullElse(
            stored.upgradedMillis(), TimeUnit.NANOSECONDS.toMillis(stored.seal().changedNanos()));
  }

  static Identity create(Path folder) throws IOException {
    Stored first =
        new Stored(NodeId.random(), 1, Seal.create(folder, 1), 0, false, Map.of(), Map.of(), 0L);
    CheckedFile.write(folder.resolve(FILE), first);
    return new Identity(folder, first);
  }

  public static Optional<Identity> read(Path folder) throws IOException {
    return CheckedFile.read(folder.resolve(FILE), Stored.class).map(s -> new Identity(folder, s));
  }

  public NodeId id() {
    return id;
  }

  /// Already on disk, so safe to tell.
  public Generation generation() {
    return new Generation(run, atStart, stored.generation());
  }

  /// Saves the next generation, and with it what this node remembers of its peers.
  public synchronized void raise() throws IOException {
    try {
      save(1, stored.admittedAt(), stored.founded());
      unwritable = false;
    } catch (IOException e) {
      unwritable = true;
      throw e;
    }
  }

  /// Whether the disk refused the last generation.
  public boolean isUnwritable() {
    return unwritable;
  }

  /// Remembers what a peer says of its disk, or returns false if that disk has gone back in time.
  public boolean accept(NodeId peer, Generation said) {
    Generation kept =
        peers.merge(
            peer.text(),
            said,
            (known, _) -> {
              long reached = known.run() == said.run() ? said.now() : said.atStart();
              return reached >= known.now() ? said : known;
            });
    return kept.run() == said.run();
  }

  /// Remembers that a peer has heard this generation.
  public void noteTold(NodeId peer, long generation) {
    told.merge(peer.text(), generation, Math::max);
  }

  /// The last generation that a peer is known to have heard, or 0.
  public long lastTold(NodeId peer) {
    return told.getOrDefault(peer.text(), 0L);
  }

  public void forgetPeersUnless(Predicate<NodeId> keep) {
    told.keySet().removeIf(peer -> !keep.test(new NodeId(peer)));
    peers.keySet().removeIf(peer -> !keep.test(new NodeId(peer)));
  }

  /// When this node last ran a release up to 0.5.0, by its clock of then, or 0 if it never did.
  public long upgradedMillis() {
    return upgradedMillis;
  }

  /// The control version at which this node knew itself a member, or 0.
  public long admittedAt() {
    return stored.admittedAt();
  }

  public synchronized void setAdmittedAt(long controlVersion) throws IOException {
    save(1, controlVersion, stored.founded());
  }

  /// Whether the node is past creating a new cluster's replicas. It must never do so twice, since
  /// the second time they would vote without their past.
  public boolean hasFounded() {
    return stored.founded();
  }

  public synchronized void setFounded() throws IOException {
    save(1, stored.admittedAt(), true);
  }

  boolean isSealIntact() throws IOException {
    return stored.seal().isIntact(folder);
  }

  boolean isSealUndecidable() throws IOException {
    return stored.seal().isUndecidable(folder);
  }

  /// The disk may be from any time, so each peer that it knows of may have heard this node.
  public Identity inDoubt() {
    peers.keySet().forEach(peer -> told.putIfAbsent(peer, atStart));
    return this;
  }

  /// Seals the folder as it is, at a generation above any that a peer can remember.
  synchronized void vouchFor() throws IOException {
    told.clear();
    save(LEAP, stored.admittedAt(), stored.founded());
  }

  private void save(long step, long admittedAt, boolean founded) throws IOException {
    long generation = stored.generation() + step;
    Seal seal = Seal.create(folder, generation);
    Stored next =
        new Stored(
            id,
            generation,
            seal,
            admittedAt,
            founded,
            new HashMap<>(peers),
            new HashMap<>(told),
            upgradedMillis);
    CheckedFile.write(folder.resolve(FILE), next);
    stored = next;
    try (DirectoryStream<Path> seals = Files.newDirectoryStream(folder, Seal.PREFIX + "*")) {
      for (Path old : seals) {
        if (!old.endsWith(seal.name())) {
          Files.delete(old);
        }
      }
    }
  }
}
