package dev.waypost.cluster.shard;

import dev.waypost.cluster.raft.RaftGroup;
import dev.waypost.cluster.raft.Voter;
import dev.waypost.model.DurableFiles;
import dev.waypost.model.SlotRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The halves that were split off while this node's replica was away. It may hold the last of them,
/// so a copy is kept when the replica goes on without applying the split, for an override to use.
/// Safe for any thread.
public final class MissedSplits {
  private static final Logger LOG = LoggerFactory.getLogger(MissedSplits.class);
  private static final String PASSING = "passing-";
  private static final int TRIES = 3;
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(500);

  private final Surroundings node;
  private final Path root;

  public MissedSplits(Surroundings node) {
    this.node = node;
    root = node.raft().directory().resolve("missed-splits");
  }

  /// Keeps what a replica has from a slot on. It runs meanwhile, so it may apply the split after
  /// all, or be busy. A failure is only logged, as the replica must be able to go on.
  public void keep(Shard replica, int slot) {
    RaftGroup group = node.raft().group(replica.group());
    if (group != null) {
      keep(group, slot, () -> replica.slots().to());
    }
  }

  /// The same for a replica whose slots end where `end` says.
  public void keep(RaftGroup group, int slot, IntSupplier end) {
    for (int tries = 1; slot < end.getAsInt(); tries++) {
      try {
        keep(group, new SlotRange(slot, end.getAsInt()));
        return;
      } catch (IOException | RuntimeException e) {
        if (tries == TRIES) {
          LOG.warn("No copy is kept of what was split from {}: {}", group.name(), e.toString());
          return;
        }
        LockSupport.parkNanos(BETWEEN_TRIES.toNanos());
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        return;
      }
    }
  }

  private void keep(RaftGroup source, SlotRange part) throws IOException, InterruptedException {
    if (Files.exists(folderOf(part))) {
      return;
    }
    Path passing = Files.createTempDirectory(DurableFiles.createDirectories(root), PASSING);
    try {
      DurableFiles.move(Salvage.copy(node, source, part, passing), folderOf(part));
    } finally {
      DurableFiles.deleteTree(passing);
    }
  }

  /// The slots of each copy.
  public List<SlotRange> kept() throws IOException {
    return DurableFiles.list(root).stream()
        .map(folder -> folder.getFileName().toString())
        .filter(name -> !name.startsWith(PASSING))
        .map(name -> name.split("-", 2))
        .map(ends -> new SlotRange(Integer.parseInt(ends[0]), Integer.parseInt(ends[1])))
        .toList();
  }

  public long catalogVersionOf(SlotRange part) throws IOException {
    return ShardCopy.read(folderOf(part)).catalogVersion();
  }

  public void forget(SlotRange part) throws IOException {
    Path passing = root.resolve(PASSING + part.from());
    DurableFiles.move(folderOf(part), passing);
    DurableFiles.deleteTree(passing);
  }

  /// Deletes what a crash left half written or half deleted. Nothing else may be under way.
  public void deleteUnfinished() throws IOException {
    for (Path folder : DurableFiles.list(root)) {
      if (folder.getFileName().toString().startsWith(PASSING)) {
        DurableFiles.deleteTree(folder);
      }
    }
  }

  /// Writes the files of the shard with these slots, with this node as its only voter. They come
  /// from one of `replicas` that still has the slots, or else from a copy.
  public void found(SlotRange part, List<Shard> replicas) throws IOException, InterruptedException {
    for (Shard replica : replicas) {
      RaftGroup group = node.raft().group(replica.group());
      if (group != null && replica.slots().contains(part.from())) {
        keep(group, part);
      }
    }
    SlotRange copy =
        kept().stream()
            .filter(slots -> slots.contains(part.from()))
            .min(Comparator.comparingInt(SlotRange::size))
            .orElseThrow(() -> new IOException("this node no longer has the slots " + part));
    Voter self = Voter.founder(node.self());
    ShardCopy.read(folderOf(copy)).found(node.raft(), part, List.of(self), self);
  }

  private Path folderOf(SlotRange part) {
    return root.resolve(part.from() + "-" + part.to());
  }
}
