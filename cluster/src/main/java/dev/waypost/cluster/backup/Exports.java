package dev.waypost.cluster.backup;

import static java.util.stream.Collectors.toMap;

import dev.waypost.cluster.chore.Chore;
import dev.waypost.cluster.peer.Method;
import dev.waypost.cluster.peer.NodeId;
import dev.waypost.cluster.peer.Peers;
import dev.waypost.cluster.query.Scatter;
import dev.waypost.cluster.route.Shards;
import dev.waypost.cluster.shard.Shard;
import dev.waypost.cluster.shard.ShardCopy;
import dev.waypost.model.ByteReader;
import dev.waypost.model.ByteWriter;
import dev.waypost.model.ChunkArrays;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.Erasure;
import dev.waypost.model.SlotRange;
import dev.waypost.store.DamagedSegmentException;
import dev.waypost.store.Erased;
import dev.waypost.store.Manifest;
import dev.waypost.store.SegmentFolder;
import dev.waypost.store.SegmentId;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;

/// Copies of shards that their owners hold still while a backup reads them, through any node. A
/// copy is hard links to the segments and one file of engine state, so it takes little room or
/// time.
public final class Exports implements AutoCloseable {
  /// The name of a copy's one file that is not a segment.
  public static final String STATE = "state";

  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration ABANDONED = Duration.ofMinutes(10);

  /// A backup begins to read at once, so a copy that stays unread never reached one.
  private static final Duration UNREAD = Duration.ofMinutes(1);

  private static final Method<String, Export> TAKE =
      new Method<>("export.take/1", String.class, Export.class);
  private static final Method<String, Boolean> RELEASE =
      new Method<>("export.release/1", String.class, Boolean.class);
  private static final Method<CopyFile, Loss> LOSS =
      new Method<>("export.loss/1", CopyFile.class, Loss.class);
  private static final String CHUNK = "export.chunk/1";

  public record Export(String node, String id, SlotRange slots, List<String> segments) {}

  /// @param lost whether a file is an archived segment whose object is damaged or missing
  public record Loss(boolean lost) {}

  record CopyFile(String id, String name) {}

  /// @param archived the copy's archived segments, by the names that their files had
  /// @param purgedStamp it holds nothing of the erasures that were hidden by then
  private record Held(
      Shard shard,
      Map<String, SegmentId> archived,
      long purgedStamp,
      long catalogVersion,
      long untilNanos) {
    Held renewed() {
      return new Held(shard, archived, purgedStamp, catalogVersion, after(ABANDONED));
    }

    boolean mayHold(Erasure order) {
      Erased.Logged logged = shard.history().erased().withId(order.id());
      return logged == null || !logged.isHidden() || logged.dueStamp() > purgedStamp;
    }
  }

  private final Path folder;
  private final Peers peers;
  private final Scatter scatter;
  private final Map<String, Held> held = new ConcurrentHashMap<>();
  private final Chore sweeper;

  /// `folder` is on the shards' disk, and is emptied.
  public Exports(Path folder, Peers peers, Shards shards) throws IOException {
    this.folder = folder;
    this.peers = peers;
    DurableFiles.deleteTree(folder);
    scatter = new Scatter(shards, TIMEOUT);
    scatter.serve(
        TAKE,
        (shard, _) -> {
          try (var _ = shards.roomToCapture(shard)) {
            return takeHere(shard);
          }
        });
    peers.register(RELEASE, this::releaseHere);
    peers.register(LOSS, this::lossHere);
    peers.register(
        CHUNK,
        request ->
            CompletableFuture.supplyAsync(
                () -> chunkHere(new ByteReader(request)), Thread::startVirtualThread));
    sweeper = new Chore("sweep exports", Duration.ofSeconds(10), this::sweep);
  }

  /// Whether a copy on this node was taken before an erasure had left its shard.
  public boolean mayHold(Erasure order) {
    return held.values().stream().anyMatch(copy -> copy.mayHold(order));
  }

  /// The least catalog version that a copy on this node needs.
  public long oldestCatalogVersion() {
    return held.values().stream().mapToLong(Held::catalogVersion).reduce(Long.MAX_VALUE, Math::min);
  }

  /// The archived segments of those copies.
  public List<SegmentId> neededObjects() {
    return held.values().stream().flatMap(copy -> copy.archived().values().stream()).toList();
  }

  /// Has the shard with this slot copied.
  public Export take(int slot) {
    return scatter.at(slot, TAKE, "").value();
  }

  /// Writes one of a copy's files: [#STATE] or a segment.
  public void read(NodeId node, String id, String file, OutputStream out) throws IOException {
    long offset = 0;
    for (int last = SegmentFolder.CHUNK_BYTES; last == SegmentFolder.CHUNK_BYTES; offset += last) {
      byte[] chunk =
          Peers.await(
              peers.callBulk(
                  node,
                  CHUNK,
                  new ByteWriter().text(id).text(file).varint(offset).toByteArray(),
                  TIMEOUT));
      out.write(chunk);
      last = chunk.length;
    }
  }

  public Loss lossOf(NodeId node, String id, String file) {
    return Peers.await(peers.call(node, LOSS, new CopyFile(id, file), TIMEOUT));
  }

  private Loss lossHere(CopyFile file) throws IOException {
    Held copy = held.computeIfPresent(file.id, (_, was) -> was.renewed());
    SegmentId object = copy == null ? null : copy.archived().get(file.name);
    try {
      if (copy != null && object != null) {
        copy.shard().history().folder().archive().verify(object);
      }
      return new Loss(false);
    } catch (DamagedSegmentException _) {
      return new Loss(true);
    }
  }

  public void release(NodeId node, String id) {
    Peers.await(peers.call(node, RELEASE, id, TIMEOUT));
  }

  /// Where a copy in this folder keeps a file.
  public static Path fileOf(Path copy, String name) {
    return name.equals(STATE) ? copy.resolve(STATE) : copy.resolve("history").resolve(name);
  }

  private Export takeHere(Shard shard) throws IOException {
    shard.history().requireFiles();
    String id = UUID.randomUUID().toString();
    held.put(id, new Held(shard, Map.of(), 0, 0, after(ABANDONED)));
    ShardCopy copy;
    try {
      copy = shard.export(folder.resolve(id));
    } catch (IOException | RuntimeException e) {
      releaseHere(id);
      throw e;
    }
    Manifest manifest = copy.manifest();
    held.put(
        id,
        new Held(
            shard,
            manifest.archived().stream().collect(toMap(SegmentId::fileName, each -> each)),
            manifest.purged().throughStamp(),
            copy.catalogVersion(),
            after(UNREAD)));
    return new Export(
        peers.self().id().text(),
        id,
        copy.slots(),
        manifest.segments().stream().map(SegmentId::fileName).sorted().toList());
  }

  private byte[] chunkHere(ByteReader request) {
    String id = request.text();
    String name = request.text();
    long offset = request.varint();
    Held copy = held.computeIfPresent(id, (_, was) -> was.renewed());
    if (copy == null || !name.matches("\\w[\\w.-]*")) {
      throw new IllegalArgumentException("this node has no such copy of a shard");
    }
    try {
      SegmentId object = copy.archived().get(name);
      if (object != null) {
        return copy.shard().history().folder().archive().chunk(object, offset);
      }
      Path file = fileOf(folder.resolve(id), name);
      if (offset == 0 && !name.equals(STATE)) {
        mend(copy.shard(), ShardCopy.read(folder.resolve(id)).manifest(), file);
      }
      byte[] chunk = ChunkArrays.take();
      byte[] read = Arrays.copyOf(chunk, SegmentFolder.chunkOf(file, offset, chunk));
      ChunkArrays.giveBack(chunk);
      return read;
    } catch (Exception e) {
      throw new CompletionException(e);
    }
  }

  /// If a copy's segment is damaged, so is the shard's file. That is repaired, and linked anew.
  private void mend(Shard shard, Manifest listing, Path link) throws Exception {
    try {
      SegmentFolder.verify(link, listing);
    } catch (DamagedSegmentException e) {
      if (!relink(shard, link)) {
        throw e;
      }
    }
    if (listing.lacksLengthOf(String.valueOf(link.getFileName()))) {
      var _ = relink(shard, link);
    }
  }

  /// Returns false if the shard no longer has that segment.
  private boolean relink(Shard shard, Path link) throws Exception {
    String name = String.valueOf(link.getFileName());
    Optional<Path> sound =
        scatter.outlastingDamage((_, _) -> shard.history().requireSound(name), shard, name);
    if (sound.isPresent()) {
      Files.deleteIfExists(link);
      Files.createLink(link, sound.get());
    }
    return sound.isPresent();
  }

  private boolean releaseHere(String id) throws IOException {
    boolean known = held.remove(id) != null;
    if (known) {
      DurableFiles.deleteTree(folder.resolve(id));
    }
    return known;
  }

  private static long after(Duration time) {
    return System.nanoTime() + time.toNanos();
  }

  private void sweep() throws IOException {
    for (Map.Entry<String, Held> copy : held.entrySet()) {
      if (System.nanoTime() - copy.getValue().untilNanos() > 0) {
        releaseHere(copy.getKey());
      }
    }
  }

  @Override
  public void close() {
    sweeper.close();
  }
}
